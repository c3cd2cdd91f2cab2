package api

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/shared/split"
)

func (s *Server) parse(_ context.Context, w http.ResponseWriter, p *params) error {
	return s.sendSyntax(w, p, func(expr parser.Expr) any { return treeOf(expr) })
}

// CheckSyntax fails if this gateway would not parse a query.
func (s *Server) CheckSyntax(query string) error {
	_, err := split.Parse(s.parser, query)
	return err
}

func (s *Server) sendSyntax(w http.ResponseWriter, p *params, show func(parser.Expr) any) error {
	text := p.query()
	if p.err != nil {
		return p.err
	}
	expr, err := split.Parse(s.parser, text)
	if err != nil {
		return blameQuery(err)
	}
	return s.sendData(w, p.r, show(expr))
}

// A tree is an expression in the JSON of Prometheus' parse_query. A nil tree is null.
type tree map[string]any

func treeOf(expr parser.Expr) tree {
	switch e := expr.(type) {
	case nil:
		return nil
	case *parser.NumberLiteral:
		return tree{"type": "numberLiteral", "val": strconv.FormatFloat(e.Val, 'f', -1, 64)}
	case *parser.StringLiteral:
		return tree{"type": "stringLiteral", "val": e.Val}
	case *parser.ParenExpr:
		return tree{"type": "parenExpr", "expr": treeOf(e.Expr)}
	case *parser.UnaryExpr:
		return tree{"type": "unaryExpr", "op": e.Op.String(), "expr": treeOf(e.Expr)}
	case *parser.BinaryExpr:
		return tree{
			"type": "binaryExpr", "op": e.Op.String(), "bool": e.ReturnBool,
			"lhs": treeOf(e.LHS), "rhs": treeOf(e.RHS), "matching": matchingTree(e.VectorMatching),
		}
	case *parser.AggregateExpr:
		return tree{
			"type": "aggregation", "op": e.Op.String(), "without": e.Without, "grouping": notNull(e.Grouping),
			"param": treeOf(e.Param), "expr": treeOf(e.Expr),
		}
	case *parser.Call:
		return callTree(e)
	case *parser.VectorSelector:
		return selectorTree(e, tree{"type": "vectorSelector"})
	case *parser.MatrixSelector:
		own := tree{"type": "matrixSelector", "range": e.Range.Milliseconds(), "rangeExpr": durationTree(e.RangeExpr)}
		return selectorTree(e.VectorSelector.(*parser.VectorSelector), own)
	case *parser.SubqueryExpr:
		own := tree{
			"type": "subquery", "expr": treeOf(e.Expr), "range": e.Range.Milliseconds(), "rangeExpr": durationTree(e.RangeExpr),
			"step": e.Step.Milliseconds(), "stepExpr": durationTree(e.StepExpr),
		}
		return own.withModifiers(e.OriginalOffset, e.OriginalOffsetExpr, e.Timestamp, e.StartOrEnd)
	}
	panic(fmt.Sprintf("the parser has returned a %T", expr))
}

func notNull(names []string) []string { return append([]string{}, names...) }

func callTree(call *parser.Call) tree {
	args := make([]tree, len(call.Args))
	for i, arg := range call.Args {
		args[i] = treeOf(arg)
	}
	f := call.Func
	signature := tree{"name": f.Name, "argTypes": f.ArgTypes, "variadic": f.Variadic, "returnType": f.ReturnType}
	return tree{"type": "call", "func": signature, "args": args}
}

func matchingTree(m *parser.VectorMatching) tree {
	if m == nil {
		return nil
	}
	return tree{
		"card": m.Card.String(), "on": m.On, "labels": notNull(m.MatchingLabels), "include": notNull(m.Include),
		"fillValues": tree{"lhs": m.FillValues.LHS, "rhs": m.FillValues.RHS},
	}
}

// selectorTree adds a selector's members to t.
func selectorTree(s *parser.VectorSelector, t tree) tree {
	matchers := make([]tree, len(s.LabelMatchers))
	for i, m := range s.LabelMatchers {
		matchers[i] = tree{"type": m.Type.String(), "name": m.Name, "value": m.Value}
	}
	t["name"] = s.Name
	t["matchers"] = matchers
	t["anchored"] = s.Anchored
	t["smoothed"] = s.Smoothed
	return t.withModifiers(s.OriginalOffset, s.OriginalOffsetExpr, s.Timestamp, s.StartOrEnd)
}

// withModifiers adds offset and @.
func (t tree) withModifiers(offset time.Duration, offsetExpr *parser.DurationExpr, at *int64, startOrEnd parser.ItemType) tree {
	t["offset"] = offset.Milliseconds()
	t["offsetExpr"] = durationTree(offsetExpr)
	t["timestamp"] = at
	t["startOrEnd"] = nil
	if startOrEnd != 0 {
		t["startOrEnd"] = startOrEnd.String()
	}
	return t
}

func durationTree(d *parser.DurationExpr) tree {
	if d == nil {
		return nil
	}
	return tree{"type": "durationExpr", "op": d.Op.String(), "wrapped": d.Wrapped, "lhs": operandTree(d.LHS), "rhs": operandTree(d.RHS)}
}

// operandTree is treeOf within a duration.
func operandTree(expr parser.Expr) tree {
	if d, ok := expr.(*parser.DurationExpr); ok {
		return durationTree(d)
	}
	t := treeOf(expr)
	if number, ok := expr.(*parser.NumberLiteral); ok {
		t["duration"] = number.Duration
	}
	return t
}
