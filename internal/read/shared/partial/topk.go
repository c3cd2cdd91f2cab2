package partial

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// ranking is the best k series of one step of topk or bottomk, as a heap with the worst on top.
// Of equal values the smaller label set wins, so the order of merging does not matter.
type ranking struct{ heap []entry }

type entry struct {
	v      float64
	series labels.Labels
}

// compareValues puts the better value first. NaN is the worst for both ops.
func compareValues(op leaf.Op, a, b float64) int {
	switch {
	case a == b, math.IsNaN(a) && math.IsNaN(b):
		return 0
	case math.IsNaN(b), op == leaf.TopK && a > b, op == leaf.BottomK && a < b:
		return -1
	}
	return 1
}

func compareEntries(op leaf.Op, a, b entry) int {
	if c := compareValues(op, a.v, b.v); c != 0 {
		return c
	}
	return labels.Compare(a.series, b.series)
}

func (c *cells) addToRankings(l *leaf.Leaf, o overlap, stored labels.Labels, v span[float64]) {
	if !(l.Param >= 1) {
		return
	}
	o = c.withoutLosses(l, o.clip(v.lo, v.hi(1)), v)
	var series labels.Labels // most series never place, and so need no labels
	named := false
	eachValue(o, v, func(step int, x float64) {
		r := c.objectAt(l.Op, step).(*ranking)
		if r.full(l) && compareValues(l.Op, x, r.heap[0].v) > 0 {
			return
		}
		if !named {
			series = l.SeriesLabels(stored)
			named = true
		}
		before := r.bytes()
		r.offer(l, entry{x, series})
		c.objectBytes += r.bytes() - before
	})
}

// withoutLosses drops the first of some times, for as long as a series surely does not place. For most series that is all of them.
func (c *cells) withoutLosses(l *leaf.Leaf, o overlap, v span[float64]) overlap {
	rankings := c.objects.within(o.dst, o.dst+o.n, 1)
	if !o.isRun() || len(rankings) != o.n || o.n == 0 {
		return o
	}
	sign := 1.0
	if l.Op == leaf.BottomK {
		sign = -1
	}
	for k, x := range v.v[o.src-v.lo:][:o.n] {
		r, ok := rankings[k].(*ranking)
		loses := ok && r.full(l) && sign*x < sign*r.heap[0].v
		if !loses && !IsAbsent(x) {
			return run(o.dst+k, o.src+k, o.n-k)
		}
	}
	return identity(0)
}

func (r *ranking) full(l *leaf.Leaf) bool { return !(float64(len(r.heap)+1) <= l.Param) }

func (r *ranking) offer(l *leaf.Leaf, e entry) {
	if !r.full(l) {
		r.heap = append(r.heap, e)
		for i := len(r.heap) - 1; i > 0 && compareEntries(l.Op, e, r.heap[(i-1)/2]) > 0; i = (i - 1) / 2 {
			r.heap[i], r.heap[(i-1)/2] = r.heap[(i-1)/2], e
		}
		return
	}
	h := r.heap
	if len(h) == 0 || compareEntries(l.Op, e, h[0]) >= 0 {
		return
	}
	i := 0
	for child := 1; child < len(h); child = 2*i + 1 {
		if child+1 < len(h) && compareEntries(l.Op, h[child+1], h[child]) > 0 {
			child++
		}
		if compareEntries(l.Op, h[child], e) <= 0 {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = e
}

func (r *ranking) merge(l *leaf.Leaf, from object) {
	for _, e := range from.(*ranking).heap {
		r.offer(l, e)
	}
}

// bestFirst returns the entries in order, in the memory of scratch.
func (r *ranking) bestFirst(op leaf.Op, scratch []entry) []entry {
	scratch = append(scratch[:0], r.heap...)
	slices.SortFunc(scratch, func(a, b entry) int { return compareEntries(op, a, b) })
	return scratch
}

// dictionary numbers the series that one group's rankings mention.
type dictionary struct{ series Table }

func (r *ranking) append(b []byte, d *dictionary) []byte {
	values := make([]float64, len(r.heap))
	for i, e := range r.heap {
		values[i] = e.v
	}
	b = appendList(b, values)
	for _, e := range r.heap {
		b = binary.AppendUvarint(b, uint64(d.series.Group(e.series)))
	}
	return b
}

func (r *ranking) read(d *decoder) {
	values := d.list()
	r.heap = make([]entry, len(values))
	for i, v := range values {
		r.heap[i] = entry{v, d.seriesByNumber()}
	}
}

func (r *ranking) bytes() int { return int(unsafe.Sizeof(*r)) + capBytes(r.heap) }
