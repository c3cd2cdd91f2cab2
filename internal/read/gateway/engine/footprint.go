package engine

import (
	"strings"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
)

// mostReserved is for how many steps Prometheus' engine makes room at once.
const mostReserved = 5000

// A volume estimates the size of the vector that one node of an expression yields.
type volume struct {
	most, sure int64 // series
	histogram  int64 // the bytes of its largest histogram
}

// chargeEngine counts what Prometheus' engine will make above the leaves. Its own limit is for one query, and counts only
// points. But each series that it makes has room for every step, however few it has.
func (r *run) chargeEngine(p *pass) error {
	volumes := make(map[parser.Node]volume, len(r.q.Sites))
	var largest, second, reserved, copied int64 // An operand lives until its result is whole.
	for _, s := range r.q.Sites {
		v := r.volumeOf(p, s.Node, volumes)
		volumes[s.Node] = v
		switch s.Node.(type) {
		case *parser.Call, *parser.BinaryExpr, *parser.AggregateExpr:
			steps := int64(s.Grid(p.Grid).N)
			bytes := int64(min(float64(v.most)*float64(steps)*float64(pointBytes+v.histogram), 1<<50))
			largest, second = max(largest, bytes), max(second, min(largest, bytes))
			reserved = max(reserved, v.sure*min(steps, mostReserved)*pointBytes)
			copied = max(copied, copiesOf(s.Node, volumes))
		}
	}
	switch limit := r.memory.limit(); {
	case r.sliceable() && p.Grid.N > leastWidth:
		return r.memory.charge(int(largest + second))
	case copied > limit: // The engine looks at its own limit only after a step.
		return fault.Limit("the query needs more than %d MiB on the gateway, since a join copies a histogram for each series", limit>>20)
	case reserved > 2*limit: // Much of that room is never touched.
		return fault.Limit("the query needs more than %d MiB on the gateway; select fewer series or use a longer step in its subquery", limit>>20)
	default:
		return r.memory.charge(int(min(largest+second, (limit-r.memory.bytes)/8*7)))
	}
}

// volumeOf estimates a node's volume from the volumes of its operands, which are in known. most is an upper bound on its
// series, and sure is how many it can be counted on to have.
func (r *run) volumeOf(p *pass, node parser.Expr, known map[parser.Node]volume) (v volume) {
	if node.Type() == parser.ValueTypeScalar {
		return volume{most: 1, sure: 1}
	}
	switch n := node.(type) {
	case *parser.MatrixSelector:
		return r.volumeOf(p, n.VectorSelector, known)
	case *parser.VectorSelector:
		part, standsIn := r.q.PartOf(n)
		for i := range p.answers {
			if (standsIn && i == part) || (!standsIn && r.reads[i].Leaf.Op == leaf.Samples && r.q.Parts[i].Expr == node) {
				v.most = int64(len(p.answers[i].Result.Matrix))
				for _, s := range p.answers[i].Result.Matrix {
					v.histogram = max(v.histogram, int64(largestHistogram(s)))
				}
			}
		}
		v.sure = v.most
		return v
	}
	v.sure = -1
	for child := range parser.ChildrenIter(node) {
		if c, ok := known[child]; ok && child.(parser.Expr).Type() != parser.ValueTypeScalar {
			if b, _ := node.(*parser.BinaryExpr); b != nil && b.Op == parser.LOR {
				c.most += v.most
			}
			v.most = max(v.most, c.most)
			v.histogram = max(v.histogram, c.histogram)
			if v.sure < 0 || c.sure < v.sure {
				v.sure = c.sure
			}
		}
	}
	v.most = max(v.most, 1)
	v.sure = max(v.sure, 0)
	switch n := node.(type) {
	case *parser.AggregateExpr:
		ranks := n.Op == parser.TOPK || n.Op == parser.BOTTOMK
		v.sure = 0
		if len(n.Grouping) == 0 && !n.Without && !ranks {
			v.most = 1
		}
	case *parser.BinaryExpr:
		if (n.Op.IsComparisonOperator() && !n.ReturnBool) || n.Op == parser.LAND || n.Op == parser.LUNLESS {
			v.sure = 0
		}
	case *parser.Call:
		if strings.HasPrefix(n.Func.Name, "histogram_") || strings.HasPrefix(n.Func.Name, "absent") {
			v.sure = 0
			v.histogram = 0
		}
	}
	return v
}

// copiesOf bounds the bytes of histograms that a join takes from its one side to the many at one step.
func copiesOf(node parser.Expr, known map[parser.Node]volume) int64 {
	b, _ := node.(*parser.BinaryExpr)
	switch {
	case b == nil || b.VectorMatching == nil:
	case b.VectorMatching.Card == parser.CardManyToOne:
		return known[b.LHS].most * known[b.RHS].histogram
	case b.VectorMatching.Card == parser.CardOneToMany:
		return known[b.RHS].most * known[b.LHS].histogram
	}
	return 0
}

func largestHistogram(s promql.Series) (bytes int) {
	for _, p := range s.Histograms {
		bytes = max(bytes, p.H.Size())
	}
	return bytes
}
