package store

import (
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/tile"
)

// A file mostly has a strip's lanes in one strip of its own, each in the same lane. So one search for a strip finds them all.
// Any other lane is sought by itself, and may be in another strip or in a record.

// seekFirstLanes searches all files for the first lane of each strip in the view.
func (r *StripReader) seekFirstLanes() error {
	r.sought = r.sought[:0]
	needed := false
	for i := range r.views {
		v := &r.views[i]
		first := segment.Sought{Range: segment.NoTimes()}
		if v.filed != 0 && v.filedUntil >= r.in.MinT {
			first = v.sought[v.filed.First()]
			needed = true
		}
		r.sought = append(r.sought, first)
	}
	if !needed || len(r.seeking) == 0 {
		return nil
	}
	for k, finder := range r.seeking {
		finder.WantsRows = r.totals != nil
		finder.Known = slices.Grow(finder.Known[:0], len(r.views))[:len(r.views)]
		for i := range r.views {
			switch e, lanes := &r.entries[k][i], r.views[i].filed; {
			case r.inRange[k].MinT > r.views[i].filedUntil:
				finder.Known[i] = segment.Needless
			case !e.Settles(lanes):
				finder.Known[i] = 0
			case e.Present&lanes == 0:
				finder.Known[i] = segment.Needless
			default:
				finder.Known[i] = e.At
			}
		}
	}
	k, err := r.search.Run(r.seeking, r.sought)
	return r.inRange[k].Wrap(err)
}

// mostPrefetched tiles fit the first-level cache.
const mostPrefetched = 12

// fileRead is the reading of one strip's lanes from one file.
type fileRead struct {
	*StripReader
	view *stripView
	file *shardfile.File
	rest lane.Mask // the lanes that the file may have, and that have not been found

	recalled bool                 // the index has said that they are all in one place
	entry    shardfile.StripEntry // for the index, otherwise

	firstSection int // of this file
	timelines    int
}

// addFile adds the rows that file k has of strip i of the view.
func (r *StripReader) addFile(k, i int) error {
	v := &r.views[i]
	f := fileRead{StripReader: r, view: v, file: r.inRange[k], firstSection: len(r.sections)}
	if e := r.entries[k][i]; e.Settles(v.filed) {
		f.recalled = true
		f.rest = e.Present & v.filed
		if f.rest == 0 {
			return nil
		}
		return f.addLane(&r.finders[k], i, f.rest.First())
	}

	for l := range v.filed.All() {
		if f.file.Overlaps(v.sought[l].MinT, v.sought[l].MaxT) {
			f.rest |= lane.Only(l)
		}
	}
	if f.file.Masked() {
		if err := f.skipDeleted(); err != nil {
			return err
		}
	}
	f.entry.Absent = v.filed &^ f.rest
	if first := v.filed.First(); f.rest.Has(first) {
		if err := f.addLane(&r.finders[k], i, first); err != nil {
			return err
		}
	}
	for f.rest != 0 {
		l := f.rest.First()
		if _, err := r.search.Run([]*segment.Finder{&r.spares[k]}, v.sought[l:l+1]); err != nil {
			return err
		}
		if err := f.addLane(&r.spares[k], 0, l); err != nil {
			return err
		}
	}
	if v.id != (StripID{}) && k >= r.firstIndexed && !f.file.Remote() {
		f.file.Strips.Add(v.id, f.entry)
	}
	return nil
}

// skipDeleted is for a remote file, whose strips may have samples that no longer count. It closes the lanes that have lost only some.
func (f *fileRead) skipDeleted() error {
	for l := range f.rest.All() {
		some, all, err := f.file.Keeps(f.view.sought[l].Key)
		if err != nil {
			return err
		}
		if !all {
			f.rest &^= lane.Only(l)
		}
		if some && !all {
			f.Mask &^= lane.Only(l)
		}
	}
	return nil
}

// learn notes that a finder has found some lanes where the index can tell of them. It has room for only the first such place.
func (f *fileRead) learn(at uint32, lanes lane.Mask) {
	if f.entry.Present == 0 {
		f.entry.At = at
		f.entry.Present = lanes
	}
}

// addLane adds lane l, which was series i of a finder's last search, and with it those that are in the same strip.
func (f *fileRead) addLane(finder *segment.Finder, i, l int) (err error) {
	if f.totals != nil && finder.Has(i) {
		return f.totals.totalLane(f, finder, i, l)
	}
	key := f.view.sought[l].Key
	if f.file.Remote() && finder.Has(i) {
		if err := finder.Fetch(i, key); err != nil {
			return err
		}
	}
	switch {
	case !finder.Has(i):
		f.rest &^= lane.Only(l)
		f.entry.Absent |= lane.Only(l)
		return nil
	case finder.InStrip(i):
		if _, err := finder.OpenStrip(&f.strip, i, key); err != nil {
			return err
		}
		return f.addStrip(&finder.Timeline)
	}
	if f.bodies, err = finder.Open(f.bodies[:0], i, key); err != nil {
		return err
	}
	f.learn(finder.Offset(i), lane.Only(l))
	return f.addRecord(&finder.Timeline, l)
}

