package block

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

// histogramRuns gives n samples whose layout changes, or whose counts reset, once in so many.
func histogramRuns(r *rand.Rand, n, every int) *Samples {
	out := new(Samples)
	var h *histogram.FloatHistogram
	unit := 1.0
	for i := range n {
		if h == nil || r.IntN(every) == 0 {
			h = &histogram.FloatHistogram{
				Schema: r.Int32N(2), ZeroThreshold: 0.001, PositiveSpans: []histogram.Span{{Offset: r.Int32N(2), Length: 5}, {Offset: 2, Length: 7}},
				PositiveBuckets: make([]float64, 12),
			}
			unit = 1
			switch r.IntN(8) {
			case 0:
				h.Schema, h.ZeroThreshold, h.CustomValues = histogram.CustomBucketsSchema, 0, []float64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
			case 1:
				h.NegativeSpans, h.NegativeBuckets = []histogram.Span{{Offset: -3, Length: 2}}, make([]float64, 2)
			case 2:
				h.CounterResetHint = histogram.GaugeType
			case 3:
				unit = 0.37
			}
		}
		h = h.Copy()
		for _, buckets := range [][]float64{h.PositiveBuckets, h.NegativeBuckets} {
			for k := range buckets {
				more := unit * float64(r.IntN(1+k*k))
				buckets[k], h.Count, h.Sum = buckets[k]+more, h.Count+more, h.Sum+more*r.Float64()
			}
		}
		if r.IntN(10*every) == 0 {
			out.Insert(i, int64(i*4000), 5, nil)
		} else {
			out.Insert(i, int64(i*4000+r.IntN(9)), 0, h.Copy())
		}
	}
	return out
}

func TestHistogramsComeBackWithTrueHints(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 9))
		in := histogramRuns(r, 1+r.IntN(700), 3+r.IntN(2)*r.IntN(300))
		var sent Samples
		sent.Merge(in, math.MinInt64, math.MaxInt64)
		from, out := r.IntN(2)*r.IntN(len(in.T)), Samples{Spare: new(Spare)}
		require.NoError(t, decode(encode(&sent), in.T[from], math.MaxInt64, &out))
		require.Equal(t, in.T[from:], out.T)
		for i := range out.T {
			got, want := out.Histogram(i), in.Histogram(from+i)
			require.Equal(t, want == nil, got == nil)
			if got == nil {
				continue
			}
			require.True(t, got.Equals(want), "seed %d: got %v, want %v", seed, got, want)
			require.Equal(t, want.CounterResetHint == histogram.GaugeType, got.CounterResetHint == histogram.GaugeType)
			if got.CounterResetHint == histogram.NotCounterReset {
				require.False(t, i == 0 || want.DetectReset(in.H[from+i-1]), "seed %d, sample %d", seed, i)
			}
		}
	}
}

func FuzzTable(f *testing.F) {
	var w Writer
	w.Add(histogramRuns(rand.New(rand.NewPCG(1, 1)), 40, 1e9))
	f.Add(w.times, w.bodies, byte(39))
	f.Fuzz(func(t *testing.T, times, body []byte, count byte) {
		var out Samples
		if b := (Block{Count: int(count) + 1, times: times, body: body}); b.loadTable(5000, math.MaxInt64, &out) == nil {
			require.Len(t, out.H, len(out.T))
		}
	})
}

func BenchmarkHistograms(b *testing.B) {
	in := histogramRuns(rand.New(rand.NewPCG(3, 1)), benchSamples, 1e9)
	record := encode(in)
	b.Run("pack", func(b *testing.B) {
		out := Samples{Spare: new(Spare)}
		require.NoError(b, decode(record, math.MinInt64, math.MaxInt64, &out))
		for b.Loop() {
			encode(&out)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/benchSamples, "ns/sample")
		b.ReportMetric(float64(len(record.data))/benchSamples, "B/sample")
	})
	b.Run("load", func(b *testing.B) {
		for out := (Samples{Spare: new(Spare)}); b.Loop(); out.Reset() {
			out.Spare.Reclaim()
			require.NoError(b, decode(record, math.MinInt64, math.MaxInt64, &out))
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/benchSamples, "ns/sample")
	})
}
