package engine

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
)

// Each value of a window function's parameter makes another leaf, whose summary comes with a later plan version. So a query that
// has such a parameter also keeps a summary of its samples on standby, which answers for any value until then.

// nameOf identifies the requests that a query's stretches make.
func nameOf(pieces []Request) uint64 {
	var texts strings.Builder
	for _, req := range pieces {
		texts.WriteString(req.Query)
	}
	return xxhash.Sum64String(texts.String())
}

// answerFromStandby answers req, or returns nil if its pieces are to be asked instead.
func (e *Engine) answerFromStandby(ctx context.Context, q *query, req Request, pieces []Request) *Result {
	if req.Exact || req.forbidden || q.served.Load() == nameOf(pieces) || q.noStandby.Load() || !e.covered(ctx, q, req, nil) {
		return nil
	}
	splits, ready := make([]*query, len(pieces)), true
	for i := range pieces {
		var err error
		if splits[i], _, err = e.prepare(pieces[i]); err != nil {
			return nil
		}
		ready = ready && e.covered(ctx, splits[i], pieces[i], nil)
	}
	if ready {
		return nil
	}
	res, err := e.answer(ctx, q, req)
	if err != nil {
		return nil
	}
	for i, piece := range pieces {
		e.recordDemand(splits[i], piece, nil, piece.Dashboard, false)
	}
	return res
}

// keepStandby follows an answer that was joined from pieces. It asks for no summary whose samples the gateway could not hold.
func (e *Engine) keepStandby(q *query, req Request, pieces []Request, res *Result) {
	if req.Exact || req.forbidden {
		return
	}
	if res.Trace.Path == PathSummary {
		q.served.Store(nameOf(pieces))
	}
	var series, samples int64
	for _, l := range res.Trace.Leaves {
		series = max(series, l.Series)
	}
	root := gridOf(req)
	p := cmp.Or(e.cfg.Source.Plan(), plan.Empty())
	var standby []demand.Observation
	for i, part := range q.Parts {
		if part.Leaf.Slow() || slices.ContainsFunc(res.Trace.Leaves, func(l LeafTrace) bool { return l.Expr == q.exprs[i] }) {
			continue
		}
		o := demand.Observation{Leaf: part.Leaf, Request: root, Course: q.Course(part, root), Series: series, Groups: series, Dashboard: req.Dashboard, Standby: true}
		o.Grid, _ = part.Grids(root)
		if candidates := p.Candidates(o.Leaf, o.Grid, e.onNodes(e.cfg.Now())); len(candidates) > 0 {
			o.Summary = candidates[0].ID
		}
		standby, samples = append(standby, o), samples+demand.Samples(series, o.Grid.End()-o.Grid.Start+o.Leaf.Reach)
	}
	tooLarge := samples > e.cfg.Memory/8/pointBytes
	q.noStandby.Store(tooLarge)
	for i := 0; i < len(standby) && !tooLarge; i++ {
		e.cfg.Demand.Record(standby[i])
	}
}
