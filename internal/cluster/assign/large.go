package assign

import "slices"

// A shard is large if it weighs over largeAbove percent of a mean node. Ordinary balancing takes only moves that help at once, so
// it can get stuck on a node with two large shards: either would make its new team too heavy. separate makes that move anyway,
// and later rounds move the new team's small shards away.

// largeOn returns the large shards of some nodes, other than s.
func (f *fleet) largeOn(s int, nodes ...*node) (large []int) {
	for _, n := range nodes {
		for _, o := range n.shards {
			if o != s && f.weights[o] > f.percent(largeAbove) {
				large = append(large, o)
			}
		}
	}
	return large
}

// separate moves one of a node's large shards to a team that has none, even if that team is then heavier than the node was.
// Unlike the node, it has small shards to shed.
func (f *fleet) separate(n *node) bool {
	large := f.largeOn(-1, n)
	if len(large) < 2 {
		return false
	}
	byKey(large, func(s int) int64 { return f.weights[s] })
	if s := large[0]; !f.movable(s) || !f.healthy(s) {
		return false
	}
	l := f.alone(large[0])
	var best choice
	for _, t := range f.teams {
		if t.shards == 0 || slices.ContainsFunc(t.nodes, f.busy) || len(f.largeOn(large[0], t.nodes...)) > 0 {
			continue
		}
		if c := f.rate(l, t.nodes, false); c.team != nil && (best.team == nil || c.score < best.score) {
			best = c
		}
	}
	return f.start(l, best.team)
}

// pairsLarge reports whether a move would undo what separate does.
func (f *fleet) pairsLarge(l lot, to []*node) bool {
	return slices.ContainsFunc(l.shards, func(s int) bool {
		return f.weights[s] > f.percent(largeAbove) && len(f.largeOn(s, to...)) > len(f.largeOn(s, f.placed[s]...))
	})
}

// crowds reports whether a move would take many series to nodes that have more than those they leave. The move then only makes up
// for a number of nearly empty shards, and some of those should go instead.
func (f *fleet) crowds(l lot, to []*node) bool {
	moved := l.weight - emptyWeight*int64(len(l.shards))
	from := f.placed[l.shards[0]]
	othersOn := func(nodes []*node) (series int64) {
		for _, n := range nodes {
			series += n.load - emptyWeight*int64(len(n.shards))
			if slices.Contains(from, n) {
				series -= moved
			}
		}
		return series
	}
	return moved > f.percent(worthwhile) && othersOn(to) > othersOn(from)
}
