package rules

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/rules/history"
)

const pastRules = `
groups:
  - name: a
    interval: 5s
    rules:
      - {record: other_group, expr: "doubled + 1"}
  - name: b
    interval: 2s
    query_offset: 1s
    rules:
      - {record: previous, expr: clock}
      - {record: clock, expr: "vector(time())"}
      - {record: doubled, expr: "2 * clock"}
      - {record: high, expr: "level > 1"}
      - {alert: High, expr: high, for: 5m, keep_firing_for: 2m}
`

// startWithSurges stores three hours of a level that is high for 2 minutes after one hour, and for 10 minutes after two.
func startWithSurges(t *testing.T) (c rig.Client, surge int64) {
	rig.Parallel(t)
	c = rig.Start(t, rig.Options{}).Client
	start := rig.Now(minute) - 3*hour
	c.Write(rig.Series(`level{tank="a"}`, start, start+3*hour, minute, func(i int) float64 {
		if (60 <= i && i < 62) || (120 <= i && i < 130) {
			return 2
		}
		return 0
	}))
	return c, start + 2*hour
}

func TestABackfillJoinsTheLiveEvaluations(t *testing.T) {
	c, surge := startWithSurges(t)
	load(c, "past", pastRules)
	awaitSample(c, "doubled")
	for range 2 {
		require.Contains(t, run(c, "rules", "backfill", "past", "--range", "3h"), "Evaluated 5 recording rules")
	}

	doubled := awaitSample(c, "doubled")
	requireEvenlySpaced(t, doubled, 2*second)
	require.GreaterOrEqual(t, len(doubled), 5400)
	for _, p := range doubled {
		require.InDelta(t, float64(2*p.T)/1000, p.F, 0.0001)
	}
	for _, p := range samplesOf(c, "previous") {
		require.InDelta(t, float64(p.T-2*second)/1000, p.F, 0.0001)
	}
	require.Greater(t, len(samplesOf(c, "other_group")), 2150)
	require.Len(t, c.Ask(rig.Query{Expr: "high", End: surge + 9*minute}).Matrix, 1)
	require.Len(t, c.Ask(rig.Query{Expr: "absent(high)", End: surge + 10*minute + 2*second}).Matrix, 1)

	load(c, "cycle", "groups: [{name: g, rules: [{record: total, expr: (total or vector(0)) + 1}]}]")
	out := c.Run("rules", "backfill", "cycle")
	require.Equal(t, 1, out.Code)
	require.Contains(t, out.Out, "reads its own results")
}

func TestABackfillDoesNotDoubleWhatPrometheusHasRecorded(t *testing.T) {
	c, surge := startWithSurges(t)
	c.Write(rig.Series(`one{team="a"}`, surge-hour, surge, minute, func(int) float64 { return 1 }))
	load(c, "moved", "groups: [{name: g, rules: [{record: one, expr: vector(1), labels: {team: a}}]}]")
	run(c, "rules", "backfill", "moved", "--range", "3h")
	total := c.Ask(rig.Query{Expr: "sum_over_time(one[2h])", End: surge + 30*minute}).Matrix
	require.EqualValues(t, 120, total[0].Floats[0].F)
}

func TestARuleThatMovesHereIsRefusedUntilItHasItsHistorysLabels(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{}).Client
	end := rig.Now(minute) - minute
	for _, series := range []string{`one{cluster="prod"}`, `two{cluster="prod"}`, `kept{cluster="prod"}`, `raw{cluster="prod"}`} {
		c.Write(rig.Series(series, end-hour, end, minute, func(int) float64 { return 100 }))
	}
	const sources = `groups: [{name: g, interval: 1s, labels: {%s}, rules: [{record: one, expr: sum(raw)}, {record: two, expr: one * 1}]},
  {name: h, interval: 1s, rules: [{record: kept, expr: raw * 1}]}]`
	unlabelled, labelled := rig.File(t, "moved.yml", fmt.Sprintf(sources, "")), rig.File(t, "moved.yml", fmt.Sprintf(sources, "cluster: prod"))
	reader := func(expr string) string {
		return rig.File(t, "readers.yml", fmt.Sprintf(`groups: [{name: g, rules: [{alert: High, expr: '%s > 150'}]}]`, expr))
	}
	for _, doubled := range []string{"sum(avg_over_time(one[1h]))", "sum(avg_over_time(two[1h]))", "sum(avg_over_time(one[1h:1m]))"} {
		out := c.Run("rules", "load", unlabelled, reader(doubled))
		require.Equal(t, 2, out.Code, doubled)
		require.Contains(t, out.Err, `further labels {cluster="prod"}`)
	}
	require.YAMLEq(t, "{}", c.Get(config).Body)

	run(c, "rules", "load", labelled, reader("sum(avg_over_time(two[1h])) + sum(avg_over_time(kept[1h]))"))
	awaitSample(c, "two")
	require.Equal(t, []float64{100}, c.Ask(rig.Query{Expr: "sum(avg_over_time(two[1h]))"}).Values())

	require.Contains(t, c.Run("rules", "load", unlabelled).Err, "--ignore-history")
	run(c, "rules", "load", "--ignore-history", unlabelled)
	run(c, "rules", "load", unlabelled)
}

