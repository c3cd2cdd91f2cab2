package partial

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/leaf"
)

// histogramSum is the native histograms of one step of sum or avg, or the one histogram of an
// unaggregated series. Floats at that step stay in the row, so a mix is seen only by Finish, once
// every shard has had its say.
type histogramSum struct {
	sum   *histogram.FloatHistogram // nil only before the first merge
	err   *histogram.FloatHistogram // what the additions shed, or nil
	n     float64
	flags histogramFlags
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
)

// addHistogram folds in h at one time, if at has one.
func (c *cells) addHistogram(l *leaf.Leaf, at overlap, series labels.Labels, h *histogram.FloatHistogram) {
	if at.n == 0 {
		return
	}
	one := histogramSum{sum: h, n: 1}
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
	if l.Op == leaf.Avg && ((s.flags|src.flags)&scaled != 0 || nearOverflow(src.sum)) {
		s.rescale(true)
		src.rescale(true)
	} else {
		src.rescale(false)
	}
	s.n += src.n
	s.flags |= src.flags
	if s.sum == nil {
		s.sum = src.sum.Copy()
	} else {
		s.add(src.sum)
	}
	if !isZero(src.err) {
		hint := s.sum.CounterResetHint
		s.add(src.err)
		s.sum.CounterResetHint = hint
	}
}

func (s *histogramSum) add(h *histogram.FloatHistogram) {
	if s.flags&(incompatible|malformed) != 0 {
		return
	}
	shed, _, differed, err := s.sum.KahanAdd(h, s.err)
	switch {
	case errors.Is(err, histogram.ErrHistogramsIncompatibleSchema):
		s.flags |= incompatible
	case err != nil:
		s.flags |= malformed
	case differed:
		s.flags |= reconciled
	}
	s.err = shed
}

// rescale replaces the histograms by scaled or unscaled copies, unless they are so already.
func (s *histogramSum) rescale(down bool) {
	if down == (s.flags&scaled != 0) {
		return
	}
	s.flags ^= scaled
	factor := overflowScale
	if down {
		factor = 1 / overflowScale
	}
	for _, h := range []**histogram.FloatHistogram{&s.sum, &s.err} {
		if *h != nil {
			*h = (*h).Copy().Mul(factor)
		}
	}
}

// value returns a new histogram: the sum, or for avg the mean.
func (s *histogramSum) value(op leaf.Op) (*histogram.FloatHistogram, error) {
	h := s.sum.Copy()
	if op == leaf.None {
		return h, nil
	}
	if !isZero(s.err) {
		if _, _, _, err := h.Add(s.err); err != nil {
			return nil, err
		}
		h.CounterResetHint = s.sum.CounterResetHint
	}
	if op == leaf.Avg {
		h.Div(s.n)
	}
	if s.flags&scaled != 0 {
		h.Mul(overflowScale)
	}
	return h.Compact(0), nil
}

func anyNumber(h *histogram.FloatHistogram, f func(float64) bool) bool {
	return h != nil && (f(h.Count) || f(h.Sum) || f(h.ZeroCount) ||
		slices.ContainsFunc(h.PositiveBuckets, f) || slices.ContainsFunc(h.NegativeBuckets, f))
}

func isZero(h *histogram.FloatHistogram) bool {
	return !anyNumber(h, func(x float64) bool { return x != 0 })
}

func nearOverflow(h *histogram.FloatHistogram) bool {
	return anyNumber(h, func(x float64) bool { return math.Abs(x) > math.MaxFloat64/overflowScale })
}

func (s *histogramSum) append(b []byte, _ *dictionary) []byte {
	b = binary.AppendUvarint(b, uint64(s.n))
	if isZero(s.err) {
		return appendHistogram(append(b, byte(s.flags)), s.sum)
	}
	return appendHistogram(appendHistogram(append(b, byte(s.flags|hasErr)), s.sum), s.err)
}

func (s *histogramSum) read(d *decoder) {
	s.n = float64(d.upTo(maxCount))
	flags := histogramFlags(d.byte())
	s.flags, s.sum = flags&^hasErr, d.histogram()
	if flags&hasErr != 0 {
		s.err = d.histogram()
	}
}

func (s *histogramSum) bytes() int {
	n := int(unsafe.Sizeof(*s))
	for _, h := range [...]*histogram.FloatHistogram{s.sum, s.err} {
		if h != nil {
			n += h.Size()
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
	layout.Count, layout.ZeroCount = 0, 0
	layout.PositiveBuckets = make([]float64, len(h.PositiveBuckets))
	layout.NegativeBuckets = make([]float64, len(h.NegativeBuckets))
	if layout.Validate() != nil || math.IsNaN(h.ZeroThreshold) {
		d.fail()
	}
	return h
}
