package block

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// This file has the inner loops that unpack one group of a column (column.go): 32 bit-packed residuals, each added to a line or
// to the number before.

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
func (s source) word(bit uint) uint64 { return s.bytes(bit>>3) >> (bit & 7) }

func (s source) bytes(at uint) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(s.start, at))[:])
}

// number is what integers are unpacked as. All arithmetic is on integers, and only each result is converted.
type number interface{ int64 | float64 }

func isInteger[N number]() bool { return N(1)/2 == 0 }

// spreads says that this processor can run spreadLine. Only tests change it after the start.
var spreads bool

// maxSpreadWidth is the widest number that spreadLine takes. It covers the usual jitter of scrapes.
const maxSpreadWidth = 8

func fillLine[N number](out *[groupLen]N, at, slope int64) {
	if slope == 0 {
		x := N(at)
		for i := 0; i < groupLen-7; i += 8 {
			out[i], out[i+1], out[i+2], out[i+3], out[i+4], out[i+5], out[i+6], out[i+7] = x, x, x, x, x, x, x, x
		}
		return
	}
	for i := 0; i < groupLen-3; i += 4 {
		out[i], out[i+1], out[i+2], out[i+3] = N(at), N(at+slope), N(at+2*slope), N(at+3*slope)
		at += 4 * slope
	}
}

// unpackSparseLine is unpackLine for a group that has packed numbers only at the places that the bitmap names.
func unpackSparseLine[N number](out *[groupLen]N, packed []byte, width uint, bitmap uint32, at, slope int64) {
	fillLine(out, at, slope)
	src, mask := sourceOf(packed, width), uint64(1)<<width-1
	for bit := uint(0); bitmap != 0; bit, bitmap = bit+width, bitmap&(bitmap-1) {
		i := bits.TrailingZeros32(bitmap) % groupLen
		out[i] = N(at + int64(i)*slope + int64(src.word(bit)&mask))
	}
}

// unpackSparseDeltas is unpackDeltas for a group that has packed numbers only at the places that the bitmap names.
func unpackSparseDeltas[N number](out *[groupLen]N, packed []byte, width uint, bitmap uint32, at, base int64) int64 {
	var d [groupLen]int64
	src, mask := sourceOf(packed, width), uint64(1)<<width-1
	for bit := uint(0); bitmap != 0; bit, bitmap = bit+width, bitmap&(bitmap-1) {
		d[bits.TrailingZeros32(bitmap)%groupLen] = int64(src.word(bit) & mask)
	}
	for i := 0; i < groupLen-3; i += 4 {
		at += base + d[i]
		out[i] = N(at)
		at += base + d[i+1]
		out[i+1] = N(at)
		at += base + d[i+2]
		out[i+2] = N(at)
		at += base + d[i+3]
		out[i+3] = N(at)
	}
	return at
}

// unpackLine sets out[i] to at + i*slope + the packed number i.
func unpackLine[N number](out *[groupLen]N, packed []byte, width uint, at, slope int64) {
	src, mask := sourceOf(packed, width), uint64(1)<<width-1
	switch {
	case width == 0:
		fillLine(out, at, slope)
	case width <= narrow:
		width &= 15 // tells the compiler that the shifts are in range
		for i := 0; i < groupLen-3; i += 4 {
			w := src.word(uint(i) * width)
			out[i] = N(at + int64(w&mask))
			at, w = at+slope, w>>width
			out[i+1] = N(at + int64(w&mask))
			at, w = at+slope, w>>width
			out[i+2] = N(at + int64(w&mask))
			at, w = at+slope, w>>width
			out[i+3] = N(at + int64(w&mask))
			at += slope
		}
	default:
		for i := range out {
			out[i] = N(at + int64(src.word(uint(i)*width)&mask))
			at += slope
		}
	}
}

// unpackDeltas sets out[i] to the number before it (at, for the first) + base + the packed number i. It returns the last.
func unpackDeltas[N number](out *[groupLen]N, packed []byte, width uint, at, base int64) int64 {
	src, mask := sourceOf(packed, width), uint64(1)<<width-1
	switch {
	case width == 0:
		fillLine(out, at+base, base)
		at += groupLen * base
	case width <= narrow:
		width &= 15
		for i := 0; i < groupLen-3; i += 4 {
			w := src.word(uint(i) * width)
			at, w = at+(base+int64(w&mask)), w>>width
			out[i] = N(at)
			at, w = at+(base+int64(w&mask)), w>>width
			out[i+1] = N(at)
			at, w = at+(base+int64(w&mask)), w>>width
			out[i+2] = N(at)
			at += base + int64(w&mask)
			out[i+3] = N(at)
		}
	default:
		for i := range out {
			at += base + int64(src.word(uint(i)*width)&mask)
			out[i] = N(at)
		}
	}
	return at
}
