package summary

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/read/scan"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/store"
)

// reader is one read of one summary, over any number of shards. It is immutable.
type reader struct {
	summary    *summary
	family     *family
	leaf       *leaf.Leaf // the query's
	regroups   bool       // it is not the summary's
	filter     []*labels.Matcher
	conditions []condition // parallel to filter
	grid       leaf.Grid
	need       span // that must be covered
	onGrid     bool
	now        int64
	helpers    *helpers
}

// Reader returns a function that reads one shard for rd, or nil if rd's summary is not held or does not serve its leaf.
//
// The function sets a's Status, From and To. If the shard covers both rd.Cover and rd.Grid, it folds the
// shard's data into t, which must be of rd's leaf and grid. The cost's Series counts the members read, and
// its Samples the raw samples. The function may run for several shards at once, with a table for each.
func (k *Keeper) Reader(rd *shardapi.Read) func(ctx context.Context, t *partial.Table, sh *store.Shard, a *shardapi.Attest) (scan.Cost, error) {
	st := k.state.Load()
	s := st.summaries[rd.Summary]
	if s == nil {
		return nil
	}
	filter, ok := s.leaf.Serves(rd.Leaf)
	if !ok {
		return nil
	}
	now := k.cfg.Now().UnixMilli()
	k.lastRead.Store(now)
	r := &reader{
		summary: s, family: st.families[s.leaf.Metric()], leaf: rd.Leaf, regroups: rd.Leaf.Key() != s.leaf.Key(),
		filter: filter, conditions: conditionsOf(filter), grid: rd.Grid,
		need: span{math.MaxInt64, math.MinInt64}, onGrid: s.window.Step > 0, now: now, helpers: &k.helpers,
	}
	for _, g := range []leaf.Grid{rd.Grid, rd.Cover} {
		if g.N > 0 {
			r.need = span{min(r.need.from, g.Start), max(r.need.to, g.End())}
			r.onGrid = r.onGrid && s.window.OnGrid(g)
		}
	}
	return r.read
}

func (r *reader) read(ctx context.Context, t *partial.Table, sh *store.Shard, a *shardapi.Attest) (cost scan.Cost, err error) {
	a.Status, a.From, a.To = shardapi.NoSummary, 1, 0
	f := r.family.feed(a.ID)
	if f == nil || f.shard.store != sh {
		return cost, nil
	}
	p, followed := f.part(r.summary)
	switch {
	case !followed:
		a.Status = shardapi.NotCovered
		return cost, nil
	case p == nil: // only a live window has no part
		r.attest(a, span{r.summary.start(), math.MaxInt64}, math.MaxInt64)
		return cost, nil
	}
	v := visit{reader: r, ctx: ctx, part: p, sc: newScratch(p), out: t, statement: a}
	defer v.sc.release()
	err = v.run()
	if r.leaf.DropName {
		t.NoteKind(r.summary.kind.Load())
	}
	return scan.Cost{Series: v.series, Samples: v.sc.read}, err
}

// attest decides whether the read is covered, given the stored steps that are covered and the
// end of the open window. It reports whether the answer is to come from stored steps.
func (r *reader) attest(a *shardapi.Attest, stored span, openTo int64) (useStored bool) {
	covers := func(c span) bool { return c.from <= r.need.from && r.need.to <= c.to }
	covered := stored
	open := span{r.summary.openFrom(), openTo}
	isInstant := r.need.from == r.need.to && r.summary.window.Until == 0
	switch {
	case r.onGrid && covers(stored):
		a.Status, useStored = shardapi.OK, true
	case isInstant && covers(open):
		a.Status, covered = shardapi.OK, open
	case r.onGrid:
		a.Status = shardapi.NotCovered
	case isInstant:
		a.Status, covered = shardapi.NotCovered, open
	default:
		a.Status, covered = shardapi.NotCovered, span{1, 0}
	}
	a.From, a.To = covered.from, covered.to
	return useStored
}

