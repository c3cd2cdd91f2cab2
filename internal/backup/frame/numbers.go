package frame

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/wire"
)

// This file encodes the numbers in a frame. A decimal is scaled to an integer, and stored as its difference from the last such
// value: with one decimal place, 1.5 and 1.7 have the differences 15 and 2. Differences are doubled, which leaves 1 free as an
// escape for any other value. Such a value goes to another column, as the XOR of its bits with those of the last escaped value.

const (
	maxPlaces = 9
	// escape stands in the column of integers for a value that is in the column of bits.
	escape = 1
)

// number is what the next value in its place is encoded against.
type number struct {
	integer int64
	bits    uint64
}

// scaled returns v times scale, if dividing that integer by scale gives back the bits of v.
func scaled(v, scale float64) (int64, bool) {
	x := math.RoundToEven(v * scale)
	if !(math.Abs(x) < 1<<60) {
		return 0, false
	}
	n := int64(x)
	return n, math.Float64bits(float64(n)/scale) == math.Float64bits(v)
}

// placesFor returns the most decimal places that a few of vs need.
func placesFor(vs []float64) (places int) {
	for i := 0; i < len(vs); i += len(vs)/8 + 1 {
		for p := places; p <= maxPlaces; p++ {
			if _, ok := scaled(vs[i], math.Pow10(p)); ok {
				places = p
				break
			}
		}
	}
	return places
}

func (e *Encoder) value(last *number, v, scale float64) {
	if n, ok := scaled(v, scale); ok {
		e.integers = binary.AppendVarint(e.integers, (n-last.integer)*2)
		last.integer = n
		return
	}
	e.integers = binary.AppendVarint(e.integers, escape)
	e.bits, last.bits = binary.LittleEndian.AppendUint64(e.bits, math.Float64bits(v)^last.bits), math.Float64bits(v)
}

func (d *Decoder) value(last *number, scale float64) float64 {
	step := d.integers.Varint()
	if step == escape {
		last.bits ^= d.bits.Uint64()
		return math.Float64frombits(last.bits)
	}
	last.integer += step / 2
	return float64(last.integer) / scale
}

func (e *Encoder) floats(vs []float64) {
	places := placesFor(vs)
	e.items = append(binary.AppendUvarint(append(e.items, itemFloats), uint64(len(vs))), byte(places))
	last, scale := number{}, math.Pow10(places)
	for _, v := range vs {
		e.value(&last, v, scale)
	}
}

func (d *Decoder) floats(vs []float64) {
	last, scale := number{}, math.Pow10(int(d.items.Byte()))
	for i := range vs {
		vs[i] = d.value(&last, scale)
	}
}

// stamps writes the first time, and then how each interval differs from the one before.
func (e *Encoder) stamps(ts []int64) {
	e.times = binary.AppendVarint(e.times, ts[0])
	var interval int64
	for i := 1; i < len(ts); i++ {
		e.times, interval = binary.AppendVarint(e.times, ts[i]-ts[i-1]-interval), ts[i]-ts[i-1]
	}
}

func (d *Decoder) stamps(dst []int64, n int) []int64 {
	t := d.times.Varint()
	interval := int64(0)
	for dst = append(dst, t); len(dst) < n; dst = append(dst, t) {
		interval += d.times.Varint()
		t += interval
	}
	return dst
}

// eachNumber visits the numbers of h in their encoded order, each with its place in previous.
func eachNumber(h *histogram.FloatHistogram, previous *[]number, visit func(*float64, *number)) {
	place := 0
	next := func(v *float64) {
		if place == len(*previous) {
			*previous = append(*previous, number{})
		}
		visit(v, &(*previous)[place])
		place++
	}
	for _, v := range []*float64{&h.Count, &h.Sum, &h.ZeroThreshold, &h.ZeroCount} {
		next(v)
	}
	for _, list := range [][]float64{h.CustomValues, h.NegativeBuckets, h.PositiveBuckets} {
		for i := range list {
			next(&list[i])
		}
	}
}

func (e *Encoder) histograms(hs []*histogram.FloatHistogram) {
	e.items, e.previous = binary.AppendUvarint(append(e.items, itemHistograms), uint64(len(hs))), e.previous[:0]
	for _, h := range hs {
		e.items = binary.AppendVarint(wire.AppendBool(e.items, h.CounterResetHint == histogram.GaugeType), int64(h.Schema))
		for _, spans := range [][]histogram.Span{h.NegativeSpans, h.PositiveSpans} {
			e.items = binary.AppendUvarint(e.items, uint64(len(spans)))
			for _, s := range spans {
				e.items = binary.AppendUvarint(binary.AppendVarint(e.items, int64(s.Offset)), uint64(s.Length))
			}
		}
		for _, list := range [][]float64{h.CustomValues, h.NegativeBuckets, h.PositiveBuckets} {
			e.integers = binary.AppendUvarint(e.integers, uint64(len(list)))
		}
		eachNumber(h, &e.previous, func(v *float64, last *number) { e.value(last, *v, 1) })
	}
}

func (d *Decoder) histograms(dst []*histogram.FloatHistogram, n int) []*histogram.FloatHistogram {
	for d.previous = d.previous[:0]; len(dst) < n && d.err() == nil; {
		h := new(histogram.FloatHistogram)
		if d.items.Bool() {
			h.CounterResetHint = histogram.GaugeType
		}
		h.Schema = int32(d.items.Varint())
		for _, spans := range []*[]histogram.Span{&h.NegativeSpans, &h.PositiveSpans} {
			for range d.items.Count() {
				*spans = append(*spans, histogram.Span{Offset: int32(d.items.Varint()), Length: uint32(d.items.Uvarint())})
			}
		}
		for _, list := range []*[]float64{&h.CustomValues, &h.NegativeBuckets, &h.PositiveBuckets} {
			*list = append(*list, make([]float64, d.integers.Count())...)
		}
		eachNumber(h, &d.previous, func(v *float64, last *number) { *v = d.value(last, 1) })
		dst = append(dst, h)
	}
	return dst
}
