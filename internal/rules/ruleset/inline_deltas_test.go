package ruleset

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/delta"
)

// deltasOf returns a series that counts one a second.
func deltasOf(metric string, from, until int64) promql.Series {
	s := promql.Series{Metric: labels.FromStrings("__name__", metric, delta.Label, delta.Value)}
	for at := from; at <= until; at += step {
		s.Floats = append(s.Floats, promql.FPoint{T: at, F: 60})
	}
	return s
}

// Inlining makes a subquery of a window. Over a subquery, a gateway's rate is Prometheus' own, for deltas too.
func TestAnInlinedRateSumsDeltas(t *testing.T) {
	for _, rules := range []string{
		`{record: job_calls_total, expr: sum(other)}, {alert: A, expr: 'rate({__name__=~".*calls_total"}[5m])'}`,
		`{record: calls_total, expr: sum(other)}, {alert: A, expr: 'rate(calls_total[5m])'}`,
		`{record: by_minute, expr: 'sum_over_time(calls_total[1m])'}, {alert: A, expr: 'rate(by_minute[5m])'}`,
	} {
		got := query(t, []promql.Series{deltasOf("calls_total", 0, lastAt)}, inlineLast(compile(t, rules)).Query)
		require.Len(t, got, 1, rules)
		require.Equal(t, promql.FPoint{T: lastAt, F: 1}, got[0].Floats[len(got[0].Floats)-1], rules)
	}
}

func TestAnInlinedWindowCountsEachRecordedDeltaOnce(t *testing.T) {
	for expr, want := range map[string]float64{
		`rate(r[5m])`: 1, `irate((r[5m]))`: 1, `increase(r[5m])`: 300, `resets(r[5m])`: 0,
		`increase(r[3m] offset 2m)`: 180, `increase(r[5m] @ 720)`: 300, `2 * rate(r[5m]) + 1`: 3,
	} {
		for _, phase := range []int64{0, 17_000} {
			for _, storedPastCut := range []int64{0, 3 * step} {
				g := compile(t, fmt.Sprintf(`{record: r, expr: 'sum_over_time(calls_total[1m])'}, {alert: A, expr: %q}`, expr))
				g.Grid.Phase = phase
				cut := heldAt + phase
				inlined := NewIndex([]*Group{g}).Inline(g.Rules[1], lastAt, func(*Rule) (int64, bool) { return cut, true })
				got := query(t, []promql.Series{deltasOf("calls_total", 0, lastAt), deltasOf("r", phase, cut+storedPastCut)}, inlined.Query)
				require.Len(t, got, 1, expr)
				require.Equal(t, `{__temporality__="delta"}`, got[0].Metric.String(), expr)
				for at := int64(5 * step); at <= lastAt; at += step {
					require.Contains(t, got[0].Floats, promql.FPoint{T: at, F: want}, "%s, phase %d, %d past the cut", expr, phase, storedPastCut)
				}
			}
		}
	}
}

func TestRatesOfRatesAreInlinedOnlySoDeep(t *testing.T) {
	rules := `{record: r0, expr: x}`
	for i := range 40 {
		rules += fmt.Sprintf(", {record: r%d, expr: 'rate(r%d[5m])'}", i+1, i)
	}
	require.Less(t, len(inlineLast(compile(t, rules)).Query), 64<<10)
}
