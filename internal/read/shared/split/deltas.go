package split

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/delta"
)

// CounterUses lists an expression's selectors, as they were written, by how their values reach a function of counters.
type CounterUses struct {
	Direct     [][]*labels.Matcher // as in rate(x[5m])
	BySubquery [][]*labels.Matcher // as in rate(sum(x)[5m:]), which is wrong for deltas
	Never      [][]*labels.Matcher // as in sum(x)
}

// CounterUsesOf goes by the innermost function of counters above each selector.
func CounterUsesOf(expr parser.Expr) (uses CounterUses) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if vs, ok := node.(*parser.VectorSelector); ok && !NamesInfoLabels(vs, path) {
			list := uses.listFor(path)
			*list = append(*list, slices.Clone(vs.LabelMatchers))
		}
		return nil
	})
	return uses
}

func (u *CounterUses) listFor(path []parser.Node) *[][]*labels.Matcher {
	list := &u.Direct
	for _, above := range slices.Backward(path) {
		switch n := above.(type) {
		case *parser.SubqueryExpr:
			list = &u.BySubquery
		case *parser.Call:
			if delta.Function(n.Func.Name) != nil {
				return list
			}
		}
	}
	return &u.Never
}
