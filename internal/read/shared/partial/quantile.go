package partial

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	// QuantileBound is the error of a quantile that comes from a sketch: relative in value, and as a share of all ranks.
	QuantileBound = 0.01
	// maxExactValues is the most distinct values that a step keeps if its leaf allows a sketch.
	maxExactValues = 4096
	// fewValues are not worth sorting to find the repeated ones.
	fewValues = 32
)

// distribution is the values of one step of quantile. Merging loses nothing. Only settle makes a sketch.
type distribution struct {
	values []float64   // in any order
	knots  knots       // the repeated values, or a sketch
	census *bandCounts // in place of both, in the replies to one round of a Sieve
}

// spareDistributions have room for up to mostSpareValues. A read meets one for each shard, group and step, often of a few values.
var spareDistributions = sync.Pool{New: func() any { return new(distribution) }}

const mostSpareValues = 512

func (c *cells) addToDistributions(l *leaf.Leaf, o overlap, v span[float64]) {
	o = o.trim(v, 1)
	if o.n >= manySteps && o.isRun() && !l.Sketch {
		c.addRunToDistributions(o.dst, v.v[o.src-v.lo:][:o.n])
		return
	}
	eachValue(o, v, func(step int, x float64) {
		d := c.objectAt(l.Op, step).(*distribution)
		if len(d.values) == cap(d.values) {
			c.objectBytes -= d.bytes()
			d.makeRoom(l)
			c.objectBytes += d.bytes()
		}
		d.values = append(d.values, x)
	})
}

// From manySteps on, a series' distributions are made and grown together.
const manySteps = 8

// addRunToDistributions adds the values of the steps from one on. Whatever memory that needs comes in one piece, since a small
// group would otherwise spend most of its time allocating.
func (c *cells) addRunToDistributions(first int, values []float64) {
	own := c.objects.cover(first, first+len(values), 1, nil)
	for k, x := range values {
		if IsAbsent(x) {
			continue
		}
		d, _ := own[k].(*distribution)
		if d == nil || len(d.values) == cap(d.values) {
			c.growDistributions(own[k:], values[k:])
			d = own[k].(*distribution)
		}
		d.values = append(d.values, x)
	}
}

// growDistributions gives room to each that is to get a value, and has none.
func (c *cells) growDistributions(own []object, values []float64) {
	const firstCapacity, mostShared = 8, 4096
	capacity := func(k int) int {
		switch d, _ := own[k].(*distribution); {
		case IsAbsent(values[k]) || (d != nil && len(d.values) < cap(d.values)):
			return 0
		case d == nil:
			return firstCapacity
		default:
			return max(2*len(d.values), firstCapacity)
		}
	}
	if capacity(0) > mostShared { // Large ones fill up at different times, and each would keep all the others' old memory.
		own = own[:1]
	}
	missing, numbers := 0, 0
	for k := range own {
		numbers += capacity(k)
		if own[k] == nil && capacity(k) > 0 {
			missing++
		}
	}
	fresh, floats := make([]distribution, missing), make([]float64, numbers)
	for k := range own {
		n := capacity(k)
		if n == 0 {
			continue
		}
		if own[k] == nil {
			own[k], c.objectBytes, fresh = &fresh[0], c.objectBytes+fresh[0].bytes(), fresh[1:]
		}
		d := own[k].(*distribution)
		c.objectBytes += 8 * (n - cap(d.values))
		d.values = append(floats[:0:n], d.values...)
		floats = floats[n:]
	}
}

