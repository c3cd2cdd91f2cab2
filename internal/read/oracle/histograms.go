package oracle

import (
	"math"
	"math/rand/v2"

	"github.com/prometheus/prometheus/model/histogram"
)

// Respell returns a copy of h with the same buckets, among empty buckets, empty spans and spans that touch.
func Respell(r *rand.Rand, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	out := h.Copy()
	least := int64(math.MinInt32 + 1)
	most := int64(math.MaxInt32)
	if h.UsesCustomBuckets() {
		least, most = 0, int64(len(h.CustomValues))
	} else {
		out.NegativeSpans, out.NegativeBuckets = respell(r, h.NegativeBucketIterator(), least, most)
	}
	out.PositiveSpans, out.PositiveBuckets = respell(r, h.PositiveBucketIterator(), least, most)
	if out.Validate() != nil { // a gap is too wide for an offset
		return h.Copy()
	}
	return out
}

// withoutEmptySpans returns a copy of h that lists the same buckets.
func withoutEmptySpans(h *histogram.FloatHistogram) *histogram.FloatHistogram {
	h = h.Copy()
	for _, spans := range []*[]histogram.Span{&h.PositiveSpans, &h.NegativeSpans} {
		var kept []histogram.Span
		var skipped int32
		for _, s := range *spans {
			skipped += s.Offset
			if s.Length > 0 {
				kept, skipped = append(kept, histogram.Span{Offset: skipped, Length: s.Length}), 0
			}
		}
		*spans = kept
	}
	return h
}

// respell lists one side's buckets, and adds only indexes in [least, most].
func respell(r *rand.Rand, it histogram.BucketIterator[float64], least, most int64) (spans []histogram.Span, counts []float64) {
	var end int64 // of the spans
	free := least
	add := func(at int64, count ...float64) {
		if len(spans) == 0 || at > end || r.IntN(4) == 0 {
			spans = append(spans, histogram.Span{Offset: int32(at - end)})
		}
		spans[len(spans)-1].Length += uint32(len(count))
		end, counts = at+int64(len(count)), append(counts, count...)
		free = end
	}
	pad := func(before int64) {
		for at := max(free, before-4); at < before; at++ {
			switch r.IntN(5) {
			case 0:
				add(at)
			case 1:
				add(at, 0)
			}
		}
	}
	for it.Next() {
		pad(int64(it.At().Index))
		add(int64(it.At().Index), it.At().Count)
	}
	pad(min(end+3, most+1))
	return spans, counts
}

// Shaped returns a counter's histogram with some buckets around 1, in any of several schemas, zero thresholds and custom
// bounds. Its counts are whole. If wild, it may be anything that Prometheus' Validate accepts.
func Shaped(r *rand.Rand, custom, wild bool) *histogram.FloatHistogram {
	odd := func(usual float64, others ...float64) float64 {
		if wild && r.IntN(8) == 0 {
			return Pick(r, others...)
		}
		return usual
	}
	count := func() float64 { return odd(float64(r.IntN(9)), math.NaN(), math.Inf(1), 1e308, 5e-324, 0.1, 1<<53) }
	h := &histogram.FloatHistogram{Sum: odd(float64(r.IntN(99)), math.NaN(), math.Inf(-1), 1e308)}
	side := func(first int32) (spans []histogram.Span, counts []float64) {
		for i := range r.IntN(3) {
			s := histogram.Span{Offset: r.Int32N(2), Length: r.Uint32N(3)}
			if i == 0 {
				s.Offset += first
			} else if !custom {
				s.Offset = int32(odd(float64(s.Offset), 1020, math.MaxInt32))
			}
			spans = append(spans, s)
			for range s.Length {
				counts = append(counts, count())
				h.Count += counts[len(counts)-1]
			}
		}
		return spans, counts
	}
	if custom {
		h.Schema = histogram.CustomBucketsSchema
		h.CustomValues = []float64{odd(-1, math.Inf(-1)), odd(0, math.Copysign(0, -1)), 1, Pick[float64](r, 2, 3), Pick[float64](r, 5, 7), 10}
		h.PositiveSpans, h.PositiveBuckets = side(0)
	} else {
		first := func() int32 { return int32(odd(float64(r.IntN(6)-2), math.MinInt32+1, math.MaxInt32-3, -1080, 1023)) }
		h.Schema, h.ZeroCount = Pick[int32](r, -4, -1, 0, 0, 1, 3, 3, 8), count()
		h.ZeroThreshold = odd(Pick(r, 0, 0.001, 0.001, 0.9, 1, math.Exp2(0.125), 3), math.NaN(), -1, math.Inf(1), math.Inf(-1), math.MaxFloat64, 5e-324)
		h.PositiveSpans, h.PositiveBuckets = side(first())
		h.NegativeSpans, h.NegativeBuckets = side(first())
	}
	h.Count = odd(h.Count+h.ZeroCount, 0, math.NaN(), 1000)
	if h.Validate() != nil {
		return Shaped(r, custom, wild)
	}
	return h
}
