package split

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// maxK is the largest k of topk and bottomk that is left to the shards.
const maxK = 1 << 16

type splitter struct {
	q        *Query
	lookback int64
	mode     Mode
	known    map[string]int // leaf and timing to index in Parts
	joins    []Join

	replaced   map[parser.Expr]parser.Expr // by stand-in
	bucketless map[parser.Node]bool
	marked     map[*parser.VectorSelector]bool
	// noLeaf has the expressions that perSeries has ruled out, so that a deep chain is not built again from each of its levels.
	noLeaf map[parser.Expr]*scope
}

// rewrite replaces the leaves in e, which it may modify, with stand-ins. rough says that a relative error in e's values
// gives no larger a relative error in the query's result.
func (s *splitter) rewrite(e parser.Expr, in *scope, rough bool) parser.Expr {
	if ch, ok := s.leafAt(e, in); ok {
		ch.Sketch = ch.Sketch && rough
		return s.standIn(e, ch, in)
	}
	switch n := e.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		s.needSamples(e, in)
	case *parser.ParenExpr:
		n.Expr = s.rewrite(n.Expr, in, rough)
	case *parser.UnaryExpr:
		n.Expr = s.rewrite(n.Expr, in, rough)
	case *parser.StepInvariantExpr:
		n.Expr = s.rewrite(n.Expr, &scope{parent: in, once: true}, rough)
	case *parser.SubqueryExpr:
		sub := subqueryScope(in, n)
		s.q.subqueries = append(s.q.subqueries, sub)
		if n.Timestamp != nil && in.shifted() {
			s.needSamples(e, in)
		} else {
			n.Expr = s.rewrite(n.Expr, sub, false)
		}
	case *parser.BinaryExpr:
		_, left := Constant(n.LHS)
		_, right := Constant(n.RHS)
		rough = rough && ((n.Op == parser.MUL && (left || right)) || (n.Op == parser.DIV && right))
		n.LHS, n.RHS = s.rewrite(n.LHS, in, rough), s.rewrite(n.RHS, in, rough)
	case *parser.AggregateExpr:
		if s.pushDown(n, in) {
			break
		}
		if n.Param != nil {
			n.Param = s.rewrite(n.Param, in, false)
		}
		n.Expr = s.rewrite(n.Expr, in, rough && (n.Op == parser.MIN || n.Op == parser.MAX))
	case *parser.Call:
		return s.rewriteCall(n, in, rough)
	}
	return e
}

func (s *splitter) rewriteCall(n *parser.Call, in *scope, rough bool) parser.Expr {
	switch n.Func.Name {
	case InfoName:
		if !s.q.Infos[n.Func].OfOneMetric() {
			n.Args[0] = s.rewrite(n.Args[0], in, false)
			s.needSamples(n.Args[1], in)
			return n
		}
	case "timestamp", "start_timestamp":
		// Over a bare selector these see the samples' own times, which a stand-in does not have.
		if vs, ok := n.Args[0].(*parser.VectorSelector); ok {
			s.needSamples(vs, in)
			return n
		}
	case "absent", "absent_over_time":
		if ch, ok := s.presence(n.Args[0], in); ok {
			arg := s.standIn(n.Args[0], ch, in)
			arg.LabelMatchers = ch.Matchers // absent makes its labels from these
			return &parser.Call{Func: parser.Functions["absent"], Args: parser.Expressions{arg}, PosRange: n.PosRange}
		}
	}
	rough = rough && slices.Contains([]string{"abs", "label_replace", "label_join"}, n.Func.Name)
	for i, arg := range n.Args {
		n.Args[i] = s.rewrite(arg, in, rough)
	}
	return n
}

// presence returns the leaf that has a value wherever a selector, instant or range, finds anything.
func (s *splitter) presence(arg parser.Expr, in *scope) (ch chain, ok bool) {
	switch n := arg.(type) {
	case *parser.VectorSelector:
		ch, ok = s.selector(n, in)
	case *parser.MatrixSelector:
		// Unlike present_over_time this keeps the name, so series of different metrics cannot collide.
		ch, ok = s.window(&parser.Call{Func: parser.Functions["last_over_time"], Args: parser.Expressions{n}}, in)
	}
	ch.Op = leaf.Group
	return ch, ok
}

// leafAt returns the leaf that e is as a whole, if it is worth being one.
func (s *splitter) leafAt(e parser.Expr, in *scope) (chain, bool) {
	if agg, ok := e.(*parser.AggregateExpr); ok {
		defer clear(s.noLeaf) // What is below may yet be changed.
		if ch, ok := s.distinct(agg, in); ok {
			return ch, true
		}
		return s.aggregate(agg, in)
	}
	if tried, ok := s.noLeaf[e]; ok && tried == in {
		return chain{}, false
	}
	ch, ok := s.perSeries(e, in)
	return ch, ok && ch.mayBeLeaf()
}

