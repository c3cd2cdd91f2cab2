package segment

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// mostEdgeRows is about ten minutes of a series that is scraped every five seconds.
const mostEdgeRows = 128

// Edge is the rows that the start of a sliding window is about to pass. Kept in memory, they spare each read a search of a file and
// the opening of a tile. A Totals fills it from the tiles that it adds.
type Edge struct {
	lanes lane.Mask // those that were in every tile
	times []int64
	rows  []lane.Row
}

// Reset empties e.
func (e *Edge) Reset() {
	e.lanes = lane.Full
	e.times = e.times[:0]
	e.rows = e.rows[:0]
}

// keep appends the rows of a tile that is being added.
func (c *cutTile) keep(e *Edge, lanes *Lanes) error {
	if len(e.times)+c.to-c.from > mostEdgeRows {
		e.lanes = 0
	}
	e.lanes &= lanes.Mask
	if e.lanes == 0 || c.from == c.to {
		return nil
	}
	if err := c.readTimes(); err != nil {
		return err
	}
	rows := c.rows[c.from:c.to]
	if err := c.tile.Read(rows, c.from, lanes.inFile()); err != nil {
		return err
	}
	had := len(e.rows)
	e.times = append(e.times, c.times[c.from:c.to]...)
	e.rows = resized(e.rows, len(e.times))
	for l := range e.lanes.All() {
		at := int(lanes.Source[l])
		if !c.tile.Used.Has(at) {
			e.lanes &^= lane.Only(l)
		}
		for k := range rows {
			e.rows[had+k][l] = rows[k][at]
		}
	}
	return nil
}

// widthOf returns the bytes that a lane's rise takes, if its values are whole numbers that never fall.
func (e *Edge) widthOf(l int) (width int, ok bool) {
	before := 0.0
	for k := range e.rows {
		v := e.rows[k][l]
		if !(before <= v && v < 1<<53) || !identical(v, math.Abs(math.Trunc(v))) {
			return 0, false
		}
		before = v
	}
	for rise := uint64(before - e.rows[0][l]); rise > 0; rise >>= 8 {
		width++
	}
	return width, true
}

// AppendEdge encodes the edge that t has filled since its Reset, if that has all of some lanes' samples and they suit it.
//
// The encoding is the number of rows, their times, and for each lane its first value, a width, and how far it has risen in each row.
func (t *Totals) AppendEdge(b []byte, lanes lane.Mask) (_ []byte, ok bool) {
	e, start := t.Edge, len(b)
	if lanes&^e.lanes != 0 || lanes&t.Failed != 0 || len(e.times) == 0 {
		return b, false
	}
	b = append(b, byte(len(e.times)))
	var before int64
	for _, at := range e.times {
		b = binary.AppendVarint(b, at-before)
		before = at
	}
	for l := range lanes.All() {
		width, ok := e.widthOf(l)
		if !ok || t.Lanes[l].Count != len(e.times) {
			return b[:start], false
		}
		first := e.rows[0][l]
		b = append(appendNumber(b, first), byte(width))
		for k := range e.rows {
			b = binary.LittleEndian.AppendUint64(b, uint64(e.rows[k][l]-first))[:len(b)+width]
		}
	}
	return b, true
}

// AddEdge adds the samples from a time on of what AppendEdge wrote for the same lanes. t must be EndsOnly.
func (t *Totals) AddEdge(edge []byte, lanes lane.Mask, mint int64) {
	in := block.NewInput(edge)
	rows := int(in.Byte())
	var e Ends
	for range rows {
		e.LastT += in.Varint()
		if e.LastT < mint {
			continue
		}
		if e.Count == 0 {
			e.FirstT = e.LastT
		}
		e.Count++
	}
	for ; lanes != 0 && e.Count > 0; lanes &= lanes - 1 {
		base := readNumber(&in)
		width := int(in.Byte())
		rises := in.Take(rows * width)
		e.First = base + riseAt(rises, rows-e.Count, width)
		e.Last = base + riseAt(rises, rows-1, width)
		t.AddEnds(lanes.First(), e)
		t.Lanes[lanes.First()].Skipped += e.Count
	}
}

func riseAt(rises []byte, row, width int) float64 {
	var rise int64
	for i, b := range rises[row*width:][:width] {
		rise |= int64(b) << (8 * i)
	}
	return float64(rise)
}
