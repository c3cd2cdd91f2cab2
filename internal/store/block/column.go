package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// A column is up to 256 integers: timestamps, or values that have been scaled to integers. Each integer is predicted, from a line
// or from the integer before, and only the residual is stored. Residuals are bit-packed in groups of 32, each with its own base
// and width.
//
// For example, the times 0, 15003, 30000 and 45001 lie near a line of slope 15000. Their residuals 0, 3, 0 and 1 take 2 bits
// each.

const (
	// MaxSamples is the most that a block or a column holds.
	MaxSamples = 256
	// groupLen numbers share a base and a width, so an outlier widens only its own group.
	groupLen = 32
	// maxPacked is the widest number that one eight-byte load holds at any bit offset. Wider ones take 64 bits.
	maxPacked = 56
	// sparseFlag is set in the width byte of a sparse group.
	sparseFlag = 0x80
	// sameBaseFlag is set there if the base is that of the group before, and fullWidth stands for 64 bits.
	sameBaseFlag, fullWidth = 0x40, 0x3f
)

// Column receives a decoded column of integers.
type Column [MaxSamples]int64

// How a column predicts each number. The groups hold what is left over.
const (
	modeExact = iota // on a line, with no groups: constants, and times without jitter
	modeLine         // near a line: gauges (slope 0), and times with jitter
	modeDelta        // near the number before: counters, and gauges that wander
	modeCoded        // see coded.go

	modeScaled = 4 // flag: the differences from the first number have a common factor
)

// packer is the scratch for packing columns. Clearing it for each would cost a short column as much as packing does.
type packer struct {
	// Dense makes what is packed smaller, and slower to read.
	Dense bool

	plain, line, delta candidate
	codings            *[2]coding
	coded              []byte
}

// candidate is what is left of a column after one way to predict it.
type candidate struct {
	rest   Column
	frames [MaxSamples / groupLen]frame
}

// appendColumn appends 1 to MaxSamples integers, but for the first, which the caller must store. All arithmetic
// wraps, so any integers come back.
func (p *packer) appendColumn(dst []byte, xs []int64) []byte {
	n, factor := len(xs), CommonFactor(xs)
	plain, line, delta := p.plain.rest[:n], p.line.rest[:n], p.delta.rest[:n]
	for i, x := range xs {
		plain[i] = x - xs[0]
	}
	if factor > 1 {
		for i := range plain {
			plain[i] /= factor
		}
	}
	slope := int64(math.Round(float64(plain[n-1]) / float64(max(n-1, 1))))
	var off, prev, onLine int64
	for i, x := range plain {
		line[i], delta[i] = x-onLine, x-prev
		off, prev, onLine = off|(x-onLine), x, onLine+slope
	}
	if off == 0 {
		return binary.AppendVarint(append(dst, modeExact), slope*factor)
	}
	delta[0] = delta[1] // so that the unused first place does not widen its group

	// Differences suit most columns, so they go first and the others give up early. A line is quicker to read, and wins a tie.
	mode, best, cost, lineSlope := byte(modeDelta), &p.delta, p.delta.measure(n, math.MaxInt), slope
	slope = delta[0]
	if c := p.line.measure(n, cost); c <= cost {
		mode, best, cost, slope = modeLine, &p.line, c, lineSlope
	}
	if lineSlope != 0 {
		if c := p.plain.measure(n, cost); c <= cost {
			mode, best, cost, slope = modeLine, &p.plain, c, 0
		}
	}
	if p.Dense {
		const groupHeader = 12
		if coded, ok := p.appendCoded(appendMode(dst, modeCoded, factor), plain, cost+groupHeader*n/groupLen); ok {
			return coded
		}
	}
	return best.appendGroups(binary.AppendVarint(appendMode(dst, mode, factor), slope), n)
}

func appendMode(dst []byte, mode byte, factor int64) []byte {
	if factor > 1 {
		return binary.AppendVarint(append(dst, mode|modeScaled), factor)
	}
	return append(dst, mode)
}

