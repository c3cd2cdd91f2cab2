package segment

import (
	"context"
	"errors"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/tile"
)

// stripWriter is what a Writer needs for strips.
type stripWriter struct {
	present lane.Mask // the lanes that have samples in the strip so far

	// Scratch.
	packer tile.Packer
	tile   tile.Tile
	rows   Rows
	bytes  []byte
}

// AddRows writes the samples of some siblings: as a strip, or as a record if there is only one. It may change the rows.
func (w *Writer) AddRows(r *Rows) {
	if len(r.Absent) == 0 {
		r.Absent = resized(r.Absent, len(r.T))
		clear(r.Absent)
	}
	present, _ := r.count(0, len(r.T))
	if present.Len() != 1 {
		r.dropEmpty()
		w.addTiles(r, len(r.T))
		w.endStrip(&r.Keys)
		return
	}
	l, s := present.First(), &w.slice
	s.Reset()
	for j, t := range r.T {
		if !r.Absent[j].Has(l) {
			s.T = append(s.T, t)
			s.V = append(s.V, r.V[j][l])
		}
	}
	w.Add(r.Keys[l], s)
}

// addTiles adds the first n rows to the strip in hand. None may be empty.
func (w *Writer) addTiles(r *Rows, n int) {
	s := &w.strip
	s.packer.WithStats = true
	for at, rows := range block.Cuts(n) {
		var absent []lane.Mask
		present, samples := r.count(at, at+rows)
		if samples < rows*present.Len() {
			absent = r.Absent[at : at+rows]
		}
		s.present |= present
		w.samples += int64(samples)
		s.bytes = s.packer.Append(s.bytes[:0], r.V[at:at+rows], present, absent)
		w.record.AddTile(r.T[at:at+rows], s.bytes, tile.Checksum(s.bytes))
	}
}

// copyTile adds tile k of a strip, which is open in t, to the strip in hand.
func (w *Writer) copyTile(from *Strip, k int, t *tile.Tile) error {
	if err := t.Verify(); err != nil {
		return err
	}
	w.strip.present |= t.Used
	w.samples += int64(t.Rows * t.Used.Len())
	for _, h := range t.Holes {
		w.samples -= int64(h.To-h.From) * int64(h.Absent.Len())
	}
	place := from.tiles[k]
	w.record.CopyTile(from.timeline, k, from.file[place.At:place.End], place.Checksum)
	return nil
}

// endStrip ends the strip in hand, if it has any sample. It lists only the lanes that do.
func (w *Writer) endStrip(keys *[lane.Count]Key) {
	s := &w.strip
	if s.present == 0 {
		return
	}
	w.span.widen(w.record.MinT, w.record.MaxT)
	s.bytes = appendLaneKeys(s.bytes[:0], keys, s.present)
	at := w.finishInHand(keys[s.present.First()], s.bytes)
	for l := range s.present.All() {
		w.list(keys[l], at)
	}
	s.present = 0
	w.endPartIfFull()
}

// filterStrip writes a part of a strip. It copies the tiles whose spans are spared. Of the others it takes the rows within a range,
// from which filter may remove samples.
func (w *Writer) filterStrip(from *Strip, within Range, spared func(Range) bool, filter func(*Rows) error) error {
	r, t := &w.strip.rows, &w.strip.tile
	r.Used = from.Used
	for l := range r.Used.All() {
		r.Keys[l] = from.Key(l)
	}
	defer w.endStrip(&r.Keys)
	for k := range from.Len() {
		switch mint, maxt, _ := from.Span(k); {
		case !within.Overlaps(mint, maxt):
		case spared(Range{mint, maxt}):
			if err := from.Open(k, t, lane.Full); err != nil {
				return err
			}
			if err := w.copyTile(from, k, t); err != nil {
				return err
			}
		default:
			if err := r.load(from, k, t, r.Used); err != nil {
				return err
			}
			r.keep(within.within(r.T))
			if err := filter(r); err != nil {
				return err
			}
			r.dropEmpty()
			w.addTiles(r, len(r.T))
		}
	}
	return nil
}

// each visits every record and every strip once, source by source, until the context ends or w fails.
func (s *Segment) each(ctx context.Context, w *Writer, visitRecord func(k Key, at int) error, visitStrip func(*Strip) error) error {
	if err := s.records.verify(0, s.records.len()); err != nil {
		return err
	}
	var (
		strip    Strip
		timeline block.Timeline
		source   []entry
	)
	timeline.Reset(s.MinT, s.MaxT)
	for next := 0; next < s.records.len() && w.err == nil && ctx.Err() == nil; next += len(source) {
		source = s.appendSource(source[:0], next)
		for i, e := range source {
			var err error
			switch at := int(e.at); {
			case !block.IsStrip(s.data, at):
				err = visitRecord(e.key, at)
			case i == 0 || source[i-1].at != e.at:
				if _, err = strip.open(&timeline, s.data, at, e.key); err == nil {
					err = visitStrip(&strip)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return errors.Join(w.err, ctx.Err())
}

// appendSource appends the table's entries that have the source of entry first, from there on, in the order of the file.
func (s *Segment) appendSource(dst []entry, first int) []entry {
	t, start := &s.records, len(dst)
	for i := first; i < t.len() && t.key(i).Source() == t.key(first).Source(); i++ {
		dst = append(dst, entry{t.key(i), int64(t.offset(i))})
	}
	slices.SortFunc(dst[start:], func(a, b entry) int { return int(a.at - b.at) })
	return dst
}
