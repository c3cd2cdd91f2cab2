package native

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// Add adds h to sum, which has the same zero threshold, as Prometheus' KahanAdd does. shed is what earlier additions to
// sum have lost to rounding, or nil, and the result replaces it. reconciled says that custom bounds differed.
func Add(sum, shed, h *histogram.FloatHistogram) (_ *histogram.FloatHistogram, reconciled bool, err error) {
	if Buckets(h) > maxInserted && !h.UsesCustomBuckets() && !sum.UsesCustomBuckets() {
		if shed, err = makeRoom(sum, shed, h); err != nil {
			return nil, false, err
		}
	}
	// Of the buckets that lie within the zero bucket, KahanAdd keeps those of sum and drops those of h. None lies
	// within a negative threshold.
	const none = -1
	term, threshold := *h, sum.ZeroThreshold
	sum.ZeroThreshold, term.ZeroThreshold = none, none
	shed, _, reconciled, err = sum.KahanAdd(&term, shed)
	sum.ZeroThreshold = threshold
	if shed != nil {
		shed.ZeroThreshold = threshold
	}
	return shed, reconciled, err
}

// maxInserted is the most buckets that KahanAdd is left to insert. It moves all the later ones for each.
const maxInserted = 1024

// makeRoom gives sum and shed an empty bucket wherever only h has one.
func makeRoom(sum, shed, h *histogram.FloatHistogram) (_ *histogram.FloatHistogram, err error) {
	// Adding nothing lowers the resolution of both, and makes shed if there is none.
	nothing := histogram.FloatHistogram{CounterResetHint: sum.CounterResetHint, Schema: h.Schema}
	if shed, _, err = Add(sum, shed, &nothing); err != nil {
		return nil, err
	}
	if h, err = h.CopyToSchema(sum.Schema); err != nil {
		return nil, err
	}
	sum.PositiveSpans = pad(sum.PositiveSpans, h.PositiveSpans, &sum.PositiveBuckets, &shed.PositiveBuckets)
	sum.NegativeSpans = pad(sum.NegativeSpans, h.NegativeSpans, &sum.NegativeBuckets, &shed.NegativeBuckets)
	shed.PositiveSpans = sum.PositiveSpans
	shed.NegativeSpans = sum.NegativeSpans
	return shed, nil
}

// pad returns the union of two layouts, and moves lists of counts from the first to it.
func pad(own, other []histogram.Span, lists ...*[]float64) (union []histogram.Span) {
	had := indexes(own)
	all := slices.Compact(slices.Sorted(slices.Values(append(indexes(other), had...))))
	var end int32
	for _, index := range all {
		if len(union) == 0 || index > end {
			union = append(union, histogram.Span{Offset: index - end})
		}
		union[len(union)-1].Length++
		end = index + 1
	}
	for _, list := range lists {
		padded, from := make([]float64, len(all)), 0
		for to, index := range all {
			if from < len(had) && had[from] == index {
				padded[to], from = (*list)[from], from+1
			}
		}
		*list = padded
	}
	return union
}

func indexes(spans []histogram.Span) (all []int32) {
	var index int32
	for _, s := range spans {
		index += s.Offset
		for range s.Length {
			all, index = append(all, index), index+1
		}
	}
	return all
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

// BucketInZero reports whether a bucket lies within the zero bucket, where Prometheus would not add or subtract it.
func BucketInZero(h *histogram.FloatHistogram) bool {
	if h.UsesCustomBuckets() {
		return false
	}
	positive := h.PositiveBucketIterator()
	negative := h.NegativeBucketIterator()
	return (positive.Next() && positive.At().Upper <= h.ZeroThreshold) || (negative.Next() && math.Abs(negative.At().Lower) <= h.ZeroThreshold)
}
