package assign

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// Shortage returns what the nodes lack to take over the copies on lost and leaving nodes.
func Shortage(m *cluster.Map, r Reports) cluster.Shortage {
	return survey(m, r).evacuateUnwanted().shortage()
}

// ZoneShortage is Shortage if no shard may get more copies in one zone than the number of zones makes necessary.
func ZoneShortage(m *cluster.Map, r Reports) cluster.Shortage {
	f := survey(m, r)
	f.endMoves()
	var e evacuation
	for _, old := range f.nodes {
		if old.staying {
			continue
		}
		for _, s := range old.shards {
			if to := f.lightestApart(s, old); to != nil {
				to.claim(f.sizes[s])
				to.load += f.weights[s]
			} else {
				e.copies++
				e.size = e.size.Plus(f.sizes[s])
			}
		}
	}
	return e.shortage()
}

// lightestApart returns the node that would take old's copy of shard s in a zone that is due one, or nil. A node that is restarting
// or has not reported gets the benefit of the doubt.
func (f *fleet) lightestApart(s int, old *node) (best *node) {
	others := stayingWithout(f.placed[s], old)
	for _, n := range f.nodes {
		if !n.staying || inZone(others, n.zone) >= f.perZone || slices.Contains(others, n) {
			continue
		}
		mayHaveRoom := !n.measured || (n.hasRoom(f.sizes[s], cluster.SafePercent) && !f.crowded(n))
		if mayHaveRoom && (best == nil || n.load < best.load) {
			best = n
		}
	}
	return best
}

// Headroom returns Shortage, and what it would be after the loss of one more node.
func Headroom(m *cluster.Map, r Reports) cluster.Headroom {
	f := survey(m, r)
	h := cluster.Headroom{Nodes: map[cluster.ID]cluster.Fullness{}}
	for _, n := range f.nodes {
		if n.measured && !n.down {
			h.Nodes[n.id] = cluster.Fullness{Disk: n.disk.percent(), Series: n.memory.percent()}
		}
	}
	for s := range f.placed {
		if f.alone(s).perZone > f.perZone {
			h.SharingZone++
		}
	}
	now := f.evacuateUnwanted()
	h.Now = now.shortage()
	if f.staying <= f.copies { // every node has every shard, so no amount of room would help
		return h
	}
	for _, n := range f.nodes {
		if !n.staying {
			continue
		}
		after := evacuation{copies: now.copies, size: now.size}
		f.tryLoss(n, &after)
		need := after.shortage()
		worse := cmp.Or(cmp.Compare(need.DiskBytes, h.AfterLoss.DiskBytes), cmp.Compare(need.Copies, h.AfterLoss.Copies)) > 0
		mostMemory := max(need.MemoryBytes, h.AfterLoss.MemoryBytes)
		if worse {
			h.AfterLoss = need
			h.WorstLoss = n.id
		}
		h.AfterLoss.MemoryBytes = mostMemory
	}
	return h
}

// evacuation is a dry run of moving copies off nodes, with no throttle.
type evacuation struct {
	moved []movedCopy
	// These are of the copies that found no place.
	copies int
	size   cluster.Size
}

type movedCopy struct {
	shard, slot int
	from        *node
	checkpoint  int64 // of the node that it went to, before
}

// advisedPercent is how full the copies would make the nodes that an operator is told to add. It is well below
// cluster.SafePercent, because a disk also holds the log and a reserve, and shards never fill a node exactly.
const advisedPercent = 65

func (e evacuation) shortage() cluster.Shortage {
	withMargin := func(amount int64) int64 { return (amount*100 + advisedPercent - 1) / advisedPercent }
	return cluster.Shortage{
		Copies:      e.copies,
		DiskBytes:   withMargin(e.size.Bytes),
		MemoryBytes: withMargin(e.size.Memory) * 100 / cluster.SeriesPercent,
	}
}

// endMoves frees the room that the present moves will. The fleet is of no use for a round afterwards.
func (f *fleet) endMoves() {
	for _, n := range f.nodes {
		for _, b := range []*budget{n.disk, &n.memory} {
			b.used -= b.leaving
			b.leaving = 0
		}
		n.comingText = 0
	}
}

// evacuateUnwanted lets the present moves end, and then empties the lost and leaving nodes.
func (f *fleet) evacuateUnwanted() (e evacuation) {
	f.endMoves()
	for _, n := range f.nodes {
		if !n.staying {
			f.evacuate(n, &e)
		}
	}
	return e
}

// tryLoss adds the loss of a node to an evacuation, and leaves the fleet as it was.
func (f *fleet) tryLoss(n *node, e *evacuation) {
	wasLive := n.live
	n.live = false
	f.evacuate(n, e)
	n.live = wasLive
	for _, c := range slices.Backward(e.moved) {
		to := f.placed[c.shard][c.slot]
		to.unclaim(f.sizes[c.shard])
		to.checkpoint = c.checkpoint
		f.placed[c.shard][c.slot] = c.from
	}
}

// evacuate gives each of old's copies to the first node with room. A node that has not reported gets the benefit of the doubt.
func (f *fleet) evacuate(old *node, e *evacuation) {
	for _, s := range old.shards {
		team := f.placed[s]
		others := stayingWithout(team, old)
		size := f.sizes[s]
		i := slices.IndexFunc(f.nodes, func(n *node) bool {
			mayHaveRoom := !n.measured || n.hasRoom(size, cluster.SafePercent)
			return n.staying && mayHaveRoom && f.mayReplace(team, others, old, n)
		})
		if i < 0 {
			e.copies++
			e.size = e.size.Plus(size)
			continue
		}
		slot := slices.Index(team, old)
		team[slot] = f.nodes[i]
		e.moved = append(e.moved, movedCopy{s, slot, old, team[slot].checkpoint})
		team[slot].claim(size)
	}
}
