package block

import (
	"encoding/binary"
	"slices"
)

// Timeline reads the timestamps of records and strips, as far as they overlap a range. A file stores equal timestamps once, as a
// timeline with a span for each block, and neighbouring series mostly share one. So a Timeline opens record after record of one
// file, and parses the spans again only when a record has another timeline than the last.
type Timeline struct {
	At int // in the file; 0 before the first record
	// Base is where the bytes that records are opened in begin, if they are only a part of the file. At counts from there.
	Base int

	file       []byte
	mint, maxt int64
	checksum   uint32 // of all its spans
	before     int    // blocks before the range
	spans      []span
}

type span struct {
	minT, maxT int64
	count      int
	times      []byte
	checksum   uint32 // of times
}

// Reset readies tl for another file or range.
func (tl *Timeline) Reset(mint, maxt int64) { tl.At, tl.Base, tl.mint, tl.maxt = 0, 0, mint, maxt }

// Place is equal only for one timeline of a file.
func (tl *Timeline) Place() int { return tl.Base + tl.At }

func (tl *Timeline) read(file []byte, at int) bool {
	times := NewInput(file[at:])
	encoded := times.Bytes()
	tl.checksum, tl.before, tl.spans = checksum(encoded), 0, tl.spans[:0]
	in := NewInput(encoded)
	for maxT := int64(0); in.Len() > 0; {
		s := span{minT: maxT + in.Varint()}
		maxT = s.minT + int64(in.Uvarint())
		if s.minT > tl.maxt {
			break
		}
		s.count, s.times = int(in.Byte())+1, times.Take(int(in.Uvarint()))
		if maxT < tl.mint {
			tl.before++
		} else {
			s.maxT, s.checksum = maxT, checksum(s.times)
			tl.spans = append(tl.spans, s)
		}
	}
	return !in.failed && !times.failed
}

// Bounds returns the first and the last time of the blocks in range, of which there must be one.
func (tl *Timeline) Bounds() (mint, maxt int64) {
	return tl.spans[0].minT, tl.spans[len(tl.spans)-1].maxT
}

// File returns the bytes that the last record was opened in.
func (tl *Timeline) File() []byte { return tl.file }

// Len returns the number of blocks in range.
func (tl *Timeline) Len() int { return len(tl.spans) }

// Span returns the first and the last time of block k of those in range, and how many times it has.
func (tl *Timeline) Span(k int) (mint, maxt int64, count int) {
	s := &tl.spans[k]
	return s.minT, s.maxT, s.count
}

// AppendTimesOf appends all the times of block k of those in range. Their checksum is part of that of the block's body or tile,
// so they are sure only once that has been checked.
func (tl *Timeline) AppendTimesOf(ts []int64, k int) ([]int64, error) {
	s, start := &tl.spans[k], len(ts)
	ts = slices.Grow(ts, MaxSamples)
	in := NewInput(s.times)
	(*Column)(ts[start:start+MaxSamples]).read(&in, s.minT, s.count, 0, s.count)
	return ts[:start+s.count], in.Err()
}

// uvarintAt reads a number of up to 32 bits, and returns the offset after it. Past the end of p it gives zeros.
func uvarintAt(p []byte, at uint) (x, next uint) {
	for shift := uint(0); at < uint(len(p)) && shift < 35; shift += 7 {
		b := uint(p[at])
		x, at = x|b&0x7f<<(shift&63), at+1
		if b < 0x80 {
			return x, at
		}
	}
	return 0, uint(len(p)) + 1
}

// directoryOf returns where the directory of the record or strip at an offset lies.
func directoryOf(file []byte, at int) (start, end uint) {
	length := uint(at) + 4
	if IsStrip(file, at) {
		length++
	}
	size, start := uvarintAt(file, length)
	return start, start + size
}

// TimelineOf returns where the timeline of the record or strip at an offset lies, if that is undamaged.
func TimelineOf(file []byte, at int) int {
	start, _ := directoryOf(file, at)
	back, _ := uvarintAt(file, start)
	return max(at-int(back), 0)
}

// follow moves tl to the timeline of the record or strip at an offset, and checks both directories. It returns where the
// directory lies in the file, and the index in it of what follows the distance to the timeline.
func (tl *Timeline) follow(file []byte, at int, seed uint32) (start, end, next uint, ok bool) {
	start, end = directoryOf(file, at)
	if end > uint(len(file)) {
		return 0, 0, 0, false
	}
	directory := file[start:end]
	back, next := uvarintAt(directory, 0)
	if back >= uint(at) || next >= uint(len(directory)) {
		return 0, 0, 0, false
	}
	ok = true
	if timeline := at - int(back); timeline != tl.At {
		tl.At = timeline
		tl.file = file
		ok = tl.read(file, timeline)
	}
	if !ok || tl.checksum^checksum(directory)^seed != binary.LittleEndian.Uint32(file[at:]) {
		tl.At = 0
		return 0, 0, 0, false
	}
	return start, end, next, true
}

// Open checks the directory of the record at an offset in file, and appends its blocks that are in range.
func (tl *Timeline) Open(dst []Body, file []byte, at int, seed uint32) ([]Body, error) {
	start, bodies, i, ok := tl.follow(file, at, seed)
	if !ok || IsStrip(file, at) {
		return dst, ErrCorrupt
	}
	directory, size := file[start:bodies], bodies-start
	for k := -tl.before; k < len(tl.spans); k++ {
		length, summary := uvarintAt(directory, i+5)
		if summary >= size || bodies+length > uint(len(file)) {
			return dst, ErrCorrupt
		}
		kind := directory[i]
		if k >= 0 {
			dst = append(dst, Body{})
			b, s := &dst[len(dst)-1], &tl.spans[k]
			b.at, b.end, b.summary, b.checksum = uint32(bodies), uint32(bodies+length), uint32(start+summary), binary.LittleEndian.Uint32(directory[i+1:])^s.checksum
			b.count, b.kind, b.flags = int32(s.count), kind&kindMask, kind&^kindMask
		}
		i, bodies = summary+1+uint(directory[summary]), bodies+length
	}
	if i > size {
		return dst, ErrCorrupt
	}
	return dst, nil
}

// Edges describes the windows of a range query. There are N windows, each Reach long. The first ends at Start, and they are Step
// apart.
type Edges struct {
	Start, Step, Reach int64
	N                  int
}

// Spare reports whether no window begins or ends between the sample times first and last. The times in between then need not be
// decoded. For the zero value it is always false.
func (e *Edges) Spare(first, last int64) bool {
	among := func(start int64) bool {
		if start >= first {
			return start < last
		}
		if e.N == 1 {
			return false
		}
		k := (first-start-1)/e.Step + 1
		return k < int64(e.N) && start+k*e.Step < last
	}
	return e.N > 0 && !among(e.Start) && !among(e.Start-e.Reach)
}
