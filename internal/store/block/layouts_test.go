package block

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

// anyLayout returns a gauge with touching spans, and empty buckets, now and then.
func anyLayout(r *rand.Rand) *histogram.FloatHistogram {
	side := func() (spans []histogram.Span, counts []float64) {
		for range r.IntN(3) {
			spans, counts = append(spans, histogram.Span{Offset: r.Int32N(3), Length: 2}), append(counts, float64(r.IntN(4)), float64(r.IntN(4)))
		}
		return spans, counts
	}
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Count: 99}
	h.PositiveSpans, h.PositiveBuckets = side()
	h.NegativeSpans, h.NegativeBuckets = side()
	return h
}

func TestEachHistogramKeepsItsOwnLayout(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var sent, late Samples
	var open Histograms
	var loose Loose
	for i, h := 0, anyLayout(r); i < 2000; i++ {
		if r.IntN(1+i%400/200*50) == 0 {
			h = anyLayout(r)
		}
		sent.Insert(i, int64(i), 0, h)
		open.Append(int64(i), h)
		v, standIn, _ := loose.Add(int64(i), h)
		late.Insert(i, int64(i), v, standIn)
	}
	const from = 7
	var got [3]Samples
	require.NoError(t, open.Load(from, math.MaxInt64, &got[0]))
	require.NoError(t, loose.Merge(&late, from, math.MaxInt64, &got[1]))
	require.NoError(t, decode(encode(&sent), from, math.MaxInt64, &got[2]))
	for _, s := range got {
		require.Equal(t, sent.T[from:], s.T)
		for i, h := range s.H {
			require.True(t, h.Equals(sent.H[from+i]), "%#v for %#v", h, sent.H[from+i])
		}
	}
}

func TestATableFromBeforeLayoutsWereKeptLosesItsPadding(t *testing.T) {
	var in, out Samples
	for i := range minTable {
		in.Insert(i, int64(i), 0, &histogram.FloatHistogram{Count: 1, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{0, 1}})
	}
	var w Writer
	w.Add(&in)
	w.bodies[0] &^= tableListed
	require.NoError(t, (&Block{MaxT: minTable - 1, Count: minTable, times: w.times, body: w.bodies}).loadTable(0, 0, &out))
	require.Equal(t, []float64{1}, out.H[0].PositiveBuckets)
}
