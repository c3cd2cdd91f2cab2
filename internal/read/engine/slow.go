package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/gather"
	"harborline.example/tidemark/internal/read/timing"
)

const (
	// slowAfter is how long a wide exact read runs before a summary is sought for it.
	slowAfter = time.Second
	// maxLooks is about how many slow queries a second may ask the shards whether a summary has become ready.
	maxLooks = 50
)

var errOvertaken = errors.New("summaries now cover the query")

// race answers a request. Behind other large queries, a wide scan can wait longer than a summary takes to warm up. It is
// then dropped, and the request answered afresh, once.
func (e *Engine) race(ctx context.Context, q *query, req Request, dashboard string) (*outcome, error) {
	attempt := func(ctx context.Context, onWide func()) (*outcome, error) {
		r := run{e: e, q: q, req: req, memory: account{e: e}, dashboard: dashboard, onWide: onWide}
		defer r.end()
		return r.answer(ctx)
	}
	if req.Exact {
		return attempt(ctx, nil)
	}
	first, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var watch *time.Timer
	out, err := attempt(first, func() {
		if watch == nil {
			watch = time.AfterFunc(slowAfter, func() { cancel(e.awaitSummaries(timing.Without(first), q, req, dashboard)) })
		}
	})
	if watch != nil {
		watch.Stop()
	}
	if err != nil && errors.Is(context.Cause(first), errOvertaken) {
		e.overtaken.Inc()
		return attempt(ctx, nil)
	}
	return out, err
}

// awaitSummaries returns errOvertaken once summaries cover all the leaves of a request, unless ctx ends first.
func (e *Engine) awaitSummaries(ctx context.Context, q *query, req Request, dashboard string) error {
	if dashboard != "" { // It will be refreshed, so its summary should not wait for this answer.
		for _, part := range q.Parts {
			o := demand.Observation{Leaf: part.Leaf, Request: gridOf(req), Dashboard: dashboard, Slow: true}
			o.Grid, _ = part.Grids(o.Request)
			o.Course = q.Course(part, o.Request)
			e.cfg.Demand.Record(o)
		}
	}
	for wait := slowAfter; !e.covered(ctx, q, req); wait += wait / 16 {
		if !pulse.Sleep(ctx, wait) {
			return ctx.Err()
		}
	}
	return errOvertaken
}

func (e *Engine) covered(ctx context.Context, q *query, req Request) bool {
	r := run{e: e, q: q, req: req}
	if r.begin(ctx) != nil || slices.ContainsFunc(r.reads, func(rd gather.Read) bool { return len(rd.Candidates) == 0 }) {
		return false
	}
	if rand.IntN(e.looks.add(time.Now())) >= maxLooks {
		return false
	}
	answers, _, err := e.gatherer.Leaves(ctx, r.m, r.p, gather.Query{Reads: r.reads, AttestOnly: true})
	return err == nil && !slices.ContainsFunc(answers, func(a gather.Answer) bool { return a.Summary == nil })
}
