package engine_test

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// checkLookups demands every series that has a sample in the range, and none that fails the selector.
func (c *crossing) checkLookups() {
	selector := strings.ReplaceAll(c.grammar.selector(), "$job", "j1")
	ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	must(c.tb, err)
	l := engine.Lookup{Matchers: [][]*labels.Matcher{ms}, Start: c.now.Load() - c.r.Int64N(c.past)}
	l.End = l.Start + c.r.Int64N(c.past)
	g, ctx := c.gateways["cached"], c.tb.Context()
	series, err := g.Series(ctx, l)
	must(c.tb, err)
	names, err := g.LabelNames(ctx, l)
	must(c.tb, err)
	pods, err := g.LabelValues(ctx, "pod", l)
	must(c.tb, err)

	for _, s := range c.series {
		matches := !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(s.Metric.Get(m.Name)) })
		inRange := slices.ContainsFunc(s.Floats, func(p promql.FPoint) bool { return l.Start <= p.T && p.T <= l.End }) ||
			slices.ContainsFunc(s.Histograms, func(p promql.HPoint) bool { return l.Start <= p.T && p.T <= l.End })
		_, listed := slices.BinarySearchFunc(series, s.Metric, labels.Compare)
		_, whole := slices.BinarySearch(pods, s.Metric.Get("pod"))
		s.Metric.Range(func(lb labels.Label) { whole = whole && slices.Contains(names, lb.Name) })
		if (listed && !matches) || (matches && inRange && (!listed || !whole)) {
			c.tb.Fatalf("look-up of %s in [%d, %d]: %s is listed: %t, and its labels: %t", selector, l.Start, l.End, s.Metric, listed, whole)
		}
	}
}
