package engine_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// nodesWorld has a load for each of so many nodes, and a few pods. Pod "moved" changes its node, and "twice" is listed twice.
func nodesWorld(t *testing.T, nodes int) *world {
	w := newWorld(t, small)
	w.now.Store(noon)
	for node := range nodes {
		w.write(labels.FromStrings("__name__", "load", "node", fmt.Sprint("10.0.", node), "kind", "short"), promql.FPoint{T: noon - 4*minute, F: float64(node)})
	}
	for _, line := range []string{
		`load{kind="short"} 7x20`,
		`load{node="10x0x1",kind="short"} 8x20`,
		`load{node="10.0.9",kind="long"} 9x20`,
		`info{pod="a",node="10.0.1"} 1x20`,
		`info{pod="b",node="10.0.9"} 1x20`,
		`info{pod="nowhere"} 1x20`,
		`info{pod="moved",node="10.0.2"} 1x8 stale`,
		`info{pod="moved",node="10.0.3"} _x9 1x11`,
		`info{pod="twice",node="gone",uid="1"} 1x20`,
		`info{pod="twice",node="gone",uid="2"} 1x20`,
	} {
		w.load(noon-5*minute, line)
	}
	return w
}

func TestASmallSideNarrowsALargeOne(t *testing.T) {
	w := nodesWorld(t, 2000)
	for form, narrows := range map[string]bool{
		`load * on (node) group_left (pod) info{pod=%q}`:                     true,
		`info{pod=%q} * on (node) group_right (pod) (load)`:                  true,
		`load > on (node) info{pod=%q}`:                                      true,
		`sum by (pod) (load * on (node) group_left (pod) info{pod=%q})`:      true,
		`load and on (node) info{pod=%q}`:                                    true,
		`info{pod=%q} unless on (node) load`:                                 true,
		`info{pod=%q} * on (node) group_left () count by (node) (load)`:      true,
		`info{pod=%q} * on (node) group_left () max by (node) (load)`:        false, // It would note a histogram.
		`max_over_time((load and on (node) info{pod=%q} offset 1m)[2m:20s])`: true,
		`info{pod=%q} * on (node) group_left () load`:                        false, // A node has two loads.
		`load unless on (node) info{pod=%q}`:                                 false,
		`info{pod=%q} or on (node) load`:                                     false,
		`topk(3, load) and on (node) info{pod=%q}`:                           false,
		`(load and on (node) info{pod=%q}) or load`:                          false,
	} {
		g := w.gateway(engine.Config{})
		for _, pod := range []string{"a", "a", "b", "nowhere", "moved", "twice", "none"} {
			for _, req := range []engine.Request{{}, {Start: noon - 4*minute, Step: 30 * second}} {
				req.Query, req.End = fmt.Sprintf(form, pod), noon
				g.check(req)
			}
		}
		require.Equal(t, narrows, g.total("engine_narrowed_joins") > 0, form)
	}
}

func TestAJoinWithOnePodReadsTheSameInAFleetTenTimesAsLarge(t *testing.T) {
	for _, nodes := range []int{1500, 15_000} {
		g := nodesWorld(t, nodes).gateway(engine.Config{})
		ask := func(pod string) *engine.Result {
			return g.check(engine.Request{Query: `load * on (node) group_left () max by (node) (info{pod="` + pod + `"})`, End: noon})
		}
		require.Greater(t, ask("b").Trace.Leaves[0].Series, int64(nodes), "the first query of its kind learns the sizes")
		require.EqualValues(t, 1, ask("a").Trace.Leaves[0].Series)

		req := engine.Request{Query: `load * on (node) group_left () max by (node) (info{pod="a"})`, End: noon}
		g.warm(req)
		res := g.check(req)
		require.Equal(t, engine.PathSummary, res.Trace.Path)
		require.EqualValues(t, 1, res.Trace.Leaves[0].Series)
	}
}

func TestAJoinHasTheNotesAndErrorsOfSeriesThatMatchNothing(t *testing.T) {
	w := nodesWorld(t, 2000)
	w.load(noon-5*minute, `load{node="mixed"} 1x17 {{count:1 sum:1}}x2`)
	w.load(noon-5*minute, `twin{node="10.0.7",kind="short"} 1x20`)
	for large, fails := range map[string]bool{
		`rate(load[5m])`:               false,
		`sum_over_time(load[5m])`:      false,
		`max by (node) (load)`:         false,
		`load > 3`:                     false,
		`abs({__name__=~"load|twin"})`: true,
	} {
		g := w.gateway(engine.Config{})
		for _, pod := range []string{"none", "other", "a"} { // The first query learns the sizes.
			req := engine.Request{Query: fmt.Sprintf(`%s and on (node) info{pod=%q}`, large, pod), End: noon}
			if fails {
				_, err := g.Query(t.Context(), req)
				require.ErrorContains(t, err, "same labelset", req.Query)
				continue
			}
			res := g.check(req)
			require.NotZero(t, len(res.Infos)+len(res.Warnings), req.Query)
		}
	}

	g := w.gateway(engine.Config{})
	for _, pod := range []string{"none", "other", "a"} {
		g.check(engine.Request{Query: fmt.Sprintf(`sum by (pod) (load * on (node) group_left (pod) info{pod=%q})`, pod), End: noon})
		g.check(engine.Request{Query: fmt.Sprintf(`sum by (pod) (rate(load[5m]) * on (node) group_left (pod) info{pod=%q})`, pod), End: noon})
	}
}
