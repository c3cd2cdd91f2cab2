package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// Propose takes those of some views that the fence allows, and calls accepted for each.
func Propose(views []cluster.Proposal, accepted func()) Edit {
	return func(l *Leader, m *cluster.Map) error {
		for _, p := range views {
			if int(p.Shard) >= len(m.Shards) {
				return fault.Invalid("there is no shard %d", p.Shard)
			}
		}
		for _, p := range views {
			if p.Resumes != nil {
				m.Shards[p.Shard].View.RaiseBase(l.commits.latest[p.Shard])
			}
			if l.term.Accept(m, p) {
				accepted()
			}
		}
		return nil
	}
}

// Retain changes the retention.
func Retain(now time.Time, req controlapi.Retain) Edit {
	return func(l *Leader, m *cluster.Map) error {
		switch asked := req.Retention.Milliseconds(); {
		case asked <= 0:
			return fault.Invalid("the retention must be above 0")
		case (asked < m.Retention || !req.Before.IsZero()) && !req.Lower:
			return fault.Invalid("a lower retention deletes samples, so it needs lower=true")
		case !req.Before.IsZero() && !req.Now:
			return fault.Invalid("before needs now=true")
		case req.Now:
			if err := l.settleDate(now, m, req); err != nil {
				return err
			}
			m.SetRetention(req.Retention, 0)
			if req.Lower {
				l.hearing.ordered = m.Keeping
			}
		default:
			m.SetRetention(req.Retention, cluster.UndoLowering+l.readings(m, l.clocks(now), 0).Lag(m))
		}
		return nil
	}
}

// Decommission starts to empty a node, or takes a gateway out at once.
func Decommission(id cluster.ID) Edit {
	return func(l *Leader, m *cluster.Map) error {
		mb, known := m.Members[id]
		switch {
		case slices.Contains(m.Departed, id):
			return nil
		case !known && m.Unforget(id):
			m.Departed = remember(m.Departed, id)
			return nil
		case known && slices.Contains(m.Leaving, id): // it may have died since
		case !known || mb.Role == cluster.Controller:
			return fault.Invalid("there is no node or gateway %q", id)
		case mb.Role == cluster.Node && remaining(m, id) < m.Copies:
			return fault.Invalid("without %s, too few nodes would be left for %d copies; add a node first", id, m.Copies)
		case mb.Role == cluster.Gateway && !slices.ContainsFunc(m.WithRole(cluster.Gateway), func(g cluster.Member) bool { return g.ID != id && m.Live(g.ID) }):
			return fault.Invalid("without %s, no gateway would be up; start another first", id)
		}
		m.Decommission(id)
		if mb.Role == cluster.Gateway {
			l.remove(m, id)
		}
		return nil
	}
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

// MayUnseat refuses to take a controller out if that would leave the group without a live majority, which nothing could undo.
func (l *Leader) MayUnseat(now time.Time, seats []cluster.ID, id cluster.ID) error {
	live := 0
	for _, other := range seats {
		if other != id && l.sessions[other].fresh(now) {
			live++
		}
	}
	switch {
	case !slices.Contains(seats, id):
		return fault.Invalid("there is no controller %q", id)
	case 2*live <= len(seats)-1:
		return fault.Invalid("without %s, only %d of %d controllers would be up; start another first", id, live, len(seats)-1)
	}
	return nil
}
