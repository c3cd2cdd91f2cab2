package split

import (
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// This file puts three more forms into leaves: a window function over a subquery, a quantile or fraction of native
// histograms, and predict_linear with a horizon computed from time(). The first two are right only for some data, so only a
// Bold split uses them. A shard that meets other data raises a note, and the gateway then splits the query again in the next
// Mode.

// maxNestedRange bounds a subquery in a leaf. A summary reads all of that range again at each upkeep, where one of the
// expression inside reads only what is new.
const maxNestedRange = 6 * time.Hour

// overSubquery returns the chain of a window function whose argument i is a subquery of one series. The shards raise a
// note, which refutes the assumption, where that subquery yields a histogram or an annotation.
func (s *splitter) overSubquery(name string, params []float64, i int, sub *parser.SubqueryExpr, in *scope) (chain, bool) {
	if s.mode != Bold {
		return chain{}, false
	}
	within := subqueryScope(in, sub)
	ch, ok := s.under(sub.Expr, within)
	// rate and increase doubt a name, and predict_linear counts from a time, that the shards would get wrong.
	ok = ok && name != "rate" && name != "increase" && (name != "predict_linear" || within.offset == 0) &&
		!ch.nested && ch.offset == 0 && ch.at == nil && within.at == nil &&
		sub.Range <= maxNestedRange && sub.Range%time.Millisecond == 0 && within.span >= 1 && within.step >= 1 && within.span/within.step <= leaf.MaxNestedSteps
	if ok && ch.Series != leaf.Placeholder && s.stepOf(in) > within.span {
		// The engine also runs the subquery between its windows, where no value depends on it and yet it can raise a note.
		all := ch.Leaf
		all.Op = leaf.Group
		ch.inGaps = &Part{Leaf: leaf.New(all), Expr: sub.Expr, scope: within}
	}
	every := model.Duration(time.Duration(within.step) * time.Millisecond)
	ch.Series = callText(name, params, i, ch.operand()+"["+model.Duration(sub.Range).String()+":"+every.String()+"]")
	ch.Reach, ch.offset, ch.DropName = ch.Reach+within.span, within.offset, ch.DropName || !keepsName(name)
	ch.nested = true
	ch.assumed = true
	ch.pointwise = false
	ch.infix = false
	return ch, ok
}

// stepOf returns the distance between the times of a scope, or 0 if it has only one.
func (s *splitter) stepOf(in *scope) int64 {
	if in != nil {
		return in.step
	}
	s.q.ByStep = true
	return s.q.times.Step
}

// ofNativeHistograms returns the chain of histogram_quantile or histogram_fraction, unless the metric is named like a
// classic histogram's buckets. The shards raise a note, which refutes the assumption, at a float.
func (s *splitter) ofNativeHistograms(n *parser.Call, in *scope) (chain, bool) {
	last := len(n.Args) - 1
	params, constant := constants(n.Args[:last])
	if s.mode != Bold || !constant || (n.Func.Name == "histogram_quantile" && !(params[0] >= 0 && params[0] <= 1)) {
		return chain{}, false
	}
	ch, ok := s.under(n.Args[last], in)
	metric := leaf.New(ch.Leaf).Metric()
	ch.Series = callText(n.Func.Name, params, last, ch.Series)
	ch.infix = false
	ch.DropName = true
	ch.assumed, ch.filtered = true, true // it shrinks the answer as a filter does
	return ch, ok && metric != "" && !strings.HasSuffix(metric, "_bucket")
}

// forecast returns the chain of predict_linear with a horizon that follows from the time, such as the end of the day.
// An offset would move that time in a leaf.
func (s *splitter) forecast(n *parser.Call, in *scope) (chain, bool) {
	fixed := *n
	fixed.Args = parser.Expressions{n.Args[0], &parser.NumberLiteral{}}
	ms, isSelector := n.Args[0].(*parser.MatrixSelector)
	if !isSelector || OfTime(n.Args[1]) == nil {
		return chain{}, false
	}
	ch, ok := s.window(&fixed, in)
	ch.Series = "predict_linear(" + leaf.Placeholder + "[" + model.Duration(ms.Range).String() + "], " + n.Args[1].String() + ")"
	return ch, ok && ch.offset == 0
}
