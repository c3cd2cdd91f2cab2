package leader

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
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

// AcceptLoss has some Hopeless shards go on with what is left of them: all, or after an error none.
func AcceptLoss(now time.Time, shards []cluster.ShardID) Edit {
	return func(l *Leader, m *cluster.Map) error {
		next := m.Clone()
		if !assign.Refill(next, shards) {
			return fault.Invalid("nothing was given up, because too few nodes are up for %d copies; add nodes first", m.Copies)
		}
		for _, id := range shards {
			if !l.hopeless(now, m, id) || !l.term.Accept(next, m.GiveUp(id, next.Shards[id].Replicas...)) {
				return fault.Refused("nothing was given up, because shard %d is changing; try again in a few seconds", id)
			}
		}
		m.Shards = next.Shards
		return nil
	}
}
