package block

import "harborline.example/tidemark/internal/wire"

// Timeline is the part of a timeline that overlaps a range. It opens record after record of one file, and does the work
// on times only when a record has another timeline than the last.
type Timeline struct {
	At int // in the file; 0 before the first record

	mint, maxt int64
	checksum   uint32 // of all its spans
	before     int    // blocks before the range
	spans      []span
}

type span struct {
	minT     int64
	count    int
	times    []byte
	checksum uint32 // of times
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
		if maxT = s.minT + int64(in.Uvarint()); s.minT > tl.maxt {
			break
		}
		s.count, s.times = int(in.Byte())+1, times.Take(int(in.Uvarint()))
		if maxT < tl.mint {
			tl.before++
		} else {
			s.checksum = wire.Checksum(s.times)
			tl.spans = append(tl.spans, s)
		}
	}
	return !in.failed && !times.failed
}

// Open appends the blocks in range of the record at an offset in file, and checks them and their times.
func (tl *Timeline) Open(dst []Body, file []byte, at int, seed uint32) ([]Body, error) {
	at = min(at, len(file))
	bodies := NewInput(file[at:])
	checksum, directory := bodies.Uint32(), bodies.Bytes()
	in := NewInput(directory)
	back := in.Uvarint()
	if back >= uint64(at) {
		return dst, ErrCorrupt
	}
	if at -= int(back); at != tl.At {
		if tl.At = 0; !tl.read(file, at) {
			return dst, ErrCorrupt
		}
	}
	if in.Len() == 0 || tl.checksum^wire.Checksum(directory)^seed != checksum {
		return dst, ErrCorrupt
	}
	tl.At = at
	for i := -tl.before; i < len(tl.spans); i++ {
		kind, checksum := in.Byte(), in.Uint32()
		body := bodies.Take(int(in.Uvarint()))
		if in.Take(int(in.Byte())); i < 0 {
			continue
		}
		if wire.Checksum(body)^tl.spans[i].checksum != checksum {
			return dst, ErrCorrupt
		}
		dst = append(dst, Body{body: body, count: int32(tl.spans[i].count), kind: kind & kindMask, flags: kind &^ kindMask})
	}
	if in.failed || bodies.failed {
		return dst, ErrCorrupt
	}
	return dst, nil
}

// Place says where a run of samples lies in a list of a series' samples: its sample i at index Start+i, if that is in [From, To).
type Place struct{ Start, From, To int32 }

// AppendTimes appends the times in range, and the place of each block. The blocks must all hold floats.
func (tl *Timeline) AppendTimes(ts []int64, places []Place) ([]int64, []Place, error) {
	for i := range tl.spans {
		s, start := &tl.spans[i], len(ts)
		if cap(ts)-start < MaxSamples {
			ts = append(ts, make([]int64, MaxSamples)...)
		}
		times, in := (*Column)(ts[start:start+MaxSamples]), NewInput(s.times)
		if times.read(&in, s.minT, s.count, 0, s.count); in.failed {
			return ts[:start], places, ErrCorrupt
		}
		from, to := within(times[:s.count], tl.mint, tl.maxt)
		if to = max(from, to); from > 0 {
			copy(times[:], times[from:to])
		}
		ts, places = ts[:start+to-from], append(places, Place{int32(start - from), int32(start), int32(start + to - from)})
	}
	return ts, places, nil
}
