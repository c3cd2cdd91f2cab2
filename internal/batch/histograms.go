package batch

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/wire"
)

// AppendHistogram appends a histogram record.
func AppendHistogram(dst []byte, s Histogram) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(s.Ref)), s.T)
	dst = wire.AppendBool(dst, s.H != nil)
	if h := s.H; h != nil {
		dst = shape{h.CounterResetHint, h.Schema, h.ZeroThreshold, h.Sum, h.PositiveSpans, h.NegativeSpans, h.CustomValues}.append(dst)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, h.Count), h.ZeroCount)
		return appendList(appendList(dst, h.PositiveBuckets, binary.AppendVarint), h.NegativeBuckets, binary.AppendVarint)
	}
	h := s.FH
	dst = shape{h.CounterResetHint, h.Schema, h.ZeroThreshold, h.Sum, h.PositiveSpans, h.NegativeSpans, h.CustomValues}.append(dst)
	dst = wire.AppendFloat(wire.AppendFloat(dst, h.Count), h.ZeroCount)
	return appendList(appendList(dst, h.PositiveBuckets, wire.AppendFloat), h.NegativeBuckets, wire.AppendFloat)
}

// ReadHistogram reads a record. It returns false if the spans and the buckets disagree, since
// Prometheus' iterators panic on such a histogram.
func ReadHistogram(r *wire.Reader) (Histogram, bool) {
	s := Histogram{Ref: Ref(r.Uvarint()), T: r.Varint()}
	whole := r.Bool()
	p := readShape(r)
	if whole {
		s.H = &histogram.Histogram{
			CounterResetHint: p.hint, Schema: p.schema, ZeroThreshold: p.zeroThreshold, Sum: p.sum,
			PositiveSpans: p.positive, NegativeSpans: p.negative, CustomValues: p.bounds,
			Count: r.Uvarint(), ZeroCount: r.Uvarint(),
			PositiveBuckets: readList(r, (*wire.Reader).Varint), NegativeBuckets: readList(r, (*wire.Reader).Varint),
		}
		return s, p.fits(len(s.H.PositiveBuckets), len(s.H.NegativeBuckets))
	}
	s.FH = &histogram.FloatHistogram{
		CounterResetHint: p.hint, Schema: p.schema, ZeroThreshold: p.zeroThreshold, Sum: p.sum,
		PositiveSpans: p.positive, NegativeSpans: p.negative, CustomValues: p.bounds,
		Count: r.Float(), ZeroCount: r.Float(),
		PositiveBuckets: readList(r, (*wire.Reader).Float), NegativeBuckets: readList(r, (*wire.Reader).Float),
	}
	return s, p.fits(len(s.FH.PositiveBuckets), len(s.FH.NegativeBuckets))
}

// shape is what integer and float histograms have in common.
type shape struct {
	hint               histogram.CounterResetHint
	schema             int32
	zeroThreshold, sum float64
	positive, negative []histogram.Span
	bounds             []float64
}

func (p shape) append(dst []byte) []byte {
	dst = binary.AppendVarint(append(dst, byte(p.hint)), int64(p.schema))
	dst = wire.AppendFloat(wire.AppendFloat(dst, p.zeroThreshold), p.sum)
	dst = appendList(appendList(dst, p.positive, appendSpan), p.negative, appendSpan)
	return appendList(dst, p.bounds, wire.AppendFloat)
}

func readShape(r *wire.Reader) shape {
	return shape{
		hint: histogram.CounterResetHint(r.Byte() & 3), schema: int32(r.Varint()),
		zeroThreshold: r.Float(), sum: r.Float(),
		positive: readList(r, readSpan), negative: readList(r, readSpan),
		bounds: readList(r, (*wire.Reader).Float),
	}
}

func (p shape) fits(positive, negative int) bool {
	return spanned(p.positive) == positive && spanned(p.negative) == negative
}

func spanned(spans []histogram.Span) (buckets int) {
	for _, s := range spans {
		buckets += int(s.Length)
	}
	return buckets
}

func appendSpan(dst []byte, s histogram.Span) []byte {
	return binary.AppendUvarint(binary.AppendVarint(dst, int64(s.Offset)), uint64(s.Length))
}

func readSpan(r *wire.Reader) histogram.Span {
	return histogram.Span{Offset: int32(r.Varint()), Length: uint32(r.Uvarint())}
}

func appendList[T any](dst []byte, list []T, appendOne func([]byte, T) []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(list)))
	for _, x := range list {
		dst = appendOne(dst, x)
	}
	return dst
}

func readList[T any](r *wire.Reader, readOne func(*wire.Reader) T) []T {
	n := r.Count()
	if n == 0 {
		return nil
	}
	list := make([]T, n)
	for i := range list {
		list[i] = readOne(r)
	}
	return list
}
