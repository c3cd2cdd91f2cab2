package head

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/value"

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

// Takes reports whether a series' sample may be added with no Flush first.
func (s *Scrape) Takes(b *Buffer, time int64) bool { return b.strip == s.strip && time == s.time }

// Add adds a sample that is later than the others of a live series.
func (s *Scrape) Add(b *Buffer, time int64, v float64) {
	i := b.lane % lane.Count
	s.strip = b.strip
	s.time = time
	s.lanes |= lane.Only(int(i))
	s.values[i] = v
	s.previous[i] = b.last
	b.last = v
	b.known = true
}

// Flush appends a scrape's samples, and empties it. Its result is as that of Append.
func (a *Arena) Flush(s *Scrape) (size int) {
	rest := s.lanes
	if rest == 0 {
		return 0
	}
	s.lanes = 0
	t := a.tableOf(Place{s.strip, uint8(rest.First())})
	if t.rows > 0 && t.track(rest.First()).to == t.rows {
		size = -t.size()
		t.addRow(s.time)
		rest &^= t.fillNewRow(s, rest)
		size += t.size()
	}
	for ; rest != 0; rest &= rest - 1 {
		i := rest.First()
		size += a.append(Place{s.strip, uint8(i)}, s.time, s.values[i], s.previous[i])
	}
	return size
}

// fillNewRow stores in the last row, which has no value yet, the samples that need no change of the table. It returns their lanes.
//
// It writes eight bytes for each cell, and reads none: all that follows the cell is still zero. A read of bytes that have just
// been written in part would wait for that write.
func (t *Table) fillNewRow(s *Scrape, lanes lane.Mask) (filled lane.Mask) {
	row := t.rows - 1
	cells := t.data[t.rowAt(int(row)):]
	rest, tracks := t.lanes, t.tracks()
	for k := range tracks {
		tr, bit, i := &tracks[k], rest&-rest, rest.First()
		rest &^= bit
		v := s.values[i]
		if lanes&bit == 0 || tr.to != row || value.IsStaleNaN(v) {
			continue
		}
		x, exact := tr.kind.toNumber(v)
		distance := uint64(x - tr.base)
		if !exact || distance > tr.bits() {
			continue
		}
		binary.LittleEndian.PutUint64(cells[tr.offset:], distance)
		tr.advance(row, v, s.previous[i])
		filled |= bit
	}
	return filled
}
