package kernel

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// The rate of a native histogram needs only the first and last samples of its window, provided that no reset or change of
// bucket layout lies between them. A run is such a stretch of samples. A window within one run is computed here, and any
// other by Prometheus' function. This file also has the stages for histogram_quantile and histogram_fraction.

// findRuns sets s.runs[i] to the index at which the run of histogram i begins. A histogram that can be in no run, such as a
// gauge, gets i+1.
func (s *stock) findRuns() {
	s.runs = resize(s.runs, len(s.histograms))
	for i, p := range s.histograms {
		switch {
		case p.H.CounterResetHint == histogram.GaugeType:
			s.runs[i] = int32(i + 1)
		case i > 0 && s.runs[i-1] < int32(i) && continues(s.histograms[i-1].H, p.H):
			s.runs[i] = s.runs[i-1]
		case native.BucketInZero(p.H):
			s.runs[i] = int32(i + 1)
		default:
			s.runs[i] = int32(i)
		}
	}
}

func continues(before, h *histogram.FloatHistogram) bool {
	return h.Schema == before.Schema && h.ZeroThreshold == before.ZeroThreshold &&
		slices.Equal(h.PositiveSpans, before.PositiveSpans) && slices.Equal(h.NegativeSpans, before.NegativeSpans) &&
		slices.Equal(h.CustomValues, before.CustomValues) && !h.DetectReset(before)
}

// ofRun writes to out the rate or increase of a window (start, end] that holds part of one run, with two samples or more.
func (e extrapolation) ofRun(out *histogram.FloatHistogram, window []promql.HPoint, start, end int64) {
	first, last := window[0], window[len(window)-1]
	last.H.CopyTo(out)
	out.CounterResetHint = histogram.GaugeType
	out.Count = out.Count - first.H.Count
	out.Sum = out.Sum - first.H.Sum
	if !out.UsesCustomBuckets() {
		out.ZeroCount -= first.H.ZeroCount
	}
	for i, n := range first.H.PositiveBuckets {
		out.PositiveBuckets[i] -= n
	}
	for i, n := range first.H.NegativeBuckets {
		out.NegativeBuckets[i] -= n
	}
	native.CompactTo(out, out).Mul(e.factor(out.Count, first.H.Count, first.T-start, last.T-first.T, end-last.T, int64(len(window)-1)))
}

func isHistogram(h *histogram.FloatHistogram) bool { return h != nil }

// reduction is histogram_quantile for one parameter, and histogram_fraction for two.
func reduction(params []float64) stage {
	return stage{reduce: func(h *histogram.FloatHistogram) (float64, annotations.Annotations) {
		if len(params) == 1 {
			return promql.HistogramQuantile(params[0], h, "", posrange.PositionRange{})
		}
		return promql.HistogramFraction(params[0], params[1], h, "", posrange.PositionRange{})
	}}
}

func (r *Runner) reduceHistograms(s *stage) {
	v, hs := r.steps.V, r.steps.H
	for i, x := range v {
		if partial.IsAbsent(x) {
			continue
		}
		var notes annotations.Annotations
		isNative := len(hs) > 0 && hs[i] != nil
		if isNative {
			v[i], notes = s.reduce(hs[i])
		}
		if !isNative || len(notes) > 0 {
			r.steps.Annotate(noteUnassumed, i, i+1)
		}
	}
	clear(hs)
	r.steps.H = hs[:0]
}
