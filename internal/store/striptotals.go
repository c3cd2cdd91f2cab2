package store

import (
	"math"
	"runtime"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/segment"
)

// mostDrops bounds what a TotalsReader holds of one lane, for which nobody is charged. A series with more is read alone.
const mostDrops = 1024

// TotalsReader gives Stats for all the lanes of strip after strip. A file that lies wholly in the range costs a strip one row of
// totals, or else a header for each tile. The zero value is ready.
type TotalsReader struct {
	// Want and EndsOnly are as in segment.Totals.
	Want     Want
	EndsOnly bool
	// Inner, unless it is nil, remembers the middle of the range for the next read. Its readers must all want the same.
	Inner *Inner
	// KeepsEdge makes the Inner remember the samples before its cut too. That takes about 50 bytes a series, and nearly halves a read.
	KeepsEdge bool

	strips StripReader
	totals segment.Totals
	inner  innerRead

	// The piece of the range that files are being read for, and where it goes.
	piece segment.Range
	into  *segment.Totals

	// Scratch.
	row     segment.Row
	samples Samples
}

// Lane returns the stats of a lane of the strip that is being visited.
func (r *TotalsReader) Lane(l int) *Stats { return &r.totals.Lanes[l] }

// EachTotals visits each strip, with the lanes whose stats r then has. The others must be read as series. It holds no lock meanwhile.
func (sh *Shard) EachTotals(r *TotalsReader, strips []Strip, mint, maxt int64, visit func(i int, m lane.Mask)) error {
	sr := &r.strips
	sr.totals = r
	sr.DropsStale = true
	r.prepare(&r.totals)
	defer sr.release()
	return sh.wrap(segment.Guarded(func() error {
		for first := 0; first < len(strips); first += viewStrips {
			some := strips[first:min(first+viewStrips, len(strips))]
			if err := sh.takeView(sr, some, Range{MinT: mint, MaxT: maxt, From: maxt}); err != nil {
				return err
			}
			r.inner.begin(r.Inner, sr, some)
			if err := sr.seekFirstLanes(); err != nil {
				return err
			}
			for i := range some {
				if err := r.total(i); err != nil {
					return err
				}
				visit(first+i, r.totals.Settled(sr.Mask))
			}
			r.inner.end()
			runtime.KeepAlive(sr.files)
		}
		return nil
	}))
}

func (r *TotalsReader) prepare(t *segment.Totals) {
	t.Want = r.Want
	t.EndsOnly = r.EndsOnly
	t.MostDrops = mostDrops
}

// total adds up strip i of the view.
func (r *TotalsReader) total(i int) error {
	sr := &r.strips
	v := &sr.views[i]
	r.totals.Reset(v.mask)
	filed := v.filed
	v.filed = 0
	err := sr.open(i) // only its tables
	v.filed = filed
	switch {
	case err != nil || filed == 0:
	case r.inner.covers(i):
		err = r.addFilesWithInner(i)
	default:
		err = r.addFiles(&r.totals, i, segment.Range{MinT: sr.in.MinT, MaxT: sr.in.MaxT})
	}
	if err != nil {
		return err
	}
	return r.addTables()
}

// addFiles adds to t what the files have of strip i in a piece of the range.
func (r *TotalsReader) addFiles(t *segment.Totals, i int, piece segment.Range) error {
	sr := &r.strips
	r.piece = piece
	r.into = t
	v, life := &sr.views[i], segment.AllTimes()
	if !sr.recalls(i, v.filed) { // The view then has the life of each lane.
		life = segment.NoTimes()
		for rest := v.filed; rest != 0; rest &= rest - 1 {
			life = life.Hull(v.sought[rest.First()].Range)
		}
	}
	mint, maxt := max(life.MinT, piece.MinT), min(life.MaxT, piece.MaxT)
	for k, f := range sr.inRange {
		if !f.Overlaps(mint, maxt) {
			continue
		}
		if f.Remote() {
			sr.finders[k].Unpin()
			sr.spares[k].Unpin()
		}
		if err := sr.addFile(k, i); err != nil {
			return f.Wrap(err)
		}
	}
	return nil
}

