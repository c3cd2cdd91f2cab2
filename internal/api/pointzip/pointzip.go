// Package pointzip writes gzip for the JSON of query results, several times faster than a general compressor and smaller.
//
// Most of such a text is times that an earlier series had too, and values. A value often ends as an earlier one did, since
// rates are whole numbers over much the same time. So it looks for a match only to either side of a quotation mark, and codes
// eight digits at a time. It fits its Huffman code to a sample of a long text. Any bytes give a valid stream, though other
// kinds of text compress badly, and can nearly double.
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
	lookAhead = 48

	// A code is fitted to sampleBytes of text. The first sample follows as many, in which there is little to match, and each
	// later one refitBytes.
	sampleBytes, refitBytes = 12 << 10, 512 << 10

	// Sums and ratios of rates hardly ever end alike. While no ending matches, only the first searchedValues of each searchCycle are tried.
	searchedValues, searchCycle = 32, 128

	spread = 0x9e37_79b9_7f4a_7c15
	ones   = 0x0101_0101_0101_0101
)

// A Stream is the header and trailer of a gzip stream, between which a Zipper's parts stand. The zero value is ready.
type Stream struct {
	begun     bool
	crc, size uint32
}

// Begin appends the header, unless it has before.
func (s *Stream) Begin(out []byte) []byte {
	if s.begun {
		return out
	}
	s.begun = true
	return append(out, "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"...)
}

// Add must be given the text of each part, in order.
func (s *Stream) Add(text []byte) {
	s.crc, s.size = crc32.Update(s.crc, crc32.IEEETable, text), s.size+uint32(len(text))
}

// End appends an empty last block and the trailer.
func (s *Stream) End(out []byte) []byte {
	return binary.LittleEndian.AppendUint64(append(out, 0b011, 0), uint64(s.size)<<32|uint64(s.crc))
}

// Zipper compresses parts of a stream. It is not safe for concurrent use.
type Zipper struct {
	usual, fitted *book
	// Where 16 and 8 bytes from a quotation mark on, and before one, were last seen with each hash, modulo 65536. They are
	// only guesses, so they are never cleared.
	long, short, longEnd, shortEnd [1 << tableBits]uint16

	book      *book  // in use
	unsampled int    // the bytes before the next sample
	unmatched uint32 // the long values since the last one whose ending matched
	w         bitWriter
}

// New returns a Zipper. It is worth keeping for later streams.
func New() *Zipper {
	z := &Zipper{usual: usualBook(), fitted: new(book)}
	z.Reset()
	return z
}

// Reset forgets the code that z has fitted, before a text of another kind.
func (z *Zipper) Reset() {
	z.book = z.usual
	z.unsampled = sampleBytes
	z.unmatched = 0
}

// Append compresses a part into whole bytes that need no other part. So it should be 64 KiB or more, or all there is.
func (z *Zipper) Append(out, text []byte) []byte {
	if len(text) == 0 {
		return out
	}
	z.w = z.book.headEnd
	out = append(slices.Grow(out, len(text)*longestCode/8+3*len(z.book.head)), z.book.head[:z.w.at]...)
	z.w.at = len(out)
	out = out[:cap(out)]
	at := 0
	if len(text) >= z.unsampled+2*sampleBytes {
		var sample counts
		at = z.compressFast(out, text, 0, z.unsampled)
		at = z.compress(out, text, at, at+sampleBytes, &sample)
		z.w = z.w.putCode(out, z.book.symbols[endOfBlock])
		z.fitted.fit(&sample)
		z.book, z.w, z.unsampled = z.fitted, z.fitted.putHead(out, z.w), at+refitBytes
	}
	at, z.unsampled = z.compressFast(out, text, at, len(text)-lookAhead), max(z.unsampled-len(text), sampleBytes)
	w := z.w
	for _, b := range text[at:] {
		w = w.putCode(out, z.book.symbols[b])
	}
	// An empty stored block ends on a byte.
	w = w.putCode(out, z.book.symbols[endOfBlock]).put(out, 0, 3+7)
	return append(out[:w.at], 0, 0, 0xff, 0xff)
}

