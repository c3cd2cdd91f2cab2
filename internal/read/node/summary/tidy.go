package summary

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/pool"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// A pane's steps begin in an open table, are packed into a slab when the pane ends, and move to the spill file when they are
// old. A late series can reopen a packed pane, so a pane may have several slabs, which add up. Slabs of similar size are
// merged, as in a log-structured merge tree.

// spillAfter is how long a slab stays in memory after its last step, while the part is being read. A refresh asks for all groups
// about as far back as it was last made, and further only for the groups of late sources.
const spillAfter = 60_000

// tidyPanesLocked drops the panes before the window, packs those that have ended, and spills the old. An idle part packs and
// spills all. It lets go of the lock now and then.
func (p *part) tidyPanesLocked(idle bool, sc *scratch) error {
	s := p.summary
	start := s.start()
	p.lo = max(p.lo, start)
	p.from = max(p.from, start)
	expired := func(t int64) bool { return t+s.window.Step*(paneSteps-1) < start }
	p.panes = slices.DeleteFunc(p.panes, func(pn pane) bool { return expired(pn.start) || pn.table.Len() == 0 })
	p.dropSlabsLocked(func(sl *slab) bool { return expired(sl.start) })
	for at, more := p.nextPaneLocked(never); more; at, more = p.nextPaneLocked(at + 1) {
		var err error
		switch pane := p.paneOf(at); {
		case idle:
			err = p.repackLocked(pane, true, s.spillFile, sc)
		case pane.End() < p.sealed || s.window.Until != 0:
			err = p.repackLocked(pane, true, s.spillFileFor(pane.End()), sc)
		default: // It stays open, also while its last step gets the slower series. Only what backfill has made of it may go.
			err = p.repackLocked(pane, false, s.spillFileFor(lastOf(overlapping(s, p.slabs, at, at))), sc)
		}
		if err != nil || !p.usableLocked() {
			return err
		}
	}
	return nil
}

// lastOf returns a time after which some slabs have no step.
func lastOf(slabs []*slab) int64 {
	last := int64(never)
	for _, sl := range slabs {
		last = max(last, sl.last)
	}
	return last
}

// spillFileFor returns nil unless the steps up to a time are old.
func (s *summary) spillFileFor(last int64) *spillFile {
	if last < s.edge()-spillAfter {
		return s.spillFile
	}
	return nil
}

// nextPaneLocked returns the start of the first pane from t on that holds anything.
func (p *part) nextPaneLocked(t int64) (start int64, ok bool) {
	start = forever
	if i, _ := search(p.panes, t); i < len(p.panes) {
		start = p.panes[i].start
	}
	if i, _ := search(p.slabs, t); i < len(p.slabs) {
		start = min(start, p.slabs[i].start)
	}
	return start, start != forever
}

// repackLocked makes one slab of a pane's newer slabs and, if it closes, its open table. It takes an older one only if that is not much larger
// than those, so that a few late series do not have the whole pane packed again at each step. It gives up if the panes change
// while it has let go of the lock. to is nil for a pane that stays in memory.
func (p *part) repackLocked(grid leaf.Grid, closes bool, to *spillFile, sc *scratch) error {
	s, start, size := p.summary, grid.Start, int64(0)
	var table *partial.Table
	if i, open := search(p.panes, start); open && closes {
		table = p.panes[i].table
		size = int64(table.Bytes() / 2)
	}
	all := overlapping(s, p.slabs, start, start)
	awaitsSpill := func(sl *slab) bool { return !sl.offered && to.takes(int(sl.size)) }
	first := len(all)
	for ; first > 0 && (size == 0 || all[first-1].size <= 2*size || slices.ContainsFunc(all[:first], awaitsSpill)); first-- {
		size += all[first-1].size
	}
	if table == nil && len(all)-first < 2 && !slices.ContainsFunc(all, awaitsSpill) {
		return nil
	}
	slabs, edits := slices.Clone(all[first:]), p.edits
	unchanged := func() bool { return p.usableLocked() && p.edits == edits }
	b, err := p.mergeLocked(start, table, slabs, func() bool { return p.makeWayLocked(sc) && unchanged() })
	if b == nil {
		return err
	}
	if to.takes(len(b.packed)) {
		p.mu.Without(func() { b.finish(to) })
	} else {
		b.finish(nil)
	}
	if !unchanged() {
		s.spillFile.release(b.slab.extent)
		return nil
	}
	p.panes = slices.DeleteFunc(p.panes, func(pn pane) bool { return pn.table == table })
	p.dropSlabsLocked(func(sl *slab) bool { return sl.start == start && slices.Contains(slabs, sl) })
	p.addSlabLocked(b.slab)
	p.edits++
	return nil
}

// share is a row of an open table, or a record of a slab.
type share struct{ group, slab, place int32 }

var shareLists pool.Slices[share]

// mergeLocked packs the sum of a table, which may be nil, and some slabs. It calls goOn after every few groups, and returns nil if
// that is false.
func (p *part) mergeLocked(start int64, table *partial.Table, slabs []*slab, goOn func() bool) (*slabBuilder, error) {
	const few = 16
	s := p.summary
	last := lastOf(slabs)
	if table != nil {
		last = p.sealed
	}
	b, readers := s.newSlab(p.paneOf(start), last), make([]slabReader, len(slabs))
	shares := shareLists.Get(len(p.groups) * (len(slabs) + 1))
	defer shareLists.Put(shares)
	for k, sl := range slabs {
		var err error
		if readers[k], err = s.openSlab(sl, len(sl.records)); err != nil {
			return nil, err
		}
		defer readers[k].close()
		for i, r := range sl.records {
			shares = append(shares, share{r.group, int32(k), int32(i)})
		}
	}
	if len(slabs) > 0 {
		b.Texts = slices.Clip(slabs[0].texts)
	}
	for row := 0; table != nil && row < table.Len(); row++ {
		if g, ok := find(p.groupIndex, groupList{p}, table.Labels(row)); ok { // or else it has left the window
			shares = append(shares, share{int32(g), -1, int32(row)})
		}
	}
	slices.SortFunc(shares, func(a, b share) int { return cmp.Compare(a.group, b.group) })
	for i, x := range shares {
		opens, ends := i == 0 || shares[i-1].group != x.group, i == len(shares)-1 || shares[i+1].group != x.group
		if x.slab < 0 {
			b.Add(table, int(x.place))
		} else if packed, err := readers[x.slab].read(int(x.place)); err != nil {
			return nil, err
		} else if opens && ends && x.slab == 0 {
			b.copy(x.group, packed)
		} else {
			b.AddPacked(&readers[x.slab].Packing, p.groups[x.group].labels, packed)
		}
		if ends {
			b.next(x.group)
		}
		if i%few == few-1 && !goOn() {
			return nil, nil
		}
	}
	return b, nil
}
