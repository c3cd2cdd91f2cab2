package split

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// This file finds how much of an expression a shard can evaluate for each series alone. In sum(abs(rate(x[5m])) * 8), that is
// all below the sum. The functions build a chain from the selector outwards, and return false where a shard could give another
// value, error or warning than Prometheus' engine. The caller then leaves that operation to the gateway, and tries its operands.
//
// Their parameter "in" is the enclosing subquery or step-invariant expression, or nil at the top of the query.

// A chain is a leaf in the making: a selector, perhaps under a window function such as rate, then pointwise operations such as
// abs or "* 8". Leaf.Series is its PromQL text so far, with leaf.Placeholder for the selector.
type chain struct {
	leaf.Leaf
	rests  bool   // it is a sum that the gateway adds up further, so it must not be rounded yet; see Part.Rests
	offset int64  // the selector's offset, in milliseconds
	at     *int64 // the time of the selector's @, or nil

	cautious  bool // the Mode allows for series of one metric that differ only in __type__ or __unit__
	pointwise bool // it has a pointwise operation
	filtered  bool // the outermost one is a comparison that drops samples
	nested    bool // its window is a subquery
	assumed   bool // it is right only if the shards raise no warning or info, which Query.Holds checks afterwards
	infix     bool // Series needs parentheses to be an operand

	// countsOnly is set for a rate for which the engine reads no buckets, as in histogram_count(rate(h[5m])). The engine then
	// misses a fall of a gauge histogram that only buckets show, while the shards see that fall.
	countsOnly bool
	// marked is set if the engine may warn of conflicting counter resets among the selector's histograms, as in
	// histogram_count(sum(h)). The gateway must see that there are histograms, so no function that drops them may join the leaf.
	marked bool
	// inGaps, if set, is a second leaf that runs the subquery between its windows, as when [5m:1m] is asked for every hour.
	// No value depends on those times, but the engine evaluates them and may raise a warning there.
	inGaps *Part
}

// mayCollide reports whether series of different metrics can have lost their names. The engine refuses such series if
// they meet at a step, so nothing that could hide one of them may go into the same leaf. For example, rate({job="a"}[5m]) can
// collide, and a "> 0" on the shards could drop one of the two series and so the error.
func (c *chain) mayCollide() bool {
	return (c.DropName && c.cautious) || (c.DropName && !slices.ContainsFunc(c.Matchers, func(m *labels.Matcher) bool {
		return m.Name == model.MetricNameLabel && (m.Type == labels.MatchEqual || (m.Type == labels.MatchRegexp && len(m.SetMatches()) == 1))
	}))
}

func (c *chain) operand() string {
	if c.infix {
		return "(" + c.Series + ")"
	}
	return c.Series
}

// perSeries returns e as a chain, if each of its output series comes from one stored series alone. If e cannot be a leaf
// by itself, it notes that in noLeaf, which saves leafAt from building the same chain again.
func (s *splitter) perSeries(e parser.Expr, in *scope) (chain, bool) {
	ch, ok := s.chainOf(e, in)
	if !ok || !ch.mayBeLeaf() {
		s.noLeaf[e] = in
	}
	return ch, ok
}

func (s *splitter) chainOf(e parser.Expr, in *scope) (chain, bool) {
	switch n := e.(type) {
	case *parser.VectorSelector:
		return s.selector(n, in)
	case *parser.ParenExpr:
		return s.perSeries(n.Expr, in)
	case *parser.UnaryExpr:
		if n.Op == parser.ADD {
			return s.perSeries(n.Expr, in)
		}
		ch, ok := s.under(n.Expr, in)
		ch.Series = "-" + ch.operand()
		ch.infix = true
		ch.DropName = true
		return ch, ok
	case *parser.BinaryExpr:
		return s.withConstant(n, in)
	case *parser.Call:
		return s.call(n, in)
	}
	return chain{}, false
}

// under returns the chain of the operand of a pointwise operation.
func (s *splitter) under(e parser.Expr, in *scope) (chain, bool) {
	ch, ok := s.perSeries(e, in)
	ch.pointwise = true
	ch.filtered = false
	return ch, ok && !ch.mayCollide()
}

// selector begins a chain. It returns false where the gateway needs the raw samples.
func (s *splitter) selector(vs *parser.VectorSelector, in *scope) (chain, bool) {
	ch := chain{
		Leaf:     leaf.Leaf{Matchers: vs.LabelMatchers, Series: leaf.Placeholder, Reach: s.lookback},
		offset:   vs.OriginalOffset.Milliseconds(),
		at:       vs.Timestamp,
		cautious: s.mode.isCautious(),
		marked:   s.marked[vs] && s.mode != Unmarked,
	}
	if ch.marked && s.mode.isCautious() {
		s.q.ForResets = true
		return ch, false
	}
	if s.q.times.wantsSamples(vs) {
		return ch, false
	}
	// A leaf can stand for an @ only where the engine evaluates the selector once, outside any subquery with an offset or @.
	pinsOneTime := in != nil && in.once && !in.shifted()
	return ch, !vs.Anchored && !vs.Smoothed && (vs.Timestamp == nil || pinsOneTime)
}

