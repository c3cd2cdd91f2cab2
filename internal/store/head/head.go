// Package head holds the samples that are not yet in a file.
//
// A series' in-order floats go to its Buffer, a chain of 64-byte chunks at about four bytes a sample. The chain is read
// from its newest end, so the last minute costs the same however long it is. Native histograms and out-of-order
// samples go to an Extra. Nothing here locks: callers keep writers apart from readers.
package head

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/store/block"
)

// A chunk is one cache line: an eight-byte header, then records. A record says how to get from a sample to the one
// before it: the bytes for the value, the bytes for the time, and last a tag that gives both lengths.
type chunk [64]byte

const (
	// The header.
	usedAt     = 0 // bytes of records
	placesAt   = 1 // the decimal places to try for the next value
	linkShift  = 16
	headerSize = 8

	// The tag. The value takes 0 to 6 bytes, or 8 if its length is 7. The time takes 0, 1, 2 or 8 bytes.
	valueLenShift = 0 // 3 bits
	placesShift   = 3 // 3 bits: the value is a difference of decimals with this many places, or xorPlaces
	timeLenShift  = 6 // 2 bits: the time is the change in the interval
	xorPlaces     = 7
	unchangedTag  = xorPlaces << placesShift

	pageLen = 64
)

// scales is a constant: ten to the power of each number of places.
var scales = [8]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}

func valueLen(tag byte) uint { return uint(tag&7) + (uint(tag&7)+1)>>3 }
func timeLen(tag byte) uint  { return 0x8210 >> (4 * (tag >> timeLenShift)) & 15 }

// Buffer is the newest end of one series' chain. It has no pointers, and the zero value is empty.
type Buffer struct {
	t, interval int64 // of the newest sample
	v           float64
	open        chunk
}

// Used returns the bytes of records in the open chunk.
func (b *Buffer) Used() byte { return b.open[usedAt] }

// Last returns the sample that was appended last, even if it has been cut since. It cannot tell one at time 0 from none.
func (b *Buffer) Last() (t int64, v float64, ok bool) { return b.t, b.v, b.t != 0 }

// Arena holds the full chunks of a shard's buffers. Chunks are numbered from 1 and never change, so a copy of an Arena
// is a snapshot that may be read while the original grows. The zero value is empty.
type Arena struct {
	pages      []*[pageLen]chunk // pages[0] holds chunk number cut
	cut, last  uint64            // the chunks in (cut, last] are alive
	mint, next bound             // of all that is alive, and of what came after the last Snapshot
}

// bound is a time that no sample precedes, stored so that zero is math.MaxInt64.
type bound int64

func (b bound) time() int64    { return int64(b) ^ math.MaxInt64 }
func (b *bound) admit(t int64) { *b = bound(min(b.time(), t) ^ math.MaxInt64) }

