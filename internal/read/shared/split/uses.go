package split

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// countUses returns how many stand-ins each Part has.
func (q *Query) countUses() []int {
	uses := make([]int, len(q.Parts))
	for _, i := range q.standIns {
		uses[i]++
	}
	return uses
}

// findUses sets the Use of each Part that has one.
func (q *Query) findUses() {
	uses := q.countUses()
	set := func(operand parser.Expr, use leaf.Use) {
		if i, ok := q.PartOf(unparen(operand)); ok && uses[i] == 1 && use.Fits(q.Parts[i].Leaf) && q.Parts[i].Leaf.GroupsBySource() {
			q.Parts[i].Use = use
		}
	}
	parser.Inspect(q.Above, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			by, ranks := map[parser.ItemType]leaf.User{parser.TOPK: leaf.ByTopK, parser.BOTTOMK: leaf.ByBottomK}[n.Op]
			if !ranks || n.Without || len(n.Grouping) > 0 {
				break
			}
			if k, ok := Constant(n.Param); ok {
				set(n.Expr, leaf.Use{By: by, Param: math.Trunc(k)})
			}
		case *parser.Call:
			if n.Func.Name != "histogram_quantile" {
				break
			}
			if phi, ok := Constant(n.Args[0]); ok {
				set(n.Args[1], leaf.Use{By: leaf.ByHistogramQuantile, Param: phi})
			}
		}
		return nil
	})
	for _, part := range q.Parts {
		if use := (leaf.Use{By: leaf.ByOwnQuantile}); use.Fits(part.Leaf) && part.Leaf.GroupsBySource() {
			part.Use = use
		}
	}
}
