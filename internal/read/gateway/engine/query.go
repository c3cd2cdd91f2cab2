package engine

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/split"
)

// A query is a split, with what this gateway has learned about it.
type query struct {
	*split.Query
	*record
	exprs []string // the leaves as PromQL
}

// prepare checks a request, fills in its defaults and splits its query.
func (e *Engine) prepare(req Request) (*query, Request, error) {
	if req.Step == 0 {
		req.Start = req.End
	}
	req.Exact = req.Exact || req.EveryReplica || strings.Contains(req.Query, batch.StreamsMatcher)
	if req.Visible != nil {
		req.Exact = true
		req.onlySamples = true
	}
	if req.Lookback <= 0 {
		req.Lookback = DefaultLookback
	}
	switch {
	case req.Step < 0 || req.End < req.Start:
		return nil, req, fault.Invalid("a range needs a positive step, and an end that is not before its start")
	case req.Start < -maxTime || max(req.End, req.Step, req.Lookback) > maxTime:
		return nil, req, fault.Invalid("a time, the step or the lookback is out of range")
	case req.Step > 0 && (req.End-req.Start)/req.Step > MaxPoints:
		return nil, req, fault.Invalid("the range has more than %d steps; use a longer step", MaxPoints)
	}
	q, err := e.split(req, split.Bold)
	for err == nil && q.refuted.Load() != 0 && e.cfg.Now().UnixMilli()-q.refuted.Load() < cautiousFor.Milliseconds() {
		q, err = e.split(req, q.mode.Next())
	}
	if err != nil {
		return nil, req, err
	}
	return q, req, q.check(req)
}

func (q *query) check(req Request) error {
	if t := q.Above.Type(); req.Step > 0 && t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return fault.Invalid("invalid expression type %q for range query, must be Scalar or instant Vector", parser.DocumentedType(t))
	}
	root := gridOf(req)
	if n := q.SubquerySteps(root); n > MaxSubquerySteps {
		return fault.Limit("a subquery would take %d steps; the limit is %d", n, MaxSubquerySteps)
	}
	for _, part := range q.Parts {
		if g, _ := part.Grids(root); g.Start < -2*maxTime || g.Start > 2*maxTime {
			return fault.Invalid("the time of an @ modifier is out of range")
		}
	}
	return nil
}

func gridOf(req Request) leaf.Grid { return leaf.Between(req.Start, req.End, req.Step) }