func zigzag(x int64) uint64   { return uint64(x<<1 ^ x>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// scaled returns v as a whole number of 1/scale, if that is exact.
func scaled(v, scale float64) (int64, bool) {
	x := math.RoundToEven(v * scale)
	n := int64(x)
	return n, math.Abs(x) < 1<<50 && math.Float64bits(float64(n)/scale) == math.Float64bits(v)
}

// valueStep returns what turns v back into the buffer's newest value. A series whose values do not fit its number of
// places tries the next number with its next sample, so it settles on one that fits at a constant cost.
func (b *Buffer) valueStep(v float64) (step uint64, places byte) {
	if step = math.Float64bits(v) ^ math.Float64bits(b.v); step == 0 {
		return 0, xorPlaces
	}
	places = b.open[placesAt]
	scale := scales[places&7]
	if n, ok := scaled(v, scale); ok {
		if prev, ok := scaled(b.v, scale); ok {
			return zigzag(n - prev), places
		}
	} else {
		b.open[placesAt] = (places + 1) % xorPlaces
	}
	return step, xorPlaces
}

// Append adds a sample that is later than the others in b, and returns the bytes that it takes.
func (a *Arena) Append(b *Buffer, t int64, v float64) int {
	step, places := b.valueStep(v)
	interval := t - b.t
	change := zigzag(interval - b.interval)
	tag := byte(min((bits.Len64(step)+7)>>3, 7))<<valueLenShift | places<<placesShift |
		byte(min((bits.Len64(change)+7)>>3, 3))<<timeLenShift
	b.t, b.interval, b.v = t, interval, v
	a.next.admit(t)

	vn, tn := valueLen(tag), timeLen(tag)
	size := vn + tn + 1
	if headerSize+uint(b.open[usedAt])+size > uint(len(b.open)) {
		a.Seal(b)
	}
	at := headerSize + uint(b.open[usedAt])
	b.open.put(at, step, vn)
	b.open.put(at+vn, change, tn)
	b.open[(at+vn+tn)&63] = tag
	b.open[usedAt] += byte(size)
	return int(size)
}

// put writes the low n bytes of x at offset at. It may overwrite what follows them.
func (c *chunk) put(at uint, x uint64, n uint) {
	if at <= uint(len(c))-8 {
		binary.LittleEndian.PutUint64(c[at:], x)
		return
	}
	for i := range n {
		c[(at+i)&63] = byte(x >> (8 * i))
	}
}

// before returns the n bytes that end at offset end. The header keeps the load inside the chunk.
func (c *chunk) before(end, n uint) uint64 {
	return binary.LittleEndian.Uint64(c[end-8:end]) >> (64 - 8*n)
}

// Seal moves b's open chunk into the arena.
func (a *Arena) Seal(b *Buffer) {
	if b.open[usedAt] == 0 {
		return
	}
	a.last++
	if int(a.last/pageLen-a.cut/pageLen) >= len(a.pages) {
		if len(a.pages) == 0 && a.last%pageLen == 0 {
			a.pages = append(a.pages, nil) // stands for the page of chunk number cut
		}
		a.pages = append(a.pages, new([pageLen]chunk))
	}
	*a.chunk(a.last) = b.open
	binary.LittleEndian.PutUint64(b.open[:], a.last<<linkShift|uint64(b.open[placesAt])<<(8*placesAt))
}

func (a *Arena) chunk(number uint64) *chunk {
	return &a.pages[number/pageLen-a.cut/pageLen][number%pageLen]
}

// Snapshot returns the arena as it is now. Seal every buffer first.
func (a *Arena) Snapshot() Arena {
	a.mint.admit(a.next.time())
	a.next = 0
	return *a
}

// Cut forgets the samples of the latest snapshot.
func (a *Arena) Cut(snapshot *Arena) {
	if a.last == snapshot.last {
		a.pages = nil
	} else {
		a.pages = slices.Clone(a.pages[snapshot.last/pageLen-a.cut/pageLen:])
	}
	a.cut, a.mint = snapshot.last, 0
}

// Load puts b's samples in [mint, maxt] into dst, which must be empty. It returns a time from which on b holds all
// that was ever appended to it, or math.MaxInt64. It looks no further back than mint for that.
func (a *Arena) Load(b *Buffer, mint, maxt int64, dst *block.Samples) (from int64) {
	from = math.MaxInt64
	if maxt < min(a.mint.time(), a.next.time()) {
		return from
	}
	ts, vs := dst.T, dst.V
	t, interval, v := b.t, b.interval, b.v
	// While records have the same places, n is v as an integer, which keeps the division out of the dependency chain.
	// decimalTags has a bit for each tag that keeps it so. An unchanged value does, so a slow counter takes one branch.
	n, scale, decimalTags := int64(0), 1.0, uint64(0)
	for c, end := &b.open, headerSize+uint(b.open[usedAt]); ; {
		if end == headerSize {
			link := c.link()
			if link <= a.cut {
				break
			}
			c = a.chunk(link)
			end = headerSize + uint(c[usedAt])
		}
		if from = t; t <= maxt && t >= mint {
			ts, vs = append(ts, t), append(vs, v)
		}
		if t <= mint {
			break
		}
		tag := c[(end-1)&63]
		tn, vn := timeLen(tag), valueLen(tag)
		t, interval = t-interval, interval-unzigzag(c.before(end-1, tn))
		switch step, p := c.before(end-1-tn, vn), tag>>placesShift&7; {
		case decimalTags>>(tag&63)&1 != 0:
			n -= unzigzag(step)
			v = float64(n) / scale
		case p != xorPlaces:
			scale, decimalTags = scales[p], 0xff<<(p<<placesShift&63)|1<<unchangedTag
			n = int64(math.RoundToEven(v*scale)) - unzigzag(step)
			v = float64(n) / scale
		default:
			decimalTags, v = 0, math.Float64frombits(math.Float64bits(v)^step)
		}
		end -= 1 + tn + vn
	}
	slices.Reverse(ts)
	slices.Reverse(vs)
	dst.T, dst.V = ts, vs
	return from
}
