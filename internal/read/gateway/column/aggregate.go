package column

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// maxRanked is the largest k for which keeping a sorted list beats the engine's heap in any group.
const maxRanked = 128

// maxNanosAStep makes each core that ranks a large group take at least a cache line of steps.
const maxNanosAStep = 30_000

func (ev *evaluator) aggregate(n *parser.AggregateExpr) (vector, bool) {
	var fold func(group vector, sums []partial.Total) []float64
	switch n.Op {
	case parser.TOPK, parser.BOTTOMK:
		return ev.rank(n)
	case parser.COUNT_VALUES:
		return ev.countValues(n)
	case parser.SUM, parser.AVG, parser.COUNT, parser.GROUP:
		fold = func(group vector, sums []partial.Total) []float64 { return ev.add(n.Op, group, sums) }
	case parser.MIN, parser.MAX:
		fold = func(group vector, _ []partial.Total) []float64 { return extreme(group, n.Op == parser.MAX) }
	default:
		return nil, false
	}
	vec, ok := ev.vector(n.Expr)
	if !ok {
		return nil, false
	}
	groups := newGrouping(n.Grouping, n.Without).sort(vec)
	out := make(vector, groups.len())
	fan.Each(len(out), ev.nanosEach(groups, 3), func(lo, hi int) {
		sums, b := make([]partial.Total, ev.grid.N), labels.NewScratchBuilder(8)
		for i := lo; i < hi; i++ {
			out[i].labels = groups.labels(&b, groups.at(i)[0].labels)
			out[i].v = fold(groups.at(i), sums)
		}
	})
	return out, true
}

// add folds a group into its first member's column.
func (ev *evaluator) add(op parser.ItemType, group vector, sums []partial.Total) []float64 {
	clear(sums)
	for column := range group.warmly {
		for j, v := range column {
			if has(v) {
				sums[j].Add(v)
			}
		}
	}
	out := group[0].v
	for j, t := range sums {
		term := func(i int) float64 { return group[i].v[j] }
		switch {
		case t.Count == 0:
		case op == parser.SUM:
			out[j] = ev.watch.Sum(&t, len(group), term)
		case op == parser.COUNT:
			out[j] = t.Count
		case op == parser.GROUP:
			out[j] = 1
		default:
			out[j] = t.Mean(len(group), term)
		}
	}
	return out
}

// beats reports whether a ranks before b. Any number ranks before NaN.
func beats(a, b float64, highest bool) bool {
	return (highest && a > b) || (!highest && a < b) || (math.IsNaN(b) && !math.IsNaN(a))
}

func extreme(group vector, highest bool) []float64 {
	out := group[0].v
	for column := range group[1:].warmly {
		for j, v := range column[:len(out)] {
			if (highest && v <= out[j]) || (!highest && v >= out[j]) {
				continue
			}
			if has(v) && (!has(out[j]) || beats(v, out[j], highest)) {
				out[j] = v
			}
		}
	}
	return out
}

// rank is topk and bottomk. Of equal values the earlier series wins at an instant. A range's series come in any order, as do those
// of a query that split.Query.RanksLast, so there the lesser labels win.
func (ev *evaluator) rank(n *parser.AggregateExpr) (vector, bool) {
	k, ok := split.Constant(n.Param)
	grouped := n.Without || len(n.Grouping) > 0
	if !ok || !(k >= 1 && k < 1<<62) || (k > maxRanked && !grouped) {
		return nil, false
	}
	vec, ok := ev.vector(n.Expr)
	if !ok {
		return nil, false
	}
	groups := []vector{vec}
	if grouped {
		sorted := newGrouping(n.Grouping, n.Without).sort(vec)
		groups = make([]vector, sorted.len())
		for i := range groups {
			groups[i] = sorted.at(i)
		}
	}
	if k > maxRanked && !listsBeatHeaps(groups, min(int(k), len(vec))) {
		return nil, false
	}
	if ev.q.RanksLast && ev.grid.Step == 0 {
		return bestAtOnce(vec, int(k), n.Op == parser.TOPK), true
	}
	var out vector
	best := make([][]placed, ev.grid.N)
	for _, group := range groups {
		find := func(lo, hi int) bool { return findBest(best[lo:hi], group, lo, int(k), n.Op == parser.TOPK) }
		nanos := min(2*len(group), maxNanosAStep)
		if !fan.All(len(best), nanos, find) && ev.grid.Step > 0 {
			fan.Sort(group, func(a, b series) int { return labels.Compare(a.labels, b.labels) })
			fan.All(len(best), nanos, find)
		}
		out = appendBest(out, best, group)
	}
	return out, true
}

// bestAtOnce returns the k series of an instant that rank first, in order.
func bestAtOnce(vec vector, k int, highest bool) (best vector) {
	goesBefore := func(a, b series) bool {
		if beats(b.v[0], a.v[0], highest) {
			return false
		}
		return beats(a.v[0], b.v[0], highest) || labels.Compare(a.labels, b.labels) < 0
	}
	for _, s := range vec {
		if !has(s.v[0]) {
			continue
		}
		at := len(best)
		for at > 0 && goesBefore(s, best[at-1]) {
			at--
		}
		if at < k {
			best = slices.Insert(best[:min(len(best), k-1)], at, s)
		}
	}
	return best
}

// listsBeatHeaps is for a k over maxRanked. At each step the engine makes room for k in every group, however small that is.
func listsBeatHeaps(groups []vector, k int) bool {
	const movesAPlace = 8 // A place in a heap is 40 bytes.
	moves := 0
	for _, group := range groups {
		moves += len(group) * min(len(group), k)
	}
	return moves <= movesAPlace*len(groups)*k
}

// placed is a member of a group, with its value at one step.
type placed struct {
	v      float64
	member int
}

// findBest sets best[j] to the k members of group that rank first at step from+j, in order. It reports whether the
// choice was clear, with no tie for the last place.
func findBest(best [][]placed, group vector, from, k int, highest bool) bool {
	// bar has the value in the spare last place of each step. Most members are worse at every one.
	bar := slices.Repeat([]float64{math.NaN()}, len(best))
	for j := range best {
		best[j] = best[j][:0]
	}
	for i, s := range group {
		for j, v := range s.v[from:][:len(bar)] {
			if (highest && v <= bar[j]) || (!highest && v >= bar[j]) || !has(v) {
				continue
			}
			list := best[j]
			at := len(list)
			for at > 0 && beats(v, list[at-1].v, highest) {
				at--
			}
			if at > k {
				continue
			}
			best[j] = slices.Insert(list[:min(len(list), k)], at, placed{v, i})
			if len(best[j]) > k {
				bar[j] = best[j][k].v
			}
		}
	}
	plain := true
	for j, list := range best {
		if len(list) > k {
			best[j], plain = list[:k], plain && beats(list[k-1].v, list[k].v, highest)
		}
	}
	return plain
}

// appendBest appends the members that are among the best, with only those values. An instant has the best first.
func appendBest(out vector, best [][]placed, group vector) vector {
	taken := make([]bool, len(group))
	for j, list := range best {
		for _, p := range list {
			s := group[p.member]
			if !taken[p.member] {
				for step := range s.v {
					s.v[step] = none()
				}
				taken[p.member] = true
				if len(best) == 1 {
					out = append(out, s)
				}
			}
			s.v[j] = p.v
		}
	}
	for i, s := range group {
		if taken[i] && len(best) > 1 {
			out = append(out, s)
		}
	}
	return out
}
