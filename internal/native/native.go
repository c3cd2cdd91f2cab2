// Package native gives Prometheus' native histograms one form, and adds them in a way that no order of terms changes.
//
// Prometheus' arithmetic fails on some histograms that it finds valid. A histogram in normal form has
//
//   - no empty span;
//   - a zero threshold that is a number and not negative, and no custom bound of -0;
//   - no exponential bucket whose index is beyond MaxIndex, either way.
//
// The store keeps and returns only such histograms. They list the buckets that their sender listed, empty ones too, since
// PromQL tells those from absent ones. A compact histogram also has no empty bucket and no two spans that touch, so the
// same observations have one compact form.
package native

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/histogram"
)

// MaxIndex is past the range of a float64 in every schema. All buckets from there on have the same bounds, which are
// infinite or 0, so merging them loses nothing. It keeps differences of indexes from overflowing, and bounds a
// histogram's size.
const MaxIndex = 300_000

// Normal returns h in normal form, which is h itself or a copy. It fails if h is not valid.
func Normal(h *histogram.FloatHistogram) (*histogram.FloatHistogram, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	if math.Float64bits(h.ZeroThreshold) == math.Float64bits(threshold(h)) && negativeZero(h.CustomValues) < 0 && formOf(h, false).fits(h) {
		return h, nil
	}
	return CopyTo(new(histogram.FloatHistogram), h), nil
}

// IsCompact reports whether a histogram in normal form is compact too.
func IsCompact(h *histogram.FloatHistogram) bool { return formOf(h, true).fits(h) }

// CopyTo overwrites dst with the normal form of h, and returns it. They share only the custom bounds. dst may be h.
func CopyTo(dst, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	return formOf(h, false).copyTo(dst, h)
}

// CompactTo is CopyTo for the compact form. It takes linear time, which Prometheus' Compact does not.
func CompactTo(dst, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	return formOf(h, true).copyTo(dst, h)
}

// A form is what the spans and buckets of a histogram must be like.
type form struct {
	limit   int32 // of an index, either way
	compact bool
}

func formOf(h *histogram.FloatHistogram, compact bool) form {
	if h.UsesCustomBuckets() {
		return form{math.MaxInt32, compact}
	}
	return form{MaxIndex, compact}
}

func (f form) copyTo(dst, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	dst.CounterResetHint = h.CounterResetHint
	dst.Schema = h.Schema
	dst.CustomValues = h.CustomValues
	dst.Count, dst.Sum, dst.ZeroCount, dst.ZeroThreshold = h.Count, h.Sum, h.ZeroCount, threshold(h)
	if i := negativeZero(h.CustomValues); i >= 0 {
		dst.CustomValues = slices.Clone(h.CustomValues)
		dst.CustomValues[i] = 0
	}
	dst.PositiveSpans, dst.PositiveBuckets = f.copySide(dst.PositiveSpans[:0], dst.PositiveBuckets[:0], h.PositiveSpans, h.PositiveBuckets)
	dst.NegativeSpans, dst.NegativeBuckets = f.copySide(dst.NegativeSpans[:0], dst.NegativeBuckets[:0], h.NegativeSpans, h.NegativeBuckets)
	return dst
}

// threshold takes one that bounds nothing for 0. Gateways refuse those, but stored data and imports may have them.
func threshold(h *histogram.FloatHistogram) float64 {
	if h.ZeroThreshold > 0 {
		return h.ZeroThreshold
	}
	return 0
}

// negativeZero returns the index of a bound of -0, which a chunk would turn into 0, or else -1.
func negativeZero(bounds []float64) int {
	if i, found := slices.BinarySearch(bounds, 0); found && math.Signbit(bounds[i]) {
		return i
	}
	return -1
}

func (f form) fits(h *histogram.FloatHistogram) bool {
	return f.fitsSide(h.PositiveSpans, h.PositiveBuckets) && f.fitsSide(h.NegativeSpans, h.NegativeBuckets)
}