// withConstant returns the chain of an operation with a constant on one side, such as "x * 8" or "0 < x".
func (s *splitter) withConstant(n *parser.BinaryExpr, in *scope) (chain, bool) {
	operand := n.LHS
	c, onRight := Constant(n.RHS)
	if !onRight {
		var onLeft bool
		c, onLeft = Constant(n.LHS)
		if !onLeft {
			return chain{}, false
		}
		operand = n.RHS
	}
	if n.Op == parser.TRIM_LOWER || n.Op == parser.TRIM_UPPER {
		return chain{}, false
	}
	ch, ok := s.under(operand, in)
	op := n.Op.String()
	constant := number(c)
	if n.ReturnBool {
		op += " bool"
	}
	if constant[0] == '-' {
		constant = "(" + constant + ")"
	}
	if onRight {
		ch.Series = ch.operand() + " " + op + " " + constant
	} else {
		ch.Series = constant + " " + op + " " + ch.operand()
	}
	ch.infix, ch.filtered = true, n.Op.IsComparisonOperator() && !n.ReturnBool
	ch.DropName = ch.DropName || !ch.filtered
	return ch, ok
}

func (s *splitter) call(n *parser.Call, in *scope) (chain, bool) {
	if n.Func.Experimental || len(n.Args) == 0 {
		return chain{}, false
	}
	if slices.Contains(n.Func.ArgTypes, parser.ValueTypeMatrix) {
		return s.window(n, in)
	}
	if vs, ok := n.Args[0].(*parser.VectorSelector); ok && n.Func.Name == "timestamp" {
		ch, ok := s.selector(vs, in)
		ok = ok && (ch.at == nil || ch.offset == 0) // With both, the engine selects by the offset and then ignores it.
		ch.Series = "timestamp(" + ch.Series + ")"
		ch.DropName = true
		return ch, ok
	}
	if n.Func.Name == "histogram_quantile" || n.Func.Name == "histogram_fraction" {
		return s.ofNativeHistograms(n, in)
	}
	params, ok := constants(n.Args[1:])
	if !ok || !isPointwise(n.Func.Name) {
		return chain{}, false
	}
	ch, ok := s.under(n.Args[0], in)
	ch.Series = callText(n.Func.Name, params, 0, ch.Series)
	ch.infix = false
	ch.DropName = true
	return ch, ok && !ch.marked
}

// window returns the chain of a function over a range selector.
func (s *splitter) window(n *parser.Call, in *scope) (chain, bool) {
	name := n.Func.Name
	i := slices.Index(n.Func.ArgTypes, parser.ValueTypeMatrix)
	ms, isSelector := n.Args[i].(*parser.MatrixSelector)
	params, allConstant := constants(slices.Concat(n.Args[:i], n.Args[i+1:]))
	if !allConstant && name == "predict_linear" {
		return s.forecast(n, in)
	}
	if !allConstant || name == "absent_over_time" {
		return chain{}, false
	}
	if sub, ok := n.Args[i].(*parser.SubqueryExpr); ok {
		return s.overSubquery(name, params, i, sub, in)
	}
	// The engine selects by whole milliseconds but divides by the exact length, and a leaf has only the former.
	if !isSelector || ms.Range.Milliseconds() < 1 || ms.Range%time.Millisecond != 0 {
		return chain{}, false
	}
	ch, ok := s.selector(ms.VectorSelector.(*parser.VectorSelector), in)
	operand := leaf.Placeholder + "[" + model.Duration(ms.Range).String() + "]"
	switch name {
	case "predict_linear":
		// It predicts from the evaluation time, which the offset moves back in a leaf and not in the engine.
		ok = ok && ch.at == nil
		if ch.offset != 0 {
			operand += " offset " + model.Duration(time.Duration(ch.offset)*time.Millisecond).String()
		}
	case "rate", "increase", "irate":
		ch.countsOnly = ms.VectorSelector.(*parser.VectorSelector).SkipHistogramBuckets
		ok = ok && (!ch.countsOnly || !s.mode.isCautious())
	}
	ch.Reach = ms.Range.Milliseconds()
	ch.Series = callText(name, params, i, operand)
	ch.DropName = !keepsName(name)
	return ch, ok
}

func keepsName(function string) bool {
	return function == "last_over_time" || function == "first_over_time"
}

// isPointwise reports whether a function maps each sample of its first argument to at most one sample, whatever the
// time and the other series are.
func isPointwise(name string) bool {
	switch name {
	case "abs", "ceil", "floor", "round", "sgn", "sqrt", "exp", "ln", "log2", "log10", "clamp", "clamp_min", "clamp_max",
		"sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh", "deg", "rad",
		"histogram_count", "histogram_sum", "histogram_avg", "histogram_stddev", "histogram_stdvar":
		return true
	}
	return false
}

// callText writes a call of the given parameters with operand inserted at index i.
func callText(name string, params []float64, i int, operand string) string {
	args := make([]string, len(params))
	for j, p := range params {
		args[j] = number(p)
	}
	return name + "(" + strings.Join(slices.Insert(args, i, operand), ", ") + ")"
}

func number(v float64) string { return strings.TrimPrefix(strconv.FormatFloat(v, 'g', -1, 64), "+") }
