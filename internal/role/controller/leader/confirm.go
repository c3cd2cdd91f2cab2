package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A Raft commit alone does not make an operator's command safe, since the controllers may later go on from old disks. A new
// leader adopts any newer map that the members have. So a command is confirmed only once enough members have its map.

// Dismiss records that a controller is decommissioned, before it loses its seat. It then gets none again with its old log.
func Dismiss(id cluster.ID) Edit {
	return func(_ *Leader, m *cluster.Map) error {
		if !slices.Contains(m.Departed, id) {
			m.Departed = remember(m.Departed, id)
		}
		return nil
	}
}

// Spread reports whether most of the members that this leader serves have a map version, and wakes those that lack it.
func (l *Leader) Spread(now time.Time, version uint64) bool {
	var members, lacking int
	for _, s := range l.sessions {
		if s.member.Role == cluster.Controller || !s.fresh(now) || !l.serves(s) {
			continue
		}
		members++
		if s.have.Map.Version < version {
			lacking++
			l.wake(s)
		}
	}
	return lacking == 0 || 2*lacking < members
}

// Anchored reports whether so many of some shard's members have a map version that every quorum of that view includes one.
// A later leader that hears a quorum of every view then learns of the version, whatever its own log has lost.
func (l *Leader) Anchored(version uint64) bool {
	lacks := func(id cluster.ID) bool {
		s := l.sessions[id]
		return s == nil || s.have.Map.Version < version
	}
	return slices.ContainsFunc(l.state.Map.Shards, func(s cluster.Shard) bool {
		return !s.View.Quorate(s.View.InSync, lacks) && !s.View.Quorate(s.View.PriorMembers(), lacks)
	})
}
