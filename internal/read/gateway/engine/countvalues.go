package engine

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// countedName is of a function that returns its operand. The parser does not know it.
const countedName = "tidemark_counted"

// A valueCounter charges for the series that a count_values will make, while its operand is evaluated. Prometheus' engine
// gives each of them room for every step and counts only the points, of which it may have one. It lies past the end of a
// call's arguments, as a hook does.
type valueCounter struct {
	parser.NumberLiteral
	grouping   []string
	without    bool
	madeLabels int // bytes for each series, since it can make new ones at every step
	charge     func(int) error

	seen  map[[2]uint64]struct{}
	steps int
	buf   []byte
}

// countingValues prepares an expression that is this evaluation's own, and returns it.
func countingValues(expr parser.Expr, madeLabels int, charge func(int) error) parser.Expr {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if agg, ok := n.(*parser.AggregateExpr); ok && agg.Op == parser.COUNT_VALUES {
			c := &valueCounter{grouping: slices.Sorted(slices.Values(agg.Grouping)), without: agg.Without, madeLabels: madeLabels, charge: charge, seen: map[[2]uint64]struct{}{}}
			agg.Expr = passedThrough(countedName, agg.Expr, c)
		}
		return nil
	})
	return expr
}

func init() {
	promql.FunctionCalls[countedName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if err := args[:2][1].(*valueCounter).count(v[0]); err != nil {
			panic(err) // which is how the engine's evaluator fails
		}
		return append(h.Out, v[0]...), nil
	}
}

// count takes the operand at one step.
func (c *valueCounter) count(vec promql.Vector) error {
	const perSeries = 256
	c.steps++
	bytes := len(c.seen) * pointBytes
	for _, s := range vec {
		key := [2]uint64{0, math.Float64bits(s.F)}
		text := 0
		if c.without {
			key[0], c.buf = s.Metric.HashWithoutLabels(c.buf, c.grouping...)
		} else {
			key[0], c.buf = s.Metric.HashForLabels(c.buf, c.grouping...)
		}
		if s.H != nil { // Its text is the label.
			key[1], text = math.Float64bits(s.H.Sum)*31+math.Float64bits(s.H.Count), textPerByte*s.H.Size()
		}
		if _, known := c.seen[key]; !known {
			c.seen[key], bytes = struct{}{}, bytes+perSeries+c.madeLabels+text+int(s.Metric.ByteSize())+c.steps*pointBytes
		}
	}
	return c.charge(bytes)
}
