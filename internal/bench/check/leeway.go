package check

import (
	"github.com/prometheus/prometheus/promql/parser"
)

// allowance returns the relative error that a stated bound permits. Only a query that a sketch could answer gets any.
func allowance(expr parser.Expr, bound float64) float64 {
	var allowed float64
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.Call:
			if n.Func.Name == "quantile_over_time" {
				allowed = max(allowed, bound)
			}
		case *parser.AggregateExpr:
			_, nested := unwrap(n.Expr).(*parser.AggregateExpr)
			if n.Op == parser.QUANTILE {
				allowed = max(allowed, bound)
			} else if n.Op == parser.COUNT && nested {
				// The bound of a distinct count is three standard errors, which a sound sketch exceeds once in 370
				// counts. Five are exceeded once in 1.7 million.
				allowed = max(allowed, bound*5/3)
			}
		}
		return nil
	})
	return allowed
}

// unwrap removes parentheses and sorting, which change no point.
func unwrap(expr parser.Expr) parser.Expr {
	switch e := expr.(type) {
	case *parser.ParenExpr:
		return unwrap(e.Expr)
	case *parser.Call:
		if e.Func.Name == "sort" || e.Func.Name == "sort_desc" {
			return unwrap(e.Args[0])
		}
	}
	return expr
}

func outermostRanking(expr parser.Expr) *parser.AggregateExpr {
	if a, ok := unwrap(expr).(*parser.AggregateExpr); ok && (a.Op == parser.TOPK || a.Op == parser.BOTTOMK) {
		return a
	}
	return nil
}

// nudged returns the query with its thresholds a hair lower and a hair higher, or nothing if it has none. A comparison
// jumps at its threshold, and so does histogram_quantile at an empty bucket. A sum that lands exactly there may fall on
// either side, depending on the order of its terms.
func nudged(expr parser.Expr) []string {
	originals := map[*parser.NumberLiteral]float64{}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		var threshold parser.Expr
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "histogram_quantile" {
			threshold = call.Args[0]
		} else if binary, ok := node.(*parser.BinaryExpr); ok && binary.Op.IsComparisonOperator() && sums(binary.LHS) {
			threshold = binary.RHS
		}
		if number, ok := threshold.(*parser.NumberLiteral); ok {
			originals[number] = number.Val
		}
		return nil
	})
	if len(originals) == 0 {
		return nil
	}
	withFactor := func(factor float64) string {
		for number, original := range originals {
			number.Val = original * factor
		}
		return expr.String()
	}
	defer withFactor(1)
	return []string{withFactor(1 - 1e-12), withFactor(1 + 1e-12)}
}

// sums reports whether the value of expr can depend on the order of a sum.
func sums(expr parser.Expr) bool {
	_, plain := unwrap(expr).(*parser.VectorSelector)
	return !plain
}
