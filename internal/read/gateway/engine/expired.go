package engine

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/tenant"
)

// Shards keep every tenant's samples for the cluster's retention. Where a tenant has a shorter one, no function ever gets an older
// sample: a leaf that nodes evaluate brings them the floor, and one of raw samples is cut as it arrives.

// floors is how a request learns of tenants' retentions. The zero value hides nothing.
type floors struct {
	cfg     *Config
	origin  string        // of the restore that had begun when the request did
	common  int64         // see Request.commonFloor
	recheck *func() error // may be nil; a pointer, since requests are compared
}

// floorsFor waits until the retentions are known, unless the request is to see all that is stored.
func (e *Engine) floorsFor(ctx context.Context, scope tenant.Scope) (floors, error) {
	if e.cfg.Floor == nil || scope == tenant.All || tenant.SeesExpired(ctx) {
		return floors{}, nil
	}
	for {
		f := floors{cfg: &e.cfg, origin: e.origin()}
		if e.cfg.AwaitFloors == nil {
			return f, nil
		}
		recheck, err := e.cfg.AwaitFloors(ctx)
		if recheck != nil {
			f.recheck = new(recheck)
		}
		if err != nil || f.origin == e.origin() {
			return f, err
		}
	}
}

func (e *Engine) origin() string {
	if m := e.cfg.Source.Map(); m != nil {
		return m.Restore.Origin.URL
	}
	return ""
}

// checkFloors follows a read, which may have waited for shards that a restore has brought, with other retentions.
func (e *Engine) checkFloors(f floors) error {
	if f.cfg != nil && f.origin != e.origin() {
		return fault.Refused("a restore began during the query; retry shortly")
	}
	if f.recheck != nil {
		return (*f.recheck)()
	}
	return nil
}

// floorOf returns the time before which the request sees nothing of a tenant.
func (f floors) floorOf(id tenant.ID) int64 {
	if f.common != 0 {
		return max(f.common, f.ownOf(id))
	}
	return f.ownOf(id)
}

// ownOf returns the floor that a tenant's own retention sets.
func (f floors) ownOf(id tenant.ID) int64 {
	if f.cfg == nil {
		return math.MinInt64
	}
	return f.cfg.Floor(id)
}

func (e *Engine) reachesExpired(q *query, req Request) bool {
	for _, part := range q.Parts {
		floor := req.floors.floorOf(part.Leaf.Tenant())
		if floor == math.MinInt64 {
			continue
		}
		if g, _ := part.Grids(gridOf(req)); g.Start-part.Leaf.Reach+1 < floor {
			return true
		}
	}
	return false
}

// answerAcrossFloor answers apart the first steps of a range, whose windows reach past a floor. Summaries and the cache can then
// answer the rest. It returns nil and no error if the range cannot be cut so. req is what prepareFor has made of asked.
func (e *Engine) answerAcrossFloor(ctx context.Context, asked, req Request) (*Result, error) {
	asked.scope = req.scope
	asked.floors = req.floors
	asked.TakesView = false
	asked.Streamed = false
	q, asked, err := e.prepare(asked)
	if err != nil || asked.Exact || !q.Stepwise() {
		return nil, err
	}
	g := gridOf(asked)
	head, tail := asked, asked
	cut := sort.Search(g.N, func(i int) bool {
		tail.Start = g.At(i)
		return !e.reachesExpired(q, tail)
	})
	if cut == 0 || g.N-cut < 2 { // A single step would lack the warnings that only a range draws.
		return nil, nil
	}
	head.End = g.At(cut - 1)
	if q.HasSubquery { // It also runs between the windows of two steps, where it can fail or warn.
		head.End = g.At(cut)
	}
	head.Exact = true
	tail.Start = g.At(cut)
	tail.whole = cmp.Or(asked.whole, g)
	var pieces []*Result
	for _, piece := range []Request{head, tail} {
		res, err := e.Query(ctx, piece)
		if err != nil {
			return nil, unlessOfTheText(ctx, err)
		}
		pieces = append(pieces, res)
	}
	pieces[0] = pieces[0].before(tail.Start)
	res := joined(pieces, nil)
	if res == nil || !notesAddUp(q, pieces) {
		return nil, nil
	}
	if leaves := mergedLeaves(q, g, pieces[0].Trace.Leaves, pieces[1].Trace.Leaves); leaves != nil {
		res.Trace.Leaves = leaves
		res.Trace.Path = res.Trace.path()
	}
	res.Class = pieces[1].Class
	return res, e.holdAnswer(ctx, req, res)
}

