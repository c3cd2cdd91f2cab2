package engine

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/delta"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
)

const (
	deltasAsTotals = "rate, increase, irate or resets is applied to a subquery of deltas, or to what a rule has recorded of them, " +
		"and takes them for running totals, so the result is wrong: apply it to the deltas' own selector, as in sum(rate(x[5m]))"
	deltasUnchecked = "a subquery or a recording rule could not be checked for series of deltas, over which this result would be wrong"
)

// deltaFreeFor is how long a gateway believes that a metric has no deltas, and so how late the warning can be for its first ones.
const deltaFreeFor = time.Minute

type metricKey struct {
	scope tenant.Scope
	name  string
}

// deltaFree is a range of times in which a metric had no deltas.
type deltaFree struct {
	start, end int64
	asked      time.Time
}

func (f deltaFree) covers(start, end int64, now time.Time) bool {
	return f.start <= start && end <= f.end && now.Sub(f.asked) < deltaFreeFor
}

// warnOfDeltas looks up whether a query has taken deltas for running totals. The answer cannot show that, since an aggregation
// may have dropped their label.
func (e *Engine) warnOfDeltas(ctx context.Context, q *query, req Request, res *Result) {
	totals := e.takenForTotals(q, req.scope)
	if len(totals) == 0 || req.delegated || slices.Contains(res.Warnings, deltasAsTotals) {
		return
	}
	found, err := e.findDeltas(ctx, q, req, totals)
	if found {
		res.Warnings = append(slices.Clip(res.Warnings), deltasAsTotals)
	} else if err != nil && !slices.Contains(res.Infos, deltasUnchecked) {
		res.Infos = append(slices.Clip(res.Infos), deltasUnchecked)
	}
}

// takenForTotals returns the selectors that a subquery or a rule samples for a function of counters. Either repeats or skips deltas.
func (e *Engine) takenForTotals(q *query, scope tenant.Scope) [][]*labels.Matcher {
	totals := slices.Clip(q.Counters.BySubquery)
	if e.cfg.RawInputs == nil {
		return totals
	}
	for _, selector := range slices.Concat(q.Counters.Direct, q.Counters.BySubquery) {
		for _, id := range scope.IDs() {
			totals = append(totals, e.cfg.RawInputs(id, selector)...)
		}
	}
	return totals
}

// findDeltas reports whether any of some selectors has deltas in the query's reach. Most metrics have none at all, so it asks that
// first, and remembers the answer for all queries.
func (e *Engine) findDeltas(ctx context.Context, q *query, req Request, among [][]*labels.Matcher) (bool, error) {
	start, end := reachOf(q, req)
	if req.Exact {
		return e.lookUpDeltas(ctx, req.scope, among, start, end)
	}
	now := e.cfg.Now()
	var metrics []metricKey
	var widened [][]*labels.Matcher
	for _, selector := range among {
		i := slices.IndexFunc(selector, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual })
		if i < 0 {
			return e.lookUpDeltas(ctx, req.scope, among, start, end)
		}
		if metric := (metricKey{req.scope, selector[i].Value}); !e.deltaFree.Get(metric, now).covers(start, end, now) {
			metrics = append(metrics, metric)
			widened = append(widened, cluster.Whole(metric.name))
		}
	}
	if len(metrics) == 0 {
		return false, nil
	}
	free := deltaFree{start: start, end: end + deltaFreeFor.Milliseconds(), asked: now}
	found, err := e.lookUpDeltas(ctx, req.scope, widened, free.start, free.end)
	if err != nil {
		return false, err
	}
	if found {
		return e.lookUpDeltas(ctx, req.scope, among, start, end)
	}
	for _, metric := range metrics {
		metric.name = strings.Clone(metric.name) // It is part of the query's text.
		e.deltaFree.Put(metric, free, int64(256+len(metric.name)), now)
	}
	return false, nil
}

// reachOf returns the times of the first and last sample that a query can read.
func reachOf(q *query, req Request) (start, end int64) {
	start, end = req.Start, req.End
	for _, part := range q.Parts {
		if g, _ := part.Grids(gridOf(req)); g.N > 0 {
			start = min(start, g.Start-part.Leaf.Reach+1)
			end = max(end, g.End())
		}
	}
	return start, end
}

// lookUpDeltas needs no admission, since its query has had one.
func (e *Engine) lookUpDeltas(ctx context.Context, scope tenant.Scope, among [][]*labels.Matcher, start, end int64) (bool, error) {
	selectors, err := scope.SelectAny(among)
	if err != nil || len(selectors) == 0 {
		return false, err
	}
	l := shardapi.LookupRequest{Kind: shardapi.LookupLabelValues, Name: delta.Label, Start: start, End: end}
	onlyDeltas := &labels.Matcher{Type: labels.MatchEqual, Name: delta.Label, Value: delta.Value}
	for _, selector := range selectors {
		l.Matchers = append(l.Matchers, append(slices.Clip(selector), onlyDeltas))
	}
	m, _, err := e.gatherer.Cluster(ctx)
	if err != nil {
		return false, err
	}
	memory := account{e: e}
	defer memory.release()
	replies, err := e.gatherer.RunLookup(ctx, e.gatherer.PlanLookup(m, l), memory.charge)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(replies, func(r *shardapi.LookupResponse) bool { return slices.Contains(r.Strings, delta.Value) }), nil
}
