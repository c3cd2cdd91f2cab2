package scan_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

// growing returns a counter of native histograms with idle buckets, which now and then restarts in another layout.
func growing(r *rand.Rand) (points []promql.HPoint) {
	var h *histogram.FloatHistogram
	for at := epoch + r.Int64N(60_000); at < epoch+10*minute; at += 4000 + r.Int64N(30) {
		if h == nil || r.IntN(50) == 0 {
			h = &histogram.FloatHistogram{
				Schema: int32(r.IntN(2)), ZeroThreshold: oracle.Pick(r, 0, 0.001, 1),
				PositiveSpans: []histogram.Span{{Offset: int32(r.IntN(4) - 1), Length: 2}, {Offset: 2, Length: 2}}, PositiveBuckets: make([]float64, 4),
				NegativeSpans: []histogram.Span{{Offset: int32(r.IntN(4)), Length: 1}}, NegativeBuckets: make([]float64, 1),
			}
		}
		h = h.Copy()
		if r.IntN(40) == 0 {
			h.PositiveSpans[1].Length, h.PositiveBuckets = h.PositiveSpans[1].Length+1, append(h.PositiveBuckets, 0)
		}
		for range r.IntN(3) {
			*oracle.Pick(r, &h.ZeroCount, &h.NegativeBuckets[0], &h.PositiveBuckets[r.IntN(len(h.PositiveBuckets))])++
			h.Count, h.Sum = h.Count+1, h.Sum+r.NormFloat64()
		}
		points = append(points, promql.HPoint{T: at, H: h})
	}
	return points
}

func TestRatesOfNativeHistogramsAreBitForBit(t *testing.T) {
	seeds(t, seedCount(8), func(t *testing.T, r *rand.Rand) {
		f := newFleet(t, 1)
		for i := range 6 {
			f.add(0, promql.Series{Metric: labels.FromStrings("__name__", "m", "id", strconv.Itoa(i)), Histograms: growing(r)})
		}
		for _, series := range []string{"rate(_[W])", "increase(_[W])", "histogram_quantile(0.4, rate(_[W]))", "histogram_fraction(-1, 2, rate(_[W]))"} {
			l := leafOf(leaf.Leaf{Series: series, Reach: oracle.Pick(r, 9000, 30_000, 2*minute)})
			f.check(t, r, l, leaf.Grid{Start: epoch, Step: 3000, N: 220}, oracle.Tolerance{})
		}
	})
}
