package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// The kind of a block. Up to maxDecimals, it holds floats as integers, and is their number of decimal places.
const (
	maxDecimals = 15

	kindBits           = 16 // floats as their 64 bits
	kindHistogram      = 17
	kindFloatHistogram = 18
)

// decimal splits v into an integer n and a fix, such that the bits of v are those of n/scale, plus fix. The fix absorbs
// the error of a sender that multiplied by 0.01 or added up tenths. ok is false if the two are not much shorter than v.
func decimal(v, scale float64) (n, fix int64, ok bool) {
	x := math.RoundToEven(v * scale)
	if !(math.Abs(x) < 1<<60) {
		return 0, 0, false
	}
	n = int64(x)
	fix = int64(math.Float64bits(v) - math.Float64bits(float64(n)/scale))
	if fix == 0 {
		return n, 0, scale == 1 || abs(n) < 1<<47
	}
	fixLen := bits.Len64(uint64(abs(fix)))
	return n, fix, fixLen <= 12 && fixLen+bits.Len64(uint64(abs(n))) <= 42
}

// placesOf returns the fewest decimal places, not under least, that suit v.
func placesOf(v float64, least int) (int, bool) {
	for places := least; places <= maxDecimals; places++ {
		if _, _, ok := decimal(v, math.Pow10(places)); ok {
			return places, true
		}
	}
	return least, false
}

// decimals is a block's values as scaled integers.
type decimals struct {
	ints, fixes Column
	fixed       bool   // some fix is not zero
	odd         []byte // indexes of the values that are stored whole: stale markers, NaNs, outliers
}

// split returns the kind that suits vs. Unless that is kindBits, it fills d.
func (d *decimals) split(vs []float64) byte {
	const probes = 8
	places, misses := 0, 0
	for i := 0; i < len(vs); i += len(vs)/probes + 1 {
		var ok bool
		if places, ok = placesOf(vs[i], places); !ok {
			if misses++; misses > 2 {
				return kindBits
			}
		}
	}
	for d.fill(vs, places); len(d.odd) > len(vs)/32; d.fill(vs, places) {
		more, ok := placesOf(vs[d.odd[(len(d.odd)-1)/2]], places+1)
		if !ok {
			break
		}
		places = more
	}
	if len(d.odd) > len(vs)/2 {
		return kindBits
	}
	return byte(places)
}

func (d *decimals) fill(vs []float64, places int) {
	scale := math.Pow10(places)
	d.fixed, d.odd = false, d.odd[:0]
	var n, fix int64
	for i, v := range vs {
		if nextN, nextFix, ok := decimal(v, scale); ok {
			n, fix = nextN, nextFix
		} else {
			d.odd = append(d.odd, byte(i))
		}
		d.ints[i], d.fixes[i], d.fixed = n, fix, d.fixed || fix != 0
	}
}

// AppendWholeColumn appends the first integer, then the column.
func AppendWholeColumn(dst []byte, xs []int64) []byte {
	return AppendColumn(binary.AppendVarint(dst, xs[0]), xs)
}

// ReadWhole decodes what AppendWholeColumn wrote.
func (c *Column) ReadWhole(src *Input, n int) { c.read(src, src.Varint(), n, 0, n) }

// appendValues appends vs and returns the kind that it chose. d is scratch.
func (d *decimals) appendValues(dst []byte, vs []float64) ([]byte, byte) {
	kind := d.split(vs)
	if kind == kindBits {
		for i, v := range vs {
			d.ints[i] = int64(math.Float64bits(v))
		}
		return AppendWholeColumn(dst, d.ints[:len(vs)]), kind
	}
	dst = AppendWholeColumn(dst, d.ints[:len(vs)])
	if d.fixed {
		dst = AppendWholeColumn(append(dst, 1), d.fixes[:len(vs)])
	} else {
		dst = append(dst, 0)
	}
	for _, i := range d.odd {
		dst = binary.LittleEndian.AppendUint64(append(dst, i), math.Float64bits(vs[i]))
	}
	return dst, kind
}

