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
	packer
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
	if d.fixed, d.odd = false, d.odd[:0]; places == 0 && d.fillWhole(vs) {
		return
	}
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

// fillWhole is fill for values that are all whole numbers, and reports whether they were.
func (d *decimals) fillWhole(vs []float64) bool {
	var size, differ uint64
	ints := d.ints[:len(vs)]
	for i, v := range vs {
		whole := int64(v)
		ints[i], size, differ = whole, size|uint64(whole), differ|(math.Float64bits(float64(whole))^math.Float64bits(v))
	}
	return size < 1<<53 && differ == 0
}

// AppendWholeColumn appends the first integer, then the column.
func AppendWholeColumn(dst []byte, xs []int64) []byte { return new(packer).appendWhole(dst, xs) }

func (p *packer) appendWhole(dst []byte, xs []int64) []byte {
	return p.appendColumn(binary.AppendVarint(dst, xs[0]), xs)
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
		return d.appendWhole(dst, d.ints[:len(vs)]), kind
	}
	dst = d.appendWhole(dst, d.ints[:len(vs)])
	if d.fixed {
		dst = d.appendWhole(append(dst, 1), d.fixes[:len(vs)])
	} else {
		dst = append(dst, 0)
	}
	for _, i := range d.odd {
		dst = binary.LittleEndian.AppendUint64(append(dst, i), math.Float64bits(vs[i]))
	}
	return dst, kind
}

// loadFloats appends the samples in [mint, maxt] to dst.T and dst.V. Both columns go straight into dst, and move down if
// the range starts inside the block. known is nil, or has the times.
func (b *Block) loadFloats(mint, maxt int64, known *rememberedTimes, dst *Samples) error {
	in, start := NewInput(b.body), len(dst.T)
	dst.T, dst.V = slices.Grow(dst.T, MaxSamples), slices.Grow(dst.V, MaxSamples)
	times, values := (*Column)(dst.T[start:start+MaxSamples]), (*[MaxSamples]float64)(dst.V[start:start+MaxSamples])
	if known != nil {
		copy(times[:b.Count], known.times[:])
	} else {
		column := NewInput(b.times)
		if times.read(&column, b.MinT, b.Count, 0, b.Count); column.failed {
			return ErrCorrupt
		}
		dst.Memo.remember(b, times)
	}
	from, to := within(times[:b.Count], mint, maxt)
	if from >= to {
		return in.Err()
	}
	plain := b.readValues(values, &in, from, to)
	if dst.T, dst.V = dst.T[:start+to-from], dst.V[:start+to-from]; from > 0 {
		copy(times[:], times[from:to])
		copy(values[:], values[from:to])
	}
	if dst.Rising == start && plain && (start == 0 || dst.V[start-1] <= values[0]) && b.neverDrops() {
		dst.Rising = len(dst.V)
	}
	return in.Err()
}

// readValues fills out[from:to], and reports whether the block holds only decimals that need no fix.
func (b *Block) readValues(out *[MaxSamples]float64, in *Input, from, to int) (plain bool) {
	vs := out[from:to]
	if b.kind == kindBits {
		clear(vs)
		b.addBits(vs, in, from)
		return false
	}
	readAsFloats(out, in, in.Varint(), b.Count, from, to)
	if b.kind > 0 {
		scale := math.Pow10(int(b.kind))
		for i := range vs {
			vs[i] /= scale
		}
	}
	if plain = in.Byte() == 0; !plain {
		b.addBits(vs, in, from)
	}
	for ; in.Len() > 0; plain = false {
		i := in.Byte()
		out[i] = math.Float64frombits(in.Uint64())
	}
	return plain
}

// addBits reads a whole column, and adds its numbers from index from on to the bits of vs.
func (b *Block) addBits(vs []float64, in *Input, from int) {
	var col Column
	col.read(in, in.Varint(), b.Count, from, from+len(vs))
	for i, x := range col[from:][:len(vs)] {
		vs[i] = math.Float64frombits(math.Float64bits(vs[i]) + uint64(x))
	}
}
