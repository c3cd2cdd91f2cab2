package scan_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

const longSpan = 200 * minute

// longFleet has one counter of histograms that takes several slices. It has resets, stale markers and late samples.
func longFleet(t *testing.T, r *rand.Rand) (f *fleet, bytes int64) {
	const width = 400
	f = newFleet(t, 1)
	s := promql.Series{Metric: labels.FromStrings("__name__", "m")}
	var h *histogram.FloatHistogram
	var late []promql.HPoint
	for at := epoch; at < epoch+longSpan; at += 3000 + r.Int64N(2)*1000 {
		if r.IntN(500) == 0 {
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: math.Float64frombits(value.StaleNaN)})
			f.shards[0].Append(s.Metric, at, math.Float64frombits(value.StaleNaN))
			continue
		}
		if h == nil || r.IntN(400) == 0 {
			h = &histogram.FloatHistogram{
				Schema: 3 + r.Int32N(2), Count: width, PositiveSpans: []histogram.Span{{Length: width + 3}},
				PositiveBuckets: append(slices.Repeat([]float64{1}, width), 0, 0, 0),
			}
		}
		h = h.Copy()
		h.PositiveBuckets[r.IntN(width+3)]++
		h.Count++
		p := promql.HPoint{T: at, H: h}
		s.Histograms, bytes = append(s.Histograms, p), bytes+int64(h.Size())
		if r.IntN(300) == 0 {
			late = append(late, p)
			p.H.Count += 1000 * float64(r.IntN(2)) // which may make the next a reset
			h = h.Copy()
			h.Count = math.Mod(h.Count, 1000)
			continue
		}
		f.shards[0].AppendHistogram(s.Metric, at, nil, h)
		if r.IntN(1500) == 0 {
			f.shards[0].Flush()
		}
	}
	for _, p := range late {
		f.shards[0].AppendHistogram(s.Metric, p.T, nil, p.H)
	}
	f.series = []promql.Series{s}
	return f, bytes
}

func TestLongRangesOfHistogramsAreReadInSlices(t *testing.T) {
	seeds(t, seedCount(2), func(t *testing.T, r *rand.Rand) {
		f, bytes := longFleet(t, r)
		require.Greater(t, bytes, int64(5*store.SliceBytes))
		graph := leaf.Grid{Start: epoch + 7000, Step: 7 * minute, N: 30}
		for _, c := range []struct {
			series string
			reach  int64
			grid   leaf.Grid
		}{
			{"increase(_[W])", longSpan, leaf.Instant(epoch + longSpan - minute)},
			{"rate(_[W])", 120 * minute, leaf.Grid{Start: epoch + 130*minute, Step: 10 * minute, N: 8}},
			{"count_over_time(_[W])", longSpan, leaf.Instant(epoch + longSpan - minute)},
			{"_", 5 * minute, graph},
			{"rate(_[W])", 5 * minute, graph},
			{"sum_over_time(_[W])", 5 * minute, graph},
		} {
			l := leafOf(leaf.Leaf{Series: c.series, Reach: c.reach})
			f.check(t, r, l, c.grid, oracle.Tolerance{})

			var held, most int64
			sh := f.shards[0].Shard
			charge := func(more int64) error { held += more; most = max(most, held); return nil }
			var picked store.Picked
			require.NoError(t, scan.Selection(sh, l, c.grid).Pick(&picked, 1))
			_, err := new(scan.Scanner).Add(t.Context(), partial.New(l, c.grid), sh, &picked, l, c.grid, charge)
			require.NoError(t, err)
			require.Zero(t, held)
			require.Positive(t, most, l)
			require.Less(t, most, int64(store.SliceBytes*3/2), l)
		}
	})
}