// before returns a range's result with only the steps before t. It leaves res as it is, since requests may share that.
func (res *Result) before(t int64) *Result {
	m := promql.Matrix{}
	for _, s := range res.Value.(promql.Matrix) {
		if s = within(s, -4*maxTime, t-1); len(s.Floats)+len(s.Histograms) > 0 {
			s.Floats, s.Histograms = slices.Clip(s.Floats), slices.Clip(s.Histograms)
			m = append(m, s)
		}
	}
	out := *res
	out.Value = m
	return &out
}

// mergedLeaves counts the first steps among each leaf's raw samples. It returns nil if a summary has covered only the other steps.
func mergedLeaves(q *query, g leaf.Grid, head, tail []LeafTrace) []LeafTrace {
	if len(q.Parameters) > 0 || len(head) != len(q.Parts) || len(tail) != len(q.Parts) {
		return nil
	}
	merged := slices.Clone(tail)
	for i, part := range q.Parts {
		cover, _ := part.Grids(g)
		if c := tail[i].Coverage; c != nil && c.From > cover.Start {
			return nil
		}
		merged[i].Samples += head[i].Samples
		merged[i].Series = max(tail[i].Series, head[i].Series)
	}
	return merged
}

// unevenFloors ends a try that has read past retention on shards with different floors, as for a moment after each step of the floor.
// A ratio of their series would be skewed, so the next try hides on all what the highest hides.
type unevenFloors struct{ highest int64 }

func (unevenFloors) Error() string { return "the shards' retention floors differ" }

// checkEven takes the floors of a try that has read past retention.
func (r *run) checkEven(f gather.Floors) error {
	highest, areUneven := f.Highest()
	if !areUneven || highest == 0 || (r.req.commonFloor != 0 && highest <= r.req.commonFloor) {
		return nil
	}
	ids := r.req.scope.IDs()
	seesBelow := func(id tenant.ID) bool { return r.req.floors.floorOf(id) < highest }
	if len(ids) > 0 && !slices.ContainsFunc(ids, seesBelow) {
		return nil
	}
	return unevenFloors{highest}
}

// retentionWarning takes the floor that a query has reached past.
func (r *run) retentionWarning(floor int64) string {
	fate := "have been deleted"
	if slices.ContainsFunc(r.req.scope.IDs(), func(id tenant.ID) bool { return r.req.floors.ownOf(id) >= floor }) {
		fate = "are hidden by the tenant's quota"
	}
	return "the query reaches past retention: samples before " + time.UnixMilli(floor).UTC().Format(time.RFC3339) + " " + fate
}

// floorFor returns a read's Floor.
func (r *run) floorFor(rd *gather.Read) int64 {
	if !r.req.reachesExpired || rd.Leaf.Op == leaf.Samples {
		return 0
	}
	if floor := r.req.floors.floorOf(rd.Leaf.Tenant()); rd.Cover.Start-rd.Leaf.Reach+1 < floor {
		return floor
	}
	return 0
}

// needsStepsAboveFloor reports whether no summary can answer a read, since stored steps have the hidden samples too. An instant needs none.
func needsStepsAboveFloor(rd *gather.Read) bool { return rd.Floor != 0 && rd.Cover.N > 1 }

// dropExpired takes the samples before the floor out of a leaf of samples, and tells any leaf's answer of the floor.
func (r *run) dropExpired(part int, a *gather.Answer) error {
	if !r.req.reachesExpired {
		return nil
	}
	l := r.q.Parts[part].Leaf
	floor := r.req.floors.floorOf(l.Tenant())
	a.Floor = max(a.Floor, floor)
	if l.Op != leaf.Samples {
		return nil
	}
	m, err := r.spread(&a.Result)
	for i := range m {
		m[i] = within(m[i], floor, 4*maxTime)
	}
	a.Result.Matrix = slices.DeleteFunc(m, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
	return err
}
