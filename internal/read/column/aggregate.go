package column

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/kahansum"

	"harborline.example/tidemark/internal/read/split"
)

// maxRanked is the largest k for which keeping a sorted list beats the engine's heap.
const maxRanked = 128

func (ev *evaluator) aggregate(n *parser.AggregateExpr) (vector, bool) {
	var fold func(group vector) ([]float64, bool)
	switch n.Op {
	case parser.TOPK, parser.BOTTOMK:
		return ev.rank(n)
	case parser.SUM, parser.AVG, parser.COUNT, parser.GROUP:
		sums := make([]total, ev.grid.N)
		fold = func(group vector) ([]float64, bool) { return add(n.Op, group, sums) }
	case parser.MIN, parser.MAX:
		fold = func(group vector) ([]float64, bool) { return extreme(group, n.Op == parser.MAX), true }
	default:
		return nil, false
	}
	vec, ok := ev.vector(n.Expr)
	groups := newGrouper(n.Grouping, n.Without).add(vec)
	out := make(vector, len(groups.members))
	for i := 0; ok && i < len(out); i++ {
		out[i].labels = groups.labels(groups.members[i][0].labels)
		out[i].v, ok = fold(groups.members[i])
	}
	return out, ok
}

type total struct{ sum, lost, count float64 }

// add folds a group into its first member's column. It declines an average whose sum is infinite, because that may be
// an overflow, which the engine steps around.
func add(op parser.ItemType, group vector, sums []total) ([]float64, bool) {
	clear(sums)
	for _, s := range group {
		for j, v := range s.v {
			if !has(v) {
				continue
			}
			t := &sums[j]
			if t.count++; t.count == 1 {
				t.sum = v
			} else {
				t.sum, t.lost = kahansum.Inc(v, t.sum, t.lost)
			}
		}
	}
	out := group[0].v
	for j, t := range sums {
		switch {
		case t.count == 0:
		case op == parser.SUM:
			out[j] = t.sum + t.lost
		case op == parser.COUNT:
			out[j] = t.count
		case op == parser.GROUP:
			out[j] = 1
		case math.IsInf(t.sum, 0) || math.IsNaN(t.sum):
			return nil, false
		default:
			out[j] = t.sum/t.count + t.lost/t.count
		}
	}
	return out, true
}

// beats reports whether a ranks before b. Any number ranks before NaN.
func beats(a, b float64, highest bool) bool {
	return highest && a > b || !highest && a < b || math.IsNaN(b) && !math.IsNaN(a)
}

func extreme(group vector, highest bool) []float64 {
	out := group[0].v
	for _, s := range group[1:] {
		for j, v := range s.v {
			if has(v) && (!has(out[j]) || beats(v, out[j], highest)) {
				out[j] = v
			}
		}
	}
	return out
}

// rank is topk and bottomk. Of equal values the earlier series wins.
func (ev *evaluator) rank(n *parser.AggregateExpr) (vector, bool) {
	k, ok := split.Constant(n.Param)
	if !ok || !(k >= 1 && k <= maxRanked) {
		return nil, false
	}
	vec, ok := ev.vector(n.Expr)
	out := make(vector, 0, len(vec))
	best := make(vector, 0, int(k)+1)
	for _, group := range newGrouper(n.Grouping, n.Without).add(vec).members {
		for j := range ev.grid.N {
			best = keepBest(best[:0], group, j, int(k), n.Op == parser.TOPK)
		}
		if ev.grid.N == 1 {
			group = best
		}
		out = append(out, group...)
	}
	return out, ok
}

// keepBest appends to best the k members of group that rank first at step j, in order, and erases the others' values.
func keepBest(best, group vector, j, k int, highest bool) vector {
	for _, s := range group {
		if !has(s.v[j]) {
			continue
		}
		at := len(best)
		for at > 0 && beats(s.v[j], best[at-1].v[j], highest) {
			at--
		}
		if at == k {
			s.v[j] = none()
		} else if best = slices.Insert(best, at, s); len(best) > k {
			best[k].v[j], best = none(), best[:k]
		}
	}
	return best
}
