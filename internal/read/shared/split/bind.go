package split

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
)

// Bind returns a copy of Above for the engine, which modifies what it evaluates. series[i] is the result of Parts[i] at
// its times of use. The engine looks back from each step, so a series must have a stale marker wherever it pauses.
func (q *Query) Bind(series [][]storage.Series) parser.Expr { return q.bind(q.Above, series) }

func (q *Query) bind(e parser.Expr, series [][]storage.Series) parser.Expr {
	switch n := e.(type) {
	case *parser.VectorSelector:
		c := *n
		if i, ok := q.standIns[n]; ok {
			// The engine asks storage only for selectors whose Series is nil.
			c.Series = append([]storage.Series{}, series[i]...)
		}
		return &c
	case *parser.MatrixSelector:
		c := *n
		c.VectorSelector = q.bind(n.VectorSelector, series)
		return &c
	case *parser.SubqueryExpr:
		c := *n
		c.Expr = q.bind(n.Expr, series)
		return &c
	case *parser.ParenExpr:
		return &parser.ParenExpr{Expr: q.bind(n.Expr, series), PosRange: n.PosRange}
	case *parser.UnaryExpr:
		return &parser.UnaryExpr{Op: n.Op, Expr: q.bind(n.Expr, series), StartPos: n.StartPos}
	case *parser.StepInvariantExpr:
		return &parser.StepInvariantExpr{Expr: q.bind(n.Expr, series)}
	case *parser.BinaryExpr:
		c := *n
		c.LHS, c.RHS = q.bind(n.LHS, series), q.bind(n.RHS, series)
		return &c
	case *parser.AggregateExpr:
		c := *n
		c.Expr, c.Param, c.Grouping = q.bind(n.Expr, series), q.bind(n.Param, series), slices.Clone(n.Grouping)
		return &c
	case *parser.Call:
		c := *n
		c.Args = make(parser.Expressions, len(n.Args))
		for i, arg := range n.Args {
			c.Args[i] = q.bind(arg, series)
		}
		return &c
	}
	return e // a literal, or nil
}
