package block

import (
	"math"
	"slices"
	"unsafe"
)

// Counts is a list of whole numbers that never fall and are near each other, as most counters are for hours. It is
// filled in about a third of the time that floats take, since one machine word unpacks two numbers. The zero value is ready.
type Counts struct {
	// Numbers holds each one's distance from the first block's first, times groupLen, plus a fraction that means nothing.
	Numbers []Count

	room         []Count // Numbers, with groupLen more at each end
	origin, last int64
	begun        bool
}

// Count is one of Counts.Numbers.
type Count uint32

// Since returns how far c is above an earlier number.
func (c Count) Since(earlier Count) int64 { return int64((c | (groupLen - 1) - earlier) >> groupShift) }

// Value returns what one of the numbers stands for.
func (c *Counts) Value(x Count) float64 { return float64(c.origin + int64(x>>groupShift)) }

// Reset makes room for n numbers, which must then be added in order.
func (c *Counts) Reset(n int) {
	c.room = slices.Grow(c.room[:0], n+2*groupLen)[:n+2*groupLen]
	c.Numbers, c.begun = c.room[groupLen:][:n], false
}

// admit reports whether numbers that rise from first to last can follow those so far.
func (c *Counts) admit(first, last int64) bool {
	if !c.begun {
		c.origin, c.last, c.begun = first, first, true
	}
	ok := c.last <= first && first <= last && uint64(last-c.origin) <= math.MaxUint32>>groupShift
	c.last = last
	return ok
}

// Add puts values at an index, and reports whether they are such numbers.
func (c *Counts) Add(at int32, vs []float64) bool {
	const limit = 1 << 62 // beyond which converting may give anything
	if !(vs[0] > -limit && vs[len(vs)-1] < limit) || !c.admit(int64(vs[0]), int64(vs[len(vs)-1])) {
		return false
	}
	out, origin, before := c.Numbers[at:][:len(vs)], c.origin, int64(vs[0])
	for i, v := range vs {
		x := int64(v)
		if math.Float64bits(float64(x)) != math.Float64bits(v) || x < before {
			return false
		}
		out[i], before = Count(x-origin)<<groupShift, x
	}
	return true
}

// Counts reports whether v has whole numbers that never fall, in a form that ReadCounts takes.
func (v *Body) Counts() bool {
	return v.kind == 0 && v.flags&(flagDirect|flagRises) == flagDirect|flagRises
}

// ReadCounts adds the values of v at their place, but for a stale marker at its end. It reports whether they can follow
// those in c.
func (d *Decoder) ReadCounts(c *Counts, file []byte, v *Body, p Place) (bool, error) {
	n := v.values()
	from, to := int(p.From-p.Start), min(int(p.To-p.Start), n)
	if from >= to {
		return true, nil
	}
	column := &d.direct
	if !v.check(file) || !column.open(file[v.at:v.end], n, to) {
		return false, ErrCorrupt
	}
	if column.factor == 0 {
		ok := c.admit(column.origin, column.origin)
		fill(c.Numbers[p.From:][:to-from], Count(column.origin-c.origin)<<groupShift)
		return ok, nil
	}
	// A group is unpacked whole, so what comes before the place must be no less than the origin too.
	if from &^= groupLen - 1; !c.admit(column.at(uint(from)), column.at(uint(to-1))) {
		return false, nil
	}
	for ; from < to; from += groupLen {
		g, out := &column.groups[uint(from)/groupLen%uint(len(column.groups))], (*[groupLen]Count)(c.room[groupLen+int(p.Start)+from:])
		if g.width <= maxPaired && column.factor == 1 {
			g.unpackPairs(out, column.data, c.origin)
			continue
		}
		for i := range min(groupLen, to-from) {
			out[i] = Count(column.at(uint(from+i))-c.origin) << groupShift
		}
	}
	return true, nil
}

func fill[T any](out []T, x T) {
	const few = 16
	for i := range out[:min(len(out), few)] {
		out[i] = x
	}
	for done := few; done < len(out); done *= 2 {
		copy(out[done:], out[:done])
	}
}

// maxPaired is the widest number of which half a word holds four.
const maxPaired = 8

// unpackPairs unpacks a group with an even number in the low half of each word, and the next in the high half. A sum is
// right in both halves once it is complete, whatever its terms have borrowed from the high half.
func (g *lineOf) unpackPairs(out *[groupLen]Count, src source, origin int64) {
	const both = 1<<32 + 1
	width := g.width & 15
	line, rise := uint64(g.base-origin)*(groupLen*both)+uint64(g.rise)<<32, uint64(g.rise)*(2*both)
	pairs(unsafe.Pointer(out), unsafe.Add(src.start, g.at/8), width, line, rise, g.mask*(groupLen*both), 1<<(4*width)-1, groupLen<<(32-width))
}

// pairs is a function of its own so that all it needs stays in registers. four masks as many numbers, and up takes the second
// of those to the high half.
func pairs(out, in unsafe.Pointer, width uint, line, rise, mask, four, up uint64) {
	two := 2 * width & 31
	for i := uintptr(0); i < 4*groupLen; i += 32 {
		o, word := (*[4]uint64)(unsafe.Add(out, i)), source{in}.bytes(0)
		x := word & four
		x = x<<groupShift | x*up
		o[0] = x&mask + line
		line += rise
		o[1] = x>>two&mask + line
		line += rise
		x = word >> two >> two & four
		x = x<<groupShift | x*up
		o[2] = x&mask + line
		line += rise
		o[3] = x>>two&mask + line
		line += rise
		in = unsafe.Add(in, two>>1)
	}
}
