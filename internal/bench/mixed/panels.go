package mixed

import (
	"slices"
	"strings"

	"harborline.example/tidemark/internal/bench/client"
)

// panel is a query that follows the clock. With no step it is an instant.
type panel struct {
	expr       string
	span, step int64 // milliseconds
	ahead      bool  // its last step lies after the present
}

func (p panel) request(tenant string, now int64) Request {
	q := client.Query{Expr: p.expr, End: now, Step: p.step, Dashboard: "mixed"}
	if p.step > 0 {
		q.End -= now % p.step
	}
	if p.ahead {
		q.End += p.step
	}
	q.Start = q.End - p.span
	return Request{Route: queryRoute, Tenant: tenant, Query: q}
}

// onGrids gives expressions the ranges and steps in turn.
func onGrids(exprs ...string) (panels []panel) {
	grids := []panel{{span: 120_000, step: 5000, ahead: true}, {span: 300_000, step: 15_000}, {}, {span: 180_000, step: 10_000}}
	for i, expr := range exprs {
		p := grids[i%len(grids)]
		p.expr = expr
		panels = append(panels, p)
	}
	return panels
}

func allPanels() []panel {
	return slices.Concat(latePanels(), doomedPanels(), steeredPanels(), onGrids(
		`sum by (job) (rate(requests_total[30s]))`,
		`sum by (zone) (depth)`,
		`topk(3, depth)`,
		`count(count by (pod) (requests_total))`,
		`quantile by (job) (0.9, depth)`,
		`sum by (node) (rate(requests_total[1m]) * on (pod) group_left (node) max by (pod, node) (pod_info))`,
		`sum(increase(requests_total{code="500"}[2m])) / sum(increase(requests_total[2m]))`,
		`max_over_time(sum(depth)[1m:10s])`,
		`sum by (job) (depth offset 1m)`,
		`depth{job="j1"}`,
		`sum by (job) (rate(latency[1m]))`,
		`histogram_quantile(0.9, sum(rate(size[1m])))`,
		`sum(latency)`,
		`histogram_count(sum by (zone) (increase(latency[30s])))`,
		`histogram_quantile(0.5, sum by (le) (rate(wait_bucket[1m])))`,
		`sum by (job) (rate(paired_total[30s]))`,
		`sum by (pod) (count_over_time(paired_total[20s]))`,
		`sum by (otel_scope_name) (sum_over_time(otlp_calls_total[30s]))`,
		`sum(otlp_depth)`,
		`sum(rate(otlp_calls_total[30s]))`,
		`sum(increase(otlp_shared_total[20s]))`,
		`sum by (instance) (rate(otlp_events_total[30s]))`,
	))
}

// forPrometheus returns a panel's query as Prometheus' engine needs it, which knows no deltas.
func forPrometheus(expr string) string {
	return strings.NewReplacer(
		"increase(otlp_shared_total[20s])", "sum_over_time(otlp_shared_total[20s])",
		"rate(otlp_events_total[30s])", "sum_over_time(otlp_events_total[30s]) / 30",
	).Replace(expr)
}

func latePanels() []panel {
	return onGrids(
		`sum by (job) (sum_over_time(late_depth[20s]))`,
		`sum by (zone) (rate(late_total[30s]))`,
		`sum(count_over_time(late_total[1m]))`,
		`sum by (job) (late_depth)`,
		`sum(rate(late_latency[30s]))`,
		`min by (zone) (min_over_time(late_depth[1m]))`,
		`sum(changes(late_depth[30s]))`,
		`max(max_over_time(rate(late_total[20s])[1m:10s]))`,
		`sum by (job) (late_depth and on (pod) (late_total > 500))`,
		`absent_over_time(late_depth{zone="z0",job="j0"}[10s])`,
	)
}

func doomedPanels() []panel {
	return onGrids(
		`sum by (job) (sum_over_time(doomed_depth[20s]))`,
		`sum by (pod) (count_over_time(doomed_latency[20s]))`,
		`sum(count_over_time(doomed_depth[1m]))`,
		`sum(rate(doomed_latency[30s]))`,
		`sum by (zone) (doomed_depth)`,
	)
}

// steeredPanels lose their summaries now and then, to an operator's ban.
func steeredPanels() []panel {
	return onGrids(`sum(sum_over_time(depth[20s]))`, `max by (job) (max_over_time(depth[40s]))`)
}

// metrics returns every metric that the clients write.
func metrics() []string {
	return []string{
		"requests_total", "depth", "pod_info", "latency", "size", "wait_bucket", "late_total", "late_depth", "late_latency",
		"doomed_depth", "doomed_latency", "alive", pairMetric, otlpSum, otlpGauge, otlpDelta,
	}
}
