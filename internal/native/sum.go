package native

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
)

// Add adds h to sum, which has the same zero threshold, as Prometheus' KahanAdd does. shed is what earlier additions to
// sum have lost to rounding, or nil, and the result replaces it. reconciled says that custom bounds differed.
func Add(sum, shed, h *histogram.FloatHistogram) (_ *histogram.FloatHistogram, reconciled bool, err error) {
	// Of the buckets that lie within the zero bucket, KahanAdd keeps those of sum and drops those of h. None lies
	// within a negative threshold.
	const none = -1
	term, threshold := *h, sum.ZeroThreshold
	sum.ZeroThreshold, term.ZeroThreshold = none, none
	shed, _, reconciled, err = sum.KahanAdd(&term, shed)
	if sum.ZeroThreshold = threshold; shed != nil {
		shed.ZeroThreshold = threshold
	}
	return shed, reconciled, err
}

// Align gives exponential histograms one zero threshold: the least that is below none of theirs, and cuts no populated
// bucket of a histogram that has to widen its zero bucket.
//
// Prometheus does that for two terms at a time. If it also lowers a resolution, it counts some observations both in the
// zero bucket and in the one above.
func Align(hs []*histogram.FloatHistogram) {
	var threshold float64
	for _, h := range hs {
		threshold = max(threshold, h.ZeroThreshold)
	}
	for before := math.Inf(-1); before < threshold; {
		before = threshold
		for _, h := range hs {
			eachCovered(h, threshold, func(count *float64, outer float64) {
				if *count != 0 {
					threshold = max(threshold, outer)
				}
			})
		}
	}
	for _, h := range hs {
		eachCovered(h, threshold, func(count *float64, _ float64) { h.ZeroCount, *count = h.ZeroCount+*count, 0 })
		h.ZeroThreshold = threshold
	}
}

// eachCovered visits the buckets that h's zero bucket would reach if it were widened to a threshold. outer is the
// magnitude of a bucket's bound that is further from 0.
func eachCovered(h *histogram.FloatHistogram, threshold float64, visit func(count *float64, outer float64)) {
	if h.ZeroThreshold == threshold {
		return
	}
	for i, it := 0, h.PositiveBucketIterator(); it.Next() && it.At().Lower < threshold; i++ {
		visit(&h.PositiveBuckets[i], it.At().Upper)
	}
	for i, it := 0, h.NegativeBucketIterator(); it.Next() && -it.At().Upper < threshold; i++ {
		visit(&h.NegativeBuckets[i], -it.At().Lower)
	}
}
