package cache

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/fan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
)

// A column is one series of a result, at half the size of promql.Series because its times are implied.
type column struct {
	labels     labels.Labels
	start      int64     // the time of v[0]
	v          []float64 // one for each step, or partial.Absent
	histograms []promql.HPoint
}

func (c *column) bytes() int {
	n := 80 + int(c.labels.ByteSize()) + 8*cap(c.v)
	for _, p := range c.histograms {
		n += 16 + p.H.Size()
	}
	return n
}

// within returns the part of c that lies on g. It shares c's memory.
func (c column) within(g leaf.Grid) column {
	own := leaf.Grid{Start: c.start, Step: g.Step, N: len(c.v)}
	i, j := own.Search(g.Start), own.Search(g.At(g.N))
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

// then returns a copy of c followed by the later points of s.
func (c column) then(s *promql.Series, step int64) column {
	c.histograms = slices.Concat(c.histograms, s.Histograms)
	n := len(c.v)
	if len(s.Floats) > 0 {
		if n == 0 {
			c.start = s.Floats[0].T
		}
		n = int((s.Floats[len(s.Floats)-1].T-c.start)/step) + 1
	}
	c.v = append(make([]float64, 0, n), c.v...)
	t := c.start + int64(len(c.v))*step
	for _, p := range s.Floats {
		for ; t < p.T; t += step {
			c.v = append(c.v, partial.Absent())
		}
		c.v, t = append(c.v, p.F), t+step
	}
	return c
}

// splice merges the steps of old that lie on head with the later ones in tail. Both are sorted by labels.
func splice(old []column, head leaf.Grid, tail promql.Matrix) []column {
	// The part of tail that goes with old[lo:hi] begins at from(lo).
	from := func(i int) int {
		if i == len(old) {
			return len(tail)
		}
		at, _ := slices.BinarySearchFunc(tail, old[i].labels, func(s promql.Series, ls labels.Labels) int { return labels.Compare(s.Metric, ls) })
		return at
	}
	if len(old) == 0 && len(tail) > 0 {
		return fan.Concat(len(tail), 100+4*len(tail[0].Floats), func(lo, hi int) []column { return spliceSome(nil, head, tail[lo:hi]) })
	}
	return fan.Concat(len(old), 200+2*head.N, func(lo, hi int) []column {
		if lo == 0 {
			return spliceSome(old[:hi], head, tail[:from(hi)])
		}
		return spliceSome(old[lo:hi], head, tail[from(lo):from(hi)])
	})
}

func spliceSome(old []column, head leaf.Grid, tail promql.Matrix) []column {
	out := make([]column, 0, max(len(old), len(tail)))
	for len(old) > 0 || len(tail) > 0 {
		order := -1
		if len(old) == 0 {
			order = 1
		} else if len(tail) > 0 {
			order = labels.Compare(old[0].labels, tail[0].Metric)
		}
		var c column
		var s promql.Series
		if order >= 0 {
			c.labels, s, tail = tail[0].Metric, tail[0], tail[1:]
		}
		if order <= 0 {
			c, old = old[0].within(head), old[1:]
		}
		if c = c.then(&s, head.Step); len(c.v)+len(c.histograms) > 0 {
			out = append(out, c)
		}
	}
	return out
}