// reserveDistributions gives c those that it lacks for src's, all in two pieces of memory. If they are small, they have room
// for the other shards of a bundle too.
func (c *cells) reserveDistributions(o overlap, src source) {
	o = o.clip(src.objects.lo, src.objects.hi(1))
	if o.n < 2 || !o.isRun() || src.leaf.Op != leaf.Quantile {
		return
	}
	own, from := c.objects.cover(o.dst, o.dst+o.n, 1, nil), src.objects.v[o.src-src.objects.lo:]
	capacity := func(k int) int {
		if d, ok := from[k].(*distribution); ok && own[k] == nil && len(d.values) <= mostSpareValues {
			return 3*len(d.values) + 4
		}
		return 0
	}
	steps, values := 0, 0
	for k := range own {
		steps, values = steps+min(capacity(k), 1), values+capacity(k)
	}
	all, floats := make([]distribution, steps), make([]float64, values)
	for k := range own {
		if n := capacity(k); n > 0 {
			all[0].values = floats[:0:n]
			floats = floats[n:]
			own[k], c.objectBytes, all = &all[0], c.objectBytes+all[0].bytes(), all[1:]
		}
	}
}

// makeRoom leaves room for as many values as there are, so that settling takes constant time a value.
func (d *distribution) makeRoom(l *leaf.Leaf) {
	if l.Sketch && len(d.values) > maxExactValues {
		d.settle(l)
	}
	d.values = slices.Grow(d.values, max(len(d.values), 1))
}

func (c *cells) settleDistributions(l *leaf.Leaf) {
	for _, obj := range c.objects.v {
		if d, ok := obj.(*distribution); ok && (len(d.values) > fewValues || len(d.knots) > 0) {
			d.settle(l)
		}
	}
}

// settle counts the values that repeat. If too many differ, and the leaf allows it, it leaves a sketch.
func (d *distribution) settle(l *leaf.Leaf) {
	scratch := knotters.Get().(*knotter)
	defer knotters.Put(scratch)
	all := scratch.knotsOf(d.values)
	all.merge(d.knots)
	d.values = d.values[:0]
	d.knots = d.knots[:0]
	if !all.exact() || (l.Sketch && len(all) > maxExactValues) {
		d.values, d.knots = nil, all.thin()
		return
	}
	for _, k := range all {
		if k.down > 2 { // A knot takes the memory of two values.
			d.knots = append(d.knots, k)
			continue
		}
		for range k.down {
			d.values = append(d.values, valueOf(k.key))
		}
	}
}

func (d *distribution) merge(_ *leaf.Leaf, from object) {
	src := from.(*distribution)
	d.values = append(d.values, src.values...)
	if len(src.knots) > 0 {
		d.knots.merge(src.knots)
	}
	if src.census != nil {
		if d.census == nil {
			d.census = new(bandCounts)
		}
		d.census.merge(src.census)
	}
}

// quantile returns the q-quantile and its error bound, or ErrBound. It may use and grow *scratch.
func (d *distribution) quantile(q float64, scratch *[]float64) (v, bound float64, err error) {
	if v, ok := invalidQuantile(q); ok {
		return v, 0, nil
	}
	if d.census != nil {
		return 0, 0, errMalformed
	}
	*scratch = append((*scratch)[:0], d.values...)
	if len(d.knots) == 0 {
		return Quantile(q, *scratch), 0, nil
	}
	least := d.knots.quantile(q, *scratch, roundedDown)
	if d.knots.exact() {
		return least, 0, nil
	}
	most := d.knots.quantile(q, *scratch, roundedUp)
	if keyOf(least) == keyOf(most) {
		return least, 0, nil
	}
	// The truth is between the two. They are too far apart only where values of opposite signs cancel, or floats run out.
	v = min(max(least/2+most/2, least), most)
	if math.IsInf(v, 0) || !(v-least <= QuantileBound*math.Abs(least) && most-v <= QuantileBound*math.Abs(most)) {
		return 0, 0, ErrBound
	}
	return v, QuantileBound, nil
}

func (d *distribution) append(b []byte, _ *dictionary) []byte {
	b = d.knots.append(appendList(b, d.values))
	if len(d.values)+len(d.knots) == 0 {
		b = d.census.append(b)
	}
	return b
}

func (d *distribution) read(dec *decoder) {
	d.values, d.knots = dec.appendList(d.values[:0]), dec.knots(d.knots[:0])
	if len(d.values)+len(d.knots) == 0 {
		d.census = dec.census()
	}
}

func (d *distribution) bytes() int {
	return int(unsafe.Sizeof(*d)) + capBytes(d.values) + capBytes(d.knots)
}
