package partial

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

// someSamples returns a table of two runs with a gap between, and the times and values in it. The last is a histogram.
func someSamples() (table *Table, t []int64, v []float64) {
	table = New(leaf.OfSamples(nil, time.Second), leaf.Grid{Start: -1000, Step: 1000, N: 3})
	t, v = []int64{-1999, -1500, -1499, -1000, 1, 1000}, []float64{0.1, Absent(), math.NaN(), math.Copysign(0, -1), math.Inf(1), 0}
	var s Steps
	s.Reset(table.grid)
	s.SetSamples(0, t[:4], v[:4], nil)
	s.SetSamples(2, t[4:], v[4:], []*histogram.FloatHistogram{nil, {Sum: 7}})
	table.Add(table.Group(labels.FromStrings("a", "b")), labels.EmptyLabels(), &s)
	return table, t, v
}

func TestSamplesComeBackBitForBit(t *testing.T) {
	table, times, values := someSamples()
	for range 2 {
		res, err := finishReplies(table.leaf, table.grid, free, table.Append(nil))
		require.NoError(t, err)
		s := res.Matrix[0]
		require.Len(t, s.Floats, 5)
		for i, p := range s.Floats {
			require.Equal(t, times[i], p.T)
			require.Equal(t, math.Float64bits(values[i]), math.Float64bits(p.F))
		}
		require.Equal(t, times[5], s.Histograms[0].T)
		require.Equal(t, &histogram.FloatHistogram{Sum: 7}, s.Histograms[0].H)
		table.Pack()
	}
	_, err := finishReplies(table.leaf, table.grid, free, table.Append(nil), table.Append(nil))
	require.ErrorIs(t, err, ErrSameLabelset, "one of two runs was dropped")
}

func FuzzSamples(f *testing.F) {
	table, _, _ := someSamples()
	f.Add(table.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = finishReplies(table.leaf, table.grid, free, b)
		merged := New(table.leaf, table.grid)
		if merged.MergeEncoded(b) != nil {
			return
		}
		_, before := merged.Finish()
		merged.Pack()
		_, after := merged.Finish()
		require.Equal(t, before == nil, after == nil)
	})
}
