package partial

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// histogramSum is the native histograms of one step of sum or avg, or the one histogram of an
// unaggregated series. Floats at that step stay in the row, so a mix is seen only by Finish, once
// every shard has had its say.
//
// How far a sum's zero bucket widens depends on the buckets of all its terms. So those with different zero thresholds
// are summed apart until Finish, and the result does not depend on the order in which they came.
type histogramSum struct {
	subtotal            // of the first threshold that came; sum is nil only before the first merge
	others   []subtotal // in the order of their thresholds
	n        float64
	flags    histogramFlags
	metric   string // the least name of its series, for a warning; only if the leaf has several and keeps them
}

// subtotal is the sum of the histograms with one zero threshold.
type subtotal struct {
	sum *histogram.FloatHistogram
	err *histogram.FloatHistogram // what the additions shed, or nil
}

// subtotals yields all of them.
func (s *histogramSum) subtotals(yield func(*subtotal) bool) {
	more := s.sum != nil && yield(&s.subtotal)
	for i := 0; more && i < len(s.others); i++ {
		more = yield(&s.others[i])
	}
}

type histogramFlags byte

const (
	sawReset histogramFlags = 1 << iota
	sawNoReset
	reconciled   // custom buckets differed
	incompatible // exponential and custom buckets met: there is no valid result
	malformed    // an addition failed in any other way
	scaled       // sum and err are divided by overflowScale
	hasErr       // only in the encoding
	hasNext      // only in the encoding
)

// addHistogram folds in h at one time, if at has one.
func (c *cells) addHistogram(l *leaf.Leaf, at overlap, series labels.Labels, h *histogram.FloatHistogram) {
	if at.n == 0 {
		return
	}
	one := histogramSum{subtotal: subtotal{sum: h}, n: 1}
	switch l.Op {
	case leaf.None:
		c.noteCollision(at.dst)
		if c.histogramAt(at.dst) == nil {
			c.mergeObject(l, at.dst, &one)
		}
	case leaf.Sum, leaf.Avg:
		switch h.CounterResetHint {
		case histogram.CounterReset:
			one.flags = sawReset
		case histogram.NotCounterReset:
			one.flags = sawNoReset
		}
		if !l.DropName && l.Metric() == "" {
			one.metric = strings.Clone(series.Get(model.MetricNameLabel))
		}
		c.mergeObject(l, at.dst, &one)
	case leaf.Count, leaf.Group, leaf.Distinct:
		c.addFloats(l, at, series, span[float64]{at.src, []float64{0}})
	default:
		c.notes.add(noteIgnored, at.dst, at.dst+1)
	}
}

func (c *cells) histogramAt(step int) *histogramSum {
	for _, obj := range c.objects.within(step, step+1, 1) {
		s, _ := obj.(*histogramSum)
		return s
	}
	return nil
}

func (s *histogramSum) merge(l *leaf.Leaf, from object) {
	src := *from.(*histogramSum)
	if l.Op == leaf.Avg && ((s.flags|src.flags)&scaled != 0 || src.nearOverflow()) {
		s.rescale(true)
		src.rescale(true)
	} else {
		src.rescale(false)
	}
	if s.sum == nil || src.metric < s.metric {
		s.metric = src.metric
	}
	s.n += src.n
	s.flags |= src.flags
	if s.sum != nil && s.sum.UsesCustomBuckets() != src.sum.UsesCustomBuckets() {
		s.flags |= incompatible
	}
	for t := range src.subtotals {
		if s.sum != nil && s.flags&(incompatible|malformed) != 0 {
			return
		}
		s.flags |= s.subtotalFor(t.sum.ZeroThreshold).merge(t)
	}
}

// subtotalFor returns the subtotal of a threshold, which may be a new and empty one.
func (s *histogramSum) subtotalFor(threshold float64) *subtotal {
	if s.sum == nil || s.sum.ZeroThreshold == threshold {
		return &s.subtotal
	}
	i, found := slices.BinarySearchFunc(s.others, threshold, func(t subtotal, x float64) int { return cmp.Compare(t.sum.ZeroThreshold, x) })
	if !found {
		s.others = slices.Insert(s.others, i, subtotal{})
	}
	return &s.others[i]
}

// merge adds src, which has the same zero threshold, and returns the flags that this raises.
func (t *subtotal) merge(src *subtotal) (flags histogramFlags) {
	if t.sum == nil {
		t.sum = src.sum.Copy()
	} else {
		flags = t.add(src.sum)
	}
	if !isZero(src.err) {
		hint := t.sum.CounterResetHint
		flags |= t.add(src.err)
		t.sum.CounterResetHint = hint
	}
	return flags
}

func (t *subtotal) add(h *histogram.FloatHistogram) histogramFlags {
	shed, differed, err := native.Add(t.sum, t.err, h)
	t.err = shed
	switch {
	case err != nil:
		return malformed
	case differed:
		return reconciled
	}
	return 0
}

// total returns a new histogram.
func (t *subtotal) total() (*histogram.FloatHistogram, error) {
	h := t.sum.Copy()
	if isZero(t.err) {
		return h, nil
	}
	_, _, err := native.Add(h, nil, t.err)
	h.CounterResetHint = t.sum.CounterResetHint
	return h, err
}

// rescale replaces the histograms by scaled or unscaled copies, unless they are so already.
func (s *histogramSum) rescale(down bool) {
	if down == (s.flags&scaled != 0) {
		return
	}
	s.flags, s.others = s.flags^scaled, slices.Clone(s.others)
	factor := overflowScale
	if down {
		factor = 1 / overflowScale
	}
	for t := range s.subtotals {
		t.sum = t.sum.Copy().Mul(factor)
		if t.err != nil {
			t.err = t.err.Copy().Mul(factor)
		}
	}
}

