package assign

import "slices"

// Series say little about a shard's reads: a bundle of a small, popular metric can take three times the CPU of a mean team.
// Gateways cannot even that out, since all copies of a shard are on one team. So shards are also placed by their lasting heat.
//
// Invariant: a node stays hot only if no team with room could take one of its shards and end clearly cooler. A move puts all
// of its warm-up on the cool nodes, and adds no copy for good, so it comes before readers.

const (
	// Shares of a mean node's heat, in percent.
	shedsHeatAbove = 160 // a node above this gives a shard away
	takesHeatBelow = 130 // a node may be given any lot that leaves it below this
	clearlyCooler  = 20  // and a single shard that leaves it so much cooler than the shard's present node is
	worthCooling   = 10  // what a move must take off a node; a lot with less may go anywhere

	// fullestForHeat is the most load that heat may bring a node, or keep on it, in percent of the mean.
	fullestForHeat = 133

	// leastHeat is the heat, in millionths of a core, under which a node would hold nothing up even at a tenfold peak.
	leastHeat = 14_000
	// In a cluster that is not Large a move copies much of a node, so it waits for a heat that matters now.
	leastHeatOfFew = 500_000
)

// noteHeat gives each holder an equal part of a shard's heat. It must come before the shard is placed.
func (f *fleet) noteHeat(s int, heat int64) {
	sh := &f.m.Shards[s]
	further := slices.DeleteFunc(f.lookUp(sh.Readers), func(n *node) bool { return slices.Contains(sh.Replicas, n.id) })
	f.heats[s] = heat / int64(f.copies+len(further))
	f.meanHeat += heat / int64(max(f.staying, 1))
	for _, n := range further {
		n.heat += f.heats[s]
	}
}

// heatPercent returns a share of a mean node's heat. In a nearly idle cluster the mean counts as higher.
func (f *fleet) heatPercent(p int64) int64 {
	return max(f.meanHeat, f.leastHeat*100/shedsHeatAbove) * p / 100
}

func (f *fleet) isHot(n *node) bool { return n.heat > f.heatPercent(shedsHeatAbove) }

// overheats reports whether a lot would bring a node that does not hold it too much heat.
func (f *fleet) overheats(l lot, n *node) bool {
	if l.heat < f.heatPercent(worthCooling) || slices.Contains(f.placed[l.shards[0]], n) {
		return false
	}
	return n.heat+l.heat > f.heatPercent(takesHeatBelow)
}

func (f *fleet) overheatsAny(l lot, team []*node) bool {
	return slices.ContainsFunc(team, func(n *node) bool { return f.overheats(l, n) })
}

// cool moves lots off hot nodes, the hottest first.
func (f *fleet) cool(turn Turn) {
	hot := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return !n.open() || !f.isHot(n) || !turn.includes(n) })
	byKey(hot, func(n *node) int64 { return -n.heat })
	for _, n := range hot {
		for f.isHot(n) && (f.shedHeat(n, false) || f.shedHeat(n, true)) {
		}
	}
}

// shedHeat starts the move that takes the most heat off n for the series that it copies: of a lot, or if split is set of one shard.
func (f *fleet) shedHeat(n *node, split bool) bool {
	hasFurtherHolders := func(s int) bool { return len(f.m.Shards[s].Holders()) > f.copies }
	lots := slices.DeleteFunc(f.lotsOn(n, split), func(l lot) bool {
		return l.heat < f.heatPercent(worthCooling) || slices.ContainsFunc(l.shards, hasFurtherHolders)
	})
	byKey(lots, func(l lot) int64 { return -l.heat * f.mean / l.weight })
	for _, l := range lots {
		if team := f.coolestTeam(l, n); team != nil {
			f.move(l, team)
			for _, s := range l.shards { // A third replica that reads would stay behind as a further holder.
				f.m.Shards[s].Readers = nil
				f.m.Shards[s].ReadersUntil = 0
			}
			return true
		}
	}
	return false
}

// coolestTeam returns where a lot of a hot node should go, or nil.
func (f *fleet) coolestTeam(l lot, from *node) []*node {
	limit := f.heatPercent(takesHeatBelow)
	if len(l.shards) == 1 {
		limit = max(limit, from.heat-f.heatPercent(clearlyCooler))
	}
	unfit := func(n *node) bool {
		return f.busy(n) || n.heat+l.heat > limit || n.load+l.weight > f.percent(fullestForHeat)
	}
	var (
		best     []*node
		bestHeat int64
	)
	for _, t := range f.teams {
		if t.shards == 0 || slices.ContainsFunc(t.nodes, unfit) {
			continue
		}
		var heat int64
		for _, n := range t.nodes {
			heat += n.heat
		}
		if best != nil && heat >= bestHeat {
			continue
		}
		if f.rate(l, t.nodes, false).team != nil && !f.pairsLarge(l, t.nodes) && !f.joinsNews(l, t.nodes) {
			best = t.nodes
			bestHeat = heat
		}
	}
	return best
}
