// Package column evaluates the commonest expressions above the leaves a whole series at a time, where Prometheus'
// engine goes a step at a time and matches labels anew at each.
//
// It is only a fast path. Whatever it does not know, and whatever might be an error, it declines, and the caller runs
// the engine. When it does answer, values, labels and annotations are the engine's, up to summation order.
package column

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/notes"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// MaxCells bounds the memory of one window. Columns are dense, so brief series cost more here than in the engine.
const MaxCells = 32 << 20

// Result is the value of a vector expression on a grid.
type Result struct {
	Matrix promql.Matrix // in the engine's order for an instant, where it promises one
	Notes  notes.Ledger
	// TimedFrom is the first step that drew a note whose text names its steps, or MaxInt64.
	TimedFrom int64
}

// A Leaf is the result of one of a query's Parts, in either form. The steps of a Window are taken as they are, whatever their times.
type Leaf struct {
	Matrix promql.Matrix
	Window *partial.Window
}

func (l Leaf) len() int {
	if l.Window != nil {
		return l.Window.Len()
	}
	return len(l.Matrix)
}

// A series has one value per step. The stale marker, which no expression yields, stands for none.
type series struct {
	labels labels.Labels
	v      []float64
}

type vector []series

func none() float64      { return math.Float64frombits(value.StaleNaN) }
func has(v float64) bool { return !value.IsStaleNaN(v) }

type evaluator struct {
	ctx    context.Context
	q      *split.Query
	grid   leaf.Grid
	leaves []Leaf
	cells  int
	limit  int // of cells
	watch  *partial.Cancellation
	out    Result
	slabs  slabs
}

// Eval evaluates q.Above on grid, given the results of q.Parts, which it does not modify. It returns false to decline,
// as it does once ctx has ended.
func Eval(ctx context.Context, q *split.Query, grid leaf.Grid, leaves []Leaf) (Result, bool) {
	return EvalWithin(ctx, q, grid, leaves, MaxCells, nil)
}

// EvalWithin is Eval with another limit on the cells of a window. It shows its sums to watch, which may be nil.
func EvalWithin(ctx context.Context, q *split.Query, grid leaf.Grid, leaves []Leaf, limit int, watch *partial.Cancellation) (Result, bool) {
	if q.Above.Type() != parser.ValueTypeVector {
		return Result{}, false
	}
	if grid.N >= 2*windowSteps {
		return evalInWindows(ctx, q, grid, leaves, grid.N/windowSteps, limit, watch)
	}
	res, ok, tooLarge := evalWindow(ctx, q, grid, leaves, limit, watch)
	if tooLarge && grid.N >= 2*leastSteps {
		return evalInWindows(ctx, q, grid, leaves, 2, limit, watch)
	}
	return res, ok
}

func evalWindow(ctx context.Context, q *split.Query, grid leaf.Grid, leaves []Leaf, limit int, watch *partial.Cancellation) (_ Result, ok, tooLarge bool) {
	count := 0
	for _, l := range leaves {
		count += l.len()
	}
	if count*grid.N > limit {
		return Result{}, false, true
	}
	ev := evaluator{ctx: ctx, q: q, grid: grid, leaves: leaves, limit: limit, watch: watch, out: Result{TimedFrom: math.MaxInt64}}
	defer ev.slabs.release()
	vec, ok := ev.vector(q.Above)
	if !ok {
		return Result{}, false, ev.cells > limit
	}
	ev.out.Matrix = ev.matrix(vec)
	return ev.out, true, false
}

// vector returns e's series, which the caller may modify. No two have the same labels.
func (ev *evaluator) vector(e parser.Expr) (vector, bool) {
	vec, ok := ev.compute(e)
	return vec, ok && ev.ctx.Err() == nil
}

