package split

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"
)

// A wager is an aggregation that has been pushed under a join:
//
//	sum by (g) (x * on (k) group_left (l) info)
//	sum by (g) (sum by (g, k, l) (x) * on (k) group_left (l) info)
//
// The second brings the gateway one series for each pod, say, and the first every series of x. They are the same if
// info is all ones, and x is floats with no label l. Only the data can tell.
type wager struct {
	many, one int // indexes into Parts
	include   []string
}

// pushUnderJoin rewrites the operands of the join under agg, and reports whether it could.
func (s *splitter) pushUnderJoin(agg *parser.AggregateExpr, in *scope) bool {
	join, ok := unparen(agg.Expr).(*parser.BinaryExpr)
	if !ok || s.mode != Bold || agg.Without || agg.Op != parser.SUM && agg.Op != parser.MIN && agg.Op != parser.MAX || !addsLabels(join) {
		return false
	}
	m := join.VectorMatching
	inner := *agg
	inner.Expr, inner.Grouping = join.LHS, slices.Concat(agg.Grouping, m.MatchingLabels, m.Include)
	many, okMany := s.aggregate(&inner, in)
	one, okOne := s.leafAt(unparen(join.RHS), in)
	if !okMany || !okOne || slices.ContainsFunc(inner.Grouping, schema.IsMetadataLabel) {
		return false
	}
	if !many.DropName { // The join drops the name, and the leaf must notice series that collide without it.
		many.Series, many.DropName = many.operand()+" * 1", true
	}
	if many.mayCollide() {
		return false
	}
	many.Sketch, one.Sketch = false, false
	left, right := s.standIn(&inner, many, in), s.standIn(unparen(join.RHS), one, in)
	join.LHS, join.RHS = left, right
	s.q.wagers = append(s.q.wagers, wager{s.q.standIns[left], s.q.standIns[right], m.Include})
	return true
}

func addsLabels(n *parser.BinaryExpr) bool {
	m := n.VectorMatching
	return n.Op == parser.MUL && m != nil && m.On && m.Card == parser.CardManyToOne && m.FillValues == parser.VectorMatchFillValues{}
}

func unparen(e parser.Expr) parser.Expr {
	for p, ok := e.(*parser.ParenExpr); ok; p, ok = e.(*parser.ParenExpr) {
		e = p.Expr
	}
	return e
}

// Holds reports whether a Bold split is right for the results of its parts. If not, a Plain one must be evaluated.
func (q *Query) Holds(result func(part int) (promql.Matrix, annotations.Annotations)) bool {
	for _, w := range q.wagers {
		many, notes := result(w.many)
		one, _ := result(w.one)
		if !onlyDoubtsName(notes) || slices.ContainsFunc(many, w.spoils) || slices.ContainsFunc(one, notAllOnes) {
			return false
		}
	}
	return true
}

func (w wager) spoils(s promql.Series) bool {
	return len(s.Histograms) > 0 || slices.ContainsFunc(w.include, s.Metric.Has)
}

func notAllOnes(s promql.Series) bool {
	return len(s.Histograms) > 0 || slices.ContainsFunc(s.Floats, func(p promql.FPoint) bool { return p.F != 1 })
}

// onlyDoubtsName reports whether a leaf has no note that its aggregation may have raised.
func onlyDoubtsName(notes annotations.Annotations) bool {
	for text := range notes {
		if !strings.HasPrefix(text, annotations.PossibleNonCounterInfo.Error()) {
			return false
		}
	}
	return true
}
