package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestSeriesThatDifferOnlyInTypeCollideAsInPrometheus(t *testing.T) {
	for _, tc := range []struct {
		name, other string
		collides    bool
	}{
		{"one type", `m{__type__="counter",i="2"} 0+0x20`, false},
		{"other series", `m{i="2"} 0+0x20`, false},
		{"same series", `m{i="1"} 0+0x20`, true},
		{"other unit", `m{__type__="counter",__unit__="bytes",i="1"} 0+0x20`, true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			w := newWorld(t, small)
			w.now.Store(noon)
			w.load(noon-5*minute, `m{__type__="counter",i="1"} 0+1x20`)
			w.load(noon-5*minute, tc.other)
			for _, query := range []string{`sum(rate(m[1m]))`, `rate(m[1m]) > 0`, `count(m * 2 > 0)`, `topk(1, -m)`} {
				req := engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: 15 * second}
				require.Equal(t, tc.collides, w.gateway(engine.Config{}).check(req) == nil, query)
				g := w.gateway(engine.Config{})
				g.warm(req)
				for range 2 {
					res := g.check(req)
					require.Equal(t, tc.collides, res == nil, query)
					require.True(t, tc.name != "one type" || res.Trace.Path == engine.PathSummary, query)
				}
			}
		})
	}
}

func TestShapeThatDefeatsItsSketchGetsAnotherSummary(t *testing.T) {
	w := newWorld(t, narrow)
	w.now.Store(noon)
	w.loadMany("g", func(i int) float64 { return float64(i%2*2-1) * (100 + float64(i)/1000) })
	g := w.gateway(engine.Config{})
	req := engine.Request{Query: `quantile(0.5, g)`, Start: noon - 2*minute, End: noon, Step: 15 * second}
	g.warm(req)
	require.Contains(t, g.wantTrace(req, engine.PathExact, false).Trace.Leaves[0].Reason, "cannot keep its error bound")
	needs := g.demand.Digest().Needs
	require.NotEmpty(t, needs)
	for _, n := range needs {
		wanted, err := leaf.Decode([]byte(n.Key[:n.Leaf]))
		require.NoError(t, err)
		require.False(t, wanted.Sketch, "the planner is asked for what it has")
	}

	w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) { w.summarize(req, (*leaf.Leaf).Exact, p, d) })
	for g.check(req).Trace.Path != engine.PathSummary {
		require.Less(t, w.calls.Load(), int64(10_000), "the summary with no sketch is never used")
	}
}
