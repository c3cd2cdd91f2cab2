package store

import (
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/tile"
)

// This file decodes the values of the strip that a StripReader has open (stripreader.go). Pick reads some rows of many lanes, and
// Lane reads all rows of one lane.

// part says where the values of some lanes in one section are: in a table in memory, in a tile, or else in a block of a record.
type part struct {
	section int32
	mask    lane.Mask
	first   bool // of its section's parts, so no other lane of its rows has been read yet

	table *head.Table

	tile   *tile.Tile
	source [lane.Count]uint8 // the tile's lane for each of the strip's
	moved  bool              // some of those differ

	file      []byte
	body      block.Body
	isDecoded bool
	decoded   int // where its values in range then begin in StripReader.decoded
}

// ofTile returns the tile's lanes for some of the strip's.
func (p *part) ofTile(m lane.Mask) (lanes lane.Mask) {
	if !p.moved {
		return m
	}
	for l := range m.All {
		lanes |= lane.Only(int(p.source[l]))
	}
	return lanes
}

// ofStrip returns those of p's lanes that are among some of the tile's.
func (p *part) ofStrip(m lane.Mask) lane.Mask {
	if !p.moved {
		return m & p.mask
	}
	return gather(m, &p.source, p.mask)
}

// decodeIfChained decodes a block that can only be read from its start, so that this is done once.
func (r *StripReader) decodeIfChained(p *part) error {
	if !p.body.Chained() {
		return nil
	}
	return r.decode(p)
}

func (r *StripReader) decode(p *part) error {
	s := &r.sections[p.section]
	p.isDecoded = true
	p.decoded = len(r.decoded)
	r.decoded = slices.Grow(r.decoded, int(s.to-s.from))[:p.decoded+int(s.to-s.from)]
	return r.decoder.Read(r.decodedOf(p), p.file, &p.body, int(s.from-s.start))
}

func (r *StripReader) decodedOf(p *part) []float64 {
	s := &r.sections[p.section]
	return r.decoded[p.decoded:][:s.to-s.from]
}

// Pick sets the lanes of m in dst[k] to their values in row rows[k]. The rows must not fall. A lane with no sample in a row may get
// any value, and so may the lanes outside m. Its error is ErrCorrupt.
func (r *StripReader) Pick(dst []lane.Row, rows []int32, m lane.Mask) error {
	from := 0
	for i := range r.parts {
		p := &r.parts[i]
		s := &r.sections[p.section]
		if p.mask&m == 0 || s.to <= rows[0] || s.from > rows[len(rows)-1] {
			continue
		}
		if rows[from] < s.from || (from > 0 && rows[from-1] >= s.from) { // It does not follow the last.
			from = countBelow(rows, s.from)
		}
		n := countBelow(rows[from:], s.to)
		if n > 0 {
			if err := r.pick(p, dst[from:from+n], rows[from:from+n], p.mask&m); err != nil {
				return err
			}
		}
		from = min(from+n, len(rows)-1)
	}
	return nil
}

// countBelow returns how many of the sorted rows are below row. It is a binary search without branches, which would be
// mispredicted.
func countBelow(rows []int32, row int32) (n int) {
	for left := len(rows) + 1; left > 1; left -= left / 2 {
		step := left / 2
		n += step & int((rows[n+step-1]-row)>>31)
	}
	return n
}

// pick is Pick within one part. It changes no lane that an earlier part of the section has.
func (r *StripReader) pick(p *part, dst []lane.Row, rows []int32, m lane.Mask) error {
	s := &r.sections[p.section]
	switch {
	case p.table != nil:
		p.table.Pick(dst, rows, s.start, m)
		return nil
	case p.tile == nil:
		cells := unsafe.Slice(&dst[0][0], len(dst)*lane.Count)
		return r.pickRecord(p, cells[m.First():], lane.Count, rows)
	case p.first && !p.moved:
		return p.tile.Pick(dst, rows, s.start, m)
	}
	r.rows = slices.Grow(r.rows[:0], len(rows))[:len(rows)]
	err := p.tile.Pick(r.rows, rows, s.start, p.ofTile(m))
	for l := range m.All {
		source := p.source[l] % lane.Count
		for k := range r.rows {
			dst[k][l] = r.rows[k][source]
		}
	}
	return err
}

// pickRecord sets dst[k*stride] to a block's value in row rows[k].
func (r *StripReader) pickRecord(p *part, dst []float64, stride int, rows []int32) error {
	s := &r.sections[p.section]
	const pickCost = 5 // To read one value by itself costs about as much as so many in a row.
	if !p.isDecoded {
		if len(rows)*pickCost < int(s.to-s.from) {
			return r.decoder.PickBody(dst, stride, p.file, &p.body, rows, s.start)
		}
		if err := r.decode(p); err != nil {
			return err
		}
	}
	values := r.decodedOf(p)
	for k, row := range rows {
		dst[k*stride] = values[row-s.from]
	}
	return nil
}

// Lane replaces dst with the samples of an open lane. Their times are as in T.
func (r *StripReader) Lane(l int, dst *Samples) error {
	dst.Reset()
	dst.T = append(dst.T, r.T...)
	dst.V = slices.Grow(dst.V, len(r.T))[:len(r.T)]
	for i := range r.parts {
		p := &r.parts[i]
		if !p.mask.Has(l) {
			continue
		}
		if err := r.readLane(p, dst.V, l); err != nil {
			return err
		}
		s := &r.sections[p.section]
		follows := int(s.from) == dst.Rising && s.from < s.to && (s.from == 0 || dst.V[s.from-1] <= dst.V[s.from])
		if follows && p.table == nil && p.tile == nil && p.body.Rises() && !p.body.MayHaveStale() {
			dst.Rising = int(s.to)
		}
	}
	ts, vs, n := dst.T, dst.V, r.MarkedFrom
	for row := r.MarkedFrom; row < r.MarkedTo; row++ {
		if !r.Absent[row].Has(l) {
			ts[n] = ts[row]
			vs[n] = vs[row]
			n++
		}
	}
	dst.T = slices.Delete(ts, int(n), int(r.MarkedTo))
	dst.V = slices.Delete(vs, int(n), int(r.MarkedTo))
	return nil
}

// readLane writes a part's values of one lane to their rows of column.
func (r *StripReader) readLane(p *part, column []float64, l int) error {
	s := &r.sections[p.section]
	column = column[s.from:s.to]
	from := int(s.from - s.start)
	switch {
	case len(column) == 0:
	case p.table != nil:
		p.table.Column(column, l, from, from+len(column))
	case p.tile != nil:
		return p.tile.ReadLane(column, from, int(p.source[l]))
	case p.isDecoded:
		copy(column, r.decodedOf(p))
	default:
		return r.decoder.Read(column, p.file, &p.body, from)
	}
	return nil
}
