package summary

import (
	"context"
	"math"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// visit is one read of one part.
type visit struct {
	*reader
	ctx       context.Context
	part      *part
	sc        *scratch
	out       *partial.Table
	statement *shardapi.Attest
	series    int64
	examined  int // label values, groups, members and retirees

	bytesBefore, charged int64 // of out
	chargeErr            error
}

// run reads under the shared lock if it can, which is unless the steps that it wants are dirty.
func (v *visit) run() (err error) {
	p := v.part
	var stale, done bool
	p.mu.HoldShared(func() {
		stale = p.usableLocked() && p.staleLocked(v.statement.Floor)
		if !stale {
			done, err = v.readLocked(false)
		}
	})
	if stale {
		p.mu.Hold(func() {
			if p.usableLocked() {
				p.absorbLocked(v.sc)
			}
		})
		p.mu.HoldShared(func() { done, err = v.readLocked(false) })
	}
	if !done && err == nil {
		p.mu.Hold(func() { _, err = v.readLocked(true) })
	}
	return err
}

// readLocked returns false, having changed nothing, if it needs the exclusive lock and has not got it.
func (v *visit) readLocked(exclusive bool) (done bool, err error) {
	p := v.part
	if !p.usableLocked() {
		v.statement.Status = shardapi.NotCovered
		return true, nil
	}
	stored, openTo := v.coverageLocked()
	useStored := v.attest(v.statement, stored, openTo)
	if v.statement.Status != shardapi.OK || v.grid.N == 0 {
		return true, nil
	}
	v.selectGroupsLocked()
	if !useStored {
		return true, v.evaluateLocked(false)
	}
	if clean, err := v.cleanLocked(exclusive); !clean {
		return exclusive, err
	}
	v.noteUseLocked()
	if err := v.foldSlabsLocked(); err != nil {
		return true, err
	}
	if err := v.foldPanesLocked(); err != nil {
		return true, err
	}
	return true, v.evaluateLocked(true)
}

// coverageLocked returns the stored steps that the part answers, and the end of its open window.
func (v *visit) coverageLocked() (stored span, openTo int64) {
	p, w := v.part, v.summary.window
	stored = span{max(p.from, v.summary.start()), math.MaxInt64}
	if w.Step > 0 { // coverage begins at a step
		stored.from = v.summary.lastStep(stored.from + w.Step - 1)
	}
	openTo = math.MaxInt64
	switch {
	case w.Until != 0:
		stored.to = w.Until
	case w.Lag != 0:
		openTo = min(p.horizon, w.Edge(v.now)+plan.OpenWindow+margin)
		stored.to = openTo
	}
	if w.Until == 0 && v.now-grace > p.due.Load() {
		stored.to = min(stored.to, p.tended+max(2*w.Step, plan.OpenWindow))
	}
	return stored, openTo
}

// selectGroupsLocked lists and stamps the groups that pass the filter, if there is one, and counts their members.
func (v *visit) selectGroupsLocked() {
	p, sc := v.part, v.sc
	sc.stamp++
	v.series = int64(p.series)
	if len(v.filter) == 0 {
		return
	}
	sc.groups = v.selectLocked(sc.groups)
	v.series = 0
	for _, g := range sc.groups {
		*v.resultLocked(g) = result{sc.stamp, -1}
		v.series += int64(p.groups[g].size)
	}
}

func (v *visit) resultLocked(g int32) *result {
	sc := v.sc
	if int(g) >= len(sc.results) {
		sc.results = append(sc.results, make([]result, len(v.part.groups)-len(sc.results))...)
	}
	return &sc.results[g]
}

func (v *visit) selects(g int32) bool {
	return len(v.filter) == 0 || (int(g) < len(v.sc.results) && v.sc.results[g].stamp == v.sc.stamp)
}

// noteUseLocked asks for prompt upkeep, unless the read picked so few members that it is cheaper to evaluate those.
func (v *visit) noteUseLocked() {
	p := v.part
	if p.lastRead.Load() < v.now-pollEvery && v.series >= int64(min(v.summary.weigh(manySeries), (p.series+3)/4)) {
		p.lastRead.Store(v.now)
	}
}

// cleanLocked reports whether the panes are right for the read. With the exclusive lock it makes them so, or else shrinks coverage.
func (v *visit) cleanLocked(exclusive bool) (bool, error) {
	p := v.part
	var groups []int32
	effort, newest := int64(0), int64(never)
	for g, d := range p.dirty {
		if d.to >= v.grid.Start && d.from <= v.grid.End() && v.selects(g) {
			groups, newest, effort = append(groups, g), max(newest, d.to), effort+p.repairEffortLocked(g, v.grid.Start)
		}
	}
	if len(groups) == 0 || !exclusive {
		return len(groups) == 0, nil
	}
	// One step of every member is what any read may have to evaluate.
	if effort > maxReadRepair+v.summary.effort(int(v.series), 0, v.summary.window.Step) {
		v.statement.Status = shardapi.NotCovered
		v.statement.From = newest + v.summary.window.Step
		return false, nil
	}
	err := p.repairLocked(groups, v.grid.Start, v.sc)
	return err == nil, err
}

func (v *visit) foldSlabsLocked() error {
	p, sc := v.part, v.sc
	for _, sl := range overlapping(v.summary, p.slabs, v.grid.Start, v.grid.End()) {
		places, steps := sc.picked[:0], v.grid.Search(sl.last+1)
		if steps == 0 {
			continue
		}
		pick := func(i int) {
			if v.out.From(int(v.row(sl.records[i].group))) < steps {
				places = append(places, int32(i))
			}
		}
		groups, listed := sc.groups, len(v.filter) > 0
		if late, only := v.out.Before(steps); only && (len(late) == 0 || (!v.regroups && len(late) < len(sl.records))) {
			sc.late = p.groupsByHashLocked(sc.late[:0], late)
			groups, listed = sc.late, true
		}
		for i := 0; !listed && i < len(sl.records); i++ {
			pick(i)
		}
		v.examined += len(places)
		for k := 0; listed && k < len(groups); k++ {
			if i, ok := sl.find(groups[k]); ok {
				pick(i)
			}
		}
		sc.picked = places
		if err := p.foldSlabLocked(v.out, v.row, sl, places, v.charge); err != nil {
			return err
		}
	}
	return nil
}

func (v *visit) foldPanesLocked() error {
	p := v.part
	panes := overlapping(v.summary, p.panes, v.grid.Start, v.grid.End())
	if len(v.filter) == 0 {
		for i := range panes {
			if err := v.out.MergeWhile(panes[i].table, v.charge); err != nil {
				return err
			}
		}
		return nil
	}
	for _, g := range v.sc.groups {
		for i := range panes {
			t := panes[i].table
			if from, ok := t.Find(p.groups[g].labels); ok && !t.Empty(from) {
				v.out.Fold(int(v.row(g)), t, from)
			}
		}
		if err := v.charge(); err != nil {
			return err
		}
	}
	return nil
}

func (v *visit) table(int64) (*partial.Table, int64) { return v.out, forever }

// row returns the result's group for one of the part's.
func (v *visit) row(g int32) int32 {
	r := v.resultLocked(g)
	if r.stamp != v.sc.stamp || r.group < 0 {
		lset := v.part.groups[g].labels
		if v.regroups {
			lset = v.leaf.GroupLabels(lset)
		}
		*r = result{v.sc.stamp, int32(v.out.Group(lset))}
	}
	return r.group
}
