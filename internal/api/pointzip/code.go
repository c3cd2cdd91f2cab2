package pointzip

import (
	"encoding/binary"
	"math/bits"
	"strings"
)

// The numbers are those of RFC 1951.
const (
	endOfBlock      = 256
	symbols         = 286
	distanceSymbols = 30
	repeatLength    = 16
	maxMatch        = 258
	window          = 32768
	// longestCode is our own choice.
	longestCode = 14
)

// A code is some bits, the first lowest.
type code struct {
	bits uint16
	n    uint8
}

// book is the one Huffman code of every stream.
type book struct {
	symbols   [symbols]code
	distances [32]code
	lengths   [maxMatch + 1]code // with their extra bits
	// head is the gzip header and that of the block, up to headEnd.
	head    [256]byte
	headEnd bitWriter
}

// symbolBits chooses the length of each symbol's code. The twelve characters from '.' to '9' get four bits and nothing
// else does, so their codes are 0 to 11, which putNumber relies on.
func symbolBits() []uint8 {
	lengths, room := make([]uint8, symbols), 1<<longestCode
	for s := range lengths {
		n := uint8(longestCode)
		switch {
		case '.' <= s && s <= '9':
			n = 4
		case s == 267, s == 268: // A time that an earlier series has too.
			n = 5
		case s == 265, s == 269: // The start of the last point's time; a time and the start of a value.
			n = 6
		case s == '"', s == ',':
			n = 7
		case s > endOfBlock, 'a' <= s && s <= 'z', strings.ContainsRune("-_:", rune(s)):
			n = 9
		case ' ' <= s && s <= '~':
			n = 12
		}
		lengths[s], room = n, room-1<<(longestCode-n)
	}
	// A code must be complete, so what is left over shortens the rare symbols.
	for s := 0; room > 0; s = (s + 1) % symbols {
		if cost := 1 << (longestCode - lengths[s]); lengths[s] > 9 && cost <= room {
			lengths[s], room = lengths[s]-1, room-cost
		}
	}
	return lengths
}

// canonical fills codes with the Huffman code that has the given lengths.
func canonical(codes []code, lengths []uint8) {
	for n, next := uint8(1), uint16(0); n <= longestCode; n, next = n+1, next<<1 {
		for s, length := range lengths {
			if length == n {
				codes[s], next = code{bits.Reverse16(next) >> (16 - n), n}, next+1
			}
		}
	}
}

func newBook() *book {
	b, lengths := new(book), symbolBits()
	canonical(b.symbols[:], lengths)
	for s := range distanceSymbols {
		lengths = append(lengths, uint8(min(5, 4+s/2)))
	}
	canonical(b.distances[:], lengths[symbols:])
	for length := 3; length < maxMatch; length++ {
		over := uint(length - 3)
		extra := uint(max(bits.Len(over), 3) - 3)
		c := b.symbols[endOfBlock+1+4*extra+over>>extra]
		b.lengths[length] = code{c.bits | uint16(over&(1<<extra-1))<<c.n, c.n + uint8(extra)}
	}
	b.lengths[maxMatch] = b.symbols[symbols-1]
	b.headEnd = putHead(b.head[:], lengths)
	return b
}

// putHead opens a gzip member and its only block, which describes the code.
func putHead(out []byte, lengths []uint8) bitWriter {
	w := bitWriter{at: copy(out, "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff")}
	put := func(v, n int) { w = w.put(out, uint64(v), uint(n)) }
	put(0b101, 3) // the last block, with a code of its own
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
	for i := 0; i < len(lengths); {
		run := 0
		for i > 0 && run < 6 && i+run < len(lengths) && lengths[i+run] == lengths[i-1] {
			run++
		}
		if run < 3 {
			putLength(lengths[i])
			i++
		} else {
			putLength(repeatLength)
			put(run-3, 2)
			i += run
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
