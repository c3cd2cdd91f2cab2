package column

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// windowSteps is the usual width of the windows in which a long range is evaluated. Over a day most series are there
// for only a part of it, and a window has no column for those that it lacks. Each window matches labels anew, which
// costs about as much as a hundred steps.
const windowSteps = 250

// leastSteps is how narrow windows may get, for so many series that wider ones would not fit.
const leastSteps = 8

// evalInWindows halves the remaining windows whenever one has more than limit cells.
func evalInWindows(ctx context.Context, q *split.Query, grid leaf.Grid, leaves []Leaf, windows, limit int, watch *partial.Cancellation) (Result, bool) {
	all, whole := Result{TimedFrom: math.MaxInt64}, make([]promql.Matrix, len(leaves))
	for k, l := range leaves {
		whole[k] = l.Matrix
		if l.Window != nil {
			whole[k] = l.Window.Matrix(grid.Start)
		}
	}
	for i := 0; i < windows; {
		g := grid.Slice(i*grid.N/windows, (i+1)*grid.N/windows)
		cut := make([]Leaf, len(leaves))
		for k, m := range whole {
			cut[k].Matrix = fan.Concat(len(m), labelNanos, func(lo, hi int) promql.Matrix { return within(m[lo:hi], g) })
		}
		res, ok, tooLarge := evalWindow(ctx, q, g, cut, limit, watch)
		if tooLarge && grid.N/windows >= 2*leastSteps {
			i, windows = 2*i, 2*windows
			continue
		}
		if !ok {
			return Result{}, false
		}
		all.Matrix = append(all.Matrix, res.Matrix...)
		all.TimedFrom = min(all.TimedFrom, res.TimedFrom)
		all.Notes.Append(res.Notes)
		i++
	}
	all.Matrix = stitch(all.Matrix)
	return all, true
}

// within returns the series that have floats on g, with only those. It keeps any that has histograms, which no window takes.
func within(m promql.Matrix, g leaf.Grid) (out promql.Matrix) {
	byTime := func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) }
	for _, s := range m {
		lo, _ := slices.BinarySearchFunc(s.Floats, g.Start, byTime)
		hi, _ := slices.BinarySearchFunc(s.Floats, g.End()+1, byTime)
		s.Floats = s.Floats[lo:hi]
		if lo < hi || len(s.Histograms) > 0 {
			out = append(out, s)
		}
	}
	return out
}

// stitch joins the series that have equal labels. They are in the order of time.
func stitch(m promql.Matrix) promql.Matrix {
	names := make(vector, len(m))
	for i, s := range m {
		names[i].labels = s.Metric
	}
	equal := allBut().number(names, 0)
	parts := fan.Deal(m, equal.of, equal.len())
	out := make(promql.Matrix, equal.len())
	fan.Each(len(out), 8*windowSteps, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			out[i] = parts[i][0]
			if len(parts[i]) == 1 {
				continue
			}
			out[i].Floats = make([]promql.FPoint, 0, parts[i].TotalSamples())
			for _, s := range parts[i] {
				out[i].Floats = append(out[i].Floats, s.Floats...)
			}
		}
	})
	return out
}
