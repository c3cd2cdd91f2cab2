package engine_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/engine"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

// narrow puts a metric on so few shards that loadMany gives each more values than it keeps exact.
var narrow = placement.Layout{Shards: 8, Spread: 2}

// loadMany writes two minutes of 12,000 constant series.
func (w *world) loadMany(metric string, value func(i int) float64) {
	for i := range 12_000 {
		s := promql.Series{Metric: labels.FromStrings("__name__", metric, "i", fmt.Sprint(i))}
		for t := noon - 2*minute; t <= noon; t += 15 * second {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: value(i)})
		}
		oracle.Write(w.shardOf(s.Metric), s)
		w.data[s.Metric.String()] = &s
	}
}

func TestRepeatingAQuantileInventsNoValue(t *testing.T) {
	w := newWorld(t, narrow)
	w.now.Store(noon)
	w.loadMany("ones", func(int) float64 { return 1 })
	w.loadMany("started", func(i int) float64 { return 1.79e9 + float64(i)*1.37 })
	g := w.gateway(engine.Config{})
	exactFromSummary := func(req engine.Request) {
		g.warm(req)
		res := g.check(req)
		require.Equal(t, engine.PathSummary, res.Trace.Path, req.Query)
		require.Zero(t, res.Trace.ErrorBound, req.Query)
	}
	panel := func(query string) engine.Request {
		return engine.Request{Query: query, Start: noon - 2*minute, End: noon, Step: 15 * second}
	}
	for _, query := range []string{`quantile(0.5, ones)`, `quantile(0, started)`, `quantile(1, started)`} {
		exactFromSummary(panel(query))
	}

	// The panel's sketch is at hand, but a rule with the same text gets a summary of its own.
	res, err := g.Query(t.Context(), panel(`quantile(0.3, started)`))
	require.NoError(t, err)
	require.Positive(t, res.Trace.ErrorBound)
	rule := engine.Request{Query: `quantile(0.3, started)`, End: noon}
	g.wantTrace(rule, engine.PathExact, false)
	exactFromSummary(rule)
}

func TestASketchOfALongWindowInAnOldPlanAnswersExactly(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-10*60*minute, `g 99.95+0x2400`)
	g, req := w.gateway(engine.Config{}), engine.Request{Query: `quantile_over_time(0.5, g[9h])`, Start: noon - 2*minute, End: noon, Step: 15 * second}
	w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) {
		w.summarize(req, func(l *leaf.Leaf) *leaf.Leaf {
			old := *l
			old.Sketch = true
			return leaf.New(old)
		}, p, d)
	})
	g.awaitSummary(req)
	require.Zero(t, g.check(req).Trace.ErrorBound)
	g.awaitSummary(engine.Request{Query: req.Query, End: noon})
}
