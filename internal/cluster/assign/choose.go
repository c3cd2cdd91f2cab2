package assign

import "slices"

// This file picks the team of nodes for a lot, a few shards that move together, and evens out the nodes' loads. Each candidate
// team gets a score, and the lowest wins. The score is the team's load plus penalties, each in percent of a mean node's load. For
// example, a copy costs 1% and a new pair of peers 4%, so a lot goes to an existing team unless a new one is clearly lighter.

// Shares of a node's mean load, in percent.
const (
	heavyAbove = 108 // a node above this sheds shards
	lightBelow = 90  // a node below this is given shards
	wholeBelow = 80  // a lot above this is broken up into single shards
	largeAbove = 40  // two shards above this may be too much for a node
	worthwhile = 4   // what a move must gain for each replica that it copies

	copyCost = 1 // these only rank the candidates
	peerCost = 4
	heatCost = 15

	fewPeers = 4
)

func (f *fleet) percent(p int64) int64 { return f.mean * p / 100 }

// choice is a candidate team for one lot.
type choice struct {
	team   []*node
	load   int64 // of its nodes, not counting the lot. A move changes the sum of squared loads in proportion to this
	copies int64
	score  int64 // load, plus the cost of the copies, of kin, of heat and of nodes that become peers
}

// bestTeam returns the best place for a lot that keeps the given nodes. If anywhere is set it may also be a team
// that does not keep them. The team is nil if there is no such place.
func (f *fleet) bestTeam(l lot, keep []*node, anywhere bool) choice {
	var best choice
	f.noteKin(l)
	defer f.forgetKin()
	consider := func(nodes []*node, isNew bool) {
		if c := f.rate(l, nodes, isNew); c.team != nil && (best.team == nil || c.score < best.score) {
			best = c
		}
	}
	for _, t := range f.teams {
		if t.shards > 0 && (anywhere || containsAll(t.nodes, keep)) {
			consider(t.nodes, false)
		}
	}
	consider(f.fill(l, keep), true)
	if anywhere && len(keep) > 0 {
		consider(f.fill(l, nil), true)
	}
	return best
}

func containsAll(set, sub []*node) bool {
	return !slices.ContainsFunc(sub, func(n *node) bool { return !slices.Contains(set, n) })
}

func (f *fleet) rate(l lot, nodes []*node, isNew bool) choice {
	c, s := choice{team: nodes}, l.shards[0]
	for i, n := range nodes {
		if !n.staying || inZone(nodes[:i], n.zone) >= l.perZone {
			return choice{}
		}
		c.load += n.load
		c.score += n.kin
		switch {
		case slices.Contains(f.placed[s], n):
			c.load -= l.weight
		case !f.welcomes(n, l, nodes[:i]):
			return choice{}
		default:
			c.copies++
		}
		if f.overheats(l, n) {
			c.score += f.percent(heatCost)
		}
		if isNew {
			c.score += f.newPeersCost(n, nodes[:i])
		}
	}
	c.score += c.load + c.copies*f.percent(copyCost)
	return c
}

// newPeersCost is what it adds to a score that n would have to talk to some nodes.
func (f *fleet) newPeersCost(n *node, peers []*node) (cost int64) {
	for _, peer := range peers {
		if n.peers[peer] == 0 && len(n.shards)+len(peer.shards) > 0 {
			cost += f.percent(peerCost) * int64(1+n.surplusPeers()+peer.surplusPeers())
		}
	}
	return cost
}

// surplusPeers counts a node's peers beyond fewPeers. A write costs a node a message for each peer, whatever their shards.
func (n *node) surplusPeers() int { return max(len(n.peers)-fewPeers, 0) }

// fill completes a team with the lightest nodes that welcome a lot and do not hold it, or returns nil if there are too few.
func (f *fleet) fill(l lot, keep []*node) []*node {
	nodes := slices.Clone(keep)
	holders := f.placed[l.shards[0]]
	for len(nodes) < f.copies {
		var best *node
		for _, n := range f.nodes {
			lighter := best == nil || n.load+n.kin < best.load+best.kin
			if !lighter || inZone(nodes, n.zone) >= l.perZone || !f.welcomes(n, l, nil) {
				continue
			}
			if !slices.Contains(nodes, n) && !slices.Contains(holders, n) {
				best = n
			}
		}
		if best == nil {
			return nil
		}
		nodes = append(nodes, best)
	}
	return nodes
}

// healthy reports whether every replica of shard s is up and in sync.
func (f *fleet) healthy(s int) bool {
	return !slices.ContainsFunc(f.placed[s], func(n *node) bool { return !serves(f.m, &f.m.Shards[s], n.id) })
}

