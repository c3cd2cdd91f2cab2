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
	// vector, unless it is 0, does what float does, with these operands.
	vector vectorOp
	a, b   float64
	// histogram maps a copy in place. If it is nil, histograms are dropped, and raise note if any.
	histogram func(h *histogram.FloatHistogram) *histogram.FloatHistogram
	note      string

	// reduce, in place of all the above, turns a native histogram into a float. The series is assumed to have no floats.
	reduce func(h *histogram.FloatHistogram) (float64, annotations.Annotations)
}

// vectorOp is an operation that the assembly has.
type vectorOp int

const (
	opTimes  vectorOp = iota + 1 // x * a
	opOver                       // x / a
	opPlus                       // x + a
	opWithin                     // x if it is in [a, b]
)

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
	if lane.Vector && s.vector != 0 && len(rows) > 0 {
		from, to := m.QuadRange()
		applyVector(&rows[0][from], len(rows), to-from, s.vector, s.a, s.b)
		return
	}
	for l := range m.All {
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
	s.vector, s.a, s.b = vectorOf(n, c, swapped)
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

// vectorOf returns stage.vector and its operands for `x op c`, or for `c op x` if swapped.
func vectorOf(n *parser.BinaryExpr, c float64, swapped bool) (op vectorOp, a, b float64) {
	inf := math.Inf(1)
	if n.ReturnBool || c*0 != 0 {
		return 0, 0, 0
	}
	switch op := unswapped(n.Op, swapped); {
	case op == parser.MUL:
		return opTimes, c, 0
	case op == parser.ADD:
		return opPlus, c, 0
	case op == parser.DIV && !swapped:
		return opOver, c, 0
	case op == parser.SUB && !swapped:
		return opPlus, -c, 0
	case op == parser.EQLC:
		return opWithin, c, c
	case op == parser.GTE:
		return opWithin, c, inf
	case op == parser.GTR:
		return opWithin, math.Nextafter(c, inf), inf
	case op == parser.LTE:
		return opWithin, -inf, c
	case op == parser.LSS:
		return opWithin, -inf, math.Nextafter(c, -inf)
	}
	return 0, 0, 0
}

// unswapped returns the comparison that has x on its left. It leaves other operators as they are.
func unswapped(op parser.ItemType, swapped bool) parser.ItemType {
	mirrors := map[parser.ItemType]parser.ItemType{parser.GTR: parser.LSS, parser.LSS: parser.GTR, parser.GTE: parser.LTE, parser.LTE: parser.GTE}
	if mirror, ok := mirrors[op]; ok && swapped {
		return mirror
	}
	return op
}

func comparison(op parser.ItemType, c float64, swapped bool) func(float64) bool {
	switch unswapped(op, swapped) {
	case parser.EQLC:
		return func(x float64) bool { return x == c }
	case parser.NEQ:
		return func(x float64) bool { return x != c }
	case parser.GTR:
		return func(x float64) bool { return x > c }
	case parser.LSS:
		return func(x float64) bool { return x < c }
	case parser.GTE:
		return func(x float64) bool { return x >= c }
	case parser.LTE:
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
