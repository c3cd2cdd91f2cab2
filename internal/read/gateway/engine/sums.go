package engine

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// summedName is of a function that returns its operand with some groups summed up. The parser does not know it.
const summedName = "tidemark_summed"

// A summer takes from a sum or avg the groups of native histograms whose result in Prometheus' engine depends on the order
// of their series, which is that of a map. It gives the engine one histogram for each, the one that a leaf would have,
// or two series that show the fault which a leaf would report.
// It lies past the end of a call's arguments, as a hook does.
type summer struct {
	parser.NumberLiteral
	of leaf.Leaf // only its Op and its grouping
}

// awkward reports whether the order of some histograms can matter to their sum, or to its annotations.
func awkward(histograms func(func(*histogram.FloatHistogram) bool)) bool {
	var first *histogram.FloatHistogram
	for h := range histograms {
		if first == nil {
			first = h
		}
		if h.UsesCustomBuckets() || h.ZeroThreshold != first.ZeroThreshold || native.BucketInZero(h) {
			return true
		}
	}
	return false
}

func (p *pass) histograms(yield func(*histogram.FloatHistogram) bool) {
	for i := range p.answers {
		for _, s := range p.answers[i].Result.Matrix {
			if slices.ContainsFunc(s.Histograms, func(at promql.HPoint) bool { return !yield(at.H) }) {
				return
			}
		}
	}
}

// summing prepares an expression that is this evaluation's own.
func summing(expr parser.Expr) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if agg, ok := n.(*parser.AggregateExpr); ok && (agg.Op == parser.SUM || agg.Op == parser.AVG) {
			s := &summer{of: leaf.Leaf{Op: leaf.Sum, Grouping: slices.Sorted(slices.Values(agg.Grouping)), Without: agg.Without}}
			if agg.Op == parser.AVG {
				s.of.Op = leaf.Avg
			}
			agg.Expr = passedThrough(summedName, agg.Expr, s)
		}
		return nil
	})
}

func init() {
	promql.FunctionCalls[summedName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		return args[:2][1].(*summer).sum(h.Out, v[0]), nil
	}
}

// sum appends the operand at one step to out.
func (s *summer) sum(out, operand promql.Vector) promql.Vector {
	groups := map[uint64]promql.Vector{}
	var key uint64
	var buf []byte
	for _, sample := range operand {
		if s.of.Without {
			key, buf = sample.Metric.HashWithoutLabels(buf, s.of.Grouping...)
		} else {
			key, buf = sample.Metric.HashForLabels(buf, s.of.Grouping...)
		}
		groups[key] = append(groups[key], sample)
	}
	for _, group := range groups {
		first := func(is func(promql.Sample) bool) int { return slices.IndexFunc(group, is) }
		float := first(func(s promql.Sample) bool { return s.H == nil })
		custom := first(func(s promql.Sample) bool { return s.H != nil && s.H.UsesCustomBuckets() })
		exponential := first(func(s promql.Sample) bool { return s.H != nil && !s.H.UsesCustomBuckets() })
		switch other := max(custom, exponential); {
		case float >= 0 && other >= 0:
			group = promql.Vector{group[float], group[other]}
		case custom >= 0 && exponential >= 0:
			group = promql.Vector{group[exponential], group[custom]}
		case exponential >= 0:
			group = s.total(group)
		}
		out = append(out, group...)
	}
	return out
}

// total sums up a group of exponential histograms, unless the engine can.
func (s *summer) total(group promql.Vector) promql.Vector {
	terms := make([]*histogram.FloatHistogram, len(group))
	for i, sample := range group {
		terms[i] = sample.H
	}
	if !awkward(slices.Values(terms)) {
		return group
	}
	var err error
	if group[0].H, err = partial.SumHistograms(&s.of, terms); err != nil {
		panic(err)
	}
	return group[:1]
}
