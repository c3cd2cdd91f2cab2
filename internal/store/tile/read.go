package tile

import (
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// This file decodes the values of an opened tile: some rows of many lanes (Pick), or of one lane (PickLane). Open has read only
// the header, so the first read checks the body's checksum and unpacks its tables.

// counting is a constant: each number up to MaxRows.
var counting = func() (all [MaxRows]int32) {
	for i := range all {
		all[i] = int32(i)
	}
	return all
}()

// Prefetch asks for the part after the header, for a caller that will read rows soon.
func (t *Tile) Prefetch() { lane.PrefetchAll(t.body) }

// Verify checks the checksum of the part after the header.
func (t *Tile) Verify() error {
	if checksum(t.body) != t.checksum {
		return block.ErrCorrupt
	}
	return nil
}

// prepare checks the body, and finds the columns and the groups in it.
func (t *Tile) prepare() error {
	if err := t.Verify(); err != nil {
		return err
	}
	in := block.NewInput(t.body)
	for m := t.columns; m != 0; m &= m - 1 {
		c := &t.column[m.First()]
		c.Body = in.Take(c.size)
	}
	if t.columns != 0 && t.decoder == nil {
		t.decoder = new(block.Decoder)
	}

	groups := t.groups[:(t.Rows+groupLen-1)/groupLen]
	nextPitch := func() int {
		if t.packed == 0 {
			return 0
		}
		return int(min(in.Uvarint(), lane.Count*widthMask))
	}
	for i := range tableCount {
		pitch := nextPitch()
		data := in.Take((pitch*len(groups) + 7) / 8)
		if in.Err() != nil {
			return in.Err()
		}
		table := t.tables.table(i)
		unpackTable(groups, i, &table, data, pitch)
	}
	size := 0
	for i := range groups {
		g := &groups[i]
		g.at, g.pitch = size, nextPitch()
		size += (g.pitch*min(t.Rows-i*groupLen, groupLen) + 7) / 8
	}
	t.bits = in.Take(size)
	t.ready = in.Err() == nil
	return in.Err()
}

// Read sets out[k] to row from+k, as Pick does.
func (t *Tile) Read(out []lane.Row, from int, want lane.Mask) error {
	return t.Pick(out, counting[from:from+len(out)], 0, want)
}

// Pick sets out[k] to row rows[k]-start. The rows must not fall. Every hole reads as the stale marker. Lanes that are not both wanted
// and Used may get any value.
func (t *Tile) Pick(out []lane.Row, rows []int32, start int32, want lane.Mask) error {
	want &= t.Used
	if len(rows) == 0 || want == 0 {
		return nil
	}
	if rows[0] < start || int(rows[len(rows)-1]-start) >= t.Rows {
		panic("tile: row out of range")
	}
	out = out[:len(rows)]
	if !t.ready {
		if err := t.prepare(); err != nil {
			return err
		}
	}
	if lanes := want &^ (t.columns | t.raw); lanes != 0 {
		for k := 0; k < len(rows); {
			g := (rows[k] - start) >> groupShift
			k += t.pickGroup(out[k:], rows[k:], start+g<<groupShift, lanes, &t.groups[g])
		}
	}
	if want&(t.columns|t.raw|t.Holed) == 0 {
		return nil
	}
	return t.pickOthers(out, rows, start, want)
}

// pickOthers is the rest of Pick: the lanes that are not in the groups, and the holes.
func (t *Tile) pickOthers(out []lane.Row, rows []int32, start int32, want lane.Mask) error {
	for l := range (want & t.columns).All {
		if err := t.decoder.Pick(cellsOf(out)[l:], lane.Count, &t.column[l].Floats, rows, start); err != nil {
			return err
		}
	}
	for l := range (want & t.raw).All {
		for k := range out {
			out[k][l] = t.First[l]
		}
	}
	k := 0
	for _, h := range t.Holes {
		skipped, _ := slices.BinarySearch(rows[k:], h.From+start)
		for k += skipped; k < len(rows) && rows[k] < h.To+start; k++ {
			for m := (h.Absent | h.Stale) & want; m != 0; m &= m - 1 {
				out[k][m.First()] = staleMarker()
			}
		}
	}
	return nil
}

// ReadLane sets out[k] to a Used lane's value in row from+k. Every hole reads as the stale marker.
func (t *Tile) ReadLane(out []float64, from, l int) error {
	return t.PickLane(out, counting[from:from+len(out)], 0, l)
}

// PickLane is Pick for one Used lane.
func (t *Tile) PickLane(out []float64, rows []int32, start int32, l int) error {
	out = out[:len(rows)]
	moves := (t.packed | t.columns).Has(l) && len(rows) > 0
	if moves && !t.ready {
		if err := t.prepare(); err != nil {
			return err
		}
	}
	switch {
	case !moves:
		for k := range out {
			out[k] = t.First[l]
		}
	case t.columns.Has(l):
		if err := t.decoder.Pick(out, 1, &t.column[l].Floats, rows, start); err != nil {
			return err
		}
	default:
		for k := 0; k < len(rows); {
			g := (rows[k] - start) >> groupShift
			k += pickLane(out[k:], 1, rows[k:], start+g<<groupShift, l, &t.groups[g], &t.scaling, t.bits)
		}
	}
	if !t.Holed.Has(l) {
		return nil
	}
	k := 0
	for _, h := range t.Holes {
		for ; k < len(rows) && rows[k] < h.To+start; k++ {
			if rows[k] >= h.From+start && (h.Absent | h.Stale).Has(l) {
				out[k] = staleMarker()
			}
		}
	}
	return nil
}
