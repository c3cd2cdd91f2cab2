package segment

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/tile"
)

// Totals adds up the floats of a strip's lanes, piece by piece in the order of their times. It is block.Stats for 16 series.
type Totals struct {
	Want      block.Want
	EndsOnly  bool  // Min, Max and Sum are not wanted
	MostDrops int   // that are listed of one lane; at least sumDropsFrom
	Edge      *Edge // unless it is nil, gets the rows of the tiles that are added

	Lanes [lane.Count]block.Stats
	// Failed is the lanes that have a histogram, a value that is not finite, or samples out of order. Their Lanes are void.
	Failed lane.Mask
	// Unlisted is the lanes with too many drops, such as a gauge's. Only their Drops are void.
	Unlisted lane.Mask

	// summed is the lanes in whose Drops one whole number stands for several, as for a pod that keeps crashing.
	summed lane.Mask
	drops  [lane.Count]int // how many each lane has had, or fewer after AddRow

	// Scratch.
	tile    tile.Tile
	times   []int64
	rows    [tile.MaxRows]lane.Row
	samples block.Samples
}

// Lanes says where a file has some of a reader's lanes: lane l of Mask is the file's lane Source[l].
type Lanes struct {
	Mask   lane.Mask
	Source [lane.Count]uint8
}

// OwnLanes is the Lanes of series that lie where the reader has them.
func OwnLanes(m lane.Mask) Lanes {
	return Lanes{m, [lane.Count]uint8{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}}
}

func (ls *Lanes) inFile() (m lane.Mask) {
	for rest := ls.Mask; rest != 0; rest &= rest - 1 {
		m |= lane.Only(int(ls.Source[rest.First()]))
	}
	return m
}

// Reset empties some lanes.
func (t *Totals) Reset(m lane.Mask) {
	t.Failed = 0
	t.Unlisted = 0
	t.summed = 0
	t.drops = [lane.Count]int{}
	for ; m != 0; m &= m - 1 {
		s := &t.Lanes[m.First()]
		s.Count = 0
		s.Skipped = 0
		s.Sum = 0
		s.Lost = 0
		s.Min = math.Inf(1)
		s.Max = math.Inf(-1)
		s.Drops = s.Drops[:0]
	}
}

// Ends describes some consecutive samples of a lane.
type Ends struct {
	FirstT, LastT int64
	Count         int
	First, Last   float64
}

// AddEnds adds later samples to lane l. That is all there is to add if t is EndsOnly and the samples never fall.
func (t *Totals) AddEnds(l int, e Ends) {
	s := &t.Lanes[l]
	switch {
	case s.Count == 0:
		s.FirstT = e.FirstT
		s.First = e.First
	case e.FirstT <= s.LastT: // Late samples lie between another file's until compaction merges them.
		t.Failed |= lane.Only(l)
	case e.First < s.Last:
		t.addDrop(l, s.Last)
	}
	s.Count += e.Count
	s.LastT = e.LastT
	s.Last = e.Last
}

// sumDropsFrom is how many drops of a lane are listed before they are added up, if that is exact.
const sumDropsFrom = 16

func (t *Totals) addDrop(l int, before float64) {
	if t.Want&block.WantDrops == 0 || t.Unlisted.Has(l) {
		return
	}
	s := &t.Lanes[l]
	if len(s.Drops) == sumDropsFrom {
		t.sumDrops(l)
	}
	t.drops[l]++
	if len(s.Drops) >= t.MostDrops || t.drops[l] > sumDropsFrom+s.Count/4 {
		t.Unlisted |= lane.Only(l)
		return
	}
	s.Drops = append(s.Drops, before)
}

func (t *Totals) sumDrops(l int) {
	s := &t.Lanes[l]
	if sum, exact := wholeSum(0, s.Drops...); exact {
		s.Drops = append(s.Drops[:0], sum)
		t.summed |= lane.Only(l)
	}
}

// wholeSum adds up some values, and reports whether they are whole and not negative, and their sum is exact in any order.
func wholeSum(sum float64, values ...float64) (_ float64, exact bool) {
	for _, v := range values {
		if !(v >= 0) || v != math.Trunc(v) {
			return 0, false
		}
		sum += v
	}
	return sum, sum < 1<<53
}

// Settled returns those of some lanes whose stats give Prometheus' bits. Prometheus adds a counter's drops one by one to the
// difference of its ends, so a sum can stand for them only among whole numbers.
func (t *Totals) Settled(lanes lane.Mask) lane.Mask {
	lanes &^= t.Failed | t.Unlisted
	for rest := lanes & t.summed; rest != 0; rest &= rest - 1 {
		s := &t.Lanes[rest.First()]
		ends, wholeEnds := wholeSum(0, s.First, s.Last)
		if _, exact := wholeSum(ends, s.Drops...); !exact || !wholeEnds {
			lanes &^= lane.Only(rest.First())
		}
	}
	return lanes
}

// addInside follows AddEnds, unless t is EndsOnly.
func (t *Totals) addInside(l int, least, most, sum, lost float64) {
	s := &t.Lanes[l]
	if least < s.Min {
		s.Min = least
	}
	if most > s.Max {
		s.Max = most
	}
	if t.Want&block.WantSum != 0 && !s.AddSum(sum, lost) {
		t.Failed |= lane.Only(l)
	}
}

// AddStats adds later samples to lane l. ok is what came with their stats.
func (t *Totals) AddStats(l int, st *block.Stats, ok bool) {
	if !ok {
		t.Failed |= lane.Only(l)
	}
	if !ok || st.Count == 0 {
		return
	}
	t.AddEnds(l, Ends{st.FirstT, st.LastT, st.Count, st.First, st.Last})
	t.Lanes[l].Skipped += st.Skipped
	for _, before := range st.Drops {
		t.addDrop(l, before)
	}
	t.addInside(l, st.Min, st.Max, st.Sum, st.Lost)
}

