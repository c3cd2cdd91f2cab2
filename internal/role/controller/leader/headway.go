package leader

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
)

// A heartbeat does not show that a node can hold shards: its disk may be dead, it may fail at each start, or its peers may not
// reach it. So the leader also counts for how long a node has been behind, in shards that could feed it, and got no further.
const (
	stuckAfter = 30 * time.Second // until the moves to it are called off
	avoidFor   = time.Minute      // after that, until it is tried again
	// provenAfter is how long a process runs before what it copies counts. One that keeps crashing copies a little each time.
	provenAfter = 10 * time.Second
)

// A node whose machine is starved rejoins its shards and is dropped again, and each drop holds up their writes. If that has gone on
// for Config.RebuildAfter, with no pause of relapseWithin, it gives its shards away, and gets none for unreliableFor.
const (
	relapseWithin, unreliableFor = 2 * time.Minute, 10 * time.Minute
	// If more than one node in so many is like that, the cluster is overloaded or small, and the copies would make it worse.
	nodesPerUnreliable = 10
)

// relapses follows the drops of one process.
type relapses struct {
	first, last     time.Time // of the latest run of them
	unreliableUntil time.Time
}

func (r *relapses) note(now time.Time, tooLong time.Duration) {
	if now.Sub(r.last) > relapseWithin {
		r.first = now
	}
	r.last = now
	if now.Sub(r.first) > max(tooLong, relapseWithin) {
		r.unreliableUntil = now.Add(unreliableFor)
	}
}

func (r *relapses) trouble(now time.Time, mb cluster.Member) []string {
	if !now.Before(r.unreliableUntil) || mb.State == cluster.Down {
		return nil
	}
	return []string{"its peers have had to drop it again and again, since it stalls or cannot keep up; check its machine's cores and its disk"}
}

// standing is what the map says of one node's work.
type standing struct {
	inSync  int
	due     int // shards that it is a replica of, and whose view could take it in
	missing int // those of them that it is not in sync for
	joining int // shards that could take it in, and that it is a new holder of and not yet in sync for
}

// headway follows one node, through its restarts.
type headway struct {
	standing
	idle    time.Duration // for which it has been behind and got no further
	idleUp  time.Duration // the part of that for which it was up
	stuckAt time.Time     // when that was last over stuckAfter
	drops   relapses
}

// feeds reports whether a shard can bring a node up to date. It cannot while it commits nothing, and that is no fault of the node.
func (l *Leader) feeds(m *cluster.Map, id cluster.ShardID) bool {
	view := &m.Shards[id].View
	if primary := l.sessions[view.Primary]; primary == nil || primary.stranded[id] == view.Epoch {
		return false
	}
	return !slices.ContainsFunc(view.InSync, func(member cluster.ID) bool { return !m.Live(member) })
}

func (l *Leader) standings(m *cluster.Map) map[cluster.ID]standing {
	all := map[cluster.ID]standing{}
	for i := range m.Shards {
		s := &m.Shards[i]
		feeds := l.feeds(m, cluster.ShardID(i))
		for _, id := range s.Holders() {
			st, replica := all[id], id != s.Joining && slices.Contains(s.Replicas, id)
			switch {
			case s.View.Has(id):
				st.inSync++
			case feeds && replica:
				st.missing++
			case feeds:
				st.joining++
			}
			if feeds && replica {
				st.due++
			}
			all[id] = st
		}
	}
	return all
}

// followHeadway brings the record of each node up to date.
func (l *Leader) followHeadway(now time.Time, m *cluster.Map, elapsed time.Duration) {
	next, standings, blind := map[cluster.ID]headway{}, l.standings(m), mostDown(m)
	outage := zoneOutage(m)
	for _, mb := range m.WithRole(cluster.Node) {
		h, st, s := l.headways[mb.ID], standings[mb.ID], l.sessions[mb.ID]
		proven := s.fresh(now) && s.heard.Sub(s.first) >= provenAfter
		if blind || (s != nil && s.first.After(h.drops.last)) {
			h.drops = relapses{}
		}
		if proven && st.inSync < h.inSync && st.missing > h.missing {
			h.drops.note(now, l.cfg.RebuildAfter)
		}
		switch {
		case blind, inOutage(mb, outage), st.inSync > h.inSync, proven && s.advanced:
			h = headway{drops: h.drops}
		case st.missing+st.joining == 0:
			h.idle = 0
			h.idleUp = 0
		case mb.State == cluster.Down, proven && s.starting: // A large node takes a minute to open its shards, and is not stuck for that.
			h.idle += elapsed
		default:
			h.idle = h.idle + elapsed
			h.idleUp = h.idleUp + elapsed
		}
		if h.idleUp >= stuckAfter {
			h.stuckAt = now
		} else if now.Sub(h.stuckAt) >= avoidFor || (proven && s.first.After(h.stuckAt)) {
			h.stuckAt = time.Time{}
		}
		h.standing = st
		if s != nil {
			s.advanced = false
		}
		next[mb.ID] = h
	}
	l.headways = next
}

// reportHeadway adds the nodes that are stuck, those that have done so little for so long that they are as good as lost,
// and the unreliable ones.
func (l *Leader) reportHeadway(now time.Time, r *assign.Reports) {
	r.Unreliable = map[cluster.ID]bool{}
	for id, h := range l.headways {
		r.Stuck[id] = !h.stuckAt.IsZero()
		if 2*h.missing > h.due && h.idle > max(l.cfg.RebuildAfter, provenAfter) {
			r.Away[id], r.Lost[id] = true, true
		}
		if now.Before(h.drops.unreliableUntil) {
			r.Unreliable[id] = true
		}
	}
	if len(r.Unreliable)*nodesPerUnreliable > len(l.headways) {
		clear(r.Unreliable)
	}
}

// trouble says that a node is stuck, if it is.
func (h headway) trouble(mb cluster.Member) []string {
	if h.stuckAt.IsZero() || mb.State == cluster.Down {
		return nil
	}
	return []string{fmt.Sprintf("it has not managed to copy its shards, so it is given no more for now; check its log and its disk, and that the other nodes reach %s", mb.Address)}
}
