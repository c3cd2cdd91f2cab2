// Package pointzip writes gzip for the JSON of query results, several times faster than a general compressor.
//
// Most of such a text is times that an earlier series had too, and digits that repeat nothing. So it looks for a match
// only at a quotation mark, gives every digit four bits, and uses one fixed Huffman code. Any bytes give a valid stream,
// though other kinds of text compress badly, and can grow by three quarters.
package pointzip

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
)

const (
	tableBits = 12
	// lookAhead is how far past its place the search may read.
	lookAhead = 32
)

// Zipper compresses one stream at a time. It is not safe for concurrent use.
type Zipper struct {
	book *book
	// Where 16 and 8 bytes with each hash were last seen, modulo 65536. They are only guesses, so they are never cleared.
	long, short [1 << tableBits]uint16

	begun     bool
	w         bitWriter
	crc, size uint32
}

// New returns a Zipper. It is worth keeping for later streams.
func New() *Zipper { return &Zipper{book: newBook()} }

// Append compresses the next part of a stream. Parts are compressed apart, so they should be 64 KiB or more.
// After the last one the next call begins a new stream.
func (z *Zipper) Append(out, text []byte, last bool) []byte {
	if !z.begun {
		z.begun, z.w, z.crc, z.size = true, z.book.headEnd, 0, 0
		out = append(out, z.book.head[:z.w.at]...)
	}
	z.crc, z.size = crc32.Update(z.crc, crc32.IEEETable, text), z.size+uint32(len(text))
	z.w.at = len(out)
	out = slices.Grow(out, len(text)*longestCode/8+32)
	out = out[:cap(out)]
	if z.w = z.compress(z.w, out, text); !last {
		return out[:z.w.at]
	}
	end := z.book.symbols[endOfBlock]
	w := z.w.put(out, uint64(end.bits), uint(end.n)+7)
	z.begun = false
	return binary.LittleEndian.AppendUint64(out[:w.at], uint64(z.size)<<32|uint64(z.crc))
}

func (z *Zipper) compress(w bitWriter, out, text []byte) bitWriter {
	at := 0
	for at < len(text)-lookAhead {
		word := load(text, at)
		if byte(word) != '"' {
			if v, n := number(word); n > 0 {
				w, at = w.put(out, v, 4*n), at+int(n)
				continue
			}
		} else if back := z.find(text, at, word); back > 0 {
			n := matchLength(text, at, back)
			v, size := z.book.match(n, back)
			w, at = w.put(out, v, size), at+n
			continue
		}
		c := z.book.symbols[byte(word)]
		w, at = w.put(out, uint64(c.bits), uint(c.n)), at+1
	}
	for _, b := range text[at:] {
		c := z.book.symbols[b]
		w = w.put(out, uint64(c.bits), uint(c.n))
	}
	return w
}

func load(text []byte, at int) uint64 { return binary.LittleEndian.Uint64(text[at : at+8]) }

// number returns the codes of the characters from '.' to '9' with which a word begins, and how many there are.
func number(word uint64) (codes uint64, n uint) {
	const ones = 0x0101_0101_0101_0101
	v := word - '.'*ones
	size := uint(bits.TrailingZeros64((v|word|(word+(0x7f-'9')*ones))&(0x80*ones))) &^ 7
	v &= 1<<size - 1
	v = (v | v>>4) & 0x00ff_00ff_00ff_00ff
	v = (v | v>>8) & 0x0000_ffff_0000_ffff
	v = (v | v>>16) & 0xffff_ffff
	// A code's first bit is its highest.
	v = v&0x5555_5555<<1 | v>>1&0x5555_5555
	return v&0x3333_3333<<2 | v>>2&0x3333_3333, size / 8
}

// find returns how far back there are 16 or else 8 bytes like those at a place, which begin with word, or 0.
func (z *Zipper) find(text []byte, at int, word uint64) int {
	const spread = 0x9e37_79b9_7f4a_7c15
	next, reach := load(text, at+8), uint(min(at, window))
	long, short := &z.long[(word*spread+next)*spread>>(64-tableBits)], &z.short[word*spread>>(64-tableBits)]
	far, near := int(uint16(at)-*long), int(uint16(at)-*short)
	*long, *short = uint16(at), uint16(at)
	switch {
	case uint(far-1) < reach && load(text, at-far) == word && load(text, at-far+8) == next:
		return far
	case uint(near-1) < reach && load(text, at-near) == word:
		return near
	}
	return 0
}

// matchLength returns how many bytes from a place on repeat those that are back bytes earlier. Eight are known to.
func matchLength(text []byte, at, back int) int {
	n := 8
	for most := min(maxMatch, len(text)-at-8); n < most; n += 8 {
		if diff := load(text, at+n) ^ load(text, at+n-back); diff != 0 {
			n += bits.TrailingZeros64(diff) / 8
			break
		}
	}
	return min(n, maxMatch)
}

// match returns the bits that say to repeat n bytes from back bytes earlier.
func (b *book) match(n, back int) (v uint64, size uint) {
	over := uint(back - 1)
	extra := uint(bits.Len(over|3)-2) & 15
	l, d := b.lengths[n], b.distances[(2*extra+over>>extra)&31]
	return uint64(l.bits) | (uint64(d.bits)|uint64(over&(1<<extra-1))<<(d.n&63))<<(l.n&63), uint(l.n+d.n) + extra
}
