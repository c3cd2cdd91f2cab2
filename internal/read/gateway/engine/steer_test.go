package engine_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// steered is an hour with an info metric, and one that is not all ones as a join's split assumes.
func steered(t *testing.T) (*world, *gateway) {
	w, g := anHour(t, engine.Config{})
	for _, series := range []string{`x{pod="a"} 0+1x240`, `x{pod="b"} 0+2x240`, `info{pod="a",node="n"} 1x240`, `twos{pod="a",node="n"} 2x240`, `share 0.5x240`} {
		w.load(noon-60*minute, series)
	}
	return w, g
}

func TestAFootprintHasTheLeavesThatTheQueryReads(t *testing.T) {
	w, _ := steered(t)
	for _, query := range []string{
		`sum by (node) (rate(x[1m]) * on (pod) group_left (node) info)`,
		`sum by (node) (rate(x[1m]) * on (pod) group_left (node) twos)`,
		`sum by (c) (label_replace(rate(x[2m]), "c", "$1", "pod", "(.).*"))`,
		`max(max_over_time(rate(x[3m])[10m:30s]))`,
		`histogram_quantile(0.9, x)`,
		`sum(quantile_over_time(scalar(max(share)), x[2m]))`,
		`quantile_over_time(scalar(max(x)) / 500, x[2m])`,
		`quantile(0.9, x)`,
	} {
		for _, req := range []engine.Request{lastHour(query, noon), {Query: query, Start: noon, End: noon}} {
			g := w.gateway(engine.Config{})
			req.Start = max(req.Start, noon-30*minute)
			f, err := g.Footprint(t.Context(), req)
			require.NoError(t, err)
			require.Empty(t, g.demand.Digest().Needs)
			var got, want []string
			for _, sh := range f.Shapes {
				got = append(got, sh.Leaf.String())
			}
			for _, l := range g.check(req).Trace.Leaves {
				want = append(want, l.Expr)
			}
			require.Subset(t, got, want, query)
			if req.Step == 0 {
				require.ElementsMatch(t, want, got, query)
			}
		}
	}
}

func TestAFootprintKeepsToTheLimitOnASubquerysSteps(t *testing.T) {
	_, g := steered(t)
	_, err := g.Footprint(t.Context(), engine.Request{Query: `max_over_time(sum(x)[24d:1s])`, End: noon})
	require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
	f, err := g.Footprint(noLook(t), engine.Request{Query: `max_over_time(sum(x)[23d:1s])`, End: noon})
	require.NoError(t, err)
	require.True(t, f.Shapes[0].Window.Live())
}

func noLook(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return ctx
}

func TestASubqueryWithNoStepAtPresentCanBePinned(t *testing.T) {
	_, g := steered(t)
	f, err := g.Footprint(noLook(t), engine.Request{Query: `max_over_time(sum(x)[10s:7m] offset 11s)`, End: noon - noon%(7*minute)})
	require.NoError(t, err)
	require.Equal(t, 7*minute, f.Shapes[0].Window.Step)
	require.True(t, f.Shapes[0].Window.Live())
}

func TestAQueryHasOneOwnerHoweverItIsSpelled(t *testing.T) {
	_, g := steered(t)
	owner := func(query string) plan.Owner {
		f, err := g.Footprint(noLook(t), engine.Request{Query: query, End: noon})
		require.NoError(t, err)
		return f.Owner
	}
	usual := owner(`sum by (a, b) (rate(x{c="1",d="2"}[1m])) / on (a, b) y`)
	require.Equal(t, usual, owner("(sum(rate(x{d='2', c='1'}[60s]))by(b,a)/on(b,a)y) # a comment"))
	require.NotEqual(t, usual, owner(`sum by (a, b) (rate(x{c="1",d="2"}[1m])) * on (a, b) y`))
}

func TestAForbiddenQueryEarnsNothingWithOtherLeaves(t *testing.T) {
	w, g := steered(t)
	req := engine.Request{Query: `sum(quantile_over_time(scalar(max(share)), x[2m]))`, Start: noon, End: noon}
	f, err := g.Footprint(t.Context(), req)
	require.NoError(t, err)
	w.publish(w.nodes, func(_ *plan.Plan, d *plan.Delta) {
		for _, sh := range f.Shapes {
			d.Policy.Forbidden = append(d.Policy.Forbidden, plan.Forbid{Leaf: sh.Leaf, By: plan.Owners("").With(f.Owner)})
		}
	})
	w.load(noon, `share{is="new"} 0.75`)
	for range 3 {
		for _, l := range g.check(req).Trace.Leaves {
			require.Contains(t, l.Reason, "forbidden")
		}
	}
	for _, n := range g.demand.Digest().Needs {
		require.NotContains(t, n.Key, "quantile_over_time")
	}
}

// Those releases read the sum, and not the samples that its warning about counter resets takes.
func TestAnEarlierReleasesPinAndForbidOfASumOfCountersHold(t *testing.T) {
	for query, was := range map[string]string{
		`histogram_count(sum(h))`:                    `sum(h)`,
		`sum(histogram_count(avg_over_time(h[1m])))`: `sum(histogram_count(avg_over_time(h[1m])))`,
	} {
		for _, forbid := range []bool{false, true} {
			w, req := resettingPods(t), engine.Request{Query: query, Start: noon - 10*minute, End: noon, Step: 15 * second}
			g := w.gateway(engine.Config{})
			f, err := g.Footprint(t.Context(), req)
			require.NoError(t, err)
			i := slices.IndexFunc(f.Others, func(sh engine.Shape) bool { return sh.Leaf.String() == was })
			require.GreaterOrEqual(t, i, 0, "unpin and allow find it")
			w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) {
				old := f.Others[i]
				if forbid {
					d.Policy.Forbidden = []plan.Forbid{{Leaf: old.Leaf}}
				} else {
					id := d.Add(p, old.Leaf, old.Window, "")
					d.Changes = append(d.Changes, plan.Change{Kind: plan.Pin, ID: id})
				}
			})
			w.upkeep()
			require.Eventually(t, func() bool { return !slices.ContainsFunc(w.nodes, (*node).warming) }, time.Minute, time.Millisecond)
			for _, g := range []*gateway{g, w.gateway(engine.Config{})} {
				res := g.check(req)
				require.NotEmpty(t, res.Warnings)
				require.Equal(t, was, res.Trace.Leaves[0].Expr)
				require.Equal(t, !forbid, res.Trace.Path == engine.PathSummary)
			}
		}
	}
}