// visit is one read of one part.
type visit struct {
	*reader
	ctx       context.Context
	part      *part
	sc        *scratch
	out       *partial.Table
	statement *shardapi.Attest
	series    int64
	lagging   bool // it must catch up before it reads
	caughtUp  bool
}

// run reads under the shared lock if it can, which is unless the steps that it wants are dirty.
func (v *visit) run() error {
	p := v.part
	p.mu.RLock()
	if p.stage == ready && p.staleLocked(v.statement.Floor) {
		p.mu.RUnlock()
		p.mu.Lock()
		p.absorbLocked()
		p.mu.Unlock()
		p.mu.RLock()
	}
	done, err := v.readLocked(false)
	p.mu.RUnlock()
	if v.lagging {
		if err := v.catchUp(); err != nil {
			return err
		}
		return v.run()
	}
	if done || err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	_, err = v.readLocked(true)
	return err
}

// readLocked returns false, having changed nothing, if it needs the exclusive lock and has not got it.
func (v *visit) readLocked(exclusive bool) (done bool, err error) {
	p := v.part
	if p.stage != ready {
		v.statement.Status = shardapi.NotCovered
		return true, nil
	}
	stored, openTo := v.coverageLocked()
	useStored := v.attest(v.statement, stored, openTo)
	if v.statement.Status != shardapi.OK || v.grid.N == 0 {
		return true, nil
	}
	if len(v.filter) > 0 {
		v.sc.groups = v.selectLocked(v.sc.groups[:0], p)
	}
	if !useStored {
		return true, v.readOpenLocked()
	}
	if clean, err := v.cleanLocked(exclusive); !clean {
		return exclusive, err
	}
	v.noteUseLocked(&p.lastRead)
	if v.lagging = !exclusive && v.laggingLocked(); v.lagging {
		return false, nil
	}
	v.foldPanesLocked()
	return true, v.foldPendingLocked()
}

// noteUseLocked asks for prompt upkeep, unless the read picked so few members that it is cheaper to evaluate those.
func (v *visit) noteUseLocked(lastUse *atomic.Int64) {
	p, last := v.part, lastUse.Load()
	if last >= v.now-settle || v.series < min(v.summary.manyMembers(), int64(len(p.members)-p.past+3)/4) {
		return
	}
	if lastUse.Store(v.now); v.now-last >= eagerFor {
		p.due.Store(min(p.due.Load(), v.summary.clock.Load()))
	}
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
		stored.to = min(stored.to, p.sealed+max(2*w.Step, plan.OpenWindow))
	}
	return stored, openTo
}

// eachMemberLocked visits the members of the selected groups, from the one numbered first on.
func (v *visit) eachMemberLocked(first int, visit func(i int32, m *member)) {
	p := v.part
	v.series = 0
	if len(v.filter) == 0 {
		for i := first; i < len(p.members); i++ {
			visit(int32(i), &p.members[i])
		}
		v.series = int64(len(p.members) - first)
		return
	}
	for _, g := range v.sc.groups {
		for i := p.groups[g].last; i >= int32(first); i = p.members[i].next {
			visit(i, &p.members[i])
			v.series++
		}
	}
}

// cleanLocked picks the members that the panes do not settle for the read's steps, and reports whether
// the panes are right for the rest. With the exclusive lock it makes them so, or else shrinks coverage.
func (v *visit) cleanLocked(exclusive bool) (bool, error) {
	p, sc, end := v.part, v.sc, v.grid.End()
	sc.picked = sc.picked[:0]
	v.eachMemberLocked(p.past, func(i int32, m *member) {
		if min(m.through, m.seen) < end && (!m.is(retired) || m.through < m.seen+v.leaf.Reach) {
			sc.picked = append(sc.picked, i)
		}
	})
	sc.takePulses(sc.picked)
	for k, i := range sc.picked {
		if ok, err := v.confirmLocked(&p.members[i], &sc.pulses[k], exclusive); !ok {
			return false, err
		}
	}
	if p.dirty == nil {
		return true, nil
	}
	return v.repairLocked(exclusive)
}

