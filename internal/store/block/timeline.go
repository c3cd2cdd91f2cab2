package block

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// Timeline is the part of a timeline that overlaps a range. It opens record after record of one file, and does the work
// on times only when a record has another timeline than the last.
type Timeline struct {
	At int // in the file; 0 before the first record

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
func (tl *Timeline) Reset(mint, maxt int64) { tl.At, tl.mint, tl.maxt = 0, mint, maxt }

func (tl *Timeline) read(file []byte, at int) bool {
	times := NewInput(file[at:])
	encoded := times.Bytes()
	tl.checksum, tl.before, tl.spans = wire.Checksum(encoded), 0, tl.spans[:0]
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
			s.maxT, s.checksum = maxT, wire.Checksum(s.times)
			tl.spans = append(tl.spans, s)
		}
	}
	return !in.failed && !times.failed
}

// Bounds returns the first and the last time of the blocks in range, of which there must be one.
func (tl *Timeline) Bounds() (mint, maxt int64) {
	return tl.spans[0].minT, tl.spans[len(tl.spans)-1].maxT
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

// TimelineOf returns where the timeline of the record at an offset lies, if the record is undamaged.
func TimelineOf(file []byte, at int) int {
	_, start := uvarintAt(file, uint(at)+4)
	back, _ := uvarintAt(file, start)
	return max(at-int(back), 0)
}

// Open checks the directory of the record at an offset in file, and appends its blocks that are in range.
func (tl *Timeline) Open(dst []Body, file []byte, at int, seed uint32) ([]Body, error) {
	size, start := uvarintAt(file, uint(at)+4)
	bodies := start + size
	if bodies > uint(len(file)) {
		return dst, ErrCorrupt
	}
	directory := file[start:bodies]
	back, i := uvarintAt(directory, 0)
	if back >= uint(at) || i >= size {
		return dst, ErrCorrupt
	}
	if timeline := at - int(back); timeline != tl.At {
		tl.At = timeline
		tl.file = file
		if !tl.read(file, timeline) {
			tl.At = 0
			return dst, ErrCorrupt
		}
	}
	if tl.checksum^wire.Checksum(directory)^seed != binary.LittleEndian.Uint32(file[at:]) {
		tl.At = 0
		return dst, ErrCorrupt
	}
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

// Place says where a run of samples lies in a list of a series' samples: its sample i at index Start+i, if that is in [From, To).
type Place struct{ Start, From, To int32 }

// Placed is the place of a block, and the file that it is in.
type Placed struct {
	Place
	File []byte
}

// Edges is the times at which some windows begin and end: N ends, Step apart from Start on, and Reach before each.
type Edges struct {
	Start, Step, Reach int64
	N                  int
}

// spare reports whether no window begins or ends between two samples at these times. The zero value spares nothing.
func (e *Edges) spare(first, last int64) bool {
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

// AppendTimes appends the times in range, and where each block lies. bodies begins with what Open last appended, which
// must all hold floats. Their checksums are those of the times too. A block that the edges spare is not read: all its
// times but the last are given as its first.
func (tl *Timeline) AppendTimes(ts []int64, places []Placed, bodies []Body, edges *Edges) ([]int64, []Placed, error) {
	for i := range tl.spans {
		s, start := &tl.spans[i], len(ts)
		if cap(ts)-start < MaxSamples {
			ts = append(ts, make([]int64, MaxSamples)...)
		}
		end := start + s.count
		if s.minT >= tl.mint && s.maxT <= tl.maxt && edges.spare(s.minT, s.maxT) {
			ts, places = ts[:end], append(places, Placed{Place{int32(start), int32(start), int32(end)}, tl.file})
			fill(ts[start:], s.minT)
			ts[end-1] = s.maxT
			continue
		}
		if !bodies[i].check(tl.file) {
			return ts[:start], places, ErrCorrupt
		}
		times, in := (*Column)(ts[start:start+MaxSamples]), NewInput(s.times)
		times.read(&in, s.minT, s.count, 0, s.count)
		if in.failed {
			return ts[:start], places, ErrCorrupt
		}
		from, to := within(times[:s.count], tl.mint, tl.maxt)
		to = max(from, to)
		if from > 0 {
			copy(times[:], times[from:to])
		}
		ts, places = ts[:start+to-from], append(places, Placed{Place{int32(start - from), int32(start), int32(start + to - from)}, tl.file})
	}
	return ts, places, nil
}
