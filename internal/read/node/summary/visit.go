package summary

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// keptSteps is the most open steps for which a read leaves its values in columns.
const keptSteps = 16

// visit is one read of one part.
type visit struct {
	*reader
	ctx       context.Context
	part      *part
	sc        *scratch
	out       *partial.Table
	statement *shardapi.Attest
	series    int64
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
				p.absorbLocked()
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
		return true, v.spreadLocked(v.pickLocked(0, p.members.len(), true), v.grid, v.repeatsLocked())
	}
	if clean, err := v.cleanLocked(exclusive); !clean {
		return exclusive, err
	}
	v.noteUseLocked()
	if err := v.foldSlabsLocked(); err != nil {
		return true, err
	}
	v.foldPanesLocked()
	return true, v.foldOpenLocked()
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
	v.series = int64(p.members.len())
	if len(v.filter) == 0 {
		return
	}
	sc.groups = v.selectLocked(sc.groups[:0], p)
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

// pickLocked returns the members in [from, to) of the selected groups, until the next call.
func (v *visit) pickLocked(from, to int, laggards bool) []int32 {
	picked := v.sc.picked[:0]
	m := &v.part.members
	for i := int32(from); i < int32(to) && int64(len(picked)) < v.series; i++ {
		if v.selects(m.groups.at(i)) && (laggards || !m.lagging.has(i)) {
			picked = append(picked, i)
		}
	}
	v.sc.picked = picked
	return picked
}

// repeatsLocked reports whether other reads are likely to want an instant's values, as the rules of one group and the panels of
// one dashboard do.
func (v *visit) repeatsLocked() bool {
	return v.series >= int64(v.summary.weigh(eagerMembers)) && v.part.feed.roster.noteInstant(v.summary, v.grid.Start, v.now)
}

// noteUseLocked asks for prompt upkeep, unless the read picked so few members that it is cheaper to evaluate those.
func (v *visit) noteUseLocked() {
	p := v.part
	if p.lastRead.Load() < v.now-pollEvery && v.series >= int64(min(v.summary.weigh(manyMembers), (p.members.len()+3)/4)) {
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
	if errors.Is(err, errFeedLost) {
		v.statement.Status = shardapi.NotCovered
		return false, nil
	}
	return err == nil, err
}

func (v *visit) foldSlabsLocked() error {
	p, sc := v.part, v.sc
	for _, sl := range overlapping(v.summary, p.slabs, v.grid.Start, v.grid.End()) {
		places, steps := sc.picked[:0], v.grid.Search(p.paneOf(sl.start).End()+1)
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
		for k := 0; listed && k < len(groups); k++ {
			if i, ok := sl.find(groups[k]); ok {
				pick(i)
			}
		}
		sc.picked = places
		if err := p.foldSlabLocked(v.out, v.row, sl, places); err != nil {
			return err
		}
	}
	return nil
}

func (v *visit) foldPanesLocked() {
	p := v.part
	panes := overlapping(v.summary, p.panes, v.grid.Start, v.grid.End())
	if len(v.filter) == 0 {
		for i := range panes {
			v.out.Merge(panes[i].table)
		}
		return
	}
	for _, g := range v.sc.groups {
		for i := range panes {
			t := panes[i].table
			if from, ok := t.Find(p.groups[g].labels); ok && !t.Empty(from) {
				v.out.Fold(int(v.row(g)), t, from)
			}
		}
	}
}

// foldOpenLocked adds what lies past the members' watermarks.
func (v *visit) foldOpenLocked() error {
	p := v.part
	for _, members := range [...][2]int{{0, p.cursor}, {p.cursor, p.members.len()}} {
		g := v.grid.Within(p.watermarkLocked(int32(members[0]))+1, math.MaxInt64)
		if g.N == 0 || members[0] == members[1] {
			continue
		}
		picked := v.pickLocked(members[0], members[1], false)
		if err := v.spreadLocked(picked, g, len(picked) >= v.summary.weigh(eagerMembers) && g.N <= keptSteps); err != nil {
			return err
		}
	}
	laggards := p.laggards
	if len(v.filter) > 0 {
		laggards = nil
		for _, l := range p.laggards {
			if v.selects(p.members.groups.at(l.member)) {
				laggards = append(laggards, l)
			}
		}
	}
	f := v.folder(wish{})
	for some := range slices.Chunk(laggards, batchSize) {
		err := f.foldLaggards(some, forever, func(l *laggard, pr progress) leaf.Grid {
			return v.grid.Within(l.through+1, reachOf(pr.newest, v.leaf.Reach))
		})
		if err = cmp.Or(err, v.ctx.Err()); err != nil {
			return err
		}
		v.sc.pause()
	}
	return nil
}

// folder adds to the result. A summary with no aggregation also serves topk and the like, and its groups are then the series.
func (v *visit) folder(w wish) folder {
	return folder{part: v.part, sc: v.sc, sink: v, wish: w, leaf: v.leaf, ranksGroups: partial.NeedsSeries(v.leaf)}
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
