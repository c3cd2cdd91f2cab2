package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// UpOrDown reports whether a node has been heard since some time, or is marked down. If neither, it asks the node for a heartbeat.
// A Decommission must wait for that: a node that died a second ago still shows as up, and would never be written off.
func (l *Leader) UpOrDown(id cluster.ID, since time.Time) bool {
	m := l.state.Map
	if m == nil || m.Members[id].Role != cluster.Node || !m.Live(id) {
		return true
	}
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
			return fault.Invalid("there is no node or gateway %q", id)
		case mb.Role == cluster.Gateway:
			return l.removeGateway(m, id)
		case req.Gone && m.Live(id):
			return fault.Invalid("nothing has changed: %s is running, so it is not gone; without --gone, its shards move to other nodes", id)
		case !slices.Contains(m.Leaving, id) && remaining(m, id) < m.Copies:
			return fault.Invalid("without %s, too few nodes would be left for %d copies; add a node first", id, m.Copies)
		case m.Live(id):
			err = l.checkRoomWithout(now, m, id)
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

// checkRoomWithout refuses to empty a node whose shards the others have no room for.
func (l *Leader) checkRoomWithout(now time.Time, m *cluster.Map, id cluster.ID) error {
	reports := l.reports(now, m)
	trial := m.Clone()
	trial.Decommission(id)
	need := assign.Shortage(trial, reports)
	if need.Copies > assign.Shortage(m, reports).Copies {
		return fault.Invalid("without %s, the other nodes would have no room for %d copies of shards; first %s", id, need.Copies, need.Advice())
	}
	return nil
}

// checkMinority refuses to write off a node if most of some shard's nodes would then be written off. If those were only
// cut off, they would go on answering reads among themselves, while the shard took writes without them.
func checkMinority(m *cluster.Map, id cluster.ID) error {
	if m.Members[id].WrittenOff {
		return nil
	}
	for i := range m.Shards {
		s := &m.Shards[i]
		for _, nodes := range [][]cluster.ID{s.View.InSync, slices.Concat(s.View.InSync, s.View.Dropped), s.View.Prior, s.Replicas} {
			others := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.ID) bool { return !m.Members[n].WrittenOff })
			if slices.Contains(nodes, id) && len(others)+1 > cluster.Minority(len(nodes)) {
				return fault.Invalid("nothing has changed: %s is written off already, so with %s most of shard %d's nodes would be. "+
					"If they are only paused or cut off, answers could be stale and samples lost. Make sure that both are gone for good, and add --gone", others[0], id, i)
			}
		}
	}
	return nil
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