// mayBeLeaf is for a chain with no aggregation. Arithmetic stays above the leaf, so that x*8 and x/1024 share a summary.
// A filter goes below, because it can shrink the answer from a whole fleet to nothing.
func (ch chain) mayBeLeaf() bool { return !ch.pointwise || ch.filtered }

func (s *splitter) aggregate(n *parser.AggregateExpr, in *scope) (chain, bool) {
	op, param, ok := aggregation(n)
	adds := op == leaf.Sum || op == leaf.Avg
	if !ok || (adds && s.mode == Termwise) {
		return chain{}, false
	}
	ch, ok := s.perSeries(n.Expr, in)
	if !ok || ch.mayCollide() || (ch.marked && (op == leaf.Count || op == leaf.Group)) {
		return chain{}, false
	}
	ch.Op = op
	ch.Param = param
	ch.Grouping = n.Grouping
	ch.Without = n.Without
	ch.Sketch = op == leaf.Quantile
	return ch, true
}

// aggregation translates an aggregation that shards can do. Parameters that draw a warning or an error are left to
// the engine.
func aggregation(n *parser.AggregateExpr) (op leaf.Op, param float64, ok bool) {
	switch n.Op {
	case parser.SUM:
		return leaf.Sum, 0, true
	case parser.COUNT:
		return leaf.Count, 0, true
	case parser.MIN:
		return leaf.Min, 0, true
	case parser.MAX:
		return leaf.Max, 0, true
	case parser.AVG:
		return leaf.Avg, 0, true
	case parser.GROUP:
		return leaf.Group, 0, true
	case parser.STDDEV:
		return leaf.Stddev, 0, true
	case parser.STDVAR:
		return leaf.Stdvar, 0, true
	case parser.QUANTILE:
		param, ok = Constant(n.Param)
		return leaf.Quantile, param, ok && param >= 0 && param <= 1
	case parser.TOPK, parser.BOTTOMK:
		op = leaf.TopK
		if n.Op == parser.BOTTOMK {
			op = leaf.BottomK
		}
		param, ok = Constant(n.Param)
		return op, math.Trunc(param), ok && param >= 1 && param <= maxK
	}
	return leaf.None, 0, false
}

// distinct recognizes count by (a) (count by (a, b) (x)), and the same with group inside.
func (s *splitter) distinct(n *parser.AggregateExpr, in *scope) (chain, bool) {
	inner, ok := n.Expr.(*parser.AggregateExpr)
	if !ok || n.Op != parser.COUNT || n.Without || inner.Without || (inner.Op != parser.COUNT && inner.Op != parser.GROUP) {
		return chain{}, false
	}
	ch, ok := s.aggregate(inner, in)
	ch.Op = leaf.Distinct
	ch.Grouping = nil
	ch.Sketch = true
	for _, name := range inner.Grouping {
		if slices.Contains(n.Grouping, name) {
			ch.Grouping = append(ch.Grouping, name)
		} else {
			ch.Of = append(ch.Of, name)
		}
	}
	return ch, ok && len(ch.Of) > 0
}

// standIn records a leaf and returns the selector that takes its place.
func (s *splitter) standIn(e parser.Expr, ch chain, in *scope) *parser.VectorSelector {
	i := s.addPart(&Part{Leaf: leaf.New(ch.Leaf), Expr: e, Rests: ch.rests, scope: in, offset: ch.offset, at: ch.at})
	vs := &parser.VectorSelector{Name: "leaf" + strconv.Itoa(i), PosRange: e.PositionRange()}
	s.q.standIns[vs], s.replaced[vs] = i, e
	if ch.marked {
		s.q.marked = append(s.q.marked, i)
	}
	if ch.inGaps != nil {
		s.q.subqueries = append(s.q.subqueries, ch.inGaps.scope)
		s.q.assumptions = append(s.q.assumptions, assumption{part: s.addPart(ch.inGaps), silent: true})
	}
	if ch.assumed {
		s.q.assumptions = append(s.q.assumptions, assumption{part: i})
	}
	if ch.countsOnly {
		s.q.counted = append(s.q.counted, i)
	}
	return vs
}

// addPart returns the index in Parts of part, or of the equal one that it replaces.
func (s *splitter) addPart(part *Part) int {
	key := part.Leaf.Key() + part.scope.String() + " " + strconv.FormatInt(part.offset, 10) + pinText(part.at)
	if part.margins != nil {
		key += fmt.Sprint(*part.margins)
	}
	if part.Rests {
		key += " rests"
	}
	i, ok := s.known[key]
	if !ok {
		i = len(s.q.Parts)
		s.known[key] = i
		s.q.Parts = append(s.q.Parts, nil)
	}
	s.q.Parts[i] = part
	return i
}
