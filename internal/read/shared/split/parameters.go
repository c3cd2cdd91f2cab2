package split

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
)

// A Parameter is a computed scalar argument of a window function, such as scalar(q) in quantile_over_time(scalar(q), x[5m]).
// A shard cannot compute the argument, so the call cannot be part of a leaf. But if the argument has one value on all steps of
// a request, the gateway can write that value into the query, and gets the same answer from a leaf.
type Parameter struct {
	Expr string
	at   posrange.PositionRange
}

// parameters returns a query's Parameters in the order of the text. It skips subqueries, which are evaluated at other times.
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
			if source, ok := sourceOf(p, text, arg); ok {
				all = append(all, Parameter{source, arg.PositionRange()})
			}
		}
	}
	if expr, err := p.ParseExpr(text); err == nil {
		visit(expr)
	}
	return all
}

// sourceOf returns the part of a query's text from which arg was parsed. The parser's positions are meant for error messages and can
// be wrong, so that part must parse to the same expression again.
func sourceOf(p parser.Parser, text string, arg parser.Expr) (string, bool) {
	at := arg.PositionRange()
	if at.Start < 0 || at.Start >= at.End || int(at.End) > len(text) {
		return "", false
	}
	source := text[at.Start:at.End]
	again, err := p.ParseExpr(source)
	return source, err == nil && again.String() == arg.String()
}

// isRangeSelector reports whether e is like x[5m], with no @ modifier. With one, Prometheus' engine evaluates a parameter differently.
func isRangeSelector(e parser.Expr) bool {
	ms, ok := unparen(e).(*parser.MatrixSelector)
	if !ok {
		return false
	}
	vs := ms.VectorSelector.(*parser.VectorSelector)
	return vs.Timestamp == nil && vs.StartOrEnd == 0
}

// With returns the query's text with a value in place of each Parameter. Values are padded with spaces, because annotations
// give lines and columns. inPlace reports whether all of the remaining text has kept its position.
func (q *Query) With(values []float64) (text string, inPlace bool) {
	text, inPlace = q.Text, true
	for i, p := range slices.Backward(q.Parameters) {
		literal := number(values[i])
		inPlace = inPlace && len(literal) <= len(p.Expr) && !strings.Contains(p.Expr, "\n")
		text = text[:p.at.Start] + literal + strings.Repeat(" ", max(0, len(p.Expr)-len(literal))) + text[p.at.End:]
	}
	return text, inPlace
}
