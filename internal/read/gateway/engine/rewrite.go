package engine

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// This file has the tools for putting functions of our own into an expression before Prometheus' engine evaluates it.

// ownCall returns a call of a function of our own, with its state past the end of the arguments. The result has the type
// of the last argument.
func ownCall(name string, state parser.Expr, args ...parser.Expr) *parser.Call {
	f := &parser.Function{Name: name}
	for _, arg := range args {
		f.ArgTypes = append(f.ArgTypes, arg.Type())
		f.ReturnType = arg.Type()
	}
	return &parser.Call{Func: f, Args: append(slices.Clip(args), state)[:len(args)]}
}

// passedThrough returns an ownCall that stands in the place of its one operand.
func passedThrough(name string, operand, state parser.Expr) parser.Expr {
	call := ownCall(name, state, operand)
	call.PosRange = operand.PositionRange()
	return call
}

// operandsOf returns the places where a node keeps its operands, so that they can be replaced.
func operandsOf(node parser.Expr) (operands []*parser.Expr) {
	switch n := node.(type) {
	case *parser.ParenExpr:
		operands = append(operands, &n.Expr)
	case *parser.UnaryExpr:
		operands = append(operands, &n.Expr)
	case *parser.StepInvariantExpr:
		operands = append(operands, &n.Expr)
	case *parser.SubqueryExpr:
		operands = append(operands, &n.Expr)
	case *parser.AggregateExpr:
		operands = append(operands, &n.Expr)
		if n.Param != nil {
			operands = append(operands, &n.Param)
		}
	case *parser.BinaryExpr:
		operands = append(operands, &n.LHS, &n.RHS)
	case *parser.Call:
		for i := range n.Args {
			operands = append(operands, &n.Args[i])
		}
	}
	return operands
}

// A grouper puts series into the groups of a `by`, `without`, `on` or `ignoring`, as Prometheus' engine does.
type grouper struct {
	names   []string // sorted
	without bool
	buf     []byte
}

func newGrouper(names []string, without bool) grouper {
	names = slices.Clone(names)
	if without {
		names = append(names, model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel)
	}
	slices.Sort(names)
	return grouper{names: names, without: without}
}

func (g *grouper) groupOf(series labels.Labels) (group uint64) {
	if g.without {
		group, g.buf = series.HashWithoutLabels(g.buf, g.names...)
	} else {
		group, g.buf = series.HashForLabels(g.buf, g.names...)
	}
	return group
}
