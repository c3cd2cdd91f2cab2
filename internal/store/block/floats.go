package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// Most sample values are short decimals, which pack far better as integers than as floats. So a block picks a number of decimal
// places, and stores 0.25, 0.5 and 1.75 as 25, 50 and 175. A value that is a few bits off its decimal gets a correction (a fix),
// and a value that is no such decimal is stored whole. If most values are no decimals, the block stores all their bits as
// integers.

// The kind of a block. Up to maxDecimals, it holds floats as integers, and is their number of decimal places.
const (
	maxDecimals = 15

	kindBits           = 16 // floats as their 64 bits
	kindHistogram      = 17
	kindFloatHistogram = 18
	kindTable          = 19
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
			misses++
			if misses > 2 {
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
	d.fixed = false
	d.odd = d.odd[:0]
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

// describeWhole is Samples.Stats for whole numbers, which most values are. It fills d.ints on the way.
func (d *decimals) describeWhole(vs []float64) (st Stats, rises, whole bool) {
	first, last := vs[0], vs[len(vs)-1]
	if first != math.Trunc(first) || last != math.Trunc(last) {
		return st, false, false
	}
	var size, differ uint64
	var sum, falls int64
	ints, before := d.ints[:len(vs)], int64(first)
	for i, v := range vs {
		x := int64(v)
		size, differ = size|uint64(x), differ|(math.Float64bits(float64(x))^math.Float64bits(v))
		ints[i], sum, falls, before = x, sum+x, falls|(x-before), x
	}
	if size >= 1<<53 || differ != 0 {
		return st, false, false
	}
	least, most := ints[0], before
	if falls < 0 {
		least, most = slices.Min(ints), slices.Max(ints)
	}
	return Stats{
		Count: len(vs), First: first, Last: last, Min: float64(least), Max: float64(most), Sum: float64(sum), Lost: float64(sum - int64(float64(sum))),
	}, falls >= 0, true
}

// AppendWholeColumn appends the first integer, then the column.
func AppendWholeColumn(dst []byte, xs []int64) []byte { return new(packer).appendWhole(dst, xs) }

func (p *packer) appendWhole(dst []byte, xs []int64) []byte {
	return p.appendColumn(binary.AppendVarint(dst, xs[0]), xs)
}

// ReadWhole decodes what AppendWholeColumn wrote.
func (c *Column) ReadWhole(src *Input, n int) { c.read(src, src.Varint(), n, 0, n) }

// appendChained appends the body that can only be read from its start. d holds vs as that kind.
func (d *decimals) appendChained(dst []byte, vs []float64, kind byte) []byte {
	if kind == kindBits {
		return d.appendWhole(dst, d.ints[:len(vs)])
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
	return dst
}

// mostlyStill reports whether over half of some pairs of neighbours are equal.
func mostlyStill(xs []int64) bool {
	const stride = 3
	var moves uint64
	for i := 1; i < len(xs); i += stride {
		moves += nonZero(xs[i] - xs[i-1])
	}
	return 2*stride*int(moves) < len(xs)
}

// loadFloats appends the samples in [mint, maxt] to dst.T and dst.V. The times go straight into dst, and move down if
// the range starts inside the block. known is nil, or has the times.
func (b *Block) loadFloats(mint, maxt int64, known *rememberedTimes, dst *Samples) error {
	start := len(dst.T)
	dst.T = slices.Grow(dst.T, MaxSamples)
	times := (*Column)(dst.T[start : start+MaxSamples])
	if known != nil {
		copy(times[:b.Count], known.times[:])
	} else {
		column := NewInput(b.times)
		times.read(&column, b.MinT, b.Count, 0, b.Count)
		if column.failed {
			return ErrCorrupt
		}
		dst.Memo.remember(b, times)
	}
	from, to := Within(times[:b.Count], mint, maxt)
	if from >= to {
		return nil
	}
	end := start + to - from
	dst.T, dst.V = dst.T[:end], slices.Grow(dst.V, to-from)[:end]
	if from > 0 {
		copy(times[:], times[from:to])
	}
	v := Body{end: uint32(len(b.body)), count: int32(b.Count), kind: b.kind, flags: b.flags, checked: true}
	err := dst.ensureDecoder().Read(dst.V[start:], b.body, &v, from)
	if dst.Rising == start && v.Rises() && (start == 0 || dst.V[start-1] <= dst.V[start]) {
		dst.Rising = end
		if v.EndsStale(to) {
			dst.Rising--
		}
	}
	return err
}

// readValues fills out[from:to] from a chained body of n values.
func readValues(out *[MaxSamples]float64, in *Input, kind byte, n, from, to int) {
	vs := out[from:to]
	if kind == kindBits {
		clear(vs)
		addBits(vs, in, n, from)
		return
	}
	readAsFloats(out, in, in.Varint(), n, from, to)
	if kind > 0 {
		for i := range vs {
			vs[i] /= scales[kind]
		}
	}
	if in.Byte() != 0 {
		addBits(vs, in, n, from)
	}
	for in.Len() > 0 {
		i := in.Byte()
		out[i] = math.Float64frombits(in.Uint64())
	}
}

// addBits reads a whole column, and adds its numbers from index from on to the bits of vs.
func addBits(vs []float64, in *Input, n, from int) {
	var col Column
	col.read(in, in.Varint(), n, from, from+len(vs))
	for i, x := range col[from:][:len(vs)] {
		vs[i] = math.Float64frombits(math.Float64bits(vs[i]) + uint64(x))
	}
}
