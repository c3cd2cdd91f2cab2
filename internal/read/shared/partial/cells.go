package partial

import (
	"slices"
	"sync"
	"unsafe"

	"harborline.example/tidemark/internal/plan/leaf"
)

// cells is the unpacked state of one group. An op uses only the parts that it needs.
type cells struct {
	rows    span[float64] // rowWidth(op) numbers a step; the first is Absent in an empty row
	objects span[object]  // one a step, or nil
	members *members      // Distinct
	notes   notes
	sifter  *sifter // a quantile under a Sieve

	objectBytes int  // the sum of objects' bytes
	scratch     bool // it is reset after each group, so the objects that it has just had are in the core's cache
}

// object is the state of one step that does not fit a row: a histogram sum, the values of a
// quantile, the best series of topk, or a run of samples.
type object interface {
	// merge folds in src, which has the receiver's type, and keeps no mutable part of it.
	merge(l *leaf.Leaf, src object)
	append(b []byte, d *dictionary) []byte
	read(d *decoder)
	bytes() int
}

func (c *cells) newObject(op leaf.Op) object {
	switch op {
	case leaf.None, leaf.Sum, leaf.Avg:
		return &histogramSum{}
	case leaf.Quantile:
		if c.scratch {
			return spareDistributions.Get().(*distribution)
		}
		return &distribution{}
	case leaf.TopK, leaf.BottomK:
		return &ranking{}
	case leaf.Samples:
		return &sampleRun{}
	}
	return nil
}

// objectAt returns the object of step i, which it creates if need be. A caller that changes the
// object's size corrects objectBytes.
func (c *cells) objectAt(op leaf.Op, i int) object {
	if at := uint(i - c.objects.lo); at < uint(len(c.objects.v)) && c.objects.v[at] != nil {
		return c.objects.v[at]
	}
	obj := c.newObject(op)
	c.objects.cover(i, i+1, 1, nil)[0] = obj
	c.objectBytes += obj.bytes()
	return obj
}

// mergeObject folds src into the object of step i.
func (c *cells) mergeObject(l *leaf.Leaf, i int, src object) {
	obj := c.objectAt(l.Op, i)
	c.objectBytes -= obj.bytes()
	obj.merge(l, src)
	c.objectBytes += obj.bytes()
}

// clear empties the steps in [lo, hi).
func (c *cells) clear(w, lo, hi int) {
	if w > 0 {
		fill(c.rows.within(lo, hi, w), Absent())
	}
	objects := c.objects.within(lo, hi, 1)
	for i, obj := range objects {
		if obj != nil {
			c.objectBytes -= obj.bytes()
			objects[i] = nil
		}
	}
	if c.members != nil {
		c.members.clear(lo, hi)
	}
	c.notes.clear(lo, hi)
}

func (c *cells) empty(w int) bool {
	if w > 0 {
		if lo, hi := trim(c.rows.v, w); lo < hi {
			return false
		}
	}
	return len(c.notes) == 0 && c.members.empty() && !c.hasObjects()
}

func (c *cells) hasObjects() bool {
	return slices.ContainsFunc(c.objects.v, func(o object) bool { return o != nil })
}

func (c *cells) bytes() int {
	if c == nil {
		return 0
	}
	return int(unsafe.Sizeof(*c)) + capBytes(c.rows.v) + capBytes(c.objects.v) + c.objectBytes + capBytes(c.notes) + c.members.bytes()
}

func capBytes[T any](s []T) int {
	var item T
	return cap(s) * int(unsafe.Sizeof(item))
}

// scratchCells lends the buffers into which packed groups are decoded. A table does not keep its
// own, because a node holds millions of tables and many goroutines may read one.
var scratchCells = sync.Pool{New: func() any { return &cells{scratch: true} }}

// dropObjects leaves nil in the place of each, and nothing else may have one.
func (c *cells) dropObjects() {
	for i, obj := range c.objects.v {
		if d, ok := obj.(*distribution); ok {
			d.release()
		}
		c.objects.v[i] = nil
	}
}

func (c *cells) reset() {
	c.dropObjects()
	c.rows.v, c.objects.v, c.members, c.notes = c.rows.v[:0], c.objects.v[:0], nil, c.notes[:0]
	c.objectBytes = 0
}

func (c *cells) release() {
	c.reset()
	scratchCells.Put(c)
}

// span holds the consecutive steps from lo on, each w items wide. A group pays only for the
// stretch of the grid in which it has data.
type span[T any] struct {
	lo int
	v  []T
}

func (s *span[T]) hi(w int) int { return s.lo + len(s.v)/w }

// cover grows the span with blanks until it holds the steps in [lo, hi), and returns their items.
func (s *span[T]) cover(lo, hi, w int, blank T) []T {
	if len(s.v) == 0 {
		s.lo = lo
	}
	if lo < s.lo {
		start := max(0, min(lo, s.lo-len(s.v)/w)) // doubling keeps a walk backwards linear
		extra := (s.lo - start) * w
		grown := make([]T, extra+len(s.v))
		fill(grown[:extra], blank)
		copy(grown[extra:], s.v)
		s.lo = start
		s.v = grown
	}
	if have, need := len(s.v), (hi-s.lo)*w; have < need {
		s.v = slices.Grow(s.v, need-have)[:need]
		fill(s.v[have:], blank)
	}
	return s.v[(lo-s.lo)*w : (hi-s.lo)*w]
}

// within returns the items that the span holds for the steps in [lo, hi).
func (s *span[T]) within(lo, hi, w int) []T {
	lo, hi = max(lo, s.lo), min(hi, s.hi(w))
	if lo >= hi {
		return nil
	}
	return s.v[(lo-s.lo)*w : (hi-s.lo)*w]
}