// wantOf spares a gauge the decoding that a list of all its drops would take.
func (t *Totals) wantOf(l int) block.Want {
	if t.Unlisted.Has(l) {
		return t.Want &^ block.WantDrops
	}
	return t.Want
}

// AddRecord adds to lane l what series i of a finder's last search has in a range. The series must be in a record.
func (t *Totals) AddRecord(l int, f *Finder, i int, k Key, in Range) error {
	return t.addRecord(l, f.data, f.at(i), k, in)
}

func (t *Totals) addRecord(l int, file []byte, at int, k Key, in Range) error {
	var (
		r  block.Record
		st block.Stats
	)
	if err := r.Open(file, at, k.seed()); err != nil {
		return err
	}
	t.samples.Reduce = block.Ignore
	ok, err := r.Stats(t.wantOf(l), in.MinT, in.MaxT, &st, &t.samples)
	t.AddStats(l, &st, ok)
	return err
}

// AddTiles adds what some lanes of an open strip have in a range.
func (t *Totals) AddTiles(s *Strip, in Range, lanes *Lanes) error {
	wanted := lanes.inFile()
	for k := range s.Len() {
		mint, maxt, rows := s.Span(k)
		if !in.Overlaps(mint, maxt) {
			continue
		}
		if err := s.Open(k, &t.tile, wanted); err != nil {
			return err
		}
		c := cutTile{Totals: t, strip: s, index: k, span: Range{mint, maxt}, to: rows}
		t.times = t.times[:0]
		if err := c.add(in, lanes); err != nil {
			return err
		}
	}
	return nil
}

// cutTile is the rows [from, to) of the tile that a Totals has open.
type cutTile struct {
	*Totals
	strip    *Strip
	index    int
	span     Range // of the whole tile
	from, to int
	picked   [2]int32 // the rows that Totals.rows begins with, if hasPick is set
	hasPick  bool
}

func (c *cutTile) add(in Range, lanes *Lanes) error {
	x, whole := &c.tile, in.contains(c.span)
	if !whole || x.Holed != 0 {
		if err := c.readTimes(); err != nil {
			return err
		}
		c.from, c.to = in.within(c.times)
	}
	if c.Edge != nil {
		if err := c.keep(c.Edge, lanes); err != nil {
			return err
		}
	}
	var undecided lane.Mask // of the reader's lanes
	for rest := lanes.Mask &^ c.Failed; rest != 0 && c.from < c.to; rest &= rest - 1 {
		l := rest.First()
		at := int(lanes.Source[l])
		switch {
		case !x.Used.Has(at):
		case c.EndsOnly && x.Rises.Has(at):
			if err := c.addRising(l, at, whole); err != nil {
				return err
			}
		case !whole || !c.addHeader(l, at):
			undecided |= lane.Only(l)
		}
	}
	if undecided == 0 {
		return nil
	}
	return c.addCells(&Lanes{undecided, lanes.Source})
}

func (c *cutTile) readTimes() (err error) {
	if len(c.times) == 0 {
		c.times, err = c.strip.timeline.AppendTimesOf(c.times, c.index)
	}
	return err
}

// addRising adds the tile's lane at to lane l, from its first and last samples alone.
func (c *cutTile) addRising(l, at int, whole bool) error {
	x := &c.tile
	e := Ends{c.span.MinT, c.span.MaxT, c.to - c.from, x.First[at], x.Last[at]}
	first, last := int32(c.from), int32(c.to-1)
	if x.Holed.Has(at) {
		first, last, e.Count = x.Samples(at, int32(c.from), int32(c.to))
	}
	if e.Count == 0 {
		return nil
	}
	if len(c.times) > 0 {
		e.FirstT = c.times[first]
		e.LastT = c.times[last]
	}
	if !whole {
		if rows := [2]int32{first, last}; !c.hasPick || c.picked != rows { // Siblings mostly have the same.
			c.picked = rows
			c.hasPick = true
			if err := x.Pick(c.rows[:2], c.picked[:], 0, x.Used&x.Rises); err != nil {
				return err
			}
		}
		e.First = c.rows[0][at]
		e.Last = c.rows[1][at]
	}
	c.AddEnds(l, e)
	c.Lanes[l].Skipped += e.Count
	return nil
}

// addHeader adds all of the tile's lane at to lane l, if its header is enough.
func (c *cutTile) addHeader(l, at int) bool {
	st, ok := c.tile.Stats(at, c.wantOf(l))
	if ok {
		st.FirstT = c.span.MinT
		st.LastT = c.span.MaxT
		st.Skipped = st.Count
		c.AddStats(l, &st, true)
	}
	return ok
}

// addCells decodes some lanes.
func (c *cutTile) addCells(lanes *Lanes) error {
	if err := c.readTimes(); err != nil {
		return err
	}
	rows, times := c.rows[c.from:c.to], c.times[c.from:c.to]
	if err := c.tile.Read(rows, c.from, lanes.inFile()); err != nil {
		return err
	}
	column := &c.samples
	for l := range lanes.Mask.All() {
		column.Reset()
		for row, t := range times {
			if v := rows[row][lanes.Source[l]%lane.Count]; !value.IsStaleNaN(v) { // Every hole reads as a stale marker.
				column.T = append(column.T, t)
				column.V = append(column.V, v)
			}
		}
		st, ok := column.Stats(c.wantOf(l))
		c.AddStats(l, &st, ok)
	}
	return nil
}
