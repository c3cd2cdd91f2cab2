package scan_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

// ofHistograms is per-series expressions that reach each call into Prometheus' histogram code.
var ofHistograms = []string{
	"_", "-_", "_ * 2", "_ / 0", "_ * NaN", "rate(_[W])", "increase(_[W])", "irate(_[W])", "delta(_[W])", "idelta(_[W])", "resets(_[W])", "changes(_[W])",
	"sum_over_time(_[W])", "avg_over_time(_[W])", "last_over_time(_[W])", "histogram_count(_)", "histogram_avg(_)", "histogram_stddev(_)",
	"histogram_quantile(0.1, _)", "histogram_quantile(1, rate(_[W]))", "histogram_fraction(0, 0.25, _)", "histogram_fraction(-2, 2, rate(_[W]))",
}

var histogramSteps = leaf.Grid{Start: epoch, Step: 20_000, N: 32}

// shifting returns series of histograms that grow, fill new buckets, and now and then restart in another shape.
func shifting(r *rand.Rand, wild bool) (all []promql.Series) {
	custom := r.IntN(4) == 0
	for i := range 5 {
		s := promql.Series{Metric: labels.FromStrings("__name__", "m", "id", strconv.Itoa(i))}
		var h *histogram.FloatHistogram
		for at, every := epoch, oracle.Pick(r, 3, 30); at < epoch+10*minute; at += 10_000 {
			if h == nil || r.IntN(every) == 0 {
				h = oracle.Respell(r, oracle.Shaped(r, custom != (wild && r.IntN(30) == 0), wild))
				h.CounterResetHint = oracle.Pick(r, 0, 0, 0, histogram.GaugeType)
			}
			h = h.Copy()
			if side := oracle.Pick(r, nil, h.PositiveBuckets, h.NegativeBuckets); len(side) > 0 {
				side[r.IntN(len(side))]++
				h.Count++
			}
			sent := h
			if i%2 == 0 { // The others keep one spelling, as a table needs.
				sent = oracle.Respell(rand.New(rand.NewPCG(uint64(at), uint64(i))), h)
			}
			s.Histograms = append(s.Histograms, promql.HPoint{T: at, H: sent})
		}
		all = append(all, s)
	}
	return all
}

// stored writes each series to any shard, with some samples late, one again in another spelling, and flushes between.
func stored(t *testing.T, r *rand.Rand, all []promql.Series) *fleet {
	f := newFleet(t, 1+r.IntN(3))
	f.series = all
	for _, i := range r.Perm(len(all)) {
		sh, points := oracle.Pick(r, f.shards...), slices.Clone(all[i].Histograms)
		for range r.IntN(2) * r.IntN(10) {
			a, b := r.IntN(len(points)), r.IntN(len(points))
			points[a], points[b] = points[b], points[a]
		}
		again := oracle.Pick(r, points...)
		again.H = oracle.Respell(r, again.H)
		for _, p := range append(points, again) {
			require.Empty(t, sh.AppendHistogram(all[i].Metric, p.T, nil, p.H).Rejects)
			if r.IntN(150) == 0 {
				sh.Flush()
			}
		}
	}
	return f
}

func TestFunctionsOfHistogramsSeeThemAsSentInAnyChunks(t *testing.T) {
	seeds(t, seedCount(20), func(t *testing.T, r *rand.Rand) {
		f := stored(t, r, shifting(r, false))
		for _, series := range ofHistograms {
			f.check(t, r, leafOf(leaf.Leaf{Series: series, Reach: minute}), histogramSteps, oracle.Tolerance{})
		}
	})
}

func observations(h *histogram.FloatHistogram) (n float64) {
	for it := h.AllBucketIterator(); it.Next(); {
		n += it.At().Count
	}
	return n
}

func TestSumsOfHistogramsCountEachObservationOnceInAnyOrder(t *testing.T) {
	seeds(t, seedCount(30), func(t *testing.T, r *rand.Rand) {
		all := shifting(r, false)
		one, other := stored(t, r, all), stored(t, r, all)
		for _, op := range []leaf.Op{leaf.Sum, leaf.Avg} {
			l := leafOf(leaf.Leaf{Series: "_", Reach: minute, Op: op})
			got, err := one.answer(t, r, l, histogramSteps)
			require.NoError(t, err)
			again, err := other.answer(t, r, l, histogramSteps)
			require.NoError(t, err)
			require.NoError(t, oracle.Diff(got, again, oracle.Tolerance{}))
			require.Len(t, got.Matrix[0].Histograms, histogramSteps.N)
			for _, p := range got.Matrix[0].Histograms {
				require.InDelta(t, p.H.Count, observations(p.H), 1e-9, "%v", p.H)
			}
		}
	})
}

// Of two terms, Prometheus gives the right sum in at least one order, unless one has a bucket within its own zero bucket.
func TestASumOfTwoHistogramsIsPrometheusInOneOrder(t *testing.T) {
	r, l := rand.New(rand.NewPCG(1, 1)), leafOf(leaf.Leaf{Series: "_", Reach: 1000, Op: leaf.Sum})
	term := func() *histogram.FloatHistogram {
		for {
			h := oracle.Shaped(r, false, false).Compact(0)
			up, down := h.PositiveBucketIterator(), h.NegativeBucketIterator()
			if (!up.Next() || up.At().Upper > h.ZeroThreshold) && (!down.Next() || -down.At().Lower > h.ZeroThreshold) {
				return h
			}
		}
	}
	g, f := leaf.Grid{Start: epoch, Step: 1000, N: 3000}, newFleet(t, 2)
	for i := range 2 {
		s := promql.Series{Metric: labels.FromStrings("__name__", "m", "id", strconv.Itoa(i))}
		for step := range g.N {
			s.Histograms = append(s.Histograms, promql.HPoint{T: g.At(step), H: term()})
		}
		f.add(i, s)
	}
	got, err := f.answer(t, r, l, g)
	require.NoError(t, err)
	for step, p := range got.Matrix[0].Histograms {
		a, b := f.series[0].Histograms[step].H, f.series[1].Histograms[step].H
		isSum := func(x, y *histogram.FloatHistogram) bool {
			sum, _, _, err := x.Copy().Add(y)
			return err == nil && sum.Compact(0).Equals(p.H)
		}
		require.True(t, isSum(a, b) || isSum(b, a), "%v and %v gave %v", a, b, p.H)
	}
}

// FuzzHistograms stores anything that Prometheus' Validate accepts. Every expression must answer, and in one way.
func FuzzHistograms(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		all := shifting(r, true)
		one, other := stored(t, r, all), stored(t, r, all)
		for _, series := range ofHistograms {
			for _, op := range []leaf.Op{leaf.None, leaf.Sum, leaf.Avg} {
				l := leafOf(leaf.Leaf{Series: series, Reach: minute, Op: op})
				got, err := one.answer(t, r, l, histogramSteps)
				require.NoError(t, err, l)
				if op == leaf.None { // Sums of 1e308 and infinities do depend on the order.
					again, err := other.answer(t, r, l, histogramSteps)
					require.NoError(t, err, l)
					require.NoError(t, oracle.Diff(got, again, oracle.Tolerance{}), l)
				}
			}
		}
	})
}
