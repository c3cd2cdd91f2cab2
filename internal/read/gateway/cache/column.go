package cache

import (
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/wire"
)

// This file stores a result's series as columns, with one float for each step, and splices a refresh's tail onto them. Both
// are sorted by labels, so splicing is a merge. It always builds new columns, since other queries may be reading the old
// entry.

// A cachedSeries is one series of a result, at half the size of promql.Series because its times are implied.
type cachedSeries struct {
	labels     labels.Labels
	start      int64     // the time of v[0]
	v          []float64 // one for each step, or partial.Absent
	histograms []promql.HPoint
}

func (c *cachedSeries) bytes() int {
	n := 80 + int(c.labels.ByteSize()) + 8*cap(c.v)
	for _, p := range c.histograms {
		n += 16 + p.H.Size()
	}
	return n
}

// within returns the part of c that lies on g. It shares c's memory.
func (c cachedSeries) within(g leaf.Grid) cachedSeries {
	own := leaf.Grid{Start: c.start, Step: g.Step, N: len(c.v)}
	i := own.Search(g.Start)
	j := own.Search(g.At(g.N))
	for i < j && partial.IsAbsent(c.v[i]) {
		i++
	}
	c.start, c.v = own.At(i), c.v[i:j]

	h := c.histograms
	for len(h) > 0 && h[0].T < g.Start {
		h = h[1:]
	}
	for len(h) > 0 && h[len(h)-1].T > g.End() {
		h = h[:len(h)-1]
	}
	c.histograms = h
	return c
}

// A seam is the kept part of a column and the later points of its series. Either may be empty.
type seam struct {
	cachedSeries
	later *promql.Series
}

// steps returns the time of the first float and the number of steps up to the last.
func (s *seam) steps(step int64) (start int64, n int) {
	later := s.later.Floats
	if len(later) == 0 {
		return s.start, len(s.v)
	}
	start = s.start
	if len(s.v) == 0 {
		start = later[0].T
	}
	return start, int((later[len(later)-1].T-start)/step) + 1
}

// join returns the two parts as one column, whose floats it puts at the start of capacity. It also returns the rest of
// capacity.
func (s *seam) join(step int64, capacity []float64) (cachedSeries, []float64) {
	start, n := s.steps(step)
	kept := copy(capacity, s.v)
	spread(capacity[kept:n], start+int64(kept)*step, step, s.later.Floats)
	return cachedSeries{s.labels, start, capacity[:n:n], slices.Concat(s.histograms, s.later.Histograms)}, capacity[n:]
}

// splice merges the steps of old that lie on head with the later ones in tail. Both are sorted by labels.
func splice(old []cachedSeries, head leaf.Grid, tail promql.Matrix) []cachedSeries {
	// The part of tail that goes with old[lo:hi] begins at from(lo).
	from := func(i int) int {
		if i == len(old) {
			return len(tail)
		}
		at, _ := slices.BinarySearchFunc(tail, old[i].labels, func(s promql.Series, ls labels.Labels) int { return labels.Compare(s.Metric, ls) })
		return at
	}
	if len(old) == 0 && len(tail) > 0 {
		return fan.Concat(len(tail), 100+4*len(tail[0].Floats), func(lo, hi int) []cachedSeries { return spliceSome(nil, head, tail[lo:hi]) })
	}
	return fan.Concat(len(old), 200+2*head.N, func(lo, hi int) []cachedSeries {
		if lo == 0 {
			return spliceSome(old[:hi], head, tail[:from(hi)])
		}
		return spliceSome(old[lo:hi], head, tail[from(lo):from(hi)])
	})
}

// spliceSome puts all floats in one piece of memory and all labels in another, since the cache is most of a gateway's heap.
func spliceSome(old []cachedSeries, head leaf.Grid, tail promql.Matrix) []cachedSeries {
	floats := 0
	for s := range seams(old, head, tail) {
		_, n := s.steps(head.Step)
		floats += n
	}
	capacity, out := make([]float64, floats), make([]cachedSeries, 0, max(len(old), len(tail)))
	for s := range seams(old, head, tail) {
		var c cachedSeries
		c, capacity = s.join(head.Step, capacity)
		if len(c.v)+len(c.histograms) > 0 {
			out = append(out, c)
		}
	}
	packLabels(out)
	return out
}

func packLabels(columns []cachedSeries) {
	wire.PackLabels(len(columns), func(i int) *labels.Labels { return &columns[i].labels })
}

var noPoints promql.Series

// seams pairs the columns of old with the series of tail.
func seams(old []cachedSeries, head leaf.Grid, tail promql.Matrix) iter.Seq[seam] {
	return func(yield func(seam) bool) {
		for len(old) > 0 || len(tail) > 0 {
			order := -1
			if len(old) == 0 {
				order = 1
			} else if len(tail) > 0 {
				order = labels.Compare(old[0].labels, tail[0].Metric)
			}
			s := seam{later: &noPoints}
			if order >= 0 {
				s.labels = tail[0].Metric
				s.later = &tail[0]
				tail = tail[1:]
			}
			if order <= 0 {
				s.cachedSeries, old = old[0].within(head), old[1:]
			}
			if !yield(s) {
				return
			}
		}
	}
}

// spread fills v, whose steps begin at start, with points that lie on them.
func spread(v []float64, start, step int64, points []promql.FPoint) {
	for i := range v {
		if len(points) > 0 && points[0].T == start {
			v[i], points = points[0].F, points[1:]
		} else {
			v[i] = partial.Absent()
		}
		start += step
	}
}
