package engine

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/gateway/timing"
)

const (
	// slowAfter is how long a wide exact read runs before a summary is sought for it.
	slowAfter = time.Second
	// maxLooks is about how many slow queries a second may ask the shards whether a summary has become ready.
	maxLooks = 50
)

// watchSummaries returns a context for the run, which ends with overtaken if summaries come to cover a wide scan. Behind other
// large queries, that can wait longer than they take to warm up.
func (r *run) watchSummaries(ctx context.Context) (_ context.Context, stop func()) {
	if r.req.Exact {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watch *time.Timer
	r.onWide = func() {
		q := r.q
		if watch == nil {
			watch = time.AfterFunc(slowAfter, func() {
				_ = r.e.contain(func() { cancel(r.e.awaitSummaries(timing.Without(ctx), q, r.req, r.dashboard)) })
			})
		}
	}
	return ctx, func() {
		cancel(nil)
		if watch != nil {
			watch.Stop()
		}
	}
}

// awaitSummaries returns overtaken once summaries cover all the leaves of a request, unless ctx ends first.
func (e *Engine) awaitSummaries(ctx context.Context, q *query, req Request, dashboard string) error {
	if dashboard != "" { // It will be refreshed, so its summary should not wait for this answer.
		for _, part := range q.Parts {
			if part.Leaf.Slow() { // It counts only once it has been answered.
				continue
			}
			o := demand.Observation{Leaf: part.Leaf, Request: gridOf(req), Dashboard: dashboard, Slow: true}
			o.Grid, _ = part.Grids(o.Request)
			o.Course = q.Course(part, o.Request)
			e.record(req, o)
		}
	}
	for wait := slowAfter; !e.covered(ctx, q, req, e.looks); wait += wait / 16 {
		if !pulse.Sleep(ctx, wait) {
			return ctx.Err()
		}
	}
	return overtaken
}

// covered asks the shards whether summaries would answer all the leaves, if looks is nil or allows it.
func (e *Engine) covered(ctx context.Context, q *query, req Request, looks *rate.Limiter) bool {
	r := run{e: e, q: q, req: req}
	if r.begin(ctx) != nil || slices.ContainsFunc(r.reads, func(rd gather.Read) bool { return len(rd.Candidates) == 0 }) {
		return false
	}
	if looks != nil && !looks.Allow() {
		return false
	}
	answers, _, err := e.gatherer.Leaves(ctx, r.m, r.p, gather.Query{Reads: r.reads, AttestOnly: true})
	return err == nil && !slices.ContainsFunc(answers, func(a gather.Answer) bool { return a.Summary == nil })
}
