package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// A packed value is a code of six bits, and as many bytes as that calls for. Reading one takes no branch, since the kinds of
// neighbouring values follow no pattern.
const (
	codeMask = 1<<6 - 1

	// The codes below codeSame are whole numbers, whose high bits are in the code.
	codeSame   = 45 // as the last value
	codeBits   = 46 // eight bytes
	codeScaled = 47 // and the rest: a signed number, to divide by a scale

	maxWhole = 1 << 53
	// maxScaled takes six bytes.
	maxScaled = 1 << 47
)

// valueCode says how to read a value: its bytes, plus bias, divided by scale.
type valueCode struct {
	mask   uint64
	bias   int64
	scale  float64
	length int
}

// scales is a constant. Exporters count in milliseconds, microseconds and nanoseconds, and report seconds.
var scales = [...]float64{1, 1e3, 1e6, 1e9}

// valueCodes is a constant, and so are the codes that are written: firstWhole by a number's bits, to which its high bits
// are added, and scaledCodes by the scale and the bytes that the number needs.
var valueCodes, firstWhole, scaledCodes = func() (codes [codeMask + 1]valueCode, whole [64]uint8, scaled [len(scales)][8]uint8) {
	code, nextBits := uint8(0), 0
	for length, highBits := range [...]int{4, 4, 2, 2, 1, 0, 0, 0} {
		for ; nextBits <= 8*length+highBits; nextBits++ {
			whole[nextBits] = code
		}
		for high := range int64(1) << highBits {
			codes[code] = valueCode{1<<(8*length) - 1, high << (8 * length), 1, length}
			code++
		}
	}
	codes[codeSame] = valueCode{scale: 1}
	codes[codeBits] = valueCode{scale: 1, length: 8}
	code = codeScaled
	for i, lengths := range [len(scales)][]int{{1, 2, 4, 6}, {1, 2, 3, 4, 5, 6}, {3, 4, 5, 6}, {4, 5, 6}} {
		needed := 0
		for _, length := range lengths {
			for ; needed <= length; needed++ {
				scaled[i][needed] = code
			}
			codes[code] = valueCode{1<<(8*length) - 1, -1 << (8*length - 1), scales[i], length}
			code++
		}
	}
	return codes, whole, scaled
}()

// packValues sets each head to the code of a value, and returns how many bytes it has written to dst. That needs 8 for each.
func packValues(heads, dst []byte, floats []Float) (size int) {
	var last uint64
	heads = heads[:len(floats)]
	for i := range floats {
		v := floats[i].V
		raw, number := math.Float64bits(v), uint64(int64(v))
		var code uint8
		if math.Float64bits(float64(int64(number&(maxWhole-1)))) == raw {
			code = firstWhole[bits.Len64(number)&63]
			code += uint8(number >> (8 * valueCodes[code&codeMask].length & 63))
		} else {
			code, number = packFraction(v)
		}
		// This is arithmetic, since a branch would often be mispredicted.
		_, differs := bits.Sub64(0, raw^last, 0)
		code = codeSame + (code-codeSame)&-uint8(differs)
		heads[i] = code
		binary.LittleEndian.PutUint64(dst[size:], number)
		size += valueCodes[code&codeMask].length
		last = raw
	}
	return size
}

// packFraction takes any value that is not a small whole number. It returns a number whose low bytes are to be written.
func packFraction(v float64) (code uint8, number uint64) {
	// What a small scale can hold, the largest that fits can too, so only that is tried.
	i := len(scales) - 1
	for i > 0 && math.Abs(v)*scales[i] >= maxScaled-1 {
		i--
	}
	scaled := math.RoundToEven(v * scales[i])
	n := int64(scaled)
	if !(math.Abs(scaled) < maxScaled) || math.Float64bits(float64(n)/scales[i]) != math.Float64bits(v) {
		return codeBits, math.Float64bits(v)
	}
	for i > 0 && n%1000 == 0 {
		n /= 1000
		i--
	}
	code = scaledCodes[i][(bits.Len64(zigzag(n))+7)/8]
	return code, uint64(n - valueCodes[code].bias)
}

// unpackValues sets the values of some floats, and returns how many bytes those take. It may read 8 bytes past them, and stops
// early with more than len(data)-8 if data is too short.
func unpackValues(floats []Float, heads, data []byte) (size int) {
	var last uint64
	heads = heads[:len(floats)]
	for i := range floats {
		if size > len(data)-8 {
			break
		}
		code := heads[i] & codeMask
		c, field := &valueCodes[code], binary.LittleEndian.Uint64(data[size:])
		raw := math.Float64bits(float64(int64(field&c.mask)+c.bias) / c.scale)
		if code == codeBits {
			raw = field
		}
		if code == codeSame {
			raw = last
		}
		floats[i].V = math.Float64frombits(raw)
		size += c.length
		last = raw
	}
	return size
}
