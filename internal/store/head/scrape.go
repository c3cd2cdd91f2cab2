package head

import (
	"encoding/binary"
	"math/bits"

	"harborline.example/tidemark/internal/lane"
)

// Scrape gathers the samples that the series of one strip have at one time. Add and then Flush do what Append does, in less
// time. The zero value is empty.
type Scrape struct {
	strip            uint32
	lanes            lane.Mask
	time             int64
	values, previous lane.Row
}

// Begin sets the strip and the time of an empty scrape.
func (s *Scrape) Begin(b *Buffer, time int64) {
	s.strip = b.Place().Strip
	s.time = time
}

// Empty reports whether a Flush would do nothing.
func (s *Scrape) Empty() bool { return s.lanes == 0 }

// Takes reports whether a series' sample belongs to the scrape.
func (s *Scrape) Takes(b *Buffer, time int64) bool {
	return b.Place().Strip == s.strip && time == s.time
}

// Add adds a sample that the scrape takes, and that is later than the others of its series.
func (s *Scrape) Add(b *Buffer, v float64) {
	i := b.place % lane.Count
	s.lanes |= 1 << i
	s.values[i] = v
	s.previous[i] = b.remember(v)
}

// Flush appends a scrape's samples, and empties it. Its result is as that of Append.
func (a *Arena) Flush(s *Scrape) (size int) {
	rest := s.lanes
	t := a.firstTable(s.strip)
	several := rest&(rest-1) != 0
	if several && t.lanes&rest == rest && t.track(rest.First()).to == t.rows && t.extend(s.time) {
		rest &^= fillNewRow(t.data[t.rowAt(t.Len()-1):], t.rows-1, t.tracks(), uint32(t.lanes), s)
		size = max(int(t.stride), 1)
	}
	for ; rest != 0; rest &= rest - 1 {
		i := rest.First()
		size += a.append(Place{s.strip, uint8(i)}, s.time, s.values[i], s.previous[i])
	}
	s.lanes = 0
	return size
}

// fillNewRow stores in a table's last row, which has no value yet, the samples that need no change of the table. It returns their lanes.
//
// It writes eight bytes for each cell, and reads none: all that follows the cell is still zero. A read of bytes that have just
// been written in part would wait for that write.
func fillNewRow(cells []byte, row uint32, tracks []track, lanes uint32, s *Scrape) lane.Mask {
	var filled uint32
	for k := range tracks {
		tr := &tracks[k]
		i := bits.TrailingZeros32(lanes) & (lane.Count - 1)
		lanes &= lanes - 1
		if uint32(s.lanes)>>i&1 == 0 || tr.to != row {
			continue
		}
		v := s.values[i]
		x, exact := tr.kind().toNumber(v)
		if !exact || !tr.holds(x) {
			continue
		}
		binary.LittleEndian.PutUint64(cells[tr.offset:], uint64(x-tr.base))
		tr.advance(row, v, s.previous[i])
		filled |= 1 << i
	}
	return lane.Mask(filled)
}