// appendTimes is appendColumn, but first tries what suits nearly all scrapes: a round interval, and some a little late.
func (p *packer) appendTimes(dst []byte, ts []int64) []byte {
	const round, usualJitter = 10, 1 << 8
	n := len(ts)
	slope := (ts[n-1] - ts[0] + int64(n-1)*round/2) / int64(max(n-1, 1)*round) * round
	var off, far uint64
	line, onLine := p.line.rest[:n], ts[0]
	for i, t := range ts {
		line[i], off, far = t-onLine, off|uint64(t-onLine), far|uint64(t-onLine+usualJitter)
		onLine += slope
	}
	switch {
	case off == 0:
		return binary.AppendVarint(append(dst, modeExact), slope)
	case far >= 2*usualJitter:
		return p.appendColumn(dst, ts)
	}
	p.line.measure(n, math.MaxInt)
	return p.line.appendGroups(binary.AppendVarint(append(dst, modeLine), slope), n)
}

// CommonFactor returns the greatest number that divides every difference between the integers, or 1 if they are all equal.
func CommonFactor(xs []int64) int64 {
	var g uint64
	for _, x := range xs {
		for d := uint64(abs(x - xs[0])); d != 0; {
			if g == 0 {
				g = d
				break
			}
			d %= g
			if d != 0 {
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

// frame is how a group is stored: each number as width bits above base. A sparse group leaves out those that equal
// base, and has a bitmap of the others. That suits scrapes that are mostly on time, and counters that seldom move.
type frame struct {
	base   int64
	width  uint
	sparse bool
	bits   int
}

func frameOf(group []int64) frame {
	base, top, rest := group[0], group[0], group
	for ; len(rest) >= 4; rest = rest[4:] {
		a, b, c, d := rest[0], rest[1], rest[2], rest[3]
		base, top = min(base, min(min(a, b), min(c, d))), max(top, max(max(a, b), max(c, d)))
	}
	for _, x := range rest {
		base, top = min(base, x), max(top, x)
	}
	f := frame{base: base, width: uint(bits.Len64(uint64(top - base)))}
	if f.width > maxPacked {
		f.width = 64
	}
	// A sparse group is slower to read, so it must save a few bytes.
	const overhead = groupLen + 24
	f.bits = int(f.width) * len(group)
	if f.bits > overhead {
		var others uint64
		for rest = group; len(rest) >= 4; rest = rest[4:] {
			others += nonZero(rest[0]-base) + nonZero(rest[1]-base) + (nonZero(rest[2]-base) + nonZero(rest[3]-base))
		}
		for _, x := range rest {
			others += nonZero(x - base)
		}
		if size := overhead + int(f.width)*int(others); size < f.bits {
			f.sparse = true
			f.bits = size
		}
	}
	return f
}

// nonZero is 1 or 0, without a branch, which scrape jitter would make unpredictable.
func nonZero(x int64) uint64 { return uint64(x|-x) >> 63 }

// measure frames the first n numbers and returns about their size in bits. It gives up once that is over limit.
func (c *candidate) measure(n, limit int) (total int) {
	var prev int64
	for i := 0; i < n && total <= limit; i += groupLen {
		f := frameOf(c.rest[i:min(i+groupLen, n)])
		c.frames[i/groupLen] = f
		total, prev = total+f.bits+bits.Len64(uint64(abs(f.base-prev))), f.base
	}
	return total
}

// appendGroups appends the n numbers that measure has framed, and overwrites them.
func (c *candidate) appendGroups(dst []byte, n int) []byte {
	var prev int64
	for i := 0; i < n; i += groupLen {
		group, f := c.rest[i:min(i+groupLen, n)], c.frames[i/groupLen]
		head := len(dst)
		dst = append(dst, byte(min(f.width, fullWidth))|sameBaseFlag)
		if f.base != prev {
			dst[head] &^= sameBaseFlag
			dst = binary.AppendVarint(dst, f.base-prev)
		}
		if f.sparse {
			var bitmap, kept uint64
			for j, x := range group {
				bit := nonZero(x - f.base)
				group[kept] = x
				bitmap, kept = bitmap|bit<<(j&63), kept+bit
			}
			dst[head] |= sparseFlag
			dst, group = binary.LittleEndian.AppendUint32(dst, uint32(bitmap)), group[:kept]
		}
		dst, prev = appendPacked(dst, group, f), f.base
	}
	return dst
}

func appendPacked(dst []byte, group []int64, f frame) []byte {
	var word uint64
	var held uint
	for _, x := range group {
		u := uint64(x - f.base)
		word |= u << (held & 63)
		held += f.width
		if held >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			held -= 64
			word = u >> (f.width - held)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+int(held+7)/8]
}

// read decodes a column of n integers that starts with first. It may leave out those that are not in c[from:to].
func (c *Column) read(src *Input, first int64, n, from, to int) {
	if !scaledColumn(src) {
		readUnscaled((*[MaxSamples]int64)(c), src, src.Byte(), first, n, from, to)
		return
	}
	mode, factor := src.Byte()&^modeScaled, src.Varint()
	readUnscaled((*[MaxSamples]int64)(c), src, mode, 0, n, from, to)
	for i := from; i < to; i++ {
		c[i] = first + c[i]*factor
	}
}

// readAsFloats is read, but converts each integer as it is unpacked.
func readAsFloats(out *[MaxSamples]float64, src *Input, first int64, n, from, to int) {
	if !scaledColumn(src) {
		readUnscaled(out, src, src.Byte(), first, n, from, to)
		return
	}
	var ints Column
	ints.read(src, first, n, from, to)
	for i := from; i < to; i++ {
		out[i] = float64(ints[i])
	}
}

func scaledColumn(src *Input) bool { return src.Len() > 0 && src.rest[0]&modeScaled != 0 }

func readUnscaled[N number](c *[MaxSamples]N, src *Input, mode byte, origin int64, n, from, to int) {
	switch slope := src.Varint(); mode {
	case modeExact:
		for i := from &^ (groupLen - 1); i < to; i += groupLen {
			fillLine((*[groupLen]N)(c[i:]), origin+int64(i)*slope, slope)
		}
	case modeLine:
		readGroups(c, src, n, from, to, origin, slope, false)
	case modeDelta:
		readGroups(c, src, n, 0, to, origin-slope, 0, true)
	case modeCoded:
		readCoded(c, src, origin, slope, to)
	default:
		src.Fail()
	}
}

func readGroups[N number](c *[MaxSamples]N, src *Input, n, from, to int, origin, slope int64, delta bool) {
	var base int64
	for i, rest := 0, src.rest; i < n; i += groupLen {
		if len(rest) == 0 {
			src.Fail()
			return
		}
		head, step, w := rest[0], int64(0), 0
		if head&sameBaseFlag == 0 {
			step, w = binary.Varint(rest[1:])
			if w <= 0 {
				src.Fail()
				return
			}
		}
		width, packed, count, bitmap := uint(head&fullWidth), rest[1+w:], min(groupLen, n-i), uint32(0)
		if width == fullWidth {
			width = 64
		}
		if head&sparseFlag != 0 && len(packed) >= 4 {
			bitmap = binary.LittleEndian.Uint32(packed)
			packed, count = packed[4:], bits.OnesCount32(bitmap)
		}
		size := (count*int(width) + 7) / 8
		if size > len(packed) || (width > maxPacked && width != 64) {
			src.Fail()
			return
		}
		base, rest = base+step, packed[size:]
		if i+groupLen >= n {
			src.rest = rest
		}
		if i >= to || i+groupLen <= from {
			continue
		}
		// What lies past the column only fills unused places. A variable of its own keeps padded off the heap.
		data := packed[:cap(packed)]
		if len(data) < reach(width) {
			var padded [groupLen*8 + 8]byte
			copy(padded[:], data)
			data = padded[:]
		}
		out, at := (*[groupLen]N)(c[i:]), origin+int64(i)*slope+base
		switch {
		case delta && bitmap != 0:
			origin = unpackSparseDeltas(out, data, width, bitmap, origin, base)
		case delta:
			origin = unpackDeltas(out, data, width, origin, base)
		case lane.Vector && spreads && width <= maxSpreadWidth && isInteger[N]():
			spreadLine(unsafe.Pointer(out), &data[0], width, bitmap, at, slope)
		case bitmap != 0:
			unpackSparseLine(out, data, width, bitmap, at, slope)
		default:
			unpackLine(out, data, width, at, slope)
		}
	}
}
