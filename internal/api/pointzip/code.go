package pointzip

import (
	"encoding/binary"
	"math/bits"
)

// This file writes the bits of DEFLATE: dynamic Huffman blocks, literals and matches. A book holds one block's code, with
// tables worked out in advance so that the compressor can look up two digits, or a match's length, at once.

// The numbers are those of RFC 1951.
const (
	endOfBlock      = 256
	symbols         = 286
	distanceSymbols = 30
	repeatLength    = 16
	maxMatch        = 258
	window          = 32768
	longestCode     = 15
	// longestDigit lets eight be written at once.
	longestDigit = 7
)

// A code is some bits, the first lowest.
type code struct {
	bits uint16
	n    uint8
}

// A book is the Huffman code of a block.
type book struct {
	symbols   [symbols]code
	distances [32]code
	lengths   [maxMatch + 1]longCode // with their extra bits
	// pairs has two characters from '.' to '9' by their low four bits, the first lowest. noDigit stands for none.
	pairs [256]longCode
	// digitBits and digitLengths have one such character likewise, for the assembly.
	digitBits, digitLengths [16]uint8
	// head describes the code, up to headEnd.
	head    [192]byte
	headEnd bitWriter
}

// A longCode has its bits above a byte with their number.
type longCode uint32

// then returns the bits of c and then those of next.
func (c longCode) then(next longCode) longCode { return c>>8 | next>>8<<(c&31) }

const noDigit = 10

// lengthSymbol returns the symbol of a match's length, and how many extra bits it has.
func lengthSymbol(n int) (symbol, extra uint) {
	if n == maxMatch {
		return symbols - 1, 0
	}
	over := uint(n - 3)
	extra = uint(max(bits.Len(over), 3) - 3)
	return endOfBlock + 1 + 4*extra + over>>extra, extra
}

func distanceSymbol(back int) (symbol, extra uint) {
	over := uint(back - 1)
	extra = uint(bits.Len(over|3)-2) & 15
	return (2*extra + over>>extra) & 31, extra
}

// match returns the bits that say to repeat n bytes from back bytes earlier.
func (b *book) match(n, back int) (v uint64, size uint) {
	symbol, extra := distanceSymbol(back)
	l, d := b.lengths[n], b.distances[symbol]
	return uint64(l>>8) | (uint64(d.bits)|uint64(uint(back-1)&(1<<extra-1))<<(d.n&63))<<(l&63), uint(uint8(l)+d.n) + extra
}

// set gives b the codes with some lengths.
func (b *book) set(ofSymbols, ofDistances []uint8) {
	canonical(b.symbols[:], ofSymbols)
	canonical(b.distances[:], ofDistances)
	for n := 3; n <= maxMatch; n++ {
		symbol, extra := lengthSymbol(n)
		c := b.symbols[symbol]
		b.lengths[n] = (longCode(c.bits)|longCode((n-3)&(1<<extra-1))<<c.n)<<8 | longCode(uint(c.n)+extra)
	}
	var digits [16]code
	for c := '.'; c <= '9'; c++ {
		digits[c&15] = b.symbols[c]
		b.digitBits[c&15] = uint8(b.symbols[c].bits)
		b.digitLengths[c&15] = b.symbols[c].n
	}
	for i := range b.pairs {
		first, second := digits[i&15], digits[i>>4]
		b.pairs[i] = (longCode(first.bits)|longCode(second.bits)<<first.n)<<8 | longCode(first.n+second.n)
	}
}

// canonical fills codes with the Huffman code that has the given lengths.
func canonical(codes []code, lengths []uint8) {
	var count, next [longestCode + 1]uint16
	for _, n := range lengths {
		count[n]++
	}
	for n := 2; n <= longestCode; n++ {
		next[n] = (next[n-1] + count[n-1]) << 1
	}
	for s, n := range lengths {
		codes[s] = code{bits.Reverse16(next[n]) >> (16 - n), n}
		next[n]++
	}
}

// putHead opens a block that is not the last, and describes its code.
func (b *book) putHead(out []byte, w bitWriter) bitWriter {
	put := func(v, n int) { w = w.put(out, uint64(v), uint(n)) }
	put(0b100, 3)
	put(symbols-257, 5)
	put(distanceSymbols-1, 5)
	// The lengths have a code too, in which 1 to 16 take four bits each.
	order := []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	put(len(order)-4, 4)
	for _, s := range order {
		if 1 <= s && s <= repeatLength {
			put(4, 3)
		} else {
			put(0, 3)
		}
	}
	putLength := func(s uint8) { put(int(bits.Reverse8(s-1)>>4), 4) }
	for _, codes := range [...][]code{b.symbols[:], b.distances[:distanceSymbols]} {
		for i := 0; i < len(codes); {
			run := 0
			for i > 0 && run < 6 && i+run < len(codes) && codes[i+run].n == codes[i-1].n {
				run++
			}
			if run < 3 {
				putLength(codes[i].n)
				i++
			} else {
				putLength(repeatLength)
				put(run-3, 2)
				i += run
			}
		}
	}
	return w
}

// bitWriter is a place in a buffer, with the bits of the byte there. It is passed by value, to stay in registers.
type bitWriter struct {
	at      int
	pending uint64
	n       uint // under 8
}

// put writes up to 56 bits. out must have eight bytes of room.
func (w bitWriter) put(out []byte, v uint64, n uint) bitWriter {
	v, n = w.pending|v<<(w.n&63), w.n+n
	binary.LittleEndian.PutUint64(out[w.at:], v)
	return bitWriter{w.at + int(n>>3), v >> (n & 56), n & 7}
}

func (w bitWriter) putCode(out []byte, c code) bitWriter {
	return w.put(out, uint64(c.bits), uint(c.n))
}
