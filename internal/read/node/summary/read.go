package summary

import (
	"context"
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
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
	floor      int64 // as in shardapi.Read. Stored steps have the samples before it too, so only the open window answers.
	now        int64
	helpers    *helpers
	keeper     *Keeper
}

// Reader returns a function that reads one shard for rd, or nil if rd's summary does not serve its leaf, or is not held
// for any reason but the budget.
//
// The function sets a's Status, From and To. If the shard covers both rd.Cover and rd.Grid, it folds the
// shard's data into t, which must be of rd's leaf and grid. The cost's Series counts the members of the groups read, and
// its Samples the raw samples. The function may run for several shards at once, with a table for each.
func (k *Keeper) Reader(rd *shardapi.Read) func(ctx context.Context, t *partial.Table, sh *store.Shard, a *shardapi.Attest) (scan.Cost, error) {
	st := k.state.Load()
	s := st.summaries[rd.Summary]
	if s == nil {
		if st.refused[rd.Summary].overBudget {
			return attestOverBudget
		}
		return nil
	}
	filter, ok := s.leaf.Serves(rd.Leaf)
	if !ok {
		return nil
	}
	now := k.cfg.Now().UnixMilli()
	r := &reader{
		summary: s, family: st.families[s.leaf.Metric()], leaf: rd.Leaf, regroups: rd.Leaf.Key() != s.leaf.Key(),
		filter: filter, conditions: conditionsOf(filter), grid: rd.Grid,
		need: span{math.MaxInt64, math.MinInt64}, onGrid: s.window.Step > 0 && rd.Floor == 0, floor: rd.Floor,
		now: now, helpers: &k.helpers, keeper: k,
	}
	for _, g := range []leaf.Grid{rd.Grid, rd.Cover} {
		if g.N > 0 {
			r.need = span{min(r.need.from, g.Start), max(r.need.to, g.End())}
			r.onGrid = r.onGrid && s.window.OnGrid(g)
		}
	}
	return r.read
}

func attestOverBudget(_ context.Context, _ *partial.Table, _ *store.Shard, a *shardapi.Attest) (scan.Cost, error) {
	a.Status = shardapi.OverBudget
	a.From = 1
	a.To = 0
	return scan.Cost{}, nil
}

func (r *reader) read(ctx context.Context, t *partial.Table, sh *store.Shard, a *shardapi.Attest) (cost scan.Cost, err error) {
	a.Status = shardapi.NoSummary
	a.From = 1
	a.To = 0
	f := r.family.feed(a.ID)
	if f == nil || f.shard.store != sh {
		return cost, nil
	}
	r.keeper.workOn(f, newScratch(f), func(sc *scratch) { cost, err = r.readFeed(ctx, f, sc, t, a) })
	if a.Status == shardapi.OK && f.spoiled.Load() { // This read may have seen what the panic left.
		return cost, errSpoiled
	}
	if s, now := r.summary, r.summary.clock.Load(); a.Status == shardapi.OK && s.answered.Load() != now { // Many cores read it at once.
		s.answered.Store(now)
	}
	return cost, err
}

func (r *reader) readFeed(ctx context.Context, f *feed, sc *scratch, t *partial.Table, a *shardapi.Attest) (cost scan.Cost, err error) {
	p, followed := f.partToRead(ctx, r.summary)
	switch {
	case !followed:
		a.Status = shardapi.NotCovered
		return cost, nil
	case p == nil: // only a live window has no part
		r.attest(a, span{r.summary.start(), math.MaxInt64}, math.MaxInt64)
		return cost, nil
	}
	p.noteCall(r.now)
	sc.of = r.summary
	v := visit{reader: r, ctx: ctx, part: p, sc: sc, out: t, statement: a, bytesBefore: int64(t.Bytes())}
	defer v.uncharge()
	if err = v.run(); errors.Is(err, errSpillFile) {
		r.keeper.check(p, err)
	}
	if a.Status == shardapi.NotCovered && r.onGrid && p.cold.Load() {
		p.misses.note(r.now)
	}
	r.keeper.examined.Add(int64(v.examined))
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
		a.Status = shardapi.OK
		useStored = true
	case isInstant && covers(open):
		a.Status = shardapi.OK
		covered = open
	case r.onGrid:
		a.Status = shardapi.NotCovered
	case isInstant:
		a.Status = shardapi.NotCovered
		covered = open
	default:
		a.Status = shardapi.NotCovered
		covered = span{1, 0}
	}
	a.From = covered.from
	a.To = covered.to
	return useStored
}
