package engine_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// eachPath passes on the points of a query's answers, as a range and as an instant, from samples and from summaries.
func eachPath(g *gateway, query string, use func(req engine.Request, got promql.Matrix)) {
	for _, req := range []engine.Request{
		{Query: query, Start: noon - 2*minute, End: noon, Step: 15 * second},
		{Query: query, Start: noon, End: noon},
	} {
		g.warm(req)
		for _, req.Exact = range []bool{true, false} {
			use(req, answerOf(g.check(req).Value, nil).Matrix)
		}
	}
}

func TestNoRoundingChangesAComparison(t *testing.T) {
	for _, query := range []string{
		`deriv(peak[75s])`, `deriv(peak[75s]) < 0`, `deriv(ramp[2m]) * 150 == 1`, `predict_linear(peak[75s], 600)`,
		`predict_linear(ramp[2m] offset 47s, 3600.1)`, `predict_linear(huge[2m], 3600)`, `stddev_over_time(ramp[2m])`,
		`stdvar_over_time(peak[1m])`, `stddev_over_time(tenth[2m])`, `increase(saw[10m])`, `stddev(tenth)`, `stdvar(tenth * 3)`,
		`1 / sum(-zero)`, `1 / avg(-zero)`, `1 / sum(-zero{i="0"})`, `1 / sum(-zero + on (i) -zero)`, `1 / avg(-zero + on (i) -zero)`,
		`1 / sum_over_time(minus[1m])`, `1 / avg_over_time(minus[1m])`, `1 / sum_over_time(minus[9h])`, `1 / avg_over_time(minus[9h])`,
		`1 / min_over_time(minus[9h])`, `1 / predict_linear(minus[1m], -1)`, `1 / max(minus)`, `1 / deriv(minus[1m])`,
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, small)
			w.now.Store(noon)
			for _, text := range []string{
				`peak ` + strings.Repeat("1 2 3 2 ", 21), `ramp 0.1+0.1x80`, `huge 1e15+3x80`, `minus ` + strings.Repeat("-0 ", 81),
				`saw ` + strings.Repeat("0.7 0.3 0.1 0.9 ", 21),
			} {
				w.load(noon-20*minute, text)
			}
			for i := range 7 {
				w.load(noon-20*minute, fmt.Sprintf(`zero{i="%d"} 0x80`, i))
				w.load(noon-20*minute, fmt.Sprintf(`tenth{i="%d"} 0.1x80`, i))
			}
			eachPath(w.gateway(engine.Config{}), query, func(req engine.Request, got promql.Matrix) {
				want := answerOf(w.expect(req).Value, nil).Matrix
				require.NoError(t, oracle.Diff(oracle.Answer{Matrix: got}, oracle.Answer{Matrix: want}, oracle.Tolerance{}), "%+v", req)
			})
		})
	}
}

// The same values, dealt to the series in another order at each step, must give the same bits.
func TestTheOrderOfSeriesDoesNotShow(t *testing.T) {
	for _, query := range []string{
		`sum(g)`, `avg(g)`, `stddev(g)`, `stdvar(g)`, `avg(g + on (i) g)`, `sum(increase(c_total[16s]))`, `avg(irate(c_total[1m]))`,
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(t, small), rand.New(rand.NewPCG(1, 1))
			w.now.Store(noon)
			const series = 40
			gauges, counters, totals := make([]string, series), make([]string, series), make([]int, series)
			for range 21 {
				for i, k := range r.Perm(series) {
					totals[i] += k*k + 1
					gauges[i] += fmt.Sprint(" ", math.Sqrt(float64(k))*1e3)
					counters[i] += fmt.Sprint(" ", 1_000_000+totals[i])
				}
			}
			for i := range series {
				w.load(noon-5*minute, fmt.Sprintf(`g{i="%d"}%s`, i, gauges[i]))
				w.load(noon-5*minute, fmt.Sprintf(`c_total{i="%d"}%s`, i, counters[i]))
			}
			seen := map[float64]bool{}
			eachPath(w.gateway(engine.Config{}), query, func(_ engine.Request, got promql.Matrix) {
				for _, p := range got[0].Floats {
					seen[p.F] = true
				}
			})
			require.Len(t, seen, 1)
		})
	}
}

func TestCountsOfAGaugeHistogramsRateAreThoseOfPrometheus(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	text := "h"
	for i := range 21 { // The count rises, and one bucket falls.
		text += fmt.Sprintf(" {{counter_reset_hint:gauge count:%d sum:%d buckets:[%d %d]}}", 100+100*i, 7*i, 100-i, 101*i)
	}
	w.load(noon-5*minute, text)
	g := w.gateway(engine.Config{})
	for _, query := range []string{
		`histogram_count(rate(h[1m]))`, `histogram_sum(sum(increase(h[1m])))`, `sum(histogram_avg(irate(h[1m])))`, `rate(h[1m])`,
	} {
		for _, step := range []int64{0, 15 * second} {
			require.Len(t, answerOf(g.check(engine.Request{Query: query, Start: noon - minute, End: noon, Step: step}).Value, nil).Matrix, 1)
		}
	}
}
