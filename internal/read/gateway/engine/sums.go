package engine

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// summedName is of a function that returns its operand with some groups summed up. The parser does not know it.
const summedName = "tidemark_summed"

// A summer takes from a sum or avg the groups of native histograms whose result in Prometheus' engine depends on the order
// of their series, which is that of a map. It gives the engine one histogram for each, the one that a leaf would have,
// and reports the faults that a leaf would. It also sums up groups of floats, which the engine may round more than once.
// It lies past the end of a call's arguments, as a hook does.
type summer struct {
	parser.NumberLiteral
	of    leaf.Leaf // only its Op and its grouping
	watch *partial.Cancellation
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

// unsure reports whether a leaf's sum must be made again from its terms. It follows the evaluation, which reads the windows.
func (r *run) unsure(p *pass) bool {
	return slices.ContainsFunc(p.answers, func(a gather.Answer) bool { return a.Result.Unsure(p.cancellation) })
}

// finishesSums reports whether the gateway does some of the adding that shards usually do.
func (r *run) finishesSums() bool {
	return r.q.mode == split.Termwise || slices.ContainsFunc(r.q.Parts, func(p *split.Part) bool { return p.Rests })
}

// summing prepares an expression that is this evaluation's own.
func summing(expr parser.Expr, watch *partial.Cancellation) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if agg, ok := n.(*parser.AggregateExpr); ok && (agg.Op == parser.SUM || agg.Op == parser.AVG) {
			s := &summer{watch: watch, of: leaf.Leaf{Op: leaf.Sum, Grouping: slices.Sorted(slices.Values(agg.Grouping)), Without: agg.Without}}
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
		return args[:2][1].(*summer).sum(h.Out, v[0], args[0].PositionRange())
	}
}

// sum appends the operand at one step to out.
func (s *summer) sum(out, operand promql.Vector, at posrange.PositionRange) (_ promql.Vector, faults annotations.Annotations) {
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
		var floats, custom, exponential int
		var bounds []float64
		var metric string
		var reconciled bool
		for _, sample := range group {
			if sample.H == nil {
				floats++
				continue
			}
			if name := sample.Metric.Get(model.MetricNameLabel); custom+exponential == 0 || name < metric {
				metric = name
			}
			if !sample.H.UsesCustomBuckets() {
				exponential++
				continue
			}
			reconciled = reconciled || (custom > 0 && !slices.Equal(bounds, sample.H.CustomValues))
			custom, bounds = custom+1, sample.H.CustomValues
		}
		incompatible, mixed := custom > 0 && exponential > 0, floats > 0 && floats < len(group)
		if incompatible {
			faults.Add(annotations.NewMixedExponentialCustomHistogramsWarning(metric, at))
		} else if reconciled {
			faults.Add(annotations.NewMismatchedCustomBucketsHistogramsInfo(at, annotations.HistogramAgg))
		}
		if mixed {
			faults.Add(annotations.NewMixedFloatsHistogramsAggWarning(at))
		}
		if mixed || incompatible {
			continue
		}
		if exponential > 0 {
			group = s.total(group)
		} else if floats > 0 {
			group = s.totalOfFloats(group)
		}
		out = append(out, group...)
	}
	return out, faults
}

func (s *summer) totalOfFloats(group promql.Vector) promql.Vector {
	var total partial.Total
	for _, sample := range group {
		total.Add(sample.F)
	}
	term := func(i int) float64 { return group[i].F }
	if s.of.Op == leaf.Avg {
		group[0].F = total.Mean(len(group), term)
	} else {
		group[0].F = s.watch.Sum(&total, len(group), term)
	}
	return group[:1]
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
