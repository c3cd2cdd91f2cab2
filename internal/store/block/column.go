package block

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	// MaxSamples is the most that a block or a column holds.
	MaxSamples = 256
	// groupLen numbers share a base and a width, so an outlier widens only its own group.
	groupLen = 32
	// maxPacked is the widest number that one eight-byte load holds at any bit offset. Wider ones take 64 bits.
	maxPacked = 56
)

// Column receives a decoded column of integers.
type Column [MaxSamples]int64

// How a column predicts each number. The groups hold what is left over.
const (
	modeExact = iota // on a line, with no groups: constants, and times without jitter
	modeLine         // near a line: gauges (slope 0), and times with jitter
	modeDelta        // near the number before: counters, and gauges that wander

	modeScaled = 4 // flag: the differences from the first number have a common factor
)

// AppendColumn appends 1 to MaxSamples integers, but for the first, which the caller must store. All arithmetic
// wraps, so any integers come back.
func AppendColumn(dst []byte, xs []int64) []byte {
	var plain, line, delta Column
	n, factor := len(xs), commonFactor(xs)
	for i, x := range xs {
		plain[i] = x - xs[0]
	}
	if factor > 1 {
		for i := range n {
			plain[i] /= factor
		}
	}
	slope, off := int64(math.Round(float64(plain[n-1])/float64(max(n-1, 1)))), int64(0)
	for i := 1; i < n; i++ {
		line[i], delta[i] = plain[i]-int64(i)*slope, plain[i]-plain[i-1]
		off |= line[i]
	}
	if off == 0 {
		return binary.AppendVarint(append(dst, modeExact), slope*factor)
	}
	delta[0] = delta[1] // so that the unused first place does not widen its group

	mode, rest, cost := byte(modeLine), line[:n], packedBits(line[:n])
	if c := packedBits(plain[:n]); c <= cost {
		rest, cost, slope = plain[:n], c, 0
	}
	if packedBits(delta[:n]) < cost {
		mode, rest, slope = modeDelta, delta[:n], delta[0]
	}
	if factor > 1 {
		dst = binary.AppendVarint(append(dst, mode|modeScaled), factor)
	} else {
		dst = append(dst, mode)
	}
	return appendGroups(binary.AppendVarint(dst, slope), rest)
}

func commonFactor(xs []int64) int64 {
	var g uint64
	for _, x := range xs {
		for d := uint64(abs(x - xs[0])); d != 0; {
			if g == 0 {
				g = d
				break
			}
			if d %= g; d != 0 {
				g, d = d, g
			}
		}
		if g == 1 {
			break
		}
	}
	return max(int64(g), 1)
}

func abs(x int64) int64 { return max(x, -x) }

// frame returns the base and the width in bits of a group.
func frame(group []int64) (base int64, width uint) {
	base, top := group[0], group[0]
	for _, x := range group {
		base, top = min(base, x), max(top, x)
	}
	if width = uint(bits.Len64(uint64(top - base))); width > maxPacked {
		width = 64
	}
	return base, width
}

func packedBits(xs []int64) (total int) {
	var prev int64
	for i := 0; i < len(xs); i += groupLen {
		group := xs[i:min(i+groupLen, len(xs))]
		base, width := frame(group)
		total += int(width)*len(group) + bits.Len64(uint64(abs(base-prev)))
		prev = base
	}
	return total
}

func appendGroups(dst []byte, xs []int64) []byte {
	var prev int64
	for i := 0; i < len(xs); i += groupLen {
		group := xs[i:min(i+groupLen, len(xs))]
		base, width := frame(group)
		dst = binary.AppendVarint(append(dst, byte(width)), base-prev)
		prev = base
		var word uint64
		var held uint
		for _, x := range group {
			u := uint64(x - base)
			word |= u << (held & 63)
			if held += width; held >= 64 {
				dst = binary.LittleEndian.AppendUint64(dst, word)
				held -= 64
				word = u >> (width - held)
			}
		}
		dst = binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+int(held+7)/8]
	}
	return dst
}

// Read decodes a column of n integers that starts with first.
func (c *Column) Read(src *Input, first int64, n int) {
	mode, factor, origin := src.Byte(), int64(1), first
	if mode&modeScaled != 0 {
		factor, origin = src.Varint(), 0
	}
	slope := src.Varint()
	switch mode &^ modeScaled {
	case modeExact:
		for i := range c[:n] {
			c[i] = origin
			origin += slope
		}
	case modeLine:
		c.readGroups(src, n, origin, slope, false)
	case modeDelta:
		c.readGroups(src, n, origin-slope, 0, true)
	default:
		src.Fail()
	}
	if mode&modeScaled != 0 {
		for i, x := range c[:n] {
			c[i] = first + x*factor
		}
	}
}

func (c *Column) readGroups(src *Input, n int, at, slope int64, delta bool) {
	var base int64
	for i := 0; i < n; i += groupLen {
		width := uint(src.Byte())
		base += src.Varint()
		packed, out := src.rest, (*[groupLen]int64)(c[i:])
		src.Take((min(groupLen, n-i)*int(width) + 7) / 8)
		if src.failed || width > maxPacked && width != 64 {
			src.Fail()
			return
		}
		// The loops below always decode a whole group, by loads that may reach past its end.
		if len(packed) < groupLen*int(width)/8+8 {
			var padded [groupLen*8 + 8]byte
			copy(padded[:], packed)
			packed = padded[:]
		}
		if delta {
			unpackDeltas(out, packed, width, at, base)
			at = out[groupLen-1]
		} else {
			unpackLine(out, packed, width, at+base, slope)
			at += groupLen * slope
		}
	}
}
