package split

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
)

// A Parameter is a scalar argument that keeps a window function out of a leaf, because it is not written as a constant.
// If it has one value on all the steps of a request, the query with that value in its place gives the same answer.
type Parameter struct {
	Expr string
	at   posrange.PositionRange
}

// parameters lists them in the order of the text. It skips those in subqueries, which are evaluated at other times.
func parameters(p parser.Parser, text string) (all []Parameter) {
	var visit func(node parser.Node)
	visit = func(node parser.Node) {
		call, _ := node.(*parser.Call)
		if _, nested := node.(*parser.SubqueryExpr); nested {
			return
		}
		if call == nil || !slices.ContainsFunc(call.Args, isRangeSelector) {
			for child := range parser.ChildrenIter(node) {
				visit(child)
			}
			return
		}
		for _, arg := range call.Args {
			arg = unparen(arg)
			if _, constant := Constant(arg); constant || arg.Type() != parser.ValueTypeScalar {
				continue
			}
			// The parser's positions are for messages, so they count only if what lies between them is the argument.
			if at := arg.PositionRange(); at.Start >= 0 && at.Start < at.End && int(at.End) <= len(text) {
				if again, err := Parse(p, text[at.Start:at.End]); err == nil && again.String() == arg.String() {
					all = append(all, Parameter{text[at.Start:at.End], at})
				}
			}
		}
	}
	if expr, err := Parse(p, text); err == nil {
		visit(expr)
	}
	return all
}

// isRangeSelector leaves out one with an @, under which the engine evaluates a parameter in its own way.
func isRangeSelector(e parser.Expr) bool {
	ms, ok := unparen(e).(*parser.MatrixSelector)
	if !ok {
		return false
	}
	vs := ms.VectorSelector.(*parser.VectorSelector)
	return vs.Timestamp == nil && vs.StartOrEnd == 0
}

// With returns the query's text with a value in place of each of its Parameters. inPlace reports whether the rest has
// kept its lines and columns, to which annotations refer.
func (q *Query) With(values []float64) (text string, inPlace bool) {
	text, inPlace = q.Text, true
	for i, p := range slices.Backward(q.Parameters) {
		literal := number(values[i])
		inPlace = inPlace && len(literal) <= len(p.Expr) && !strings.Contains(p.Expr, "\n")
		text = text[:p.at.Start] + literal + strings.Repeat(" ", max(0, len(p.Expr)-len(literal))) + text[p.at.End:]
	}
	return text, inPlace
}