// compress codes text from one place until it has reached another, and returns where it stopped. It adds the symbols to
// sample, unless that is nil.
func (z *Zipper) compress(out, text []byte, at, until int, sample *counts) int {
	w, b := z.w, z.book
	for at < until {
		word := load(text, at)
		n := 0
		back := 0
		if byte(word) == '"' {
			back = z.find(text, at, word)
			if back > 0 {
				n = matchLength(text, at, back)
			}
		} else if run := leadingDigits(word); run > 0 {
			if run == 8 { // With no further branch, since values are of about 16 characters.
				second := leadingDigits(load(text, at+8))
				third := leadingDigits(load(text, at+16))
				run += second + third&-(second>>3)
				z.unmatched++
				if z.unmatched%searchCycle < searchedValues && text[at+run] == '"' {
					n, back = z.findEnding(text, at+run, run)
				}
			}
			sample.addLiterals(text[at : at+run-n])
			for end := at + run - n; at < end; at = min(at+8, end) {
				x := lowHalves(load(text, at), min(end-at, 8))
				p0, p1, p2, p3 := b.pairs[uint8(x)], b.pairs[uint8(x>>16)], b.pairs[uint8(x>>32)], b.pairs[uint8(x>>48)]
				first := p0 + p1
				w = w.put(out, uint64(p0.then(p1))|uint64(p2.then(p3))<<(first&63), uint(uint8(first+p2+p3)))
			}
			if n == 0 {
				continue
			}
		}
		if n == 0 {
			sample.addLiterals(text[at : at+1])
			w, at = w.putCode(out, b.symbols[byte(word)]), at+1
		}
		for n > 0 {
			sample.addMatch(n, back)
			v, size := b.match(n, back)
			w, at = w.put(out, v, size), at+n
			if n < maxMatch || at >= until || load(text, at) != load(text, at-back) {
				break
			}
			n = matchLength(text, at, back)
		}
	}
	z.w = w
	return at
}

func load(text []byte, at int) uint64 { return binary.LittleEndian.Uint64(text[at : at+8]) }

// leadingDigits returns with how many characters from '.' to '9' a word begins.
func leadingDigits(word uint64) int {
	return bits.TrailingZeros64((word-'.'*ones|word|(word+(0x7f-'9')*ones))&(0x80*ones)) >> 3
}

// lowHalves returns the first n characters of a word as indexes into a book's pairs, in every other byte.
func lowHalves(word uint64, n int) uint64 {
	keep := ^uint64(0) >> (uint(64-8*n) & 63)
	x := word&keep&(0x0f*ones) | (noDigit*ones)&^keep
	return x | x>>4
}

// find returns how far back there are 16 or else 8 bytes like those at a place, which begin with word, or 0.
func (z *Zipper) find(text []byte, at int, word uint64) int {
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

// findEnding returns how many of the run bytes before a place repeat an earlier value's last ones, and how far back those are.
// It returns 0 for fewer than eight.
func (z *Zipper) findEnding(text []byte, end, run int) (n, back int) {
	if end < 24 {
		return 0, 0
	}
	own := (*[24]byte)(text[end-24:])
	last := binary.LittleEndian.Uint64(own[16:])
	before := binary.LittleEndian.Uint64(own[8:])
	long, short := &z.longEnd[(last*spread+before)*spread>>(64-tableBits)], &z.shortEnd[last*spread>>(64-tableBits)]
	far, near, reach := int(uint16(end)-*long), int(uint16(end)-*short), uint(min(end-24, window))
	*long, *short = uint16(end), uint16(end)
	if uint(near-1) >= reach || load(text, end-8-near) != last {
		return 0, 0
	}
	z.unmatched = 0
	back = near
	if uint(far-1) < reach && load(text, end-8-far) == last {
		back = far
	}
	other := (*[24]byte)(text[end-24-back:])
	b := bits.LeadingZeros64(before^binary.LittleEndian.Uint64(other[8:])) >> 3
	c := bits.LeadingZeros64(binary.LittleEndian.Uint64(own[:])^binary.LittleEndian.Uint64(other[:])) >> 3
	return min(8+b+c&-(b>>3), run), back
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
