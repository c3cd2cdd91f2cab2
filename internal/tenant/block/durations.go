package block

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// respellOffset is respellRange for an offset, which may also be zero or less.
func respellOffset(value *time.Duration, expr **parser.DurationExpr) {
	respellDuration(value, expr, math.MinInt64)
}

// respellRange gives one spelling to a range or a step that is written as an expression, such as (1h) or 2 * step().
func respellRange(value *time.Duration, expr **parser.DurationExpr) {
	respellDuration(value, expr, time.Millisecond)
}

func respellDuration(value *time.Duration, expr **parser.DurationExpr, least time.Duration) {
	if *expr == nil {
		return
	}
	switch e := durationOperand(*expr).(type) {
	case *parser.DurationExpr:
		*expr = e
	case *parser.NumberLiteral:
		if plain := time.Duration(math.Round(e.Val * float64(time.Second))).Truncate(time.Millisecond); plain >= least {
			*value = plain
			*expr = nil
		}
	}
}

// durationOperand puts each operation in parentheses, and no number. It gives numbers in seconds.
func durationOperand(expr parser.Expr) parser.Expr {
	switch e := expr.(type) {
	case *parser.NumberLiteral:
		return &parser.NumberLiteral{Val: e.Val}
	case *parser.DurationExpr:
		out := &parser.DurationExpr{Op: e.Op, LHS: durationOperand(e.LHS), RHS: durationOperand(e.RHS), Wrapped: true}
		number, isOfNumber := out.RHS.(*parser.NumberLiteral)
		switch {
		case out.LHS == nil && e.Op == parser.ADD:
			return out.RHS
		case out.LHS == nil && e.Op == parser.SUB && isOfNumber:
			return &parser.NumberLiteral{Val: -number.Val}
		}
		if base, ok := out.LHS.(*parser.NumberLiteral); ok && math.Signbit(base.Val) { // -2 ^ 2 is not (-2) ^ 2.
			out.LHS = &parser.DurationExpr{Op: parser.ADD, RHS: base, Wrapped: true}
		}
		return out
	}
	return expr
}
