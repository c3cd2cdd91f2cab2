package oracle

import (
	"math"
	"math/rand/v2"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// Mix says what a random series may hold besides ordinary floats.
type Mix struct {
	Odd        bool // NaN, infinities and negative zero
	Histograms bool
	Custom     bool // some of the histograms have custom buckets
}

// Random returns a series with up to a few hundred samples in [start, end]. It is a counter or a
// gauge, and may have jitter, gaps, resets and stale markers. Its histograms come in any spelling.
func Random(r *rand.Rand, lset labels.Labels, start, end int64, mix Mix) promql.Series {
	interval := max(1000, (end-start)/int64(20+r.IntN(300))/1000*1000)
	jitter := Pick[int64](r, 1, 1, 50, interval/2)
	if r.IntN(3) == 0 {
		start += r.Int64N((end - start) / 2)
		end -= r.Int64N((end - start) / 2)
	}
	s, next := promql.Series{Metric: lset}, randomValues(r)
	isHistogram, shape, count := mix.Histograms && r.IntN(2) == 0, randomShape(r, mix), 0.0
	for at := start / 1000 * 1000; at < end; at += interval {
		t := at + r.Int64N(jitter)
		switch roll := r.IntN(200); {
		case roll < 3:
			at += interval * r.Int64N(20)
		case roll < 6:
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: math.Float64frombits(value.StaleNaN)})
		case roll < 7 && mix.Histograms:
			isHistogram, shape, count = r.IntN(2) == 0, randomShape(r, mix), 0
		case isHistogram:
			count += float64(r.IntN(9))
			s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: fillHistogram(shape, count)})
		case roll < 10 && mix.Odd:
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: Pick(r, math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1))})
		default:
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: next()})
		}
	}
	spelling := rand.New(rand.NewPCG(lset.Hash(), 0))
	for i, p := range s.Histograms {
		s.Histograms[i].H = Respell(spelling, p.H)
	}
	return s
}

// Pick returns one of the choices.
func Pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func randomValues(r *rand.Rand) func() float64 {
	level := float64(r.IntN(3) * 500)
	return Pick(r,
		func() float64 { // a counter
			level += float64(r.IntN(20))
			if r.IntN(40) == 0 {
				level = float64(r.IntN(5))
			}
			return level
		},
		func() float64 { level += r.ExpFloat64(); return level },
		func() float64 { return level + r.NormFloat64()*10 },
		func() float64 { return float64(r.IntN(2000)-500) / 100 },
		func() float64 { return float64(r.IntN(8) / 7) },
	)
}

func randomShape(r *rand.Rand, mix Mix) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Offset: int32(r.IntN(2)), Length: 3}}}
	if r.IntN(5) == 0 {
		h.CounterResetHint = histogram.GaugeType
	}
	if mix.Custom && r.IntN(2) == 0 {
		h.Schema, h.CustomValues = histogram.CustomBucketsSchema, []float64{1, 2, Pick[float64](r, 5, 5, 7), 10}
	} else {
		h.Schema = int32(r.IntN(3))
		h.ZeroThreshold = 0.001
	}
	return h
}

func fillHistogram(shape *histogram.FloatHistogram, n float64) *histogram.FloatHistogram {
	h := shape.Copy()
	h.PositiveBuckets = []float64{n, 2 * n, n + 1}
	h.Count = 4*n + 1
	h.Sum = 3.3 * n
	return h
}
