package frame

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestEmptyBucketsComeBackWhicheverBuildWroteThem(t *testing.T) {
	h := &histogram.FloatHistogram{Count: 1, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{0, 1}}
	sent := &Series{Labels: labels.FromStrings("__name__", "h"), T: []int64{1}, V: []float64{0}, H: []*histogram.FloatHistogram{h}}
	var want transcript
	require.NoError(t, want.Add(sent))
	for _, older := range []bool{false, true} {
		e := NewEncoder()
		e.Add(sent)
		if older { // It wrote the last two numbers as the integers 0 and 1.
			e.integers[len(e.integers)-2], e.bits = 0, nil
		}
		got, err := decode(e.Finish())
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
