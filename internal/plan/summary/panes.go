package summary

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/read/shared/partial"
)

// paneSteps is the length of a pane. Only the newest is unpacked, and the oldest is dropped whole.
const paneSteps = 64

// pane is a run of stored steps. It holds only the groups that have values there.
type pane struct {
	start   int64
	table   *partial.Table
	bytes   int
	serial  int32 // changes with the table; above 0
	written bool  // since the last upkeep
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

// paneSink adds to a part's panes, making those that are missing.
type paneSink struct {
	*part
	pane *pane
}

func (s *paneSink) table(t int64) (*partial.Table, int64) {
	grid := s.summary.paneOf(t)
	i, found := searchPanes(s.panes, grid.Start)
	if !found {
		s.serials++
		s.panes = slices.Insert(s.panes, i, pane{start: grid.Start, table: partial.New(s.summary.leaf, grid), serial: s.serials})
	}
	s.pane = &s.panes[i]
	return s.pane.table, grid.End()
}

func (s *paneSink) row(group int32) int32 {
	g := &s.groups[group]
	if s.pane.written = true; g.pane != s.pane.serial {
		g.row, g.pane = int32(s.pane.table.Group(g.labels)), s.pane.serial
	}
	g.last = max(g.last, s.sealing)
	return g.row
}

// installLocked adds a pane that was computed apart.
func (p *part) installLocked(pn pane) {
	p.serials++
	pn.serial = p.serials
	i, found := searchPanes(p.panes, pn.start)
	if !found {
		p.panes = slices.Insert(p.panes, i, pn)
		return
	}
	into, from := p.panes[i], pn
	if into.table.Len() < from.table.Len() {
		into, from = from, into
	}
	into.table.Merge(from.table)
	into.bytes, into.packed = into.table.Bytes(), false
	p.panes[i] = into
}

// packBatch is how many groups are packed between two chances for other work to run.
const packBatch = 64

// tidyPanesLocked drops the panes before the window, and packs those that have stopped changing. An idle part packs all of
// them: opening its newest again every two minutes costs less than a step of one member. It lets go of the lock now and then.
func (p *part) tidyPanesLocked(idle bool, sc *scratch) {
	s := p.summary
	start := s.start()
	p.lo, p.from = max(p.lo, start), max(p.from, start)
	p.panes = slices.DeleteFunc(p.panes, func(pn pane) bool {
		return pn.start+s.window.Step*(paneSteps-1) < start || !pn.packed && pn.table.Len() == 0
	})
	var due []*partial.Table
	for i := range p.panes {
		switch pn := &p.panes[i]; {
		case pn.written && !idle:
			pn.bytes, pn.written, pn.packed = pn.table.Bytes(), false, false
		case pn.written, !pn.packed && (idle || pn.table.Grid().End() <= p.sealed || s.window.Until != 0):
			due, pn.written, pn.packed = append(due, pn.table), false, true
		}
	}
	for _, t := range due {
		for first := 0; first < t.Len(); first += packBatch {
			if t.PackSome(first, first+packBatch); !p.makeWayLocked(sc) {
				return
			}
		}
		if i, found := searchPanes(p.panes, t.Grid().Start); found {
			p.panes[i].bytes = p.panes[i].table.Bytes()
		}
	}
}
