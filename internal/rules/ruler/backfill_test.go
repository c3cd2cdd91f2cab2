package ruler

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/history"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// queryOrSelect also answers a bare range selector.
func (g *gateway) queryOrSelect(ctx context.Context, q eval.Query) (parser.Value, error) {
	expr, _ := parser.NewParser(parser.Options{}).ParseExpr(q.Text)
	window, ok := expr.(*parser.MatrixSelector)
	if !ok {
		return g.query(ctx, q)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	var found promql.Matrix
	for _, s := range g.series {
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool {
			return p.T > q.End || p.T <= q.End-window.Range.Milliseconds() || value.IsStaleNaN(p.F)
		})
		if len(s.Floats) > 0 && selects(window.VectorSelector.(*parser.VectorSelector).LabelMatchers, s.Metric) {
			found = append(found, s)
		}
	}
	return found, nil
}

func (g *gateway) backfill(length time.Duration) (history.Backfilled, error) {
	past := history.New(history.Config{
		Evaluator: eval.Evaluator{Query: g.queryOrSelect}, Writer: g, Floor: func(string) int64 { return 0 }, Now: time.Now, Contain: g.ruler.Contain, Memory: 1 << 30,
		NewRepairs: func(groups []*ruleset.Group) history.Repairs { return g.ruler.NewBackfill(groups) },
	})
	live := func(context.Context) (func(*ruleset.Rule) history.Progress, error) {
		return func(r *ruleset.Rule) history.Progress {
			state := g.ruler.savedState(r.Group.Key).Of(r)
			return history.Progress{Done: state.Done, Started: state.SampledAt != 0}
		}, nil
	}
	return past.Backfill(g.alive, g.ruler.Groups(""), ruleset.Namespace{Name: "test"}, time.Now().Add(-length).UnixMilli(), live)
}

func (g *gateway) mustBackfill(length time.Duration) {
	filled, err := g.backfill(length)
	require.NoError(g.t, err)
	for _, fill := range filled.Rules {
		require.Empty(g.t, fill.Error)
	}
	require.Empty(g.t, g.ruler.mirror.Get(filledPrefix+"/test/g").Value)
}

// requireTheAnswersBetween takes times before now.
func (g *gateway) requireTheAnswersBetween(from, to time.Duration) {
	for _, group := range g.ruler.Groups("") {
		earlier := *group
		earlier.Since = time.Now().Add(-from).UnixMilli()
		g.requireTheAnswersUntil(&earlier, group.Rules, time.Now().Add(-to).UnixMilli())
	}
}

func TestABackfillEndsOnlyOnceWhatItHasOutdatedIsRepaired(t *testing.T) {
	const chain = `{record: n, expr: sum(load)}, {record: minutes, expr: "sum_over_time(n[3m])"}`
	scenario(t, chain, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Hour, time.Hour)
		time.Sleep(2 * time.Minute)
		g.load(groupOf("g", chain+`, {record: thrice, expr: 3 * minutes}`))
		time.Sleep(time.Minute)
		g.mustBackfill(10 * time.Minute)
		g.requireTheAnswersBetween(9*time.Minute, time.Minute)
	})
}

func TestABackfillReadsAheadAsARepairDoes(t *testing.T) {
	scenario(t, `{record: n, expr: "sum(count_over_time(load[20s] offset -45s))"}`, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Hour, 0)
		g.mustBackfill(10 * time.Minute)
		require.Greater(t, len(g.samples("n{}")), 50)
		g.sendLoad("a", 1, 0, time.Hour)
		time.Sleep(time.Minute)
		g.requireTheAnswersBetween(10*time.Minute, 20*time.Second)
	})
}

func TestLateSamplesReachBackfilledOnes(t *testing.T) {
	scenario(t, `{record: n, expr: "sum by (pod) (load)"}, {record: total, expr: sum(n)}`, func(t *testing.T, g *gateway) {
		other := g.start("b", 0, nil)
		g.sendLoad("a", 1, -time.Hour, time.Hour)
		time.Sleep(time.Minute)
		if g.owner() == other {
			other = g
		}
		other.mustBackfill(10 * time.Minute)
		other.mustBackfill(20 * time.Minute)
		filled := len(g.samples("total{}"))
		g.sendLoad("b", 2, -time.Hour, time.Hour)
		time.Sleep(time.Minute)
		g.requireTheAnswersBetween(20*time.Minute, 20*time.Second)
		require.Len(t, g.samples("total{}"), filled+6, "no earlier time is added")
	})
}

func TestARepairLeavesTheTimesThatABackfillHasLeft(t *testing.T) {
	scenario(t, `{record: n, expr: count(load)}`, func(t *testing.T, g *gateway) {
		rule, _ := g.rule("n")
		earlier := promql.FPoint{T: rule.Group.Grid.After(time.Now().Add(-5 * time.Minute).UnixMilli()), F: 9}
		_, err := g.store(promql.Series{Metric: labels.FromStrings("__name__", "n"), Floats: []promql.FPoint{earlier}})
		require.NoError(t, err)
		g.sendLoad("a", 1, -time.Hour, time.Hour)
		time.Sleep(time.Minute)
		g.mustBackfill(20 * time.Minute)
		deleted := repair.Stretch{From: 1, To: earlier.T - 10*60_000}
		g.remove("load", deleted)
		g.sendLoad("b", 1, -time.Hour, time.Hour)
		time.Sleep(time.Minute)
		for _, p := range g.samples("n{}") {
			switch {
			case p.T == earlier.T:
				require.Equal(t, earlier, p)
			case p.T < deleted.To+ruleset.Lookback:
				require.EqualValues(t, 1, p.F)
			default:
				require.EqualValues(t, 2, p.F)
			}
		}
	})
}

func TestABackfillAndARepairFillAHoleOnce(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 10m, rules: [{record: n, expr: count(load)}]}]`)
		g.sendLoad("a", 1, -3*time.Hour, -90*time.Minute)
		g.sendLoad("a", 1, -time.Hour, time.Hour)
		g.mustBackfill(2 * time.Hour)
		before := len(g.samples("n{}"))
		g.sendLoad("a", 1, -2*time.Hour, -50*time.Minute)
		g.mustBackfill(110 * time.Minute)
		samples := g.samples("n{}")
		require.Greater(t, len(samples), before)
		for i, p := range samples[1:] {
			require.EqualValues(t, 600_000, p.T-samples[i].T)
		}
	})
}

func TestABackfillWaitsForNoOwnerBeforeTheUpgradeIsFinalized(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.level = level.Grown
		g := w.start("a", 0, nil)
		g.load(groupOf("g", `{record: n, expr: count(load)}`))
		g.sendLoad("a", 1, -time.Hour, time.Hour)
		g.mustBackfill(10 * time.Minute)
		require.Zero(t, g.ruler.mirror.Get(filledPrefix+"/test/g").Version)
		require.NotEmpty(t, g.samples("n{}"))
	})
}
