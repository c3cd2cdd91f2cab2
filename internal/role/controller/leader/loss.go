package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// Hopeless returns the shards that wait for writes which no node is left to bring.
func (l *Leader) Hopeless(now time.Time) (shards []cluster.ShardID) {
	if m := l.state.Map; m != nil {
		for id := range cluster.ShardID(len(m.Shards)) {
			if l.hopeless(now, m, id) {
				shards = append(shards, id)
			}
		}
	}
	return shards
}

func (l *Leader) hopeless(now time.Time, m *cluster.Map, id cluster.ShardID) bool {
	return m.Hopeless(id, func(n cluster.ID) bool {
		s := l.sessions[n]
		return s.fresh(now) && s.stranded[id] == m.Shards[id].View.Epoch
	})
}

// AcceptLoss has some Hopeless shards go on with what is left of them: all, or after an error none. witnessed has their Proposal.Witnessed.
func AcceptLoss(now time.Time, shards []cluster.ShardID, witnessed map[cluster.ShardID]uint32) Edit {
	return func(l *Leader, m *cluster.Map) error {
		next := m.Clone()
		if !assign.Refill(next, l.capacities(), shards) {
			return fault.Invalid("nothing was given up, because too few nodes are up and have room for %d copies; add nodes first", m.Copies)
		}
		spares, err := l.spares(now, m)
		if err != nil {
			return err
		}
		for _, id := range shards {
			p := m.GiveUp(id, slices.Concat(next.Shards[id].Replicas, spares[id])...)
			p.Witnessed = witnessed[id]
			if !l.hopeless(now, m, id) || !l.term.Accept(next, p) {
				return fault.Refused("nothing was given up, because shard %d is changing; try again in a few seconds", id)
			}
		}
		m.Shards = next.Shards
		return nil
	}
}

// Damage is a lost object of the bucket, for which all members of a view that GivesUp wait.
type Damage struct {
	controlapi.LoadFailure
	Epoch uint32 // of that view
}

// DamageOf takes the nodes' reports. A shard counts only if no member can go on, since one may have a better log than what is left in the bucket.
func DamageOf(m *cluster.Map, reports map[cluster.ID]controlapi.Loading) map[cluster.ShardID]Damage {
	damage := map[cluster.ShardID]Damage{}
	for id := range cluster.ShardID(len(m.Shards)) {
		v := &m.Shards[id].View
		if !v.GivesUp() || v.Seed != nil {
			continue
		}
		var first controlapi.LoadFailure
		mayGoOn := func(n cluster.ID) bool {
			if mb, listed := m.Members[n]; !listed || mb.WrittenOff {
				return false
			}
			failures := reports[n].Failures
			i := slices.IndexFunc(failures, func(f controlapi.LoadFailure) bool { return f.Shard == id && f.Remedy != nil })
			if i >= 0 && first.Remedy == nil {
				first = failures[i]
			}
			return i < 0
		}
		if !slices.ContainsFunc(v.InSync, mayGoOn) && first.Remedy != nil {
			damage[id] = Damage{first, v.Epoch}
		}
	}
	return damage
}

// AcceptDamage has some shards go on without the objects that they wait for: all, or after an error none.
func AcceptDamage(damage map[cluster.ShardID]Damage) Edit {
	return func(l *Leader, m *cluster.Map) error {
		next := m.Clone()
		for id, d := range damage {
			old, p := &m.Shards[id].View, m.GiveUp(id)
			if old.Epoch != d.Epoch || !l.term.Accept(next, p) {
				return fault.Refused("nothing was given up, because shard %d is changing; try again in a few seconds", id)
			}
			if cluster.IDs(old.InSync).HasAll(p.View.InSync) { // A new member first tries the head, or its own log.
				next.Shards[id].View.SetFallback(*d.Remedy)
			}
		}
		m.Shards = next.Shards
		return nil
	}
}

// spares returns the nodes that have a log of each shard, although the map does not say so. It needs the word of all that are up.
func (l *Leader) spares(now time.Time, m *cluster.Map) (map[cluster.ShardID][]cluster.ID, error) {
	holders := map[cluster.ShardID][]cluster.ID{}
	for _, mb := range m.WithRole(cluster.Node) {
		if !m.Live(mb.ID) {
			continue
		}
		s := l.sessions[mb.ID]
		if !s.fresh(now) || !s.reported {
			return nil, fault.Refused("nothing was given up, because %s has not said which copies it has; try again in a few seconds", mb.ID)
		}
		for _, id := range s.spares {
			holders[id] = append(holders[id], mb.ID)
		}
	}
	return holders, nil
}
