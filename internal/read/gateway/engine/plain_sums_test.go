package engine_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// Release 0.4.0 has this sum exactly and from one read, since 0.1 fills all bits of the rounding error.
func TestSumsAreThoseOfTheLastReleaseUntilAnUpgradeIsFinalized(t *testing.T) {
	for query, want := range map[string]float64{`sum(m)`: 0.1, `avg(m)`: 0.1 / 4} {
		w := newWorld(t, small)
		w.now.Store(noon)
		terms := []float64{math.MaxFloat32, 0.1, -math.MaxFloat32, 0}
		for i := range terms {
			for step := range 8 { // in every rotation
				w.write(labels.FromStrings("__name__", "m", "instance", fmt.Sprint(i)), promql.FPoint{T: noon - 4*minute + int64(step)*15*second, F: terms[(i+step)%4]})
			}
		}
		req := engine.Request{Query: query, Start: noon - 4*minute, End: noon, Step: 15 * second}
		check := func(req engine.Request, path string) {
			t.Helper()
			res, err := w.gateway(engine.Config{}).Query(t.Context(), req)
			require.NoError(t, err)
			require.Equal(t, path, res.Trace.Path, query)
			for _, p := range res.Value.(promql.Matrix)[0].Floats {
				require.Equal(t, want, p.F, query)
			}
		}
		w.warmEverywhere(req)
		check(req, engine.PathSummary)
		exact := req
		exact.Exact = true
		check(exact, engine.PathExact)

		w.finalize()
		check(req, engine.PathExact) // The record of loss now sends the gateway to the terms.
	}
}

// writeTinyBesideUsual gives each pod a sum that two floats cannot hold.
func (w *world) writeTinyBesideUsual(usual ...float64) {
	w.now.Store(noon)
	for pod, v := range usual {
		w.load(noon-4*minute, fmt.Sprintf(`info{pod="%d",node="%[1]d"} 1`, pod))
		for i, term := range []float64{v, 1e-20 / 3, 1e-60} {
			w.write(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(pod), "i", fmt.Sprint(i)), promql.FPoint{T: noon - 4*minute, F: term})
		}
	}
}

func TestSummariesOfSumsAnswerAgainAfterAnUpgradeIsFinalized(t *testing.T) {
	w := newWorld(t, small)
	w.writeTinyBesideUsual(5, -2)
	g, req := w.gateway(engine.Config{}), engine.Request{Query: `sum(m)`, Start: noon - 3*minute, End: noon, Step: 15 * second}
	g.PatchAll()
	w.warmEverywhere(req)
	for _, change := range []func(){func() {}, func() {}, w.finalize, func() { g.awaitSummary(req) }} {
		change()
		for _, p := range g.onlyFloats(t, req) {
			require.Equal(t, 3.0, p.F)
		}
	}
}

func TestAJoinedSumOfBothSignsNeedsItsTermsOnlyIfItCancels(t *testing.T) {
	for query, want := range map[string]float64{
		`sum by (node) (m * on (pod) group_left (node) info)`: 5,
		`sum(m * on (pod) group_left (node) info)`:            2e-20 / 3,
	} {
		for _, form := range []string{"%s", "quantile without () (1, %s)"} { // one for each evaluator
			w := newWorld(t, small)
			w.finalize()
			w.writeTinyBesideUsual(5, -5)
			req := engine.Request{Query: fmt.Sprintf(form, query), Start: noon - 3*minute, End: noon, Step: 15 * second}
			res, err := w.gateway(engine.Config{}).Query(t.Context(), req)
			require.NoError(t, err)
			require.InEpsilon(t, want, res.Value.(promql.Matrix)[0].Floats[0].F, 1e-15, req.Query)
			require.Equal(t, want == 5, strings.HasPrefix(res.Trace.Leaves[0].Expr, "sum"), req.Query)
		}
	}
}

func cacheAWrongSum(t *testing.T) (*world, *gateway, engine.Request) {
	w := newWorld(t, small)
	w.now.Store(noon)
	terms := []float64{0x1p127, 0x1p64, 5, 7, -0x1p64, -0x1p127}
	for i := range terms {
		for step := range 12 {
			v := 2.0 // The steps that a refresh reads again are ordinary.
			if step < len(terms) {
				v = terms[(i+step)%len(terms)]
			}
			w.write(labels.FromStrings("__name__", "m", "instance", fmt.Sprint(i)), promql.FPoint{T: noon - 4*minute + int64(step)*15*second, F: v})
		}
	}
	g, req := w.gateway(engine.Config{}), engine.Request{Query: `sum(m)`, Start: noon - 4*minute, End: noon, Step: 15 * second}
	w.warmEverywhere(req)
	for range 3 {
		g.onlyFloats(t, req)
	}
	require.False(t, g.sumsTo(t, req, 12))
	return w, g, req
}

func TestNoSumOfLevel1StaysCachedOnceItsSummaryIsReplaced(t *testing.T) {
	for _, asksMeanwhile := range []bool{false, true} {
		w, g, req := cacheAWrongSum(t)
		w.young.Store(true)
		w.finalize()
		for i := 0; asksMeanwhile && i < 3; i++ {
			res, err := g.Query(t.Context(), req)
			require.NoError(t, err)
			require.Equal(t, engine.PathSummary, res.Trace.Path)
			require.Equal(t, i > 0, res.Trace.Leaves[0].CachedSteps > 0)
		}
		w.young.Store(false)
		w.awaitSuccessors(t, req)
		require.True(t, g.sumsTo(t, req, 12), "asks meanwhile: %v", asksMeanwhile)
	}
}

// awaitSuccessors returns once no node answers req from a summary of level 1.
func (w *world) awaitSuccessors(t *testing.T, req engine.Request) {
	for _, n := range w.nodes {
		n.noLease.Store(-1)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(2 * time.Millisecond) {
			pool := &tap{world: w}
			w.gateway(engine.Config{Pool: pool}).onlyFloats(t, req)
			if !pool.formerSums.Load() {
				break
			}
			require.False(t, time.Now().After(deadline), "no successor answers")
		}
		n.noLease.Store(0)
	}
}

func (g *gateway) sumsTo(t *testing.T, req engine.Request, want float64) bool {
	return !slices.ContainsFunc(g.onlyFloats(t, req), func(p promql.FPoint) bool { return p.F != want })
}
