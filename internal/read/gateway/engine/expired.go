package engine

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/tenant"
)

// Shards keep every tenant's samples for the cluster's retention. Where a tenant has a shorter one, the gateway hides what is older.

// maxReevaluated is how many samples, at one every 10 s, a gateway will fetch only to keep the expired ones out of a window.
const maxReevaluated = 2_000_000

// floorOf returns the time before which a request sees nothing of a tenant.
func (e *Engine) floorOf(scope tenant.Scope, id tenant.ID) int64 {
	if e.cfg.Floor == nil || scope == tenant.All {
		return math.MinInt64
	}
	return e.cfg.Floor(id)
}

func (e *Engine) reachesExpired(q *query, req Request) bool {
	for _, part := range q.Parts {
		floor := e.floorOf(req.scope, part.Leaf.Tenant())
		if floor == math.MinInt64 {
			continue
		}
		if g, _ := part.Grids(gridOf(req)); g.Start-part.Leaf.Reach+1 < floor {
			return true
		}
	}
	return false
}

// answerWithinRetention first leaves out the steps before the floor. A window that spans the floor still has older samples then,
// so a query that is small enough is evaluated again from only the samples after it.
func (e *Engine) answerWithinRetention(ctx context.Context, q *query, req Request) (*Result, error) {
	rough := req
	rough.Streamed = false
	res, err := e.answer(ctx, q, rough)
	if err != nil {
		return nil, err
	}
	if !e.worthReevaluating(q, req, res) {
		return res, e.holdAnswer(ctx, req, res)
	}
	exact := req
	exact.Exact = true
	exact.onlySamples = true
	if q, exact, err = e.prepare(exact); err == nil {
		if better, err := e.answer(ctx, q, exact); fault.KindOf(err) != fault.KindLimit {
			return better, err
		}
	}
	return res, e.holdAnswer(ctx, req, res)
}

func (e *Engine) worthReevaluating(q *query, req Request, res *Result) bool {
	var retained int64
	for _, part := range q.Parts {
		g, _ := part.Grids(gridOf(req))
		from := max(g.Start-part.Leaf.Reach, e.floorOf(req.scope, part.Leaf.Tenant()))
		retained = max(retained, g.End()-from)
	}
	series, _ := res.Trace.Read()
	return series > 0 && demand.Samples(series, retained) <= maxReevaluated
}

// dropExpired takes the points before the floor out of a leaf's answer.
func (r *run) dropExpired(part int, a *gather.Answer) error {
	if !r.req.reachesExpired {
		return nil
	}
	floor := r.e.floorOf(r.req.scope, r.q.Parts[part].Leaf.Tenant())
	a.Floor = max(a.Floor, floor)
	m, err := r.spread(&a.Result)
	for i := range m {
		m[i] = within(m[i], floor, 4*maxTime)
	}
	a.Result.Matrix = slices.DeleteFunc(m, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
	return err
}
