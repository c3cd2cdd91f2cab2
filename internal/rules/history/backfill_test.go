package history

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestABackfillFillsInputsFirst(t *testing.T) {
	w := newWorld(t, `groups:
- {name: first, rules: [{record: top, expr: a + 1}, {alert: E, expr: a}]}
- {name: second, rules: [{record: a, expr: "rate(b[3m]) + b offset 1h + x"}, {record: b, expr: x}]}`)
	w.send("x", now-5*hour, now, onePerSecond)
	live := w.clone()
	live.record(w.groups, now-3*hour, now)
	require.Len(t, w.backfill(hour), 3)
	require.EqualValues(t, 60, w.sum("count_over_time(top[1h])", now))
	w.requireSame(live, w.groups[0].Rules[0], Stretch{From: now - hour, To: now})
}

func TestARuleThatDependsOnItsOwnResultsIsNotFilled(t *testing.T) {
	w := newWorld(t, groupOf(`{record: c, expr: c or vector(1)}, {record: d, expr: c or vector(0)}, {record: e, expr: vector(1)}`))
	filled, err := w.tryBackfill(hour)
	require.NoError(t, err)
	require.Contains(t, filled.Rules[0].Error, "reads its own results")
	require.Contains(t, filled.Rules[1].LeftOut[0].Why, "it reads c")
	require.Equal(t, map[string]float64{"{}": 60}, w.at(`count_over_time({__name__=~".+"}[1h])`, now))
}

func TestALongerBackfillLeavesNoSeam(t *testing.T) {
	w := newWorld(t, groupOf(`{record: each, expr: "increase(x[1m])"}, {record: hourly, expr: "sum_over_time(each[1h])"}`))
	w.send("x", now-8*hour, now, onePerSecond)
	w.requireAsLive(2*hour, 5*hour)
}

func TestABackfillSeesWhatEachRuleWouldHaveSeenLive(t *testing.T) {
	for name, rules := range map[string]string{
		"a selector with no name": `{record: cost, expr: x, labels: {bill: it}}, {record: total, expr: 'sum({bill="it"}) or vector(0)'}`,
		"a later rule":            `{record: n, expr: "count_over_time(m[2 * 2m])"}, {record: more, expr: "increase(m[4m])"}, {record: m, expr: x}`,
		"a series that passes":    `{record: limit, expr: "x % 600 < 300"}, {record: limit, expr: "x % 600 >= 300"}`,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, groupOf(rules))
			w.send("x", now-4*hour, now, onePerSecond)
			w.requireAsLive(hour)
		})
	}
}

func TestABackfillLeavesRecordedHistoryAlone(t *testing.T) {
	for name, c := range map[string]struct{ input, expr, cluster string }{
		"events":            {"x", "floor(x / 420) - floor(x offset 1m / 420) > 0", ""},
		"an external label": {`x{job="app"}`, "sum by (job) (x)", "eu1"},
		"a unit":            {`x{__unit__="watts"}`, "x > 0", ""},
	} {
		t.Run(name, func(t *testing.T) {
			file := groupOf(fmt.Sprintf("{record: r, expr: %q}", c.expr))
			w := newWorld(t, file)
			w.send(c.input, now-6*hour, now, onePerSecond)
			w.recordElsewhere(file, c.cluster, now-3*hour, now-hour)
			const recorded = "count_over_time(r[110m] offset 65m)"
			before := w.at(recorded, now)
			require.NotEmpty(t, before)
			fill := w.backfill(5 * hour)["r"]
			require.Equal(t, before, w.at(recorded, now))
			require.Len(t, fill.LeftOut, 1)
			require.NotEmpty(t, w.at("count_over_time(r[1h])", now-4*hour))
			require.NotEmpty(t, w.at("count_over_time(r[30m])", now))
			require.Zero(t, w.backfill(5 * hour)["r"].Samples)
		})
	}
}