// confirmLocked reports whether what was assumed of a member holds, or has been taken back under the exclusive lock.
func (v *visit) confirmLocked(m *member, now *store.Pulse, exclusive bool) (bool, error) {
	switch {
	case m.is(retired):
		now.Newest = m.seen
		return true, nil
	case !m.assumed() || now.Newest <= m.seen && now.Newest != store.Retired:
		return true, nil
	case !exclusive:
		return v.sc.holds(m, *now)
	}
	err := v.part.observeLocked(m, *now, v.sc)
	return err == nil, err
}

func (v *visit) repairLocked(exclusive bool) (bool, error) {
	p := v.part
	var groups []int32
	effort, newest := int64(0), int64(never)
	for g, d := range p.dirty {
		if d.to >= v.grid.Start && d.from <= v.grid.End() && matches(v.filter, p.groups[g].labels) {
			groups, newest = append(groups, g), max(newest, d.to)
			effort += v.summary.effort(int(p.groups[g].size), max(d.from, v.grid.Start), d.to)
		}
	}
	if len(groups) > 0 && !exclusive {
		return false, nil
	}
	// One step of every member is what any read may have to evaluate.
	if effort > maxReadRepair+v.summary.effort(int(v.series), 0, v.summary.window.Step) {
		v.statement.Status, v.statement.From = shardapi.NotCovered, newest+v.summary.window.Step
		return false, nil
	}
	for _, g := range groups {
		if err := p.repairLocked(g, v.grid.Start, v.sc); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (v *visit) foldPanesLocked() {
	p := v.part
	panes := v.summary.overlapping(p.panes, v.grid.Start, v.grid.End())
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
				v.out.Fold(v.rowLocked(g), t, from)
			}
		}
	}
}

// foldPendingLocked evaluates the picked members past their watermarks.
func (v *visit) foldPendingLocked() error {
	picked, pulses := v.sc.picked, v.sc.pulses
	return v.spreadLocked(func(w *visit, from, to int) error {
		for k := from; k < to; k++ {
			if err := w.evalPendingLocked(int(picked[k]), pulses[k].Newest); err != nil {
				return err
			}
		}
		return nil
	})
}

func (v *visit) evalPendingLocked(i int, newest int64) error {
	last := int64(math.MaxInt64)
	if newest != store.Retired {
		last = newest + v.leaf.Reach - 1
	}
	g := v.grid.Within(v.part.members[i].through+1, last)
	if g.N == 0 {
		return nil
	}
	steps, err := v.sc.eval(v.part.seriesLocked(i), g)
	if err != nil {
		return err
	}
	v.addLocked(i, steps)
	return v.ctx.Err()
}

func (v *visit) addLocked(i int, steps *partial.Steps) {
	if steps.Empty() {
		return
	}
	// A summary with no aggregation also serves topk and the like, and its groups are then the series.
	p := v.part
	group := p.members[i].group
	series := p.groups[group].labels
	if v.summary.needsLabels {
		series = p.labels[i]
	}
	v.out.Add(v.rowLocked(group), series, steps)
}

// rowLocked returns the result's group for one of the part's.
func (v *visit) rowLocked(g int32) int {
	sc := v.sc
	if int(g) >= len(sc.rows) {
		sc.rows = append(sc.rows, make([]row, len(v.part.groups)-len(sc.rows))...)
	}
	if sc.rows[g].stamp != sc.stamp {
		lset := v.part.groups[g].labels
		if v.regroups {
			lset = v.leaf.GroupLabels(lset)
		}
		sc.rows[g] = row{sc.stamp, v.out.Group(lset)}
	}
	return sc.rows[g].group
}
