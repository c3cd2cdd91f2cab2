package split

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"
)

// Constant returns the value of e if it is arithmetic on number literals.
func Constant(e parser.Expr) (float64, bool) {
	switch n := e.(type) {
	case *parser.NumberLiteral:
		return n.Val, true
	case *parser.ParenExpr:
		return Constant(n.Expr)
	case *parser.StepInvariantExpr:
		return Constant(n.Expr)
	case *parser.UnaryExpr:
		v, ok := Constant(n.Expr)
		if n.Op == parser.SUB {
			v = -v
		}
		return v, ok
	case *parser.BinaryExpr:
		// The right side goes first: long chains lean left, and most end in something that is no constant.
		if b, ok := Constant(n.RHS); ok {
			if a, ok := Constant(n.LHS); ok && Arithmetic(n.Op) != nil {
				return Arithmetic(n.Op)(a, b), true
			}
		}
	}
	return 0, false
}

func constants(es []parser.Expr) ([]float64, bool) {
	values := make([]float64, len(es))
	for i, e := range es {
		var ok bool
		if values[i], ok = Constant(e); !ok {
			return nil, false
		}
	}
	return values, true
}

// Arithmetic returns what an arithmetic operator does to two floats, or nil for any other operator.
func Arithmetic(op parser.ItemType) func(a, b float64) float64 {
	switch op {
	case parser.ADD:
		return func(a, b float64) float64 { return a + b }
	case parser.SUB:
		return func(a, b float64) float64 { return a - b }
	case parser.MUL:
		return func(a, b float64) float64 { return a * b }
	case parser.DIV:
		return func(a, b float64) float64 { return a / b }
	case parser.MOD:
		return math.Mod
	case parser.POW:
		return math.Pow
	case parser.ATAN2:
		return math.Atan2
	}
	return nil
}

// OfTime returns e as a function of the step's time in milliseconds, or nil unless it is arithmetic on time() and literals.
func OfTime(e parser.Expr) func(t int64) float64 {
	switch n := e.(type) {
	case *parser.ParenExpr:
		return OfTime(n.Expr)
	case *parser.Call:
		if n.Func.Name == "time" {
			return func(t int64) float64 { return float64(t) / 1000 }
		}
	case *parser.BinaryExpr:
		if op, a, b := Arithmetic(n.Op), OfTime(n.LHS), OfTime(n.RHS); op != nil && a != nil && b != nil {
			return func(t int64) float64 { return op(a(t), b(t)) }
		}
	default:
		if c, ok := Constant(e); ok {
			return func(int64) float64 { return c }
		}
	}
	return nil
}
