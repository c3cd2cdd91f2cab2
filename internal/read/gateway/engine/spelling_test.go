package engine_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// The engine takes a histogram that lists any negative bucket, even an empty one, for one of observations of both signs.
func TestAnEmptyBucketThatWasSentCounts(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	h := &histogram.FloatHistogram{
		ZeroThreshold: 1, ZeroCount: 8, Count: 10, Sum: 5, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{2},
		NegativeSpans: []histogram.Span{{Offset: 1, Length: 1}}, NegativeBuckets: []float64{0},
	}
	want, _ := promql.HistogramQuantile(0.2, h, "", posrange.PositionRange{})
	lset := labels.FromStrings("__name__", "h")
	w.shardOf(lset).AppendHistogram(lset, noon, nil, h)
	got, err := w.gateway(engine.Config{}).Query(t.Context(), engine.Request{Query: `histogram_quantile(0.2, h)`, End: noon})
	require.NoError(t, err)
	require.Equal(t, want, got.Value.(promql.Vector)[0].F)
}
