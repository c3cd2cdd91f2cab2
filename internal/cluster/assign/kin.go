package assign

import "slices"

// A metric is widened to a grid of more shards in order to spread its load, and its reads come to all those shards at once.
// Putting several of them on one node would undo that. Shards of one grid are kin, and a node that has kin of a lot scores worse
// as its place.

// kinCost is the penalty for each such shard, in percent of a node's mean load.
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

// noteKin sets each node's kin for a lot. The caller must call forgetKin.
func (f *fleet) noteKin(l lot) {
	if f.grids == nil {
		return
	}
	for _, s := range l.shards {
		for _, g := range f.grids[s] {
			f.addKin(l, g)
		}
	}
}

func (f *fleet) forgetKin() {
	for _, n := range f.withKin {
		n.kin = 0
	}
	f.withKin = f.withKin[:0]
}

// addKin counts only the shards beyond a node's even part of a grid, so that a grid with more copies than there are nodes holds up no move.
func (f *fleet) addKin(l lot, grid int) {
	shards := f.m.Grids[grid].Shards
	even := (len(shards) - 1) * f.copies / max(f.staying, 1)
	first := len(f.withKin)
	for _, s := range shards {
		if slices.Contains(l.shards, int(s)) {
			continue
		}
		for _, n := range f.placed[s] {
			f.withKin = append(f.withKin, n)
			n.ofGrid++
			if n.ofGrid > even {
				n.kin += f.percent(kinCost)
			}
		}
	}
	for _, n := range f.withKin[first:] {
		n.ofGrid = 0
	}
}
