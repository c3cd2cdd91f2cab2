package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// paneSteps is the length of a pane, the unit in which stored steps are packed and dropped. What a pane's steps hold is the sum
// of its open table, if it has one, and its slabs.
const paneSteps = 64

// pane is the open table of a run of stored steps. It holds only the groups that have values there.
type pane struct {
	start int64
	table *partial.Table
}

func (pn pane) begins() int64  { return pn.start }
func (sl *slab) begins() int64 { return sl.start }

type dated interface{ begins() int64 }

// search returns the first of a list that begins at t or later.
func search[T dated](list []T, t int64) (int, bool) {
	return slices.BinarySearchFunc(list, t, func(x T, t int64) int { return cmp.Compare(x.begins(), t) })
}

// overlapping returns the panes or slabs that have steps in [from, to].
func overlapping[T dated](s *summary, list []T, from, to int64) []T {
	if len(list) == 0 {
		return nil
	}
	i, _ := search(list, from-s.window.Step*(paneSteps-1))
	j := i
	for j < len(list) && list[j].begins() <= to {
		j++
	}
	return list[i:j]
}

// paneOf returns the grid of the pane that holds the stored time t. Shards end their panes at different times, or all would
// pack at once.
func (p *part) paneOf(t int64) leaf.Grid {
	w := p.summary.window
	return leaf.Grid{Start: t - leaf.Mod(t-w.Phase-p.feed.phase%paneSteps*w.Step, w.Step*paneSteps), Step: w.Step, N: paneSteps}
}

// paneSink adds to a part's panes, opening those that are not.
type paneSink struct {
	*part
	pane *pane
}

func (s *paneSink) table(t int64) (*partial.Table, int64) {
	grid := s.paneOf(t)
	i, found := search(s.panes, grid.Start)
	s.edits++
	if !found {
		s.panes = slices.Insert(s.panes, i, pane{start: grid.Start, table: partial.New(s.summary.leaf, grid)})
	}
	s.pane = &s.panes[i]
	return s.pane.table, grid.End()
}

func (s *paneSink) row(group int32) int32 {
	g, table := &s.groups[group], s.pane.table
	if int(g.row) >= table.Len() || !labels.Equal(table.Labels(int(g.row)), g.labels) {
		g.row = int32(table.Group(g.labels))
	}
	g.last = max(g.last, s.sealed)
	return g.row
}

// installLocked takes over slabs that were computed apart, and have no step after last. Their groups are those of a table.
func (p *part) installLocked(slabs []*slab, groups *partial.Table, last int64) {
	numbers := make([]int32, groups.Len()) // plus one
	for _, sl := range slabs {
		sl.renumber(func(row int32) int32 {
			if numbers[row] == 0 {
				g := p.groupLocked(groups.Labels(int(row)))
				numbers[row], p.groups[g].last = g+1, max(p.groups[g].last, last)
			}
			return numbers[row] - 1
		})
		p.addSlabLocked(sl)
	}
}

func (p *part) addSlabLocked(sl *slab) {
	if len(sl.records) == 0 || p.stage == released {
		p.summary.spillFile.release(sl.extent)
		return
	}
	i, _ := search(p.slabs, sl.start+1)
	p.slabs = slices.Insert(p.slabs, i, sl)
}

func (p *part) dropSlabsLocked(drop func(*slab) bool) {
	p.slabs = slices.DeleteFunc(p.slabs, func(sl *slab) bool {
		if !drop(sl) {
			return false
		}
		p.summary.spillFile.release(sl.extent)
		p.edits++
		return true
	})
}

// clearLocked empties a stretch of some groups' stored steps. The rest of each pane that it cuts is opened.
func (p *part) clearLocked(groups []int32, stretch span) error {
	s, sink := p.summary, paneSink{part: p}
	p.edits++
	for _, sl := range overlapping(s, p.slabs, stretch.from, stretch.to) {
		var places []int32
		for _, g := range groups {
			if i, ok := sl.find(g); ok {
				places = append(places, int32(i))
			}
		}
		slices.Sort(places)
		if len(places) == 0 {
			continue
		}
		if pane := p.paneOf(sl.start); pane.Start < stretch.from || pane.End() > stretch.to {
			table, _ := sink.table(sl.start)
			if err := p.foldSlabLocked(table, sink.row, sl, places, func() error { return nil }); err != nil {
				return err
			}
		}
		sl.records = tight.Without(sl.records, places)
	}
	p.dropSlabsLocked(func(sl *slab) bool { return len(sl.records) == 0 })
	for _, pn := range overlapping(s, p.panes, stretch.from, stretch.to) {
		for _, g := range groups {
			if row, ok := pn.table.Find(p.groups[g].labels); ok {
				pn.table.Clear(row, stretch.from, stretch.to)
			}
		}
	}
	return nil
}

// foldSlabLocked adds some of a slab's records to a table, and calls charge after each.
func (p *part) foldSlabLocked(t *partial.Table, row func(group int32) int32, sl *slab, places []int32, charge func() error) error {
	buf := slabBuffers.Get().(*slabBuffer)
	defer buf.release()
	r, err := p.summary.openSlab(sl, len(places), &buf.packed)
	for k := 0; k < len(places) && err == nil; k++ {
		var packed []byte
		if packed, err = r.read(int(places[k])); err == nil {
			g := sl.records[places[k]].group
			t.FoldPacked(int(row(g)), &r.Packing, p.groups[g].labels, packed)
			err = charge()
		}
	}
	return err
}
