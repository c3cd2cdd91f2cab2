package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// UpOrDown reports whether a node has been heard since some time, or is marked down. A Decommission must wait for that: a node that
// died a second ago still shows as up, and would never be written off.
func (l *Leader) UpOrDown(id cluster.ID, since time.Time) bool {
	m := l.state.Map
	if m == nil || m.Members[id].Role != cluster.Node {
		return true
	}
	return !m.Live(id) || l.heardSince(id, since)
}

// PeersUpOrDown is UpOrDown for all that share a shard with a node that is down. They may have been cut off with it.
func (l *Leader) PeersUpOrDown(id cluster.ID, since time.Time) bool {
	m := l.state.Map
	if m == nil || m.Live(id) {
		return true
	}
	known := true
	for i := range m.Shards {
		for _, peer := range slices.Concat(viewsWith(&m.Shards[i].View, id)...) {
			if !l.UpOrDown(peer, since) {
				known = false
			}
		}
	}
	return known
}

// heardSince asks a node for a heartbeat, unless it has sent one since some time.
func (l *Leader) heardSince(id cluster.ID, since time.Time) bool {
	s := l.sessions[id]
	if s == nil {
		return false
	}
	if s.heard.Before(since) {
		l.wake(s)
		return false
	}
	return true
}

// viewsWith returns the members of v and of the earlier views that a node may still believe itself in.
func viewsWith(v *cluster.View, id cluster.ID) [][]cluster.ID {
	views := [][]cluster.ID{v.InSync, slices.Concat(v.InSync, v.Dropped), v.Prior}
	return slices.DeleteFunc(views, func(nodes []cluster.ID) bool { return !slices.Contains(nodes, id) })
}

// Decommission starts to empty a node that is up, writes off one that is down, or takes a gateway out at once.
func Decommission(now time.Time, req controlapi.Remove) Edit {
	id := req.Member
	return func(l *Leader, m *cluster.Map) error {
		mb, known := m.Members[id]
		var err error
		switch {
		case slices.Contains(m.Departed, id):
			return nil
		case !known && m.Unforget(id):
			m.Departed = remember(m.Departed, id)
			return nil
		case !known || mb.Role == cluster.Controller:
			return fault.Invalid("there is no node or gateway %q; `tidemark status` shows each member's id", id)
		case mb.Role == cluster.Gateway:
			return l.removeGateway(m, id)
		case req.Gone && m.Live(id):
			return fault.Invalid("nothing has changed: %s is running, so it is not gone; without --gone, its shards move to other nodes", id)
		case !slices.Contains(m.Leaving, id) && remaining(m, id) < m.Copies:
			return fault.Invalid("without %s, too few nodes would be left for %d copies; add a node first", id, m.Copies)
		case m.Live(id):
			err = l.checkRoomWithout(now, m, id, req.ShareZones)
		case !req.Gone:
			err = checkMinority(m, id)
		}
		if err == nil {
			m.Decommission(id)
		}
		return err
	}
}

func (l *Leader) removeGateway(m *cluster.Map, id cluster.ID) error {
	isOtherLive := func(g cluster.Member) bool { return g.ID != id && m.Live(g.ID) }
	if !slices.ContainsFunc(m.WithRole(cluster.Gateway), isOtherLive) {
		return fault.Invalid("without %s, no gateway would be up; start another first", id)
	}
	m.Decommission(id)
	l.remove(m, id)
	return nil
}

// checkRoomWithout refuses to empty a node whose shards the others have no room for. Unless shareZones is set, that room must be in the right zones.
func (l *Leader) checkRoomWithout(now time.Time, m *cluster.Map, id cluster.ID, shareZones bool) error {
	reports := l.reports(now, m)
	trial := m.Clone()
	trial.Decommission(id)
	need := assign.Shortage(trial, reports)
	if need.Copies > assign.Shortage(m, reports).Copies {
		return fault.Invalid("without %s, the other nodes would have no room for %d copies of shards; first %s", id, need.Copies, need.Advice())
	}
	if shareZones || m.Members[id].Zone == "" {
		return nil
	}
	need = assign.ZoneShortage(trial, reports)
	if need.Copies > assign.ZoneShortage(m, reports).Copies {
		return fault.Invalid("without %s, %d shards would get another copy in one zone, and be down without that zone; "+
			"first %s, in zone %q, or accept that with --share-zones", id, need.Copies, need.Advice(), m.Members[id].Zone)
	}
	return nil
}

// checkMinority refuses to write off a node while most of some shard's nodes are down. If those were only cut off, they would go on
// answering reads among themselves. Writing off even one of them lets the shard drop the rest, and take writes that they miss.
func checkMinority(m *cluster.Map, id cluster.ID) error {
	if m.Members[id].WrittenOff {
		return nil
	}
	down := func(n cluster.ID) bool { return !m.Live(n) }
	writtenOff := func(n cluster.ID) bool { return n == id || m.Members[n].WrittenOff }
	for i := range m.Shards {
		s := &m.Shards[i]
		var most []cluster.ID
		if slices.Contains(s.Replicas, id) {
			most = majorityOf(s.Replicas, writtenOff)
		}
		for _, nodes := range viewsWith(&s.View, id) {
			if most == nil {
				most = majorityOf(nodes, down)
			}
		}
		if most != nil {
			return fault.Invalid("nothing has changed: %v are down, and are most of shard %d's nodes. If they are only paused or cut off, "+
				"answers could be stale and samples lost. Make sure that %s is gone for good, and add --gone", most, i, id)
		}
	}
	return nil
}

// majorityOf returns the nodes that pass a test, or nil if they are no more than a cluster.Minority.
func majorityOf(nodes []cluster.ID, test func(cluster.ID) bool) []cluster.ID {
	passed := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.ID) bool { return !test(n) })
	if len(passed) <= cluster.Minority(len(nodes)) {
		return nil
	}
	return passed
}

// WriteOff takes the operator's word that the last process of a node has ended, and keeps the node for the one that waits to replace it.
func WriteOff(id cluster.ID) Edit {
	return func(_ *Leader, m *cluster.Map) error {
		mb := m.Members[id]
		if mb.State != cluster.Down || mb.Fenced == 0 {
			return fault.Invalid("no process waits to replace a node %q that is down", id)
		}
		mb.WrittenOff = true
		m.Members[id] = mb
		return nil
	}
}

// remaining counts the nodes that would be left without one. Those that are down cannot take the place of one that is up.
func remaining(m *cluster.Map, id cluster.ID) int {
	return len(slices.DeleteFunc(m.WithRole(cluster.Node), func(mb cluster.Member) bool {
		return mb.ID == id || slices.Contains(m.Leaving, mb.ID) || (m.Live(id) && !m.Live(mb.ID))
	}))
}
