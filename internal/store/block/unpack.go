package block

import "encoding/binary"

// narrow is the widest number of which one eight-byte load holds four.
const narrow = 14

func word(packed []byte, bit uint) uint64 {
	return binary.LittleEndian.Uint64(packed[bit>>3:bit>>3+8]) >> (bit & 7)
}

// unpackLine sets out[i] to at + i*slope + the packed number i.
func unpackLine(out *[groupLen]int64, packed []byte, width uint, at, slope int64) {
	mask := uint64(1)<<width - 1
	if width > narrow {
		for i := range out {
			out[i] = at + int64(word(packed, uint(i)*width)&mask)
			at += slope
		}
		return
	}
	width &= 15 // tells the compiler that the shifts are in range
	for i := 0; i < groupLen-3; i += 4 {
		w := word(packed, uint(i)*width)
		out[i] = at + int64(w&mask)
		at, w = at+slope, w>>width
		out[i+1] = at + int64(w&mask)
		at, w = at+slope, w>>width
		out[i+2] = at + int64(w&mask)
		at, w = at+slope, w>>width
		out[i+3] = at + int64(w&mask)
		at += slope
	}
}

// unpackDeltas sets out[i] to the number before it (at, for the first) + base + the packed number i.
func unpackDeltas(out *[groupLen]int64, packed []byte, width uint, at, base int64) {
	mask := uint64(1)<<width - 1
	if width > narrow {
		for i := range out {
			at += base + int64(word(packed, uint(i)*width)&mask)
			out[i] = at
		}
		return
	}
	width &= 15
	for i := 0; i < groupLen-3; i += 4 {
		w := word(packed, uint(i)*width)
		at, w = at+(base+int64(w&mask)), w>>width
		out[i] = at
		at, w = at+(base+int64(w&mask)), w>>width
		out[i+1] = at
		at, w = at+(base+int64(w&mask)), w>>width
		out[i+2] = at
		at += base + int64(w&mask)
		out[i+3] = at
	}
}
