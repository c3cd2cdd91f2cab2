package partial

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A column is a run of floats in frame-of-reference encoding: each is stored as a fixed number of bits above a common base.
// Any stretch can be read without the rest, and with no branch on the data.
//
// For example, 1.5, 1.8 and 2.2 are the integers 15, 18 and 22 with one decimal. They are stored as the base 15, and 0, 3
// and 7 in three bits each. Floats that need more than maxDecimals use their bit patterns as the integers.

// Codes of a column up to maxDecimals mean that its floats are integers over that power of ten.
const (
	maxDecimals = 3
	rawBits     = maxDecimals + 1

	// maxPackedWidth is the widest number that one unaligned 8-byte load always holds.
	maxPackedWidth = 57
)

func powerOfTen(code byte) float64 { return [...]float64{1, 10, 100, 1000}[code&maxDecimals] }

// columnCode returns the fewest decimals that give back every present v[i*stride] bit for bit.
func columnCode(v []float64, stride int) (code byte) {
	for i := 0; i < len(v); {
		x, scale := v[i], powerOfTen(code)
		switch {
		case IsAbsent(x), math.Abs(x) < 1<<53/1000 && math.Float64bits(float64(int64(math.RoundToEven(x*scale)))/scale) == math.Float64bits(x):
			i += stride
		case code == maxDecimals:
			return rawBits
		default:
			code, i = code+1, 0
		}
	}
	return code
}

func isUniform(v []float64, stride int) bool {
	for i := stride; i < len(v); i += stride {
		if math.Float64bits(v[i]) != math.Float64bits(v[0]) {
			return false
		}
	}
	return true
}

// toWord maps x to a number, such that near floats of one sign get near numbers.
func toWord(x float64, code byte) int64 {
	if code == rawBits {
		return int64(math.Float64bits(x))
	}
	return int64(math.RoundToEven(x * powerOfTen(code)))
}

// appendColumn writes v[0], v[stride] and so on. Absent values come back as arbitrary ones.
func appendColumn(b []byte, v []float64, stride int) []byte {
	if isUniform(v, stride) {
		v = v[:1]
	}
	code := columnCode(v, stride)
	base, top, differing := int64(math.MaxInt64), int64(math.MinInt64), int64(0)
	inAll := int64(-1)
	for i := 0; i < len(v); i += stride {
		if !IsAbsent(v[i]) {
			w := toWord(v[i], code)
			base, top, differing, inAll = min(base, w), max(top, w), differing|w, inAll&w
		}
	}
	differing &^= inAll
	if base > top {
		base, top = 0, 0
	}
	shift := bits.TrailingZeros64(uint64(differing)) % 64
	width := bits.Len64(uint64(top-base) >> shift)
	if width > maxPackedWidth {
		width = 64
	}
	b = binary.AppendUvarint(b, uint64(width)<<3|uint64(code))
	if code == rawBits {
		b = appendWord(b, uint64(base))
	} else {
		b = binary.AppendVarint(b, base)
	}
	if width == 0 {
		return b
	}
	b = append(b, byte(shift))
	var pending uint64
	used := 0
	for i := 0; i < len(v); i += stride {
		var w uint64
		if !IsAbsent(v[i]) {
			w = uint64(toWord(v[i], code)-base) >> (shift & 63)
		}
		pending |= w << (used & 63)
		used += width
		if used >= 64 {
			b = binary.LittleEndian.AppendUint64(b, pending)
			used -= 64
			pending = w >> (width - used)
		}
	}
	for ; used > 0; used, pending = used-8, pending>>8 {
		b = append(b, byte(pending))
	}
	return b
}

// column reads a column of n floats, and puts those from first on in dst[0], dst[stride] and so
// on, until dst is full.
func (d *decoder) column(n, first int, dst []float64, stride int) {
	head := d.upTo(64<<3 | rawBits)
	code, width := byte(head&7), head>>3
	if code > rawBits || (width > maxPackedWidth && width != 64) {
		d.fail()
	}
	var base uint64
	if code == rawBits {
		base = d.word()
	} else {
		base = uint64(d.varint())
	}
	if width == 0 {
		x := math.Float64frombits(base)
		if code != rawBits {
			x = float64(int64(base)) / powerOfTen(code)
		}
		for i := 0; i < len(dst); i += stride {
			dst[i] = x
		}
		return
	}
	shift := d.byte() & 63
	// Loads may run on into what follows the column, which the mask then drops.
	data := d.b[d.at:]
	d.take((n*width + 7) / 8)
	if d.failed {
		return
	}
	unpack(dst, stride, data, uint(first*width), uint(width), base, shift)
	if code == rawBits {
		return
	}
	for i, scale := 0, powerOfTen(code); i < len(dst); i += stride {
		dst[i] = float64(int64(math.Float64bits(dst[i])))
		if code > 0 {
			dst[i] /= scale
		}
	}
}

// unpack reads numbers from bit at of data on, and stores their bits in dst.
func unpack(dst []float64, stride int, data []byte, at, width uint, base uint64, shift byte) {
	mask := lowBits(int(width))
	for i := 0; i < len(dst); i, at = i+stride, at+width {
		dst[i] = math.Float64frombits(base + (load(data, at>>3)>>(at&7)&mask)<<(shift&63))
	}
}

// load returns the eight bytes at data[at:], with zeros for those past the end.
func load(data []byte, at uint) (w uint64) {
	if at+8 <= uint(len(data)) {
		return binary.LittleEndian.Uint64(data[at : at+8])
	}
	for i, b := range data[at:] {
		w |= uint64(b) << (8 * i)
	}
	return w
}

// maxListChunk limits how far a few bytes can expand: a constant column takes at least two.
const maxListChunk = 64

// appendList writes any number of floats, none of which may be Absent.
func appendList(b []byte, v []float64) []byte {
	b = binary.AppendUvarint(b, uint64(len(v)))
	for ; len(v) > 0; v = v[min(len(v), maxListChunk):] {
		b = appendColumn(b, v[:min(len(v), maxListChunk)], 1)
	}
	return b
}

func (d *decoder) list() []float64 { return d.appendList(nil) }

// appendList needs an empty v.
func (d *decoder) appendList(v []float64) []float64 {
	n := d.upTo(d.left() / 2 * maxListChunk)
	v = growValues(v, min(n, d.left())) // grows further as the input proves to be there
	for len(v) < n && !d.failed {
		have, more := len(v), min(n-len(v), maxListChunk)
		v = slices.Grow(v, more)[:have+more]
		d.column(more, 0, v[have:], 1)
	}
	return v
}
