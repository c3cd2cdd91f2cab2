package column

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/shared/split"
)

func (ev *evaluator) call(n *parser.Call) (vector, bool) {
	switch n.Func.Name {
	case "histogram_quantile":
		return ev.histogramQuantile(n)
	case "label_replace", "label_join":
		return ev.relabel(n)
	case "sort", "sort_desc":
		return ev.sort(n)
	case "vector":
		v, ok := ev.scalar(n.Args[0])
		return vector{{labels.EmptyLabels(), v}}, ok
	}
	if f := floatFunction(n); f != nil {
		return ev.pointwise(n.Args[0], f)
	}
	return nil, false
}

func (ev *evaluator) sort(n *parser.Call) (vector, bool) {
	vec, ok := ev.vector(n.Args[0])
	if ev.grid.N > 1 {
		return vec, ok
	}
	highest := n.Func.Name == "sort_desc"
	slices.SortStableFunc(vec, func(a, b series) int {
		switch {
		case beats(a.v[0], b.v[0], highest):
			return -1
		case beats(b.v[0], a.v[0], highest):
			return 1
		}
		return 0
	})
	return vec, ok
}

// floatFunction returns what a call with constant parameters does to each value, or nil.
func floatFunction(n *parser.Call) func(float64) float64 {
	var p [3]float64
	for i := 1; i < len(n.Args); i++ {
		c, ok := split.Constant(n.Args[i])
		if !ok || i >= len(p) {
			return nil
		}
		p[i] = c
	}
	switch n.Func.Name {
	case "abs":
		return math.Abs
	case "ceil":
		return math.Ceil
	case "floor":
		return math.Floor
	case "sqrt":
		return math.Sqrt
	case "clamp":
		return clamp(p[1], p[2])
	case "clamp_min":
		return clamp(p[1], math.Inf(1))
	case "clamp_max":
		return clamp(math.Inf(-1), p[1])
	case "round":
		scale := 1.0
		if len(n.Args) > 1 {
			scale /= p[1]
		}
		return func(v float64) float64 { return math.Floor(v*scale+0.5) / scale }
	}
	return nil
}

func clamp(low, high float64) func(float64) float64 {
	if high < low {
		return nil
	}
	return func(v float64) float64 { return math.Max(low, math.Min(high, v)) }
}

func (ev *evaluator) pointwise(e parser.Expr, f func(float64) float64) (vector, bool) {
	vec, ok := ev.vector(e)
	if !ok {
		return nil, false
	}
	ev.each(vec, func(_ int, column []float64) {
		for j, v := range column {
			if has(v) {
				column[j] = f(v)
			}
		}
	})
	return dropNames(vec)
}
