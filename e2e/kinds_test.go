package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// family writes counters, classic and native histograms and an info metric, all with one prefix.
func family(c *rig.Cluster, m string, start, end int64) {
	all := counters(m, 16, start, end)
	for i := range 16 {
		all = append(all, rig.Series(fmt.Sprintf(`%s_info{pod="p%d",node="n%d"}`, m, i, i%3), start, end, minute, func(int) float64 { return 1 }))
	}
	for i := range 4 {
		native := promql.Series{Metric: rig.Labels(fmt.Sprintf(`%s_native{pod="p%d",job="j%d"}`, m, i, i%2))}
		for t, n := start, 1.0; t <= end; t, n = t+scrape, n+float64(1+i) {
			native.Histograms = append(native.Histograms, promql.HPoint{T: t, H: &histogram.FloatHistogram{
				Count: 6 * n, Sum: 11 * n, Schema: int32(i % 2), PositiveSpans: []histogram.Span{{Offset: int32(i), Length: 3}}, PositiveBuckets: []float64{n, 3 * n, 2 * n},
			}})
		}
		all = append(all, native)
		for k, le := range []string{"0.1", "1", "+Inf"} {
			all = append(all, rig.Series(fmt.Sprintf(`%s_bucket{pod="p%d",le="%s"}`, m, i, le), start, end, scrape, func(n int) float64 { return float64(n * (k + 1) * (i + 2)) }))
		}
	}
	c.Write(all...)
}

// TestEveryKindOfSummary lets the planner find each kind, as a panel and as an instant at an unaligned now. A late
// series then arrives, which the very next answer must hold.
func TestEveryKindOfSummary(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	for name, expr := range map[string]string{
		"Sum":              `sum by (job) (rate(M[1m]))`,
		"CountMinMax":      `count(M) + min(M) + max(irate(M[1m])) + group(M)`,
		"Avg":              `avg by (zone) (increase(M[5m]))`,
		"Stddev":           `stddev by (job) (M) + stdvar by (job) (delta(M[2m]))`,
		"Topk":             `topk(3, rate(M[2m]))`,
		"Bottomk":          `bottomk by (job) (1, M)`,
		"Without":          `sum without (pod) (avg_over_time(M[3m]))`,
		"Unaggregated":     `rate(M{job="j1"}[1m])`,
		"SmallQuantile":    `quantile by (zone) (0.9, M)`,
		"SmallDistinct":    `count(count by (job) (M))`,
		"ShortQuantile":    `quantile_over_time(0.5, M[10m])`,
		"ClassicHistogram": `histogram_quantile(0.9, sum by (le) (rate(M_bucket[1m]))) * scalar(sum(M))`,
		"NativeHistogram":  `sum by (job) (rate(M_native[1m])) * scalar(count(M))`,
		"NativeQuantile":   `histogram_quantile(0.9, sum(rate(M_native[2m]))) + count(M)`,
		"Arithmetic":       `sum by (job) (rate(M[1m]) * 8 > 5)`,
		"Join":             `sum by (node) (rate(M[1m]) * on (pod) group_left (node) M_info)`,
		"Offset":           `sum(rate(M[1m])) / sum(rate(M[1m] offset 5m))`,
		"LongOffset":       `sum(M offset 22m)`,
		"Subquery":         `max_over_time(sum(rate(M[1m]))[5m:30s])`,
		"Generic":          `sum by (job) (predict_linear(M[5m], 60)) + sum by (job) (deriv(M[5m]))`,
		"NoFixedName":      `sum by (job) ({__name__=~"M|M_info"})`,
	} {
		beside(t, c, name, func(t *testing.T, c *rig.Cluster) {
			m, now := strings.ToLower(name), rig.Now(1)
			family(c, m, now-45*minute, now+5*minute)
			queries := []rig.Query{panel(strings.ReplaceAll(expr, "M", m), 15*minute), {Expr: strings.ReplaceAll(expr, "M", m)}}
			for _, q := range queries {
				c.On(exact, q.Exactly())
				for range 3 {
					c.Check(q)
				}
			}
			for _, q := range queries {
				a := c.Await(summary, q)
				require.NotEmpty(t, a.Matrix)
				require.Zero(t, a.ErrorBound)
			}
			c.Write(rig.Series(m+`{pod="late",job="j1",zone="z0"}`, now-30*minute, now, scrape, func(i int) float64 { return float64(i * i) }))
			for _, q := range queries {
				c.Check(q)
				c.Await(summary, q)
			}
		})
	}
}

