package cache

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// LazyMatrix is a parser.Value that stands for Entry.Matrix, without the memory of its points.
type LazyMatrix struct {
	columns []cachedSeries
	grid    leaf.Grid
}

// View returns the result on a part of e's grid.
func (e *Entry) View(g leaf.Grid) LazyMatrix { return LazyMatrix{e.columns, g} }

// Matrix returns the result on a part of e's grid.
func (e *Entry) Matrix(g leaf.Grid) promql.Matrix { return e.View(g).Matrix() }

// Type implements parser.Value.
func (LazyMatrix) Type() parser.ValueType { return parser.ValueTypeMatrix }

func (v LazyMatrix) String() string { return v.Matrix().String() }

// Len returns the number of series, some of which may have no points.
func (v LazyMatrix) Len() int { return len(v.columns) }

// Steps returns the most points that a series has.
func (v LazyMatrix) Steps() int { return v.grid.N }

// Each yields the series in order. Each is valid only until the next.
func (v LazyMatrix) Each(yield func(*promql.Series) bool) {
	var s promql.Series
	points := make([]promql.FPoint, 0, v.grid.N)
	for _, c := range v.columns {
		s = c.series(v.grid, points)
		if len(s.Floats)+len(s.Histograms) > 0 && !yield(&s) {
			return
		}
	}
}

// Matrix returns all the series.
func (v LazyMatrix) Matrix() promql.Matrix {
	return fan.Concat(len(v.columns), 50+4*v.grid.N, func(lo, hi int) promql.Matrix {
		most := 0
		for _, c := range v.columns[lo:hi] {
			most += min(len(c.v), v.grid.N)
		}
		capacity, m := make([]promql.FPoint, 0, most), make(promql.Matrix, 0, hi-lo)
		for _, c := range v.columns[lo:hi] {
			if s := c.series(v.grid, capacity); len(s.Floats)+len(s.Histograms) > 0 {
				m, capacity = append(m, s), capacity[len(s.Floats):len(s.Floats)]
			}
		}
		return m
	})
}

// series returns the part of c that lies on g. It appends the floats to capacity, which must have length 0.
func (c cachedSeries) series(g leaf.Grid, capacity []promql.FPoint) promql.Series {
	c = c.within(g)
	for i, v := range c.v {
		if !partial.IsAbsent(v) {
			capacity = append(capacity, promql.FPoint{T: c.start + int64(i)*g.Step, F: v})
		}
	}
	s := promql.Series{Metric: c.labels}
	if len(capacity) > 0 {
		s.Floats = slices.Clip(capacity)
	}
	if len(c.histograms) > 0 {
		s.Histograms = c.histograms
	}
	return s
}
