package partial

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
)

// finished sets v, which is as long as t's grid, to the values of a group that has only rows.
func (t *Table) finished(v []float64, c *cells) {
	w := rowWidth(t.leaf.Op)
	fill(v, Absent())
	v = v[c.rows.lo:][:len(c.rows.v)/w]
	if w == 1 {
		copy(v, c.rows.v)
	}
	finishRows(t.leaf, v, c.rows.v)
}

// ranked says which groups are among the best at any step. Of equal values the lesser labels win, as on the gateway.
func (t *Table) ranked(use leaf.Use) []bool {
	l := &leaf.Leaf{Op: leaf.TopK, Param: use.Param}
	if use.By == leaf.ByBottomK {
		l.Op = leaf.BottomK
	}
	best, v := make([]ranking, t.grid.N), make([]float64, t.grid.N)
	for _, g := range t.groups {
		if len(g.open.rows.v) == 0 || g.open.hasObjects() { // A float beside a histogram is no value.
			continue
		}
		t.finished(v, g.open)
		for step, x := range v {
			if r := &best[step]; !IsAbsent(x) && (!r.full(l) || compareValues(l.Op, x, r.heap[0].v) <= 0) {
				r.offer(l, entry{x, g.labels})
			}
		}
	}
	t.reindex()
	needed := make([]bool, len(t.groups))
	for _, r := range best {
		for _, e := range r.heap {
			i, _ := t.Find(e.series)
			needed[i] = true
		}
	}
	return needed
}

type bucket struct {
	group int
	bound float64
	unit  uint64
}

// neededBuckets says which buckets the q-quantile of their histogram looks at: the last, the one that has the rank, and the one before that.
func (t *Table) neededBuckets(q float64, unit func(labels.Labels) uint64) []bool {
	all := make([]bucket, len(t.groups))
	for i, g := range t.groups {
		bound, err := strconv.ParseFloat(g.labels.Get(labels.BucketLabel), 64)
		all[i] = (bucket{i, bound, unit(g.labels)})
		if err != nil || g.open.hasObjects() || len(g.open.rows.v) == 0 {
			all[i].bound = math.NaN()
		}
	}
	slices.SortFunc(all, func(a, b bucket) int { return cmp.Or(cmp.Compare(a.unit, b.unit), cmp.Compare(a.bound, b.bound)) })
	var histograms [][]bucket
	for first, i := 0, 1; i <= len(all); i++ {
		if i == len(all) || all[i].unit != all[first].unit {
			histograms, first = append(histograms, all[first:i]), i
		}
	}
	needed := make([]bool, len(t.groups))
	fan.Each(len(histograms), 3*t.grid.N*len(all)/max(len(histograms), 1), func(lo, hi int) {
		var counts []float64
		for _, buckets := range histograms[lo:hi] {
			counts = slices.Grow(counts[:0], len(buckets)*t.grid.N)[:len(buckets)*t.grid.N]
			if !t.markBuckets(q, buckets, counts, needed) {
				for _, b := range buckets {
					needed[b.group] = true
				}
			}
		}
	})
	return needed
}

// markBuckets returns false unless a histogram is as usual, with nothing for Prometheus to mend or to warn of.
func (t *Table) markBuckets(q float64, buckets []bucket, counts []float64, needed []bool) bool {
	n, last := t.grid.N, len(buckets)-1
	for i, b := range buckets {
		if math.IsNaN(b.bound) || (i > 0 && b.bound == buckets[i-1].bound) {
			return false
		}
		t.finished(counts[i*n:][:n], t.groups[b.group].open)
	}
	if last < 1 || !math.IsInf(buckets[last].bound, 1) {
		return false
	}
	for step := range n {
		total, before, in := counts[last*n+step], 0.0, 0
		for i := range buckets {
			count := counts[i*n+step]
			if IsAbsent(count) && IsAbsent(total) {
				continue
			}
			if IsAbsent(total) || (!(count > before*(1+1e-10)+1e-300 && total < 1e300) && count != before) {
				return false
			}
			before = count
			if count < q*total {
				in++
			}
		}
		if !IsAbsent(total) {
			if in > last {
				return false
			}
			needed[buckets[last].group], needed[buckets[in].group], needed[buckets[max(in-1, 0)].group] = true, true, true
		}
	}
	return true
}

// takeQuantiles leaves each step of a quantile only the value that is its result, unless that takes a sketch.
func (t *Table) takeQuantiles() {
	fan.Each(len(t.groups), 200*t.grid.N, func(lo, hi int) {
		var scratch []float64
		for _, g := range t.groups[lo:hi] {
			for _, obj := range g.open.objects.v {
				if d, ok := obj.(*distribution); ok && d.knots.exact() {
					v, _, _ := d.quantile(t.leaf.Param, &scratch) // Only a sketch or a census can fail.
					d.values = append(d.values[:0], v)
					d.knots = nil
				}
			}
		}
	})
}
