package block

import (
	"math"
	"slices"
	"unsafe"
)

// Counts is a list of decimals that never fall and are near each other, as most counters are for hours. It is filled in
// about half the time that floats take, since one machine word unpacks two numbers. The zero value is ready.
type Counts struct {
	// Numbers holds each one's distance from the first block's first, in units of its last place, times groupLen, plus a
	// fraction that means nothing. It is void while they are Flat.
	Numbers []Count

	capacity     []Count // Numbers, with groupLen more at each end
	origin, last int64
	places       byte
	begun        bool
}

// Count is one of Counts.Numbers.
type Count uint32

// Since returns how far c is above an earlier number.
func (c Count) Since(earlier Count) int64 { return int64((c | (groupLen - 1) - earlier) >> groupShift) }

// Whole reports whether the values have no decimal places, so that Since gives the differences between them.
func (c *Counts) Whole() bool { return c.places == 0 }

// Flat reports whether all the values are equal.
func (c *Counts) Flat() bool { return c.last == c.origin }

// Value returns value i.
func (c *Counts) Value(i int32) float64 {
	if c.Flat() {
		return toFloat(c.origin, c.places)
	}
	return toFloat(c.origin+int64(c.Numbers[i]>>groupShift), c.places)
}

// Pick puts the values at some ends in out. They must not be Flat.
func (c *Counts) Pick(out []float64, ends *Ends) {
	numbers, origin, scale := c.Numbers[:len(out)], c.origin, scales[c.places%kindBits]
	each := func(list []int32, back int32) {
		for _, index := range list {
			if at := uint(index - back); at < uint(len(out)) {
				out[at] = float64(origin+int64(numbers[at]>>groupShift)) / scale
			}
		}
	}
	each(ends.First, 0)
	if ends.Pairs {
		each(ends.End, 2)
	}
	each(ends.End, 1)
}

// Reset makes room for n numbers, which must then be added in order.
func (c *Counts) Reset(n int) {
	c.capacity = slices.Grow(c.capacity[:0], n+2*groupLen)[:n+2*groupLen]
	c.Numbers = c.capacity[groupLen:][:n]
	c.origin = 0
	c.last = 0
	c.places = 0
	c.begun = false
}

// begin reports whether numbers with so many places can go on from first.
func (c *Counts) begin(first int64, places byte) bool {
	if !c.begun {
		c.origin = first
		c.last = first
		c.places = places
		c.begun = true
	}
	return c.places == places && c.last <= first
}

// end reports whether the numbers from an index on can rise to last.
func (c *Counts) end(at int32, last int64) bool {
	if c.Flat() && last != c.origin {
		clear(c.Numbers[:at])
	}
	ok := c.last <= last && uint64(last-c.origin) <= math.MaxUint32>>groupShift
	c.last = last
	return ok
}

// Add puts values at an index, and reports whether they are such numbers.
func (c *Counts) Add(at int32, vs []float64) bool {
	const limit = 1 << 47 // up to which no two decimals are one float
	scale := scales[c.places%kindBits]
	if !(vs[0] >= 0 && vs[len(vs)-1]*scale < limit) || !c.begin(int64(vs[0]*scale+0.5), c.places) {
		return false
	}
	out, origin, before := c.Numbers[at:][:len(vs)], c.origin, c.last
	for i, v := range vs {
		x := int64(v*scale + 0.5)
		if x < before || math.Float64bits(toFloat(x, c.places)) != math.Float64bits(v) {
			return false
		}
		out[i], before = Count(x-origin)<<groupShift, x
	}
	return c.end(at, before)
}

// Counts reports whether v has decimals that never fall, in a form that ReadCounts takes.
func (v *Body) Counts() bool {
	return v.kind < kindBits && v.flags&(flagDirect|flagRises) == flagDirect|flagRises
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
	if !v.check(file) || !column.openTable(file[v.at:v.end], n) {
		return false, ErrCorrupt
	}
	if !c.begin(column.origin, v.kind) {
		return false, nil
	}
	last, ok := column.origin, true
	switch out := c.Numbers[p.From:][:to-from]; column.factor {
	case 0:
		if last != c.origin {
			fill(out, Count(last-c.origin)<<groupShift)
		}
	case 1:
		last, ok = column.unpackCounts(c.capacity[groupLen+int(p.Start)+from&^(groupLen-1):], uint(from), uint(to), c.origin)
	default:
		if !column.openGroups(to) {
			return false, ErrCorrupt
		}
		for i := range out {
			last = column.at(uint(from + i))
			out[i] = Count(last-c.origin) << groupShift
		}
	}
	if !ok {
		return false, ErrCorrupt
	}
	return c.end(p.From, last), nil
}

// unpackCounts unpacks the whole groups that hold the numbers [from, to) of a column with no factor, and returns the last of
// those numbers. It reports whether they lie within the column.
func (d *direct) unpackCounts(out []Count, from, to uint, origin int64) (last int64, ok bool) {
	g := lineOf{base: d.origin, rise: d.table.rise, at: d.table.size * 8}
	for first, entry := uint(0), uint(0); ; first, entry = first+groupLen, entry+d.table.stride {
		d.table.read(&g, d.data, entry)
		n := min(to-first, groupLen)
		if g.at+g.width*n > d.table.bits {
			return 0, false
		}
		if first+groupLen > from {
			o := (*[groupLen]Count)(out)
			if g.width <= maxPaired {
				line := uint64(g.base-origin)*(groupLen*bothHalves) + uint64(g.rise)<<32
				unpackPairs(o, unsafe.Add(d.data.start, g.at/8), g.width, line, uint64(g.rise)*(2*bothHalves), &pairings[g.width])
			} else {
				for i := range n {
					o[i%groupLen] = Count(g.number(d.data, i)-origin) << groupShift
				}
			}
			out = out[groupLen:]
		}
		if first+n == to {
			return g.number(d.data, n-1), true
		}
		g.base = g.base + g.rise
		g.at = g.at + g.width*groupLen
	}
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

const (
	// maxPaired is the widest number of which half a word holds four.
	maxPaired  = 8
	bothHalves = 1<<32 + 1
)

// pairing is what unpackPairs needs for one width.
type pairing struct {
	four uint64 // masks so many numbers
	up   uint64 // takes the second of them to the high half
	mask uint64 // of one number in each half
}

// pairings is a constant.
var pairings = func() (all [maxPaired + 1]pairing) {
	for width := range all {
		all[width] = pairing{1<<(4*width) - 1, groupLen << (32 - width), (1<<width - 1) * groupLen * bothHalves}
	}
	return all
}()

// unpackPairs unpacks a group with an even number in the low half of each word, and the next in the high half. A sum is
// right in both halves once it is complete, whatever its terms have borrowed from the high half.
func unpackPairs(out *[groupLen]Count, in unsafe.Pointer, width uint, line, rise uint64, p *pairing) {
	two := 2 * width & 31
	for i := 0; i < groupLen-7; i += 8 {
		o, word := (*[4]uint64)(unsafe.Pointer(&out[i])), source{in}.bytes(uint(i)*two>>4)
		x, y := word&p.four, word>>two>>two&p.four
		x, y = x<<groupShift|x*p.up, y<<groupShift|y*p.up
		o[0] = x&p.mask + line
		line += rise
		o[1] = x>>two&p.mask + line
		line += rise
		o[2] = y&p.mask + line
		line += rise
		o[3] = y>>two&p.mask + line
		line += rise
	}
}
