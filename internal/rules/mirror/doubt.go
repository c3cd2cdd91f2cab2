package mirror

import (
	"harborline.example/tidemark/internal/register"
)

// A shard that answers but cannot commit has versions that a failover may yet cut off. The copy shows them until the next read,
// so that rules and quotas go on. It never saves them, writes them again or gives them to another gateway.

// Committed is Get without the versions that are in doubt.
func (m *Mirror) Committed(key string) (_ register.Register, isNewest bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.newest[key], m.doubtful[key].Version <= m.newest[key].Version
}

func (m *Mirror) shownLocked(key string) register.Register {
	if r := m.doubtful[key]; r.Version > m.newest[key].Version {
		return r
	}
	return m.newest[key]
}

// takeInDoubtLocked leaves the revision alone, so the next read brings the same keys again.
func (m *Mirror) takeInDoubtLocked(changes register.Changes) bool {
	sum, doubtful := m.sum, map[string]register.Register{}
	for _, r := range changes.Registers {
		sum.Toggle(r.Key, m.listed[r.Key])
		sum.Toggle(r.Key, r.Version)
		doubtful[r.Key] = r
	}
	if sum != changes.Sum {
		return false
	}
	m.doubtLocked(doubtful)
	return true
}

func (m *Mirror) doubtLocked(next map[string]register.Register) {
	last := m.doubtful
	m.doubtful = next
	for _, registers := range []map[string]register.Register{last, next} {
		for key := range registers {
			if last[key].Version != next[key].Version {
				m.watch(key)
			}
		}
	}
}
