package eval

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func someOutput() Output {
	h := &histogram.FloatHistogram{
		Schema: histogram.CustomBucketsSchema, CounterResetHint: histogram.GaugeType, Count: 1.5, Sum: 2,
		PositiveSpans: []histogram.Span{{Length: 1}}, NegativeSpans: []histogram.Span{}, PositiveBuckets: []float64{1.5}, CustomValues: []float64{5},
	}
	out := Output{Samples: []promql.Series{
		{Metric: labels.FromStrings("__name__", "x", "pod", "a"), Floats: []promql.FPoint{{T: 1, F: math.Inf(1)}, {T: 2, F: 0.1}}},
		{Metric: labels.FromStrings("__name__", "x", "pod", "b"), Histograms: []promql.HPoint{{T: 1, H: h}}},
	}}
	out.MarkStale(out.Samples[1].Metric, 2)
	return out
}

func TestAnOutputDecodesAsItWas(t *testing.T) {
	out := someOutput()
	decoded, err := DecodeOutput(out.Encode())
	require.NoError(t, err)
	require.Equal(t, out.Samples, decoded.Samples)
	require.Len(t, decoded.Stale, 1)
	require.Equal(t, out.Encode(), decoded.Encode())
}

func FuzzDecodeOutput(f *testing.F) {
	out := someOutput()
	f.Add(out.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if out, err := DecodeOutput(b); err == nil {
			again, err := DecodeOutput(out.Encode())
			require.NoError(t, err)
			require.Equal(t, out.Len(), again.Len())
		}
	})
}
