package engine_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownALargeSumOfCountersLacksTheWarningAboutResets(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod := range 100 {
		w.load(noon-20*minute, fmt.Sprintf(`h{pod="%d"} {{count:9 sum:9 buckets:[9]}}x%d {{count:1 sum:1 buckets:[1]}}x20`, pod, 60+pod%9))
	}
	req := engine.Request{Query: `histogram_count(sum(h))`, Start: noon - 10*minute, End: noon, Step: 15 * second}
	got, err := w.gateway(engine.Config{Memory: 1 << 20}).Query(t.Context(), req)
	want := w.expect(req)
	require.False(t, differsInValue(got, err, want), "%v", err)
	var broken error
	if differs(req.Query, got, err, want) != nil {
		broken = errors.New("raw samples that do not fit on the gateway are not searched for conflicting counter resets")
	}
	knownbug.Open(t, "k9-warnings-differ", broken)
}

// The engine takes a histogram that lists any negative bucket, even an empty one, for one of observations of both signs.
func TestKnownAnEmptyBucketThatWasSentHasNoEffect(t *testing.T) {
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
	var broken error
	if v := got.Value.(promql.Vector)[0].F; v != want {
		broken = fmt.Errorf("the quantile is %v, and %v of the histogram as it was sent", v, want)
	}
	knownbug.Open(t, "empty-buckets-dropped", broken)
}