// totalLane is fileRead.addLane for a series that the file has.
func (r *TotalsReader) totalLane(f *fileRead, finder *segment.Finder, i, l int) error {
	key := f.view.sought[l].Key
	hasRow, err := finder.OpenRow(&r.row, i, key)
	if err != nil {
		return err
	}
	if hasRow {
		lanes := f.takeLanes(&r.row.Keys, r.row.IsRecord, l)
		if added, err := r.into.AddRow(r.row.Totals, r.piece, &lanes); added || err != nil {
			return err
		}
		f.rest |= lanes.Mask
	}
	if f.file.Remote() {
		if err := finder.Fetch(i, key); err != nil {
			return err
		}
	}
	if !finder.InStrip(i) {
		f.learn(finder.Offset(i), lane.Only(l))
		f.rest &^= lane.Only(l)
		return r.into.AddRecord(l, finder, i, key, r.piece)
	}
	if _, err := finder.OpenStrip(&f.strip, i, key); err != nil {
		return err
	}
	f.strip.At = finder.Offset(i)
	lanes := f.takeLanes(&f.strip, false, l)
	return r.into.AddTiles(&f.strip, r.piece, &lanes)
}

// takeLanes returns where a strip or record, which has lane l, has any of the lanes that are still sought. Those then no longer are.
func (f *fileRead) takeLanes(s *segment.Strip, isRecord bool, l int) segment.Lanes {
	lanes := segment.OwnLanes(f.rest)
	switch {
	case isRecord:
		lanes = segment.Lanes{Mask: lane.Only(l)}
		f.learn(s.At, lanes.Mask)
	case !f.recalled:
		lanes.Mask = s.LinedUp(&f.view.sought, f.rest)
		f.learn(s.At, lanes.Mask)
		for moved := f.rest &^ lanes.Mask; moved != 0; moved &= moved - 1 {
			if at := s.Lane(f.view.sought[moved.First()].Key); at >= 0 {
				lanes.Mask |= lane.Only(moved.First())
				lanes.Source[moved.First()] = uint8(at)
			}
		}
	}
	f.rest &^= lanes.Mask
	return lanes
}

// addTables adds the samples in memory of the strip that is open.
func (r *TotalsReader) addTables() error {
	sr := &r.strips
	rest := sr.Mask &^ r.totals.Failed
	if len(sr.T) == 0 || rest == 0 {
		return nil
	}
	if r.EndsOnly {
		added, err := r.addRisingRows(rest)
		if err != nil {
			return err
		}
		rest &^= added
	}
	for l := range rest.All() {
		if err := sr.Lane(l, &r.samples); err != nil {
			return err
		}
		st, ok := r.samples.Stats(r.Want)
		r.totals.AddStats(l, &st, ok)
	}
	return nil
}

// addRisingRows adds those of some lanes that never fall and have every row, or all but the newest few.
func (r *TotalsReader) addRisingRows(lanes lane.Mask) (added lane.Mask, _ error) {
	sr := &r.strips
	falls, err := sr.Falls()
	if err != nil {
		return 0, err
	}
	for _, fall := range falls {
		lanes &^= fall.Mask
	}
	const usualLag = 3
	n := int32(len(sr.T))
	for last := n - 1; last >= max(n-1-usualLag, 0) && lanes != 0; last-- {
		ending := lanes & sr.endingAt(last)
		if ending == 0 {
			continue
		}
		var ends [2]lane.Row
		if err := sr.Pick(ends[:], []int32{0, last}, ending); err != nil {
			return 0, err
		}
		lanes &^= ending
		for ; ending != 0; ending &= ending - 1 {
			l := ending.First()
			e := segment.Ends{FirstT: sr.T[0], LastT: sr.T[last], Count: int(last + 1), First: ends[0][l], Last: ends[1][l]}
			if math.Abs(e.Last-e.First) <= math.MaxFloat64 {
				r.totals.AddEnds(l, e)
				added |= lane.Only(l)
			}
		}
	}
	return added, nil
}

// endingAt returns the lanes that have a sample in every row up to one, and none after it.
func (r *StripReader) endingAt(last int32) lane.Mask {
	if last+1 < int32(len(r.T)) && (r.MarkedFrom > last+1 || r.MarkedTo < int32(len(r.T))) {
		return 0
	}
	lanes := lane.Full
	for row := r.MarkedFrom; row < r.MarkedTo; row++ {
		if row <= last {
			lanes &^= r.Absent[row]
		} else {
			lanes &= r.Absent[row]
		}
	}
	return lanes
}
