package split

import (
	"cmp"
	"fmt"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A scope says on which times a subexpression is evaluated, given its parent's. The nil scope is the query's own.
type scope struct {
	parent *scope
	once   bool // a step-invariant expression, evaluated at its parent's first time only

	// Otherwise it is a subquery.
	span, step, offset int64
	at                 *int64
}

func subqueryScope(parent *scope, e *parser.SubqueryExpr) *scope {
	s := &scope{parent: parent, span: e.Range.Milliseconds(), step: e.Step.Milliseconds(), offset: e.OriginalOffset.Milliseconds(), at: e.Timestamp}
	if e.Step == 0 {
		s.step = SubqueryStep
	}
	return s
}

func (s *scope) grid(root leaf.Grid) leaf.Grid {
	if s == nil {
		return root
	}
	g := s.parent.grid(root)
	switch {
	case g.N == 0:
		return g
	case s.once:
		return leaf.Grid{Start: g.Start, Step: cmp.Or(root.Step, g.Step), N: 1} // The step tells how the time will move.
	case s.at != nil:
		g = leaf.Instant(*s.at)
	}
	// A subquery runs at the multiples of its step that lie in any of its parent's left-open windows.
	before := g.Start - s.offset - s.span
	return leaf.Between(before-leaf.Mod(before, s.step)+s.step, g.End()-s.offset, s.step)
}

// shifted reports whether s lies in a subquery with an offset or @. The engine turns an @ in there into an offset in a
// way that depends on how the grids happen to fall, so we leave that to the engine.
func (s *scope) shifted() bool {
	return s != nil && (s.offset != 0 || s.at != nil || s.parent.shifted())
}

// String is equal for scopes that give equal grids.
func (s *scope) String() string {
	if s == nil {
		return ""
	}
	return fmt.Sprint(s.parent.String(), "/", s.once, s.span, s.step, s.offset, pinText(s.at))
}

func pinText(at *int64) string {
	if at == nil {
		return ""
	}
	return fmt.Sprint("@", *at)
}

// SubquerySteps returns the most steps that any subquery takes when the query is evaluated on root.
func (q *Query) SubquerySteps(root leaf.Grid) (steps int) {
	for _, s := range q.subqueries {
		steps = max(steps, s.grid(root).N)
	}
	return steps
}
