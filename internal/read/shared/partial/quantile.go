package partial

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/pool"
)

const (
	// QuantileBound is the error of a quantile that comes from a sketch: relative in value, and as a share of all ranks.
	QuantileBound = 0.01
	// maxExactValues is the most distinct values that a step keeps if its leaf allows a sketch.
	maxExactValues = 4096
	// fewValues are not worth sorting to find the repeated ones.
	fewValues = 32
)

// distribution holds the input values of the quantile aggregation, for one group and step.
//
// New values are appended to a plain list. settle later compresses the list into knots, which are values with counts. Knots are exact,
// unless settle has thinned them into a sketch. Merging two distributions loses nothing.
type distribution struct {
	values []float64   // in any order
	knots  knots       // the repeated values, or a sketch
	census *bandCounts // a coarse histogram that a shard sends in place of both, in one round of a Sieve
}

// spareDistributions recycles distributions with capacity for up to mostSpareValues. A read needs one for each shard, group and step.
var spareDistributions = sync.Pool{New: func() any { return new(distribution) }}

const mostSpareValues = 512

// valueLists lends the lists of more than mostSpareValues. A quantile over a fleet grows thousands of them to megabytes.
var valueLists pool.Slices[float64]

// growValues is slices.Grow for a list that nothing else points into.
func growValues(values []float64, n int) []float64 {
	if len(values)+n <= mostSpareValues {
		return slices.Grow(values, n)
	}
	return valueLists.Grow(values, n)
}

// release returns d to the pool. The caller must keep no pointer to d or its lists.
func (d *distribution) release() {
	if cap(d.values)+2*cap(d.knots) > mostSpareValues {
		valueLists.Put(d.values)
		d.values = nil
		d.knots = nil
	}
	*d = distribution{values: d.values[:0], knots: d.knots[:0]}
	spareDistributions.Put(d)
}

// addToDistributions adds one series' value at each step to that step's distribution.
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

// addRunToDistributions adds values[k] to the distribution of step first+k. The steps share their allocations, since a small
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

// growDistributions creates or doubles each own[k] that has no capacity for values[k]. The new lists are cut from one allocation.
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
	// Large lists fill up at different times. If they shared an allocation, each would keep the others' old memory alive.
	if capacity(0) > mostShared {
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
			own[k] = &fresh[0]
			c.objectBytes += fresh[0].bytes()
			fresh = fresh[1:]
		}
		d := own[k].(*distribution)
		c.objectBytes += 8 * (n - cap(d.values))
		d.values = append(floats[:0:n], d.values...)
		floats = floats[n:]
	}
}

// reserveDistributions prepares for merging src into c. At each step where only src has a distribution, and a small one, c gets an
// empty one with thrice the capacity, since a bundle's other shards will follow. All steps share two allocations.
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
		steps += min(capacity(k), 1)
		values += capacity(k)
	}
	all, floats := make([]distribution, steps), make([]float64, values)
	for k := range own {
		if n := capacity(k); n > 0 {
			all[0].values = floats[:0:n]
			floats = floats[n:]
			own[k] = &all[0]
			c.objectBytes += all[0].bytes()
			all = all[1:]
		}
	}
}

// makeRoom settles a long list if the leaf allows a sketch. It then doubles the list, so that settling takes constant time a value.
func (d *distribution) makeRoom(l *leaf.Leaf) {
	if l.Sketch && len(d.values) > maxExactValues {
		d.settle(l)
	}
	d.values = growValues(d.values, max(len(d.values), 1))
}

func (c *cells) settleDistributions(l *leaf.Leaf) {
	for _, obj := range c.objects.v {
		if d, ok := obj.(*distribution); ok && (len(d.values) > fewValues || len(d.knots) > 0) {
			d.settle(l)
		}
	}
}

// settle replaces repeated values by knots. With over maxExactValues distinct values, d becomes a sketch if the leaf allows one.
func (d *distribution) settle(l *leaf.Leaf) {
	scratch := knotters.Get().(*knotter)
	defer knotters.Put(scratch)
	all := scratch.knotsOf(d.values)
	all.merge(d.knots)
	d.values = d.values[:0]
	d.knots = d.knots[:0]
	if !all.exact() || (l.Sketch && len(all) > maxExactValues) {
		valueLists.Put(d.values)
		d.values = nil
		d.knots = all.thin()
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
	d.values = append(growValues(d.values, len(src.values)), src.values...)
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
	// The true quantile is between least and most. Those are too far apart only where values of opposite signs cancel, or floats run out.
	v = min(max(least/2+most/2, least), most)
	withinBound := v-least <= QuantileBound*math.Abs(least) && most-v <= QuantileBound*math.Abs(most)
	if math.IsInf(v, 0) || !withinBound {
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
