package summary

import "slices"

const (
	// overdue is how late a part's upkeep must be before reads do it. Until then it is cheaper to leave it to the
	// feed's visit, which shares the work.
	overdue = 2_000
	// minCatchUp is the fewest members for which a read takes the exclusive lock.
	minCatchUp = 8
)

// laggingLocked reports whether upkeep is overdue, and has left steps that are final to many of the picked members.
// Every read would evaluate those again, and take from upkeep the time that it needs to recover.
func (v *visit) laggingLocked() bool {
	p, sc := v.part, v.sc
	if v.caughtUp || v.now-overdue <= p.due.Load() {
		return false
	}
	edge, n := v.summary.edge(), 0
	for k, i := range sc.picked {
		if m := &p.members[i]; v.nearLocked(m) && v.summary.lastStep(max(min(sc.pulses[k].Newest, edge), never)) > m.through {
			n++
		}
	}
	return n >= minCatchUp
}

// nearLocked reports whether advancing a member costs about what the read would spend on it anyway.
func (v *visit) nearLocked(m *member) bool {
	return max(m.through, v.part.lo) >= v.grid.Start-maxMemoSteps*v.summary.window.Step
}

// catchUp does the upkeep of the members that the read has picked. Reads that do so at once take turns, and skip
// each other's work.
func (v *visit) catchUp() error {
	v.lagging, v.caughtUp = false, true
	for some := range slices.Chunk(v.sc.picked, sealBatch) {
		if err := v.catchUpWith(some); err != nil {
			return err
		}
	}
	return nil
}

// catchUpWith advances some members. If upkeep has renumbered them since they were picked it advances others, which does no harm.
func (v *visit) catchUpWith(some []int32) error {
	p := v.part
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return nil
	}
	some = slices.DeleteFunc(some, func(i int32) bool { return int(i) >= len(p.members) || !v.nearLocked(&p.members[i]) })
	if err := p.sealSomeLocked(some, v.summary.edge(), v.sc); err != nil {
		return err
	}
	return v.ctx.Err()
}