// value returns a new histogram: the sum, or for avg the mean.
func (s *histogramSum) value(op leaf.Op) (*histogram.FloatHistogram, error) {
	if op == leaf.None {
		return s.sum.Copy(), nil
	}
	var totals []*histogram.FloatHistogram
	for t := range s.subtotals {
		h, err := t.total()
		if err != nil {
			return nil, err
		}
		totals = append(totals, h)
	}
	native.Align(totals)
	h := totals[0]
	for _, other := range totals[1:] {
		if _, _, err := native.Add(h, nil, other); err != nil {
			return nil, err
		}
	}
	if op == leaf.Avg {
		h.Div(s.n)
	}
	if s.flags&scaled != 0 {
		h.Mul(overflowScale)
	}
	return native.CompactTo(new(histogram.FloatHistogram), h), nil
}

// SumHistograms returns what a leaf with l's Op makes of a group of exponential histograms.
func SumHistograms(l *leaf.Leaf, terms []*histogram.FloatHistogram) (*histogram.FloatHistogram, error) {
	var s histogramSum
	for _, h := range terms {
		s.merge(l, &histogramSum{subtotal: subtotal{sum: h}, n: 1})
	}
	if s.flags&malformed != 0 {
		return nil, errBuckets
	}
	return s.value(l.Op)
}

var errBuckets = errors.New("cannot add a native histogram whose buckets are malformed")

func anyNumber(h *histogram.FloatHistogram, f func(float64) bool) bool {
	return h != nil && (f(h.Count) || f(h.Sum) || f(h.ZeroCount) ||
		slices.ContainsFunc(h.PositiveBuckets, f) || slices.ContainsFunc(h.NegativeBuckets, f))
}

func isZero(h *histogram.FloatHistogram) bool {
	return !anyNumber(h, func(x float64) bool { return x != 0 })
}

func (s *histogramSum) nearOverflow() bool {
	for t := range s.subtotals {
		if anyNumber(t.sum, func(x float64) bool { return math.Abs(x) > math.MaxFloat64/overflowScale }) {
			return true
		}
	}
	return false
}

func (s *histogramSum) append(b []byte, _ *dictionary) []byte {
	b = wire.AppendString(binary.AppendUvarint(b, uint64(s.n)), s.metric)
	left := len(s.others)
	for t := range s.subtotals {
		flags := s.flags
		left--
		if left >= 0 {
			flags |= hasNext
		}
		if isZero(t.err) {
			b = appendHistogram(append(b, byte(flags)), t.sum)
		} else {
			b = appendHistogram(appendHistogram(append(b, byte(flags|hasErr)), t.sum), t.err)
		}
	}
	return b
}

func (s *histogramSum) read(d *decoder) {
	s.n, s.metric = float64(d.upTo(maxCount)), string(d.bytes())
	for flags := hasNext; flags&hasNext != 0 && !d.failed; {
		flags = histogramFlags(d.byte())
		t := subtotal{sum: d.histogram()}
		s.flags = flags &^ (hasErr | hasNext)
		if flags&hasErr != 0 {
			t.err = d.histogram()
		}
		if s.sum == nil {
			s.subtotal = t
		} else {
			s.others = append(s.others, t)
		}
	}
}

func (s *histogramSum) bytes() int {
	n := int(unsafe.Sizeof(*s)) + len(s.metric) + cap(s.others)*int(unsafe.Sizeof(subtotal{}))
	for t := range s.subtotals {
		n += t.sum.Size()
		if t.err != nil {
			n += t.err.Size()
		}
	}
	return n
}

func appendHistogram(b []byte, h *histogram.FloatHistogram) []byte {
	b = binary.AppendVarint(append(b, byte(h.CounterResetHint)), int64(h.Schema))
	for _, x := range [...]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum} {
		b = appendWord(b, math.Float64bits(x))
	}
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		b = binary.AppendUvarint(b, uint64(len(spans)))
		for _, s := range spans {
			b = binary.AppendUvarint(binary.AppendVarint(b, int64(s.Offset)), uint64(s.Length))
		}
	}
	return appendList(appendList(appendList(b, h.PositiveBuckets), h.NegativeBuckets), h.CustomValues)
}

func (d *decoder) histogram() *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{CounterResetHint: histogram.CounterResetHint(d.byte()), Schema: int32(d.varint())}
	for _, x := range [...]*float64{&h.ZeroThreshold, &h.ZeroCount, &h.Count, &h.Sum} {
		*x = math.Float64frombits(d.word())
	}
	for _, spans := range [...]*[]histogram.Span{&h.PositiveSpans, &h.NegativeSpans} {
		for range d.count() {
			*spans = append(*spans, histogram.Span{Offset: int32(d.varint()), Length: uint32(d.upTo(math.MaxUint32))})
		}
	}
	h.PositiveBuckets, h.NegativeBuckets, h.CustomValues = d.list(), d.list(), d.list()

	// Results may have negative counts, which Validate refuses, so it sees only the layout.
	layout := *h
	layout.Count = 0
	layout.ZeroCount = 0
	layout.PositiveBuckets = make([]float64, len(h.PositiveBuckets))
	layout.NegativeBuckets = make([]float64, len(h.NegativeBuckets))
	if layout.Validate() != nil || math.IsNaN(h.ZeroThreshold) {
		d.fail()
	}
	return h
}