func TestSummariesServeMoreThanTheirOwnQuery(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})

	beside(t, c, "AnAdHocQueryUsesADashboardsSummary", func(t *testing.T, c *rig.Cluster) {
		c.Write(counters("adhoc", 32, rig.Now(1)-hour, rig.Now(1))...)
		id := c.Await(summary, panel(`avg by (job, zone) (rate(adhoc[1m]))`, 30*minute)).Leaves[0].Summary
		coarse := panel(`avg by (job) (rate(adhoc[1m]))`, 10*minute)
		coarse.Step *= 4
		for _, q := range []rig.Query{
			coarse, panel(`sum(rate(adhoc{job="j2"}[1m]))`, 20*minute), panel(`count by (zone) (rate(adhoc{job=~"j[01]", zone!="z1"}[1m]))`, 5*minute),
			panel(`sum(rate(adhoc[1m] offset 10m))`, 15*minute), {Expr: `sum by (zone) (rate(adhoc[1m]))`},
		} {
			require.Equal(t, id, c.On(summary, q).Leaves[0].Summary)
		}
		for _, expr := range []string{`sum(rate(adhoc{pod="p1"}[1m]))`, `max(rate(adhoc[1m]))`, `sum(rate(adhoc[2m]))`} {
			c.On(exact, panel(expr, 5*minute))
		}
	})
	beside(t, c, "TemplateValuesShareOneSummary", func(t *testing.T, c *rig.Cluster) {
		c.Write(counters("templated", 40, rig.Now(1)-20*minute, rig.Now(1))...)
		of := func(pod int) rig.Query {
			return panel(fmt.Sprintf(`sum(rate(templated{pod="p%d"}[1m]))`, pod), 10*minute)
		}
		for pod := range 30 {
			c.Check(of(pod))
		}
		id := c.Await(summary, of(0)).Leaves[0].Summary
		require.Equal(t, id, c.On(summary, of(39)).Leaves[0].Summary)
	})
	beside(t, c, "ARangeThatSlidesByWholeSeconds", func(t *testing.T, c *rig.Cluster) {
		c.Write(counters("sliding", 8, rig.Now(1)-hour, rig.Now(1)+5*minute)...)
		ask := func(back int64) rig.Answer {
			end := rig.Now(second) - back*second
			return c.Check(rig.Query{Expr: `sum(rate(sliding[1m]))`, Start: end - 30*minute, End: end, Step: 14 * second})
		}
		rig.Until(t, "every phase is served", func() bool {
			served := true
			for back := range int64(14) {
				served = ask(back).Path == summary && served
			}
			return served
		})
	})
	beside(t, c, "OneLeafOfTwoMakesAMixedPath", func(t *testing.T, c *rig.Cluster) {
		c.Write(counters("half", 8, rig.Now(1)-5*minute, rig.Now(1))...)
		c.Await(summary, rig.Query{Expr: `sum(half)`})
		a := c.On(mixed, rig.Query{Expr: `sum(half) / max(half)`})
		require.NotNil(t, a.Leaves[0].Coverage)
		require.NotEmpty(t, a.Leaves[1].Reason)
		require.Positive(t, a.Leaves[1].Samples)
	})
}

