package kernel

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// stage is one pointwise operation: a call to Prometheus, or else our own.
type stage struct {
	call *call

	// float maps a value, to Absent if it drops it.
	float func(x float64) float64
	empty bool // it drops every value
	// histogram maps a copy in place. If it is nil, histograms are dropped, and raise note if any.
	histogram func(h *histogram.FloatHistogram) *histogram.FloatHistogram
	note      string

	// reduce, in place of all the above, turns a native histogram into a float. The series is assumed to have no floats.
	reduce func(h *histogram.FloatHistogram) (float64, annotations.Annotations)
}

func (r *Runner) apply(s *stage) error {
	if s.call != nil {
		return r.applyStock(s.call)
	}
	if s.reduce != nil {
		r.reduceHistograms(s)
		return nil
	}
	v, hs := r.steps.V, r.steps.H
	for i, x := range v {
		switch {
		case partial.IsAbsent(x):
		case len(hs) == 0 || hs[i] == nil:
			v[i] = s.float(x)
		case s.histogram != nil:
			hs[i] = s.histogram(hs[i].Copy())
		default:
			r.clearStep(i)
			if s.note != "" {
				r.steps.Annotate(s.note, i, i+1)
			}
		}
	}
	return nil
}

// applyToRows is apply for the lanes of m. The stage must have a float function.
func (s *stage) applyToRows(rows []lane.Row, m lane.Mask) {
	for l := range m.All() {
		for i := range rows {
			if x := rows[i][l]; !partial.IsAbsent(x) {
				rows[i][l] = s.float(x)
			}
		}
	}
}

func negation() stage {
	return stage{
		float:     keepingNaN(func(x float64) float64 { return -x }),
		histogram: func(h *histogram.FloatHistogram) *histogram.FloatHistogram { return h.Mul(-1) },
	}
}

// keepingNaN guards a function that only changes the sign bit, and so could turn some stored NaN
// into the mark of absence.
func keepingNaN(f func(float64) float64) func(float64) float64 {
	return func(x float64) float64 {
		if math.IsNaN(x) {
			return x
		}
		return f(x)
	}
}

// binaryStage compiles `x op c`, or `c op x` if swapped.
func binaryStage(n *parser.BinaryExpr, c float64, swapped bool) (stage, error) {
	s := stage{float: arithmetic(n.Op, c, swapped)}
	if holds := comparison(n.Op, c, swapped); holds != nil {
		s.float = filter(holds, n.ReturnBool)
	}
	if s.float == nil {
		return s, fmt.Errorf("operator %s is not evaluated on shards", n.Op)
	}
	left, right := "histogram", "float"
	switch {
	case n.Op == parser.MUL:
		s.histogram = func(h *histogram.FloatHistogram) *histogram.FloatHistogram { return h.Mul(c).Compact(0) }
	case swapped:
		left, right = right, left
	case n.Op == parser.DIV:
		s.histogram = func(h *histogram.FloatHistogram) *histogram.FloatHistogram { return h.Div(c).Compact(0) }
	}
	s.note = annotations.NewIncompatibleTypesInBinOpInfo(left, n.Op.String(), right, posrange.PositionRange{}).Error()
	return s, nil
}

func arithmetic(op parser.ItemType, c float64, swapped bool) func(float64) float64 {
	switch op {
	case parser.ADD:
		return func(x float64) float64 { return x + c }
	case parser.MUL:
		return func(x float64) float64 { return x * c }
	}
	f := split.Arithmetic(op)
	if f == nil {
		return nil
	}
	if swapped {
		return func(x float64) float64 { return f(c, x) }
	}
	return func(x float64) float64 { return f(x, c) }
}

func comparison(op parser.ItemType, c float64, swapped bool) func(float64) bool {
	is := func(plain, mirrored parser.ItemType) bool {
		return (op == plain && !swapped) || (op == mirrored && swapped)
	}
	switch {
	case op == parser.EQLC:
		return func(x float64) bool { return x == c }
	case op == parser.NEQ:
		return func(x float64) bool { return x != c }
	case is(parser.GTR, parser.LSS):
		return func(x float64) bool { return x > c }
	case is(parser.LSS, parser.GTR):
		return func(x float64) bool { return x < c }
	case is(parser.GTE, parser.LTE):
		return func(x float64) bool { return x >= c }
	case is(parser.LTE, parser.GTE):
		return func(x float64) bool { return x <= c }
	}
	return nil
}

func filter(holds func(float64) bool, returnBool bool) func(float64) float64 {
	return func(x float64) float64 {
		switch ok := holds(x); {
		case ok && returnBool:
			return 1
		case ok:
			return x
		case returnBool:
			return 0
		}
		return partial.Absent()
	}
}

// functionStage has our own version of the functions that are cheaper than a call to Prometheus.
func functionStage(c *call) stage {
	switch c.Func.Name {
	case "abs":
		return stage{float: keepingNaN(math.Abs)}
	case "ceil":
		return stage{float: math.Ceil}
	case "floor":
		return stage{float: math.Floor}
	case "sqrt":
		return stage{float: math.Sqrt}
	case "exp":
		return stage{float: math.Exp}
	case "ln":
		return stage{float: math.Log}
	case "log2":
		return stage{float: math.Log2}
	case "log10":
		return stage{float: math.Log10}
	case "histogram_quantile", "histogram_fraction":
		return reduction(c.params)
	case "round":
		return rounding(c.params)
	case "clamp":
		return clamping(c.params[0], c.params[1])
	case "clamp_min":
		return clamping(c.params[0], math.Inf(1))
	case "clamp_max":
		return clamping(math.Inf(-1), c.params[0])
	}
	return stage{call: c}
}

func rounding(unit []float64) stage {
	perUnit := 1.0
	if len(unit) > 0 {
		perUnit /= unit[0]
	}
	return stage{float: func(x float64) float64 { return math.Floor(x*perUnit+0.5) / perUnit }}
}

func clamping(least, most float64) stage {
	return stage{empty: most < least, float: func(x float64) float64 {
		if most < least {
			return partial.Absent()
		}
		return math.Max(least, math.Min(most, x))
	}}
}
