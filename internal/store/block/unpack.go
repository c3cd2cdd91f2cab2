package block

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// narrow is the widest number of which one eight-byte load holds four.
const narrow = 14

// reach is how many bytes unpacking a group may load: it always decodes groupLen numbers, by whole words.
func reach(width uint) int { return groupLen*int(width)/8 + 8 }

// source gives access to a group, with one bounds check for all its loads.
type source struct{ start unsafe.Pointer }

func sourceOf(packed []byte, width uint) source {
	_ = packed[reach(width)-1]
	return source{unsafe.Pointer(&packed[0])}
}

// word returns at least 57 bits, from a bit offset within the group.
func (s source) word(bit uint) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(s.start, bit>>3))[:]) >> (bit & 7)
}

func fillLine(out *[groupLen]int64, at, slope int64) {
	for i := 0; i < groupLen-3; i += 4 {
		out[i], out[i+1], out[i+2], out[i+3] = at, at+slope, at+2*slope, at+3*slope
		at += 4 * slope
	}
}

// addSparse adds the packed numbers to the places that the bitmap names.
func addSparse(out *[groupLen]int64, packed []byte, width uint, bitmap uint32) {
	src, mask := sourceOf(packed, width), uint64(1)<<width-1
	for bit := uint(0); bitmap != 0; bit, bitmap = bit+width, bitmap&(bitmap-1) {
		out[bits.TrailingZeros32(bitmap)%groupLen] += int64(src.word(bit) & mask)
	}
}

// accumulate turns differences into running totals from at, and returns the last.
func accumulate(out *[groupLen]int64, at int64) int64 {
	for i, d := range out {
		at += d
		out[i] = at
	}
	return at
}

// unpackLine sets out[i] to at + i*slope + the packed number i.
func unpackLine(out *[groupLen]int64, packed []byte, width uint, at, slope int64) {
	src, mask := sourceOf(packed, width), uint64(1)<<width-1
	switch {
	case width == 0:
		fillLine(out, at, slope)
	case width <= narrow:
		width &= 15 // tells the compiler that the shifts are in range
		for i := 0; i < groupLen-3; i += 4 {
			w := src.word(uint(i) * width)
			out[i] = at + int64(w&mask)
			at, w = at+slope, w>>width
			out[i+1] = at + int64(w&mask)
			at, w = at+slope, w>>width
			out[i+2] = at + int64(w&mask)
			at, w = at+slope, w>>width
			out[i+3] = at + int64(w&mask)
			at += slope
		}
	default:
		for i := range out {
			out[i] = at + int64(src.word(uint(i)*width)&mask)
			at += slope
		}
	}
}

// unpackDeltas sets out[i] to the number before it (at, for the first) + base + the packed number i.
func unpackDeltas(out *[groupLen]int64, packed []byte, width uint, at, base int64) {
	src, mask := sourceOf(packed, width), uint64(1)<<width-1
	switch {
	case width == 0:
		fillLine(out, at+base, base)
	case width <= narrow:
		width &= 15
		for i := 0; i < groupLen-3; i += 4 {
			w := src.word(uint(i) * width)
			at, w = at+(base+int64(w&mask)), w>>width
			out[i] = at
			at, w = at+(base+int64(w&mask)), w>>width
			out[i+1] = at
			at, w = at+(base+int64(w&mask)), w>>width
			out[i+2] = at
			at += base + int64(w&mask)
			out[i+3] = at
		}
	default:
		for i := range out {
			at += base + int64(src.word(uint(i)*width)&mask)
			out[i] = at
		}
	}
}
