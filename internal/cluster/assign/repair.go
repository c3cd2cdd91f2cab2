package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// rescue starts a second copy of each shard that has only one left, and so is down. A rescue waits neither for the throttle nor
// for the missing node to be lost, and may use room that other moves may not. The third copy is an ordinary repair.
//
// A shard that was short of a copy already does wait for a node that has only just gone. While a zone is down the others are
// overloaded, and one late heartbeat would have all of a node's shards copied.
func (f *fleet) rescue(r Reports) {
	// With most nodes down, more likely the leader is cut off, or the cluster is starting.
	mostDown := 2*f.m.CountLive(cluster.Node) < len(f.nodes)
	// hopeless ranks the nodes that are not live by how unlikely they are to return. One with 0 is not replaced.
	hopeless := func(n *node) int {
		switch {
		case !n.staying:
			return 3
		case mostDown:
			return 0
		case n.away:
			return 2
		case r.Steady:
			return 1
		}
		return 0
	}
	isJustDown := func(n *node) bool { return n.staying && r.JustDown[n.id] }
	for s, nodes := range f.placed {
		var missing *node
		live, worst := 0, 0
		wasShort := slices.ContainsFunc(nodes, func(n *node) bool { return !n.live && !isJustDown(n) })
		for _, n := range nodes {
			if n.live || (wasShort && isJustDown(n)) {
				live++
			} else if hopeless(n) > worst {
				missing = n
				worst = hopeless(n)
			}
		}
		sh := &f.m.Shards[s]
		needsCopy := missing != nil && live < 2 && f.m.LiveCopies(cluster.ShardID(s)) < 2
		if !needsCopy || sh.Target != nil || !f.hasSource(s) {
			continue
		}
		l := f.alone(s)
		if team := f.replacing(l, missing, cluster.RescuePercent); team != nil {
			f.move(l, team)
			sh.Rebuilding = true
		}
	}
}

// repair moves the shards that have too few replicas, one on a lost or leaving node, or too many in one zone. Those with
// the fewest live copies go first. A shard that fits nowhere stays as it is.
func (f *fleet) repair() {
	var broken [MaxCopies + 1][]int // by live copies
	for s := range f.placed {
		if len(f.keepers(s)) < f.copies {
			copies := min(f.m.LiveCopies(cluster.ShardID(s)), MaxCopies)
			broken[copies] = append(broken[copies], s)
		}
	}
	defer func() { f.canWait = false }()
	for _, s := range slices.Concat(broken[:]...) {
		f.canWait = len(f.placed[s]) == f.copies && f.healthy(s)
		if !f.movable(s) {
			continue
		}
		l := f.lotOf(s, func(o int) bool { return f.movable(o) && f.healthy(o) == f.healthy(s) })
		l, team := f.repairTeam(l)
		lost := slices.ContainsFunc(f.placed[s], (*node).lost)
		if f.start(l, team) {
			for _, moved := range l.shards {
				f.m.Shards[moved].Rebuilding = lost
			}
		}
	}
}

// keepers returns the replicas of shard s that need not move. Of two in one zone, it prefers one that is up.
func (f *fleet) keepers(s int) []*node {
	keep := make([]*node, 0, MaxCopies)
	for _, live := range []bool{true, false} {
		for _, n := range f.placed[s] {
			if n.live == live && n.staying && inZone(keep, n.zone) < f.perZone {
				keep = append(keep, n)
			}
		}
	}
	return keep
}

// repairTeam returns where a lot should go, or where its first shard should if the lot fits nowhere. The team is nil if neither fits.
// Spreading over the zones counts for more than keeping the lot whole.
func (f *fleet) repairTeam(whole lot) (lot, []*node) {
	s := whole.shards[0]
	lots := []lot{whole}
	if len(whole.shards) > 1 {
		lots = append(lots, f.alone(s))
	}
	keep := f.keepers(s)
	// A shard that is short of a copy gets it by the shortest way.
	anywhere := len(f.placed[s]) == f.copies && f.healthy(s)
	for _, l := range lots {
		l.perZone = f.perZone
		if f.fill(l, keep) == nil { // which is far quicker than to rate every team in vain
			continue
		}
		if team := f.bestTeam(l, keep, anywhere).team; team != nil {
			return l, team
		}
	}
	slot := slices.IndexFunc(f.placed[s], (*node).lost)
	if slot < 0 {
		slot = slices.IndexFunc(f.placed[s], func(n *node) bool { return !n.staying })
	}
	if slot < 0 {
		return whole, nil
	}
	for _, l := range lots {
		if team := f.replacing(l, f.placed[s][slot], cluster.SafePercent); team != nil {
			return l, team
		}
	}
	return whole, nil
}

// replacing returns a lot's team with another node in the place of old, or nil if none stays within a share of its capacity.
// If the zones that the shard lacks have no room, the node is from a zone that has a copy already.
func (f *fleet) replacing(l lot, old *node, percent int64) []*node {
	team := f.placed[l.shards[0]]
	others := stayingWithout(team, old)
	var (
		best     *node
		bestRank [3]int64 // lower is better: whether it is crowded, by how many copies its zone is over, and its load
		mayOpen  bool     // a node of a fitting zone may have room soon
	)
	for _, n := range f.nodes {
		if n.staying && (!n.open() || !n.measured) && !slices.Contains(team, n) {
			mayOpen = mayOpen || inZone(others, n.zone) < f.perZone
		}
		if !n.open() || !f.fits(n, l.shards[0], l.size, percent) || !f.mayReplace(team, others, old, n) {
			continue
		}
		rank := [3]int64{0, int64(max(inZone(others, n.zone)+1-f.perZone, 0)), n.load + f.newPeersCost(n, others)}
		if f.crowded(n) {
			rank[0] = 1
		}
		if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = n, rank
		}
	}
	// A copy that is still up can wait for a node's restart, and so keep its shard safe from the loss of a zone.
	if best == nil || (bestRank[1] > 0 && old.live && mayOpen) {
		return nil
	}
	team = slices.Clone(team)
	team[slices.Index(team, old)] = best
	return team
}

func stayingWithout(team []*node, old *node) []*node {
	return slices.DeleteFunc(slices.Clone(team), func(n *node) bool { return n == old || !n.staying })
}

// mayReplace reports whether n could take old's place in a team, if it had room. A lost copy is better anywhere than nowhere.
// A copy that is up does not go to the zone that has all the others, unless there is only that zone.
func (f *fleet) mayReplace(team, others []*node, old, n *node) bool {
	if slices.Contains(team, n) {
		return false
	}
	return !old.live || inZone(others, n.zone) < max(f.perZone, MaxCopies-1)
}
