package engine_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// markedSeries is mostly a steady counter. Few have a reset, a gap or another kind of sample, or every query would warn.
func markedSeries(r *rand.Rand, floats bool) string {
	const high, low = `{{count:9 sum:9 buckets:[9]}}`, `{{count:1 sum:1 buckets:[1]}}`
	at := 38 + r.IntN(30)
	switch r.IntN(40) {
	case 0, 1:
		return fmt.Sprintf("%sx%d %sx40", high, at, low)
	case 2:
		return fmt.Sprintf("%sx%d _x%d %sx40", high, at-20, 10+r.IntN(20), low)
	case 3:
		return fmt.Sprintf("_x%d %sx40", at, high)
	case 4:
		return fmt.Sprintf("{{count:2 sum:2 buckets:[2] counter_reset_hint:gauge}}x%d stale", at)
	case 5:
		if floats {
			return fmt.Sprintf("1x%d stale", at)
		}
	}
	return high + "x80"
}

func markedExpr(r *rand.Rand, depth int, operators []string) string {
	if depth == 0 {
		selector := oracle.Pick(r, "a", "b")
		return fmt.Sprintf(oracle.Pick(r, "%s", "%s", "%s offset 30s", "%s @ end()", "last_over_time(%s[1m])", "sum_over_time(%s[20s])", "(%s * 2)", "(-%s)"), selector)
	}
	inner := markedExpr(r, depth-1, operators)
	switch r.IntN(6) {
	case 0:
		return fmt.Sprintf("(%s %s %s)", inner, oracle.Pick(r, operators...), markedExpr(r, depth-1, operators))
	case 1:
		return fmt.Sprintf(`label_replace(%s, "x", "y", "", "")`, inner)
	}
	return fmt.Sprintf("%s %s (%s)", oracle.Pick(r, "sum", "avg"), oracle.Pick(r, "", "by (wave)", "without (wave)", "without (pod)"), inner)
}

func TestRandomSumsOfLargeCountersHavePrometheusWarnings(t *testing.T) {
	warned, quiet := 0, 0
	for seed := *firstSeed; seed < *firstSeed+max(*crossings/6, 1); seed++ {
		r, w := rand.New(rand.NewPCG(seed, 0)), newWorld(t, small)
		w.now.Store(noon)
		floats, operators := seed%2 == 1, []string{"+", "-", "or"}
		if floats { // Of several faults at a step, an addition reports that of whichever series comes last.
			operators = []string{"or"}
		}
		for i := range 120 {
			w.load(noon-20*minute, fmt.Sprintf(`%c{pod="%d",wave="%d"} %s`, "ab"[i%2], i/2, i/2%9, markedSeries(r, floats)))
		}
		series := slices.Collect(maps.Values(w.data))
		g := w.gateway(engine.Config{Memory: 1 << 20})
		for range 15 {
			query := fmt.Sprintf("histogram_count(sum(%s))", markedExpr(r, r.IntN(3), operators))
			req := engine.Request{Query: query, Start: noon - 10*minute, End: noon, Step: oracle.Pick(r, 15*second, 40*second)}
			got, err := g.Query(t.Context(), req)
			if fault.KindOf(err) == fault.KindLimit && strings.Count(query, " or ") == 3 { // Two steps of four whole selectors do not fit.
				continue
			}
			want := execute(stock(parser.Options{}), oracle.Queryable(series), req)
			require.NoError(t, differs(query, got, err, want), "seed %d: %+v", seed, req)
			if err == nil && got.Lenient() && strings.Contains(strings.Join(got.Warnings, ""), "conflicting counter resets") {
				warned++
			} else if err == nil && got.Lenient() {
				quiet++
			}
		}
	}
	t.Log(warned, quiet)
	require.Positive(t, min(warned, quiet))
}