// loadFloats appends the samples in [mint, maxt] to dst.T and dst.V.
func (b *Block) loadFloats(mint, maxt int64, dst *Samples) error {
	var col Column
	in := NewInput(b.body)
	// The times go straight into dst, and move down if the range starts inside the block.
	start := len(dst.T)
	dst.T = slices.Grow(dst.T, MaxSamples)
	times := (*Column)(dst.T[start : start+MaxSamples])
	times.read(&in, b.MinT, b.Count, 0, b.Count)
	from, to := within(times[:b.Count], mint, maxt)
	if from >= to {
		return in.Err()
	}
	if dst.T = dst.T[:start+to-from]; from > 0 {
		copy(times[:], times[from:to])
	}
	dst.V = slices.Grow(dst.V, to-from)[:len(dst.T)]

	col.read(&in, in.Varint(), b.Count, from, to)
	out := dst.V[len(dst.V)-(to-from):]
	toFloats(out, col[from:to], b.kind)
	if b.kind != kindBits && in.Byte() != 0 {
		col.read(&in, in.Varint(), b.Count, from, to)
		for i, fix := range col[from:to] {
			out[i] = math.Float64frombits(math.Float64bits(out[i]) + uint64(fix))
		}
	}
	for in.Len() > 0 {
		if i, whole := int(in.Byte()), in.Uint64(); i >= from && i < to {
			out[i-from] = math.Float64frombits(whole)
		}
	}
	return in.Err()
}

func toFloats(out []float64, ints []int64, kind byte) {
	out = out[:len(ints)]
	switch kind {
	case 0:
		for ; len(ints) >= 4 && len(out) >= 4; ints, out = ints[4:], out[4:] {
			out[0], out[1], out[2], out[3] = float64(ints[0]), float64(ints[1]), float64(ints[2]), float64(ints[3])
		}
		for i, n := range ints {
			out[i] = float64(n)
		}
	case kindBits:
		for i, n := range ints {
			out[i] = math.Float64frombits(uint64(n))
		}
	default:
		scale := math.Pow10(int(kind))
		for i, n := range ints {
			out[i] = float64(n) / scale
		}
	}
}

// appendSummary appends the values of st, each as a difference from the last decimal one where that is exact.
func appendSummary(dst []byte, st Stats, kind byte) []byte {
	scale, prev := math.Pow10(int(kind%kindBits)), int64(0)
	put := func(v float64, slack int64) {
		if n, fix, ok := decimal(v, scale); ok && abs(fix) <= slack {
			dst, prev = binary.AppendVarint(dst, (n-prev)*2), n
		} else {
			dst = binary.LittleEndian.AppendUint64(binary.AppendVarint(dst, 1), math.Float64bits(v))
		}
	}
	// The last place of a sum depends on the order of its terms anyway.
	put(st.Resets, 1)
	put(st.First, 0)
	put(st.Min, 0)
	put(st.Max, 0)
	put(st.Last, 0)
	put(st.Sum, 1)
	return dst
}

// Stats describes the whole block from its header. It returns false for one that holds anything but finite floats.
func (b *Block) Stats() (Stats, bool) {
	in, scale, prev := NewInput(b.summary), math.Pow10(int(b.kind%kindBits)), int64(0)
	var vs [6]float64
	for i := range vs {
		if step := in.Varint(); step&1 != 0 {
			vs[i] = math.Float64frombits(in.Uint64())
		} else {
			prev += step / 2
			vs[i] = float64(prev) / scale
		}
	}
	return Stats{
		Count: b.Count, FirstT: b.MinT, LastT: b.MaxT,
		Resets: vs[0], First: vs[1], Min: vs[2], Max: vs[3], Last: vs[4], Sum: vs[5],
	}, !in.failed
}
