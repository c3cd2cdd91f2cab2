package summary

import "time"

const (
	// maxReadRepair is the most effort that a read spends on one shard's dirty steps, beyond one step of each member.
	// With more than that, coverage shrinks until the background has caught up.
	maxReadRepair = 4_000_000
	// repairSlice is the effort after which a background repair lets reads in.
	repairSlice = 200_000
	// minRepairSteps keeps the fixed cost of a large group's members from being paid for every step.
	minRepairSteps = 16
)

// soilLocked marks a group's stored steps in [from, to] as dirty.
func (p *part) soilLocked(group int32, from, to int64) {
	g := p.summary.steps(max(from, p.lo), to)
	if g.N == 0 {
		return
	}
	d := span{g.Start, g.End()}
	if old, ok := p.dirty[group]; ok {
		d = span{min(d.from, old.from), max(d.to, old.to)}
	}
	if p.dirty == nil {
		p.dirty = map[int32]span{}
	}
	p.dirty[group] = d
}

// repairLocked recomputes a group's dirty steps from the time given on, which must not be before p.from.
func (p *part) repairLocked(group int32, from int64, sc *scratch) error {
	d, g := p.dirty[group], &p.groups[group]
	from = max(from, d.from)
	panes := p.summary.overlapping(p.panes, from, d.to)
	for i := range panes {
		if row, ok := panes[i].table.Find(g.labels); ok {
			panes[i].table.Clear(row, from, d.to)
			panes[i].written = true
		}
	}
	for i := g.last; i >= 0; i = p.members[i].next {
		if err := p.foldLocked(int(i), from, min(d.to, p.members[i].through), sc); err != nil {
			return err
		}
	}
	delete(p.dirty, group)
	if len(p.dirty) == 0 {
		p.dirty = nil
	}
	p.soilLocked(group, d.from, min(from-1, d.to))
	return nil
}

// repair recomputes dirty steps for a moment, newest first.
// No backfill of the part may be running.
func (p *part) repair() error {
	began := time.Now()
	s, sc := p.summary, newScratch(p)
	defer sc.release()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return nil
	}
	var effort int64
	for group, d := range p.dirty {
		size, from := int(p.groups[group].size), max(d.from, p.from)
		for d.to-from > minRepairSteps*s.window.Step && s.effort(size, from, d.to) > repairSlice {
			from += (d.to - from) / 2
		}
		if err := p.repairLocked(group, from, sc); err != nil {
			return err
		}
		if effort += s.effort(size, min(from, d.to), d.to); effort > repairSlice {
			break
		}
	}
	p.repairedLast = true
	s.busy.Add(int64(time.Since(began)))
	return nil
}
