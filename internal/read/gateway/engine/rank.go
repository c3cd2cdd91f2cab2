package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// At each step Prometheus' engine gives every group of a topk or bottomk room for k series, however few the group has.
// `topk by (pod) (scalar(count(a)), a)` over 30,000 pods would take 36 GB. So where k may be large and the groups many,
// the engine calls a function of ours in place of the aggregation. That needs memory only for the series that there are.

// The functions that stand for k and for the aggregation. The parser does not know them.
const (
	rankLimitName = "tidemark_rank_limit"
	rankName      = "tidemark_rank"
)

// maxEngineK is the largest constant k that is left to the engine. A group's room is then no more than a series takes anyway.
const maxEngineK = 16

// A ranker evaluates one topk, bottomk or limitk. It lies past the end of a call's arguments, as a hook does.
type ranker struct {
	parser.NumberLiteral
	agg        *parser.AggregateExpr
	grouping   grouper
	minK, maxK float64 // over all steps, which the engine evaluates before the first is ranked
}

// withLeanRanks returns expr with calls of a ranker in place of the costly aggregations. It modifies expr.
func withLeanRanks(expr parser.Expr) parser.Expr {
	for _, operand := range operandsOf(expr) {
		*operand = withLeanRanks(*operand)
	}
	agg, ok := expr.(*parser.AggregateExpr)
	if !ok || !isCostlyRank(agg) {
		return expr
	}
	return rankerCall(agg)
}

// withSortedLimits returns expr with each limitk of a range taking its series in the order of their labels. Several tenants' series are
// joined by `or`, which in a range gives them in a new order each time. It modifies expr.
func withSortedLimits(expr parser.Expr, inRange bool) parser.Expr {
	_, isSubquery := expr.(*parser.SubqueryExpr)
	for _, operand := range operandsOf(expr) {
		*operand = withSortedLimits(*operand, inRange || isSubquery)
	}
	if agg, ok := expr.(*parser.AggregateExpr); ok && agg.Op == parser.LIMITK && inRange {
		return rankerCall(agg)
	}
	return expr
}

func rankerCall(agg *parser.AggregateExpr) *parser.Call {
	r := &ranker{agg: agg, grouping: newGrouper(agg.Grouping, agg.Without), minK: math.Inf(1), maxK: math.Inf(-1)}
	call := ownCall(rankName, r, passedThrough(rankLimitName, agg.Param, r), agg.Expr)
	call.PosRange = agg.PosRange
	return call
}

func isCostlyRank(agg *parser.AggregateExpr) bool {
	ranks := agg.Op == parser.TOPK || agg.Op == parser.BOTTOMK
	hasGroups := agg.Without || len(agg.Grouping) > 0
	k, isConstant := agg.Param.(*parser.NumberLiteral)
	isSmall := isConstant && k.Val <= maxEngineK
	return ranks && hasGroups && !isSmall
}

func init() {
	promql.FunctionCalls[rankLimitName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		r := args[:2][1].(*ranker)
		r.minK = min(r.minK, v[0][0].F)
		r.maxK = max(r.maxK, v[0][0].F)
		return append(h.Out, v[0][0]), nil
	}
	promql.FunctionCalls[rankName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		r := args[:3][2].(*ranker)
		if err := r.checkK(); err != nil {
			panic(err) // which is how the engine's evaluator fails
		}
		return r.rank(h.Out, v[0][0].F, v[1])
	}
}

// checkK returns the engine's error, in its words, if k is unusable at any step.
//
//nolint:staticcheck // The texts are Prometheus'.
func (r *ranker) checkK() error {
	const largestInt64 = math.MaxInt64 - 1023 // that a float holds
	switch {
	case r.maxK < 1:
		return nil
	case math.IsNaN(r.maxK):
		return errors.New("Parameter value is NaN")
	case r.minK <= math.MinInt64:
		return fmt.Errorf("Scalar value %v underflows int64", r.minK)
	case r.maxK >= largestInt64:
		return fmt.Errorf("Scalar value %v overflows int64", r.maxK)
	}
	return nil
}

// rank appends the best k of each group to out, the best first. Of series that tie, the earlier one wins.
func (r *ranker) rank(out promql.Vector, k float64, operand promql.Vector) (_ promql.Vector, raised annotations.Annotations) {
	if k < 1 {
		return out, nil
	}
	var groups []promql.Vector
	indexes := map[uint64]int{}
	for _, sample := range operand {
		group := r.grouping.groupOf(sample.Metric)
		i, seen := indexes[group]
		if !seen {
			i = len(groups)
			indexes[group] = i
			groups = append(groups, nil)
		}
		if sample.H == nil || r.agg.Op == parser.LIMITK {
			groups[i] = append(groups[i], sample)
		} else if raised == nil {
			raised.Add(annotations.NewHistogramIgnoredInAggregationInfo(r.agg.Op.String(), r.agg.PosRange))
		}
	}
	for _, group := range groups {
		slices.SortStableFunc(group, r.compare)
		out = append(out, group[:min(int(k), len(group))]...)
	}
	return out, raised
}

// compare puts the better sample first. NaN is the worst for both aggregations, and the lowest for cmp.Compare.
func (r *ranker) compare(a, b promql.Sample) int {
	if r.agg.Op == parser.LIMITK {
		return labels.Compare(a.Metric, b.Metric)
	}
	if r.agg.Op == parser.TOPK {
		return cmp.Compare(b.F, a.F)
	}
	return cmp.Compare(-b.F, -a.F)
}
