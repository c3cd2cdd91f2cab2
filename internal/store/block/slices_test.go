package block

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

// shifting returns histograms that no table takes, of which one is larger than a slice, with floats between.
func shifting(n int) *Samples {
	s := new(Samples)
	for i := range n {
		width := 2000
		if i == n/2 {
			width = SliceBytes/8 + 1
		}
		h := &histogram.FloatHistogram{
			Schema: 8, Count: float64(i), PositiveSpans: []histogram.Span{{Offset: int32(i % 2), Length: uint32(width)}},
			PositiveBuckets: slices.Repeat([]float64{1}, width),
		}
		if i%7 == 3 {
			h = nil
		}
		s.Insert(i, int64(i*i)-5000, 0, h)
	}
	return s
}

func requireSame(t *testing.T, want *Samples, from int, got *Samples) {
	require.Equal(t, want.T[from:][:len(got.T)], got.T)
	for i := range got.T {
		require.True(t, (got.Histogram(i) == nil && want.H[from+i] == nil) || got.H[i].Equals(want.H[from+i]), "sample %d", from+i)
	}
}

func TestSlicesAreSmallAndHoldEverySampleOnce(t *testing.T) {
	in := shifting(1000)
	record, seen := encode(in), 0
	load := Loader(func(mint, maxt int64, dst *Samples) error { return decode(record, mint, maxt, dst) })
	require.NoError(t, load.InSlices(math.MinInt64, math.MaxInt64, new(Samples), func(s *Samples) error {
		if len(s.T) > 0 {
			require.Less(t, len(s.T), 200)
			requireSame(t, in, seen, s)
			seen += len(s.T)
		}
		return nil
	}))
	require.Equal(t, len(in.T), seen)
}

func TestMergingDoesNotHoldAllOfASeries(t *testing.T) {
	in, halves := shifting(2000), [2]Samples{}
	for i, at := range in.T {
		half := &halves[i/3%2]
		half.Insert(len(half.T), at, 0, in.H[i])
	}
	records := make([]Record, 2)
	for i := range halves {
		record := encode(&halves[i])
		require.NoError(t, records[i].Open(record.data, int(record.at), 0))
	}
	var w Writer
	require.NoError(t, w.Merge(records, math.MinInt64))
	require.Less(t, cap(w.pending.T), len(in.T)/2)
	data, at := w.Finish(nil, 0, 0)
	var merged Record
	require.NoError(t, merged.Open(data, int(at), 0))
	var got Samples
	require.NoError(t, merged.Load(math.MinInt64, math.MaxInt64, &got))
	require.Len(t, got.T, len(in.T))
	requireSame(t, in, 0, &got)
}