// balance moves lots off heavy nodes, and breaks one up only if no whole one will do. Each move lowers
// the sum of squared loads, or parts two large shards for good, so with steady loads it ends.
func (f *fleet) balance(turn Turn) {
	open := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return !n.open() })
	byKey(open, func(n *node) int64 { return -n.load })
	for _, n := range open {
		if !turn.includes(n) {
			continue
		}
		for f.shouldShed(n, open) && (f.shed(n, false) || (n.load > f.percent(heavyAbove) && (f.shed(n, true) || f.separate(n)))) {
		}
		f.separate(n)
	}
}

func (f *fleet) shouldShed(n *node, open []*node) bool {
	if n.load <= f.mean || f.busy(n) {
		return false
	}
	light := func(o *node) bool { return o.load < f.percent(lightBelow) && !f.busy(o) }
	return n.load > f.percent(heavyAbove) || slices.ContainsFunc(open, light)
}

// lotsOn returns the lots that could leave n now, or if split is set the single shards of those that have several.
func (f *fleet) lotsOn(n *node, split bool) []lot {
	free := func(s int) bool { return f.movable(s) && f.healthy(s) }
	var lots []lot
	for _, s := range n.shards {
		if !free(s) {
			continue
		}
		l := f.lotOf(s, func(int) bool { return true })
		if slices.ContainsFunc(l.shards, func(o int) bool { return !free(o) }) { // as after an outage, when they catch up one by one
			continue
		}
		if split && len(l.shards) > 1 {
			lots = append(lots, f.alone(s))
		} else if !split && s == slices.Min(l.shards) {
			lots = append(lots, l)
		}
	}
	return lots
}

// shed starts the most useful move off n, among a few of different weights: of a lot, or if split is set of one shard.
func (f *fleet) shed(n *node, split bool) bool {
	const tries = 8
	lots := f.lotsOn(n, split)
	byKey(lots, func(l lot) int64 { return -l.weight })
	var (
		bestLot  lot
		bestTeam []*node
		bestGain float64
	)
	for i := 0; i < len(lots); i += 1 + len(lots)/(tries+1) {
		l, from := lots[i], f.placed[lots[i].shards[0]]
		keep := slices.DeleteFunc(slices.Clone(from), func(o *node) bool { return o == n })
		to := f.bestTeam(l, keep, true)
		gain := f.rate(l, from, false).load - to.load
		if to.team == nil || to.copies == 0 || gain < to.copies*f.percent(worthwhile) {
			continue
		}
		if f.pairsLarge(l, to.team) || f.joinsNews(l, to.team) || f.crowds(l, to.team) {
			continue
		}
		if n.load <= f.percent(fullestForHeat) && f.overheatsAny(l, to.team) {
			continue
		}
		if g := float64(gain) * float64(l.weight); g > bestGain {
			bestLot, bestTeam, bestGain = l, to.team, g
		}
	}
	return f.start(bestLot, bestTeam)
}

// balanceRoles reorders replicas, which copies nothing, so that nodes lead equal loads and then keep equal loads warm.
func (f *fleet) balanceRoles() {
	for s := range f.placed {
		sh := &f.m.Shards[s]
		if len(sh.Warm) > warmCopies+len(sh.Readers) { // the last change is still warming
			for _, n := range f.placed[s] {
				n.moves++
			}
			if sh.Target == nil {
				f.moves++
			}
		}
	}
	free := func(s int) bool {
		return f.m.Shards[s].Target == nil && len(f.m.Shards[s].Warm) <= warmCopies && f.healthy(s)
	}
	for s, nodes := range f.placed {
		if slices.ContainsFunc(nodes, f.busy) || !free(s) {
			continue
		}
		l := f.lotOf(s, free)
		whole := f.lotOf(s, func(o int) bool { return len(f.m.Shards[o].Readers) == 0 })
		if len(l.shards) < len(whole.shards) { // The others are still warming. Left behind, they would cost queries a second message.
			continue
		}
		if order := f.betterOrder(l); order != nil {
			for _, s := range l.shards {
				f.place(s, order)
				countMove(nodes, nil)
				f.moves++
				f.m.Shards[s].Replicas = f.ids(order)
			}
		}
	}
}

// betterOrder returns a lot's replicas with one of them promoted, or nil if that would not be clearly better.
func (f *fleet) betterOrder(l lot) []*node {
	nodes := f.placed[l.shards[0]]
	for slot := range min(warmCopies, len(nodes)-1) {
		best := slot
		for i := slot + 1; i < len(nodes); i++ {
			if nodes[i].warmth(slot) < nodes[best].warmth(slot) {
				best = i
			}
		}
		if nodes[slot].warmth(slot)-nodes[best].warmth(slot) > l.weight+f.percent(worthwhile) {
			order := slices.Clone(nodes)
			order[slot], order[best] = order[best], order[slot]
			return order
		}
	}
	return nil
}
