package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/partial"
)

// paneSteps is the length of a pane. Only the newest is unpacked, and the oldest is dropped whole.
const paneSteps = 64

// pane is a run of stored steps. It holds only the groups that have values there.
type pane struct {
	start   int64
	table   *partial.Table
	bytes   int
	written bool // since the last upkeep
	packed  bool
}

func searchPanes(panes []pane, start int64) (int, bool) {
	return slices.BinarySearchFunc(panes, start, func(p pane, t int64) int { return cmp.Compare(p.start, t) })
}

// overlapping returns the panes that have steps in [from, to].
func (s *summary) overlapping(panes []pane, from, to int64) []pane {
	if len(panes) == 0 {
		return nil
	}
	i, _ := searchPanes(panes, from-s.window.Step*(paneSteps-1))
	j := i
	for j < len(panes) && panes[j].start <= to {
		j++
	}
	return panes[i:j]
}

// add folds one series' steps into panes, making those that are missing.
func (s *summary) add(panes []pane, g *group, series labels.Labels, steps *partial.Steps) []pane {
	for t := steps.Grid.Start; t <= steps.Grid.End(); {
		grid := s.paneOf(t)
		if t = grid.At(paneSteps); steps.EmptyBetween(grid.Start, t-1) {
			continue
		}
		i, found := len(panes)-1, true
		if i < 0 || panes[i].start != grid.Start {
			i, found = searchPanes(panes, grid.Start)
		}
		if !found {
			panes = slices.Insert(panes, i, pane{start: grid.Start, table: partial.New(s.leaf, grid)})
		}
		p := &panes[i]
		if g.row >= p.table.Len() || !labels.Equal(p.table.Labels(g.row), g.labels) {
			g.row = p.table.Group(g.labels)
		}
		p.table.Add(g.row, series, steps)
		p.written = true
	}
	return panes
}

// tidyPanesLocked drops the panes before the window, and packs those that have stopped changing. An idle part
// packs all of them: opening its newest again every two minutes costs less than a step of one member.
func (p *part) tidyPanesLocked(idle bool) {
	s := p.summary
	start := s.start()
	p.lo, p.from = max(p.lo, start), max(p.from, start)
	p.panes = slices.DeleteFunc(p.panes, func(pn pane) bool { return pn.table.Grid().End() < start })
	for i := range p.panes {
		pn := &p.panes[i]
		switch {
		case idle && (pn.written || !pn.packed):
			pn.pack()
		case pn.written:
			pn.bytes, pn.written, pn.packed = pn.table.Bytes(), false, false
		case !pn.packed && (pn.table.Grid().End() <= p.sealed || s.window.Until != 0):
			pn.pack()
		}
	}
}

func (p *pane) pack() {
	p.table.Pack()
	p.bytes, p.written, p.packed = p.table.Bytes(), false, true
}