func (f form) fitsSide(spans []histogram.Span, counts []float64) bool {
	var end int64
	for i, s := range spans {
		start := end + int64(s.Offset)
		end = start + int64(s.Length)
		if s.Length == 0 || (f.compact && i > 0 && s.Offset == 0) || start < -int64(f.limit) || end-1 > int64(f.limit) {
			return false
		}
	}
	return !f.compact || !slices.Contains(counts, 0)
}

// copySide puts one side's buckets into toSpans and to, which are empty.
func (f form) copySide(toSpans []histogram.Span, to []float64, spans []histogram.Span, counts []float64) ([]histogram.Span, []float64) {
	if f.fitsSide(spans, counts) {
		return append(toSpans, spans...), append(to, counts...)
	}
	if cap(toSpans) > 0 && len(spans) > 0 && &toSpans[:1][0] == &spans[0] { // One span may become several.
		spans = slices.Clone(spans)
	}
	var index, end int32 // end is the index after the last bucket in to
	for _, s := range spans {
		index += s.Offset
		for i, n := range counts[:s.Length] {
			at := min(max(index, -f.limit), f.limit)
			index++
			if n == 0 && f.compact {
				continue
			}
			switch {
			case len(to) > 0 && at < end:
				to[len(to)-1] += n
				continue
			case len(to) > 0 && at == end && (i > 0 || f.compact):
				toSpans[len(toSpans)-1].Length++
			default:
				toSpans = append(toSpans, histogram.Span{Offset: at - end, Length: 1})
			}
			to, end = append(to, n), at+1
		}
		counts = counts[s.Length:]
	}
	return toSpans, to
}

// Relist appends to dst the count of each bucket in layout, which is 0 if spans lack it.
func Relist(dst []float64, layout, spans []histogram.Span, counts []float64) []float64 {
	var index, start int32 // start is the index after the spans that have been passed
	for _, l := range layout {
		index += l.Offset
		for range l.Length {
			for len(spans) > 0 && start+spans[0].Offset+int32(spans[0].Length) <= index {
				start, counts, spans = start+spans[0].Offset+int32(spans[0].Length), counts[spans[0].Length:], spans[1:]
			}
			var n float64
			if len(spans) > 0 && start+spans[0].Offset <= index {
				n = counts[index-start-spans[0].Offset]
			}
			dst, index = append(dst, n), index+1
		}
	}
	return dst
}

// Buckets returns how many buckets h lists, the zero bucket aside.
func Buckets(h *histogram.FloatHistogram) int { return len(h.PositiveBuckets) + len(h.NegativeBuckets) }

// Digest returns a hash of all of a normal histogram's compact form but its reset hint, as the bits of a float.
// A sum of -0 counts as 0, which is how Prometheus' remote write sends it.
func Digest(h *histogram.FloatHistogram) float64 {
	if !IsCompact(h) {
		h = CompactTo(new(histogram.FloatHistogram), h)
	}
	var (
		sum      xxhash.Digest
		capacity [512]byte
	)
	sum.Reset()
	b := capacity[:0]
	add := func(word uint64) {
		b = binary.LittleEndian.AppendUint64(b, word)
		if len(b) == len(capacity) {
			_, _ = sum.Write(b) // It never fails.
			b = b[:0]
		}
	}
	total := h.Sum
	if total == 0 {
		total = 0
	}
	add(uint64(h.Schema))
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		add(uint64(len(spans)))
		for _, s := range spans {
			add(uint64(s.Offset)<<32 | uint64(s.Length))
		}
	}
	for _, list := range [...][]float64{{h.Count, total, h.ZeroCount, h.ZeroThreshold}, h.PositiveBuckets, h.NegativeBuckets, h.CustomValues} {
		for _, x := range list {
			add(math.Float64bits(x))
		}
	}
	_, _ = sum.Write(b)
	return math.Float64frombits(sum.Sum64())
}