func (ev *evaluator) compute(e parser.Expr) (vector, bool) {
	switch n := e.(type) {
	case *parser.VectorSelector:
		if i, ok := ev.q.PartOf(n); ok {
			return ev.load(ev.leaves[i])
		}
	case *parser.ParenExpr:
		return ev.vector(n.Expr)
	case *parser.StepInvariantExpr:
		if !ev.q.Pinned { // Then it has no leaves, like vector(0), and is the same at every step anyway.
			return ev.vector(n.Expr)
		}
	case *parser.UnaryExpr:
		if n.Op == parser.SUB {
			return ev.pointwise(n.Expr, func(v float64) float64 { return -v })
		}
	case *parser.BinaryExpr:
		return ev.binary(n)
	case *parser.AggregateExpr:
		return ev.aggregate(n)
	case *parser.Call:
		return ev.call(n)
	}
	return nil, false
}

func (ev *evaluator) filled(v float64) []float64 {
	ev.cells += ev.grid.N
	return slices.Repeat([]float64{v}, ev.grid.N)
}

func (ev *evaluator) load(l Leaf) (vector, bool) {
	m, n := l.Matrix, ev.grid.N
	ev.cells += l.len() * n
	if ev.cells > ev.limit {
		return nil, false
	}
	if l.Window != nil {
		return ev.loadWindow(l.Window)
	}
	vec := make(vector, len(m))
	ok := fan.All(len(m), 20+3*n, func(lo, hi int) bool {
		capacity := ev.capacity(hi - lo)
		for i, s := range m[lo:hi] {
			if len(s.Histograms) > 0 {
				return false
			}
			vec[lo+i] = series{s.Metric, ev.spread(capacity.next(), s.Floats)}
		}
		return true
	})
	if !ok {
		return nil, false
	}
	return vec, true
}

func (ev *evaluator) loadWindow(w *partial.Window) (vector, bool) {
	if w.Grid.N != ev.grid.N {
		return nil, false
	}
	all := make(vector, w.Len())
	vec := all[:0]
	for _, some := range fan.Map(len(all), w.GroupNanos(), func(lo, hi int) vector {
		some := all[lo:lo]
		w.Read(lo, hi, ev.capacity(hi-lo).next, func(lset labels.Labels, v []float64) { some = append(some, series{lset, v}) })
		return some
	}) {
		vec = append(vec, some...)
	}
	return vec, true
}

func (ev *evaluator) spread(v []float64, points []promql.FPoint) []float64 {
	t, step := ev.grid.Start, ev.grid.Step
	for j := range v {
		if len(points) > 0 && points[0].T == t {
			v[j], points = points[0].F, points[1:]
		} else {
			v[j] = none()
		}
		t += step
	}
	return v
}

// each calls f for every series, for which it does about one operation a step.
func (ev *evaluator) each(vec vector, f func(i int, v []float64)) {
	fan.Each(len(vec), 20+3*ev.grid.N, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			f(i, vec[i].v)
		}
	})
}

func (ev *evaluator) matrix(vec vector) promql.Matrix {
	return fan.Concat(len(vec), 20+5*ev.grid.N, func(lo, hi int) promql.Matrix { return matrixOf(vec[lo:hi], ev.grid) })
}

func matrixOf(vec vector, grid leaf.Grid) promql.Matrix {
	count := 0
	for _, s := range vec {
		for _, v := range s.v {
			if has(v) {
				count++
			}
		}
	}
	points := make([]promql.FPoint, 0, count)
	m := make(promql.Matrix, 0, len(vec))
	for _, s := range vec {
		from := len(points)
		for j, v := range s.v {
			if has(v) {
				points = append(points, promql.FPoint{T: grid.At(j), F: v})
			}
		}
		if len(points) > from {
			m = append(m, promql.Series{Metric: s.labels, Floats: slices.Clip(points[from:])})
		}
	}
	return m
}

// dropNames removes the metric names, and unites the series that this makes equal.
func dropNames(vec vector) (vector, bool) {
	changed := false
	for i, s := range vec {
		vec[i].labels = s.labels.DropReserved(schema.IsMetadataLabel)
		changed = changed || !labels.Equal(vec[i].labels, s.labels)
	}
	if !changed {
		return vec, true
	}
	return unite(vec)
}

// overlay copies src's values into dst, and reports whether dst had none at those steps.
func overlay(dst, src []float64) bool {
	for j, v := range src {
		if has(v) {
			if has(dst[j]) {
				return false
			}
			dst[j] = v
		}
	}
	return true
}
