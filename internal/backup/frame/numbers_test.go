package frame

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestEmptyBucketsComeBackUnlessAnOlderBuildWroteThem(t *testing.T) {
	series := func(offset int32, counts ...float64) (s *Series, lines transcript) {
		h := &histogram.FloatHistogram{Count: 1, PositiveSpans: []histogram.Span{{Offset: offset, Length: uint32(len(counts))}}, PositiveBuckets: counts}
		s = &Series{Labels: labels.FromStrings("__name__", "h"), T: []int64{1}, V: []float64{0}, H: []*histogram.FloatHistogram{h}}
		require.NoError(t, lines.Add(s))
		return s, lines
	}
	sent, listed := series(0, 0, 1)
	_, compact := series(1, 1)
	for _, older := range []bool{false, true} {
		e, want := NewEncoder(), listed
		if e.Add(sent); older { // It wrote the last two numbers as the integers 0 and 1.
			e.integers[len(e.integers)-2], e.bits, want = 0, nil, compact
		}
		got, err := decode(e.Finish())
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
