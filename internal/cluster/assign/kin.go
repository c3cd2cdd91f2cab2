package assign

import "slices"

// kinCost ranks a node lower for each shard that it has of the same grid, in percent of a node's mean load. A widened metric's
// reads come to all its shards at once, and were the reason to part them.
const kinCost = 6

// noteGrids records, for each shard, the grids that include it.
func (f *fleet) noteGrids() {
	if len(f.m.Grids) == 0 {
		return
	}
	f.grids = make([][]int, len(f.m.Shards))
	for i, g := range f.m.Grids {
		for _, s := range g.Shards {
			f.grids[s] = append(f.grids[s], i)
		}
	}
}

// kinOn returns, by node, what it adds to a score that the node has other shards of a lot's grids. It is nil for a lot in no grid.
func (f *fleet) kinOn(l lot) map[*node]int64 {
	if f.grids == nil {
		return nil
	}
	var costs map[*node]int64
	for _, s := range l.shards {
		for _, g := range f.grids[s] {
			if costs == nil {
				costs = map[*node]int64{}
			}
			f.addKin(costs, l, g)
		}
	}
	return costs
}

// addKin counts only the shards beyond a node's even part of a grid, so that a grid with more copies than there are nodes holds up no move.
func (f *fleet) addKin(costs map[*node]int64, l lot, grid int) {
	shards := f.m.Grids[grid].Shards
	even := (len(shards) - 1) * f.copies / max(f.staying, 1)
	held := map[*node]int{}
	for _, s := range shards {
		if slices.Contains(l.shards, int(s)) {
			continue
		}
		for _, n := range f.placed[s] {
			held[n]++
			if held[n] > even {
				costs[n] += f.percent(kinCost)
			}
		}
	}
}
