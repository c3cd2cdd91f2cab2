package tsblock

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
)

var errMalformedXOR = errors.New("a malformed chunk of floats")

// window returns at least 57 bits of data from some bit on, in the high end. Zeros follow the data.
func window(data []byte, bit uint) uint64 {
	at := bit >> 3
	if at+8 <= uint(len(data)) {
		return binary.BigEndian.Uint64(data[at:]) << (bit & 7)
	}
	return lastWindow(data, bit)
}

func lastWindow(data []byte, bit uint) uint64 {
	var last [8]byte
	copy(last[:], data[min(bit>>3, uint(len(data))):])
	return binary.BigEndian.Uint64(last[:]) << (bit & 7)
}

// word is window with all 64 bits.
func word(data []byte, bit uint) uint64 {
	return window(data, bit)&^math.MaxUint32 | window(data, bit+32)>>32
}

// decodeXOR appends the samples of a chunk in Prometheus' first encoding of floats, which nearly all blocks have. It takes
// a field's bits from one load, and so half the time of the library's iterator.
func decodeXOR(times []int64, values []float64, data []byte) ([]int64, []float64, error) {
	if len(data) < 2 {
		return times, values, errMalformedXOR
	}
	count := int(binary.BigEndian.Uint16(data))
	if count == 0 {
		return times, values, nil
	}
	t, size := binary.Varint(data[2:])
	at := 2 + size + 8
	if size <= 0 || at > len(data) {
		return times, values, errMalformedXOR
	}
	v := binary.BigEndian.Uint64(data[at-8:])
	var gap uint64
	if count > 1 {
		gap, size = binary.Uvarint(data[at:])
		at += size
	}
	if size <= 0 {
		return times, values, errMalformedXOR
	}
	before := len(times)
	times = slices.Grow(times, count)[:before+count]
	values = slices.Grow(values, count)[:before+count]
	times[before] = t
	values[before] = math.Float64frombits(v)
	if !decodeChanges(times[before+1:], values[before+1:], data[at:], t, int64(gap), v) {
		return times[:before], values[:before], errMalformedXOR
	}
	return times, values, nil
}

// decodeChanges decodes the samples after the first. The second has only a value, since its gap is given.
func decodeChanges(times []int64, values []float64, data []byte, t, gap int64, v uint64) (ok bool) {
	bit, width, trailing := uint(0), uint(64), uint(0)
	values = values[:len(times)]
	for i := range times {
		w := window(data, bit)
		switch {
		case i == 0:
		case w>>63 == 0:
			bit++
			w <<= 1
		default:
			var change int64
			change, bit = gapChange(data, bit, w)
			gap += change
			w = window(data, bit)
		}
		t += gap
		times[i] = t

		switch w >> 62 {
		case 0b11: // The changed bits lie elsewhere than the last time.
			leading := uint(w >> 57 & 31)
			width = uint(w>>51-1)&63 + 1 // 0 stands for 64
			if leading+width > 64 {
				return false
			}
			trailing = 64 - leading - width
			bit += 11
			w <<= 11
			fallthrough
		case 0b10:
			const leftInWindow = 57 - 1 - 13
			w <<= 2
			if width > leftInWindow {
				w = word(data, bit+2)
			}
			v ^= w >> ((64 - width) & 63) << (trailing & 63)
			bit += 2 + width
		default:
			bit++
		}
		values[i] = math.Float64frombits(v)
	}
	return bit <= 8*uint(len(data))
}

// gapChange decodes a change that is not 0. w is the window at bit.
func gapChange(data []byte, bit uint, w uint64) (change int64, next uint) {
	ones := uint(bits.LeadingZeros64(^w))
	if ones >= 4 {
		return int64(word(data, bit+4)), bit + 4 + 64
	}
	width := 11 + 3*ones // 14, 17 or 20
	change = int64(w << (ones + 1) >> (64 - width))
	if change > 1<<(width-1) {
		change -= 1 << width
	}
	return change, bit + ones + 1 + width
}