func TestABackfillLeavesOutTheWindowsThatRetentionHasCut(t *testing.T) {
	w := newWorld(t, groupOf(`{record: r, expr: "count_over_time(x[1h]) or vector(0)"}`))
	w.send("x", now-6*hour, now, steady(1))
	w.floor = now - 3*hour
	require.Contains(t, w.backfill(5 * hour)["r"].LeftOut[0].Why, "retention")
	require.Greater(t, w.sum("count_over_time(r[5h])", now), 110.0)
	w.floor = 0
	w.backfill(5 * hour)
	require.EqualValues(t, 300*120, w.sum("sum_over_time(r[5h])", now))
}

func TestABackfillReportsRejectedWrites(t *testing.T) {
	w := newWorld(t, groupOf(`{record: a, expr: vector(1)}, {record: b, expr: a or vector(0)}`))
	w.interrupt = func(all []promql.Series) ([]promql.Series, error) {
		if all[0].Metric.Get("__name__") == "a" {
			return nil, fault.Invalid("too many series")
		}
		return all, nil
	}
	filled, err := w.tryBackfill(hour)
	require.NoError(t, err)
	require.Contains(t, filled.Rules[0].Error, "too many series")
	require.Empty(t, w.series)
}

func TestBatchesStaySmallWhereManySeriesBegin(t *testing.T) {
	w := newWorld(t, groupOf(`{record: r, expr: x}`))
	for i := range 600 {
		w.send(fmt.Sprintf(`x{i="%d"}`, i), now-10*hour, now, steady(1))
	}
	require.Equal(t, 600*600, w.backfill(100 * hour)["r"].Samples)
	require.LessOrEqual(t, w.largestWrite, 2*batchPoints)
}

// A sample within half an interval of a replica's would hide that.
func TestAMissedEvaluationIsFilledClearOfItsNeighbours(t *testing.T) {
	const key = `{__name__="r"}`
	for phase := range 10 {
		file := fmt.Sprintf("groups: [{name: g%d, rules: [{record: r, expr: x}]}]", phase)
		w := newWorld(t, file)
		w.send("x", now-3*hour, now, onePerSecond)
		w.recordElsewhere(file, "", now-2*hour, now)
		whole := w.series[key]
		w.series[key] = promql.Series{Metric: whole.Metric, Floats: slices.Concat(whole.Floats[:90], whole.Floats[91:])}
		w.backfill(hour)
		filled := w.series[key].Floats
		require.InDelta(t, whole.Floats[90].T, filled[90].T, float64(minute/2))
		require.Equal(t, whole.Floats[91:], filled[91:len(whole.Floats)])
	}
}

func TestABackfillEndsTheSeriesThatLiveEvaluationCannotKnow(t *testing.T) {
	w := newWorld(t, groupOf(`{record: r, expr: x}, {record: r, expr: y}`))
	w.send("x", now-hour, now, steady(1))
	w.backfill(hour)
	require.NotEmpty(t, w.at("r", now))
	require.Empty(t, w.at("r", now+minute))
}

func TestABackfillClosesAHoleThatBeginsWithItsOwnStaleMarker(t *testing.T) {
	w := newWorld(t, groupOf(`{record: before, expr: a}, {record: a, expr: x}, {record: b, expr: 2 * a}`))
	w.send("x", now-4*hour, now-hour, onePerSecond)
	w.send("x", now-hour/2, now, onePerSecond)
	w.backfill(2 * hour)
	w.send("x", now-hour, now-hour/2, onePerSecond)
	live := w.clone()
	maps.DeleteFunc(live.series, func(key string, _ promql.Series) bool { return key != `{__name__="x"}` })
	live.record(w.groups, now-2*hour, now)
	marked := gridOf(w.groups[0]).After(now - hour - minute/2 + ruleset.Lookback - 1)
	require.Empty(t, w.at("b", marked+1))

	require.Positive(t, w.backfill(2 * hour)["b"].Samples)
	require.Equal(t, live.at("b", marked+1), w.at("b", marked+1))
	for _, fill := range w.backfill(2 * hour) {
		require.Zero(t, fill.Samples, fill.Rule)
		require.Empty(t, fill.LeftOut, fill.Rule)
	}
	require.EqualValues(t, 120, w.sum("count_over_time(a[2h])", now))
	require.EqualValues(t, 120, w.sum("count_over_time(b[2h])", now))
}
