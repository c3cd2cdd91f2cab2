package engine

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/read/shared/split"
)

// If `a + b` or `a - b` meets one histogram that is marked "reset" and one that is marked "no reset", Prometheus' engine
// drops the result and warns, both by mistake. For example, histogram_count(a + b) loses the step at which a restarts.
//
// So we find those pairs first, and mark one of the two as "unknown". The engine then keeps the result,
// and marks it "unknown", as it would have done for the collision. Prometheus 3.17 has the fix, and makes this file needless.

// The functions through which the two operands pass. The parser does not know them.
const (
	leftTermName  = "tidemark_left_term"
	rightTermName = "tidemark_right_term"
)

// A collisionGuard serves one addition or subtraction. It lies past the end of a call's arguments, as a hook does.
type collisionGuard struct {
	parser.NumberLiteral
	sum      *parser.BinaryExpr
	matching grouper

	// left has the left operand by time. The engine evaluates all of its steps before the right operand's.
	left map[int64]markedByGroup
}

// markedByGroup has the marked histograms of an operand at one step, by the group in which they are matched.
type markedByGroup map[uint64][]*histogram.FloatHistogram

// markedSums returns the additions and subtractions of vectors that can meet marks, in an expression that Bind has returned.
func markedSums(q *split.Query, bound parser.Expr) (sums []*parser.BinaryExpr) {
	split.EachSite(bound, func(site int, node parser.Expr) {
		sum, ok := node.(*parser.BinaryExpr)
		if !ok || !q.Sites[site].Bucketless {
			return
		}
		if sum.VectorMatching != nil && (sum.Op == parser.ADD || sum.Op == parser.SUB) {
			sums = append(sums, sum)
		}
	})
	return sums
}

// guardCollisions makes sum keep the results in which marks collide.
func guardCollisions(sum *parser.BinaryExpr) {
	g := &collisionGuard{
		sum:      sum,
		matching: newGrouper(sum.VectorMatching.MatchingLabels, !sum.VectorMatching.On),
		left:     map[int64]markedByGroup{},
	}
	sum.LHS = passedThrough(leftTermName, sum.LHS, g)
	sum.RHS = passedThrough(rightTermName, sum.RHS, g)
}

func init() {
	promql.FunctionCalls[leftTermName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		h.Out = append(h.Out, v[0]...)
		args[:2][1].(*collisionGuard).noteLeft(h.Out, h.Ts)
		return h.Out, nil
	}
	promql.FunctionCalls[rightTermName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		h.Out = append(h.Out, v[0]...)
		args[:2][1].(*collisionGuard).resolve(h.Out, h.Ts)
		return h.Out, nil
	}
}

func isMarked(h *histogram.FloatHistogram) bool {
	return h != nil && (h.CounterResetHint == histogram.CounterReset || h.CounterResetHint == histogram.NotCounterReset)
}

// noteLeft takes the left operand at one step. It copies the marked histograms, since other steps may share them.
func (g *collisionGuard) noteLeft(left promql.Vector, t int64) {
	marked := markedByGroup{}
	for i := range left {
		sample := &left[i]
		if isMarked(sample.H) {
			sample.H = new(*sample.H)
			group := g.matching.groupOf(sample.Metric)
			marked[group] = append(marked[group], sample.H)
		}
	}
	g.left[t] = marked
}

// resolve takes the right operand at one step. In each pair that collides it unmarks the histogram of the "many" side,
// which is in no other pair.
func (g *collisionGuard) resolve(right promql.Vector, t int64) {
	lefts := g.left[t]
	delete(g.left, t)
	for i := range right {
		sample := &right[i]
		if !isMarked(sample.H) {
			continue
		}
		for _, left := range lefts[g.matching.groupOf(sample.Metric)] {
			if !(kindOf(left) | kindOf(sample.H)).collide() {
				continue
			}
			if g.sum.VectorMatching.Card == parser.CardManyToOne {
				left.CounterResetHint = histogram.UnknownCounterReset
			} else {
				sample.H = new(*sample.H)
				sample.H.CounterResetHint = histogram.UnknownCounterReset
			}
		}
	}
}
