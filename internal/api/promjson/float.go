package promjson

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// floatCapacity is the space that putFloat may write to.
const floatCapacity = 48

// zeros is eight '0' characters.
const zeros = 0x3030_3030_3030_3030

var powersOfFive = [...]uint64{
	1, 5, 25, 125, 625, 3125, 15625, 78125, 390625, 1953125, 9765625, 48828125, 244140625, 1220703125,
	6103515625, 30517578125, 152587890625, 762939453125, 3814697265625, 19073486328125, 95367431640625,
	476837158203125, 2384185791015625,
}

// putFloat writes the shortest decimal that reads back as f, and returns its
// length. It is strconv's answer, found faster for the sizes that metrics have.
func putFloat(out *[floatCapacity]byte, f float64) int {
	size := math.Abs(f)
	if !(size < 1<<53) || (size < 1e-6 && size != 0) {
		return putAnyFloat(out, f)
	}
	out[0] = '-'
	sign := int(math.Float64bits(f) >> 63)
	text := (*[floatCapacity - 1]byte)(out[sign:])
	if whole := int64(size); float64(whole) == size {
		return sign + putWhole(text, uint64(whole))
	}
	digits, decimals := shortest(math.Float64bits(size))
	return sign + putDecimal(text, digits, decimals)
}

// shortest returns the decimal digits / 10^decimals for a float in [1e-6, 2^52)
// that is not whole. It has 16 or 17 digits, of which the last may be zeros.
//
// The float is m / 2^e. Scaled by the power of ten that makes its spacing from 1
// to under 10, it and half that spacing are exact in fixed point, because 5^22
// has only 52 bits. At most one multiple of ten lies within half a spacing, and
// none exactly at that distance, which has an odd numerator. If there is one it is
// the shortest decimal; otherwise the nearest integer is. The spacing below a
// power of two is narrower, but in this range those are multiples of ten already.
func shortest(float uint64) (digits uint64, decimals int) {
	m, e := float&(1<<52-1)|1<<52, 1075-int(float>>52)
	decimals = e*78913>>18 + 1 // the ceiling of e·log10(2)
	halfSpacing, point := powersOfFive[decimals], uint(e-decimals+1)&63
	hi, lo := bits.Mul64(2*m, halfSpacing)
	whole, fraction := hi<<((64-point)&63)|lo>>point, lo&(1<<point-1)

	tens := whole / 10 * 10
	past := (whole-tens)<<point | fraction
	digits = whole + (fraction+(1<<point>>1)-1+whole&1)>>point // half to even
	if past < halfSpacing {
		digits = tens
	}
	if 10<<point-past < halfSpacing {
		digits = tens + 10
	}
	return digits, decimals
}

// eightDigits returns the digits of n < 1e8, one in each byte, the first lowest.
func eightDigits(n uint64) uint64 {
	fours := n/10000 | n%10000<<32
	high := fours * 10486 >> 20 & 0x0000_007f_0000_007f
	twos := high | (fours-100*high)<<16
	high = twos * 103 >> 10 & 0x000f_000f_000f_000f
	return high | (twos-10*high)<<8
}

// putWhole writes n < 1e16.
func putWhole(out *[floatCapacity - 1]byte, n uint64) int {
	if n < 1e8 {
		return putShort(out, n)
	}
	at := putShort(out, n/1e8)
	binary.LittleEndian.PutUint64(out[at:], eightDigits(n%1e8)|zeros)
	return at + 8
}

func putShort(out *[floatCapacity - 1]byte, n uint64) int {
	digits := eightDigits(n)
	skip := bits.TrailingZeros64(digits|1<<56) &^ 7
	binary.LittleEndian.PutUint64(out[:], (digits|zeros)>>skip)
	return 8 - skip/8
}

// putDecimal writes what shortest returned.
func putDecimal(out *[floatCapacity - 1]byte, digits uint64, decimals int) int {
	first, middle, last := digits/1e16, eightDigits(digits/1e8%1e8), eightDigits(digits%1e8)
	var text [48]byte // 24 digits, then room to copy fixed sizes
	binary.LittleEndian.PutUint64(text[0:], first<<56|zeros)
	binary.LittleEndian.PutUint64(text[8:], middle|zeros)
	binary.LittleEndian.PutUint64(text[16:], last|zeros)

	point, end := 24-decimals, 24-bits.LeadingZeros64(last)/8
	if last == 0 {
		end -= bits.LeadingZeros64(middle) / 8
	}
	start := min(8-int(min(first, 1)), point-1)
	*(*[16]byte)(out[:]) = [16]byte(text[start:])
	out[point-start] = '.'
	*(*[24]byte)(out[point-start+1:]) = [24]byte(text[point:])
	return end - start + 1
}