func TestADayLongWindowCostsBlocks(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, packing())
	c.Write(counters("daily", 8, rig.Now(1)-26*hour, rig.Now(1))...)
	awaitPacked(c)
	const inWindow = 8 * 24 * hour / scrape
	for _, q := range []rig.Query{{Expr: `sum(increase(daily[24h]))`}, panel(`sum(increase(daily[24h]))`, hour)} {
		read := c.Await(summary, q).Leaves[0].Samples
		t.Logf("decoded %d of a window's %d samples", read, inWindow)
		require.Less(t, read, inWindow/5)
	}
}

func TestSketchesStateTheirBound(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Spread: 2})
	end := rig.Now(minute)
	many := func(metric string, n int, value func(*rand.Rand) float64) (all []promql.Series) {
		r := rand.New(rand.NewPCG(1, 2))
		for i := range n {
			all = append(all, rig.Series(fmt.Sprintf(`%s{user="u%d"}`, metric, i), end-minute, end, minute, func(int) float64 { return value(r) }))
		}
		return all
	}
	approximate := func(t *testing.T, c *rig.Cluster, q rig.Query, bound float64) {
		a := c.Await(summary, q)
		stated, err := strconv.ParseFloat(a.Header.Get("Tidemark-Error-Bound"), 64)
		require.NoError(t, err)
		require.InDelta(t, bound, stated, 0.001)
		require.Len(t, a.Infos, 1)
		a = c.On(exact, q.Exactly())
		require.Empty(t, a.Header.Get("Tidemark-Error-Bound"))
		require.Empty(t, a.Infos)
	}
	steps := func(expr string) rig.Query { return rig.Query{Expr: expr, Start: end - minute, End: end, Step: minute} }

	for name, value := range map[string]func(*rand.Rand) float64{
		"heavy":    func(r *rand.Rand) float64 { return math.Pow(r.Float64(), -4) },
		"negative": func(r *rand.Rand) float64 { return -math.Exp(10 * r.NormFloat64()) },
		"odd": func(r *rand.Rand) float64 {
			return []float64{0, math.NaN(), math.Inf(1), math.Inf(-1), r.Float64(), r.Float64()}[r.IntN(6)]
		},
	} {
		beside(t, c, "Quantile/"+name, func(t *testing.T, c *rig.Cluster) {
			c.Write(many(name, 30_000, value)...)
			approximate(t, c, steps("quantile(0.75, "+name+")"), 0.01)
			require.Zero(t, c.Await(summary, rig.Query{Expr: "quantile(0.75, " + name + ")", End: end}).ErrorBound)
			// The bound would not survive a subtraction.
			require.Zero(t, c.Await(summary, steps("quantile(0.75, "+name+") - 1")).ErrorBound)
		})
	}
	beside(t, c, "QuantileInventsNoValue", func(t *testing.T, c *rig.Cluster) {
		c.Write(many("ones", 513, func(*rand.Rand) float64 { return 1 })...)
		c.Write(many("started", 12_000, func(r *rand.Rand) float64 { return 1.79e9 + 1e5*r.Float64() })...)
		for _, expr := range []string{"quantile(0.5, ones)", "quantile(1, started)"} {
			require.Zero(t, c.Await(summary, steps(expr)).ErrorBound, expr)
		}
	})
	beside(t, c, "DistinctCount", func(t *testing.T, c *rig.Cluster) {
		c.Write(many("visits", 40_000, (*rand.Rand).Float64)...)
		approximate(t, c, steps("count(count by (user) (visits))"), 0.0244)
	})
	beside(t, c, "QuantileOverADayIsExact", func(t *testing.T, c *rig.Cluster) {
		r := rand.New(rand.NewPCG(3, 4))
		c.Write(rig.Series("latency", end-25*hour, end, 5*second, func(int) float64 { return r.ExpFloat64() }))
		require.Zero(t, c.Await(summary, steps("quantile_over_time(0.99, latency[24h])")).ErrorBound)
	})
}