// sameLanes is a constant: the source of each lane in a tile that lines up.
var sameLanes = [lane.Count]uint8{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// addStrip adds the lanes that f.strip has.
func (f *fileRead) addStrip(tl *block.Timeline) error {
	found := f.rest
	if !f.recalled {
		found = f.strip.LinedUp(&f.view.sought, f.rest)
		f.learn(f.strip.At, found)
	}
	wanted, source, moved := found, sameLanes, false
	for l := range (f.rest &^ found).All() {
		if at := f.strip.Lane(f.view.sought[l].Key); at >= 0 {
			found |= lane.Only(l)
			wanted |= lane.Only(at)
			source[l] = uint8(at)
			moved = true
		}
	}
	first, ok := f.admit(tl, found)
	for k := 0; k < tl.Len() && ok; k++ {
		t := f.nextTile()
		if err := f.strip.Open(k, t, wanted); err != nil {
			return err
		}
		if err := f.needSpan(tl, k, first+k, t.Holed != 0); err != nil {
			return err
		}
		used := found & t.Used
		if moved {
			used = gather(t.Used, &source, found)
		}
		if used != 0 {
			p := f.addPart(first+k, used)
			if !f.sections[first+k].thin && len(f.parts) <= mostPrefetched {
				t.Prefetch()
			}
			p.tile = t
			p.source = source
			p.moved = moved
		}
	}
	return nil
}

// gather returns the lanes of m whose source is in a tile's mask.
func gather(ofTile lane.Mask, source *[lane.Count]uint8, m lane.Mask) (lanes lane.Mask) {
	for l := range m.All() {
		if ofTile.Has(int(source[l])) {
			lanes |= lane.Only(l)
		}
	}
	return lanes
}

func (r *StripReader) nextTile() *tile.Tile {
	if r.tilesUsed == len(r.tiles) {
		r.tiles = append(r.tiles, new(tile.Tile))
	}
	r.tilesUsed++
	return r.tiles[r.tilesUsed-1]
}

// addRecord adds lane l, whose blocks are in f.bodies.
func (f *fileRead) addRecord(tl *block.Timeline, l int) error {
	for k := range f.bodies {
		if !f.bodies[k].Floats() {
			f.rest &^= lane.Only(l)
			f.Mask &^= lane.Only(l)
			return nil
		}
	}
	first, ok := f.admit(tl, lane.Only(l))
	for k := 0; k < len(f.bodies) && ok; k++ {
		body := &f.bodies[k]
		if err := f.needSpan(tl, k, first+k, body.MayHaveStale()); err != nil {
			return err
		}
		// The body's checksum is that of the times too.
		if !f.sections[first+k].thin && !body.Check(tl.File()) {
			return ErrCorrupt
		}
		p := f.addPart(first+k, lane.Only(l))
		p.file = tl.File()
		p.body = *body
		if err := f.decodeIfChained(p); err != nil {
			return err
		}
	}
	return nil
}

// admit returns the section of a timeline's first span, or what will be that, for some lanes that have been found. If the
// strip has too many timelines already, or could get too many rows, it closes those lanes and returns false.
func (f *fileRead) admit(tl *block.Timeline, found lane.Mask) (first int, ok bool) {
	f.rest &^= found
	for i := f.firstSection; i < len(f.sections); i++ {
		if f.sections[i].timeline == tl.Place() {
			return i, true
		}
	}
	f.timelines++
	if f.timelines > maxTimelines || len(f.T)+tl.Len()*block.MaxSamples > maxStripRows {
		f.Mask &^= found
		return 0, false
	}
	return len(f.sections), true
}

// needSpan makes span k of a timeline a section, unless that exists.
func (f *fileRead) needSpan(tl *block.Timeline, k, number int, hasHoles bool) (err error) {
	if number < len(f.sections) {
		return nil
	}
	mint, maxt, count := tl.Span(k)
	from := int32(len(f.T))
	// Beside a hole any time may be the first or the last of a window. Lanes that are still to be found may have holes.
	thin := !hasHoles && f.rest == 0 && f.in.MinT <= mint && maxt <= f.in.MaxT && f.Edges.Spare(mint, maxt)
	if f.reuse(func(s *section) bool {
		return s.timeline == tl.Place() && s.file == f.file && s.span == k && s.thin == thin
	}) {
		return nil
	}

	start := from
	if thin {
		f.T = appendCopies(f.T, mint, count)
		f.T[len(f.T)-1] = maxt
	} else {
		if f.T, err = tl.AppendTimesOf(f.T, k); err != nil {
			return err
		}
		first, end := block.Within(f.T[from:], f.in.MinT, f.in.MaxT)
		end = max(first, end)
		if first > 0 {
			copy(f.T[from:], f.T[from:][first:end])
		}
		f.T = f.T[:int(from)+end-first]
		start -= int32(first)
	}
	s := f.addSection(start, start+int32(count), from)
	s.file = f.file
	s.timeline = tl.Place()
	s.span = k
	s.thin = thin
	return nil
}

// appendCopies appends a time n times. It may overwrite some of the capacity after those.
func appendCopies(ts []int64, t int64, n int) []int64 {
	const run = 8
	ts = slices.Grow(ts, n+run)
	copies := [run]int64{t, t, t, t, t, t, t, t}
	for room := ts[len(ts) : len(ts)+n+run-1]; len(room) >= run; room = room[run:] {
		*(*[run]int64)(room) = copies
	}
	return ts[:len(ts)+n]
}