func TestABackfillClosesTheHolesOfLateSamples(t *testing.T) {
	c, surge := startWithSurges(t)
	load(c, "late", "groups: [{name: g, interval: 10m, rules: [{record: a, expr: sum(fuel)}, {record: b, expr: sum(a)}]}]")
	for _, end := range []int64{surge - hour, surge} {
		c.Write(rig.Series("fuel", surge-2*hour, end, minute, func(int) float64 { return 1 }))
		run(c, "rules", "backfill", "late", "--range", "4h")
	}
	for _, expr := range []string{"sum_over_time(a[100m])", "sum_over_time(b[100m])"} {
		require.Equal(t, []float64{10}, c.Ask(rig.Query{Expr: expr, End: surge}).Values(), expr)
	}
}

func TestABacktestListsFiringsAndChangesNothing(t *testing.T) {
	c, surge := startWithSurges(t)
	file := rig.File(t, "past.yml", pastRules+`      - {alert: Direct, expr: "level > 1"}`)
	backtest := func() (b history.Backtested) {
		require.NoError(t, json.Unmarshal([]byte(run(c, "rules", "backtest", file, "--range", "3h", "--json")), &b))
		return b
	}
	b := backtest()
	require.Contains(t, b.Rules[0].Warning, "backfill")
	require.Equal(t, 2, b.Rules[1].Fired)
	require.Contains(t, run(c, "rules", "list"), "no rules")
	require.Contains(t, c.Get("/api/v1/label/__name__/values").Body, `["level"]`)

	load(c, "past", pastRules)
	run(c, "rules", "backfill", "past", "--range", "3h")
	firings := backtest().Rules[0].Firings
	require.Len(t, firings, 1)
	require.Equal(t, rig.Labels(`{alertname="High",tank="a"}`), firings[0].Labels)
	require.InDelta(t, surge+2*second, firings[0].ActiveAt, float64(second))
	require.Equal(t, firings[0].ActiveAt+5*minute, firings[0].FiredAt)
	require.Equal(t, firings[0].ActiveAt+12*minute, firings[0].ResolvedAt)
	require.Contains(t, run(c, "rules", "backtest", file, "--range", "3h"), `7m   {alertname="High", tank="a"}`)
}

func TestABackfillHidesNothingOfAPairsHistory(t *testing.T) {
	c, surge := startWithSurges(t)
	for _, from := range []int64{surge - hour, surge - 20*minute} { // Both replicas lack ten minutes, and are a minute behind the rule.
		for _, replica := range []string{"a", "b"} {
			c.Write(rig.Series(`clock{__replica__="`+replica+`"}`, from, from+30*minute, minute, func(i int) float64 { return float64(from/second) + 60*float64(i-1) }))
		}
	}
	recorded := samplesOf(c, "clock")
	load(c, "pair", "groups: [{name: g, rules: [{record: clock, expr: vector(time())}]}]")
	backfill := func() (b history.Backfilled) {
		require.NoError(t, json.Unmarshal([]byte(run(c, "rules", "backfill", "pair", "--range", "3h", "--json")), &b))
		return b
	}
	require.Greater(t, backfill().Rules[0].Samples, 110)
	require.Subset(t, samplesOf(c, "clock"), recorded)
	require.Greater(t, len(samplesOf(c, "clock")), 175)
	require.Equal(t, []float64{7200}, c.Ask(rig.Query{Expr: "count_over_time(clock[2h:1s])", End: surge + 30*minute}).Values(), "no stale marker shows")
	require.Zero(t, backfill().Rules[0].Samples)
}
