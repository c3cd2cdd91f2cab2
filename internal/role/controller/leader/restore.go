package leader

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// closedFor is how long writes are refused if the gateway that prepares a restore dies.
const closedFor = 5 * time.Minute

// Restore takes a step of a restore from a bucket.
func Restore(req controlapi.Restore) Edit {
	return func(l *Leader, m *cluster.Map) error {
		isOurs := m.Restore.Closed() && m.Restore.Attempt == req.Attempt
		switch req.Step {
		case controlapi.CloseForRestore:
			if m.Restore.Origin.URL != "" {
				return fault.Refused("another restore has just begun")
			}
			m.Restore = cluster.Restore{Attempt: req.Attempt, ClosedUntil: m.Clock + closedFor.Milliseconds()}
		case controlapi.CancelRestore:
			if isOurs {
				m.Restore = cluster.Restore{}
			}
		case controlapi.BeginRestore:
			if !isOurs { // Writes may have been acknowledged since the shards were found empty.
				return fault.Refused("the restore was interrupted before it began")
			}
			return l.beginRestore(m, req.Survey)
		case controlapi.Reseed:
			return l.reseed(m, req.Seeds)
		default:
			return fault.Refused("this controller knows no step %q of a restore", req.Step)
		}
		return nil
	}
}

func (l *Leader) beginRestore(m *cluster.Map, s controlapi.Survey) error {
	if s.Settings.Layout != m.Layout || len(s.Manifests) != len(m.Shards) || len(s.Epochs) != len(m.Shards) {
		return fault.Invalid("the saved cluster has another layout")
	}
	if asked, saved := m.AskedTenant(), s.Settings.DefaultTenant; asked != "" && asked != saved {
		return fault.Invalid("the saved cluster's default tenant is %s, and its data would go to %s: start the controllers with --default-tenant %[1]s, or without that flag", saved, asked)
	}
	next := m.Clone()
	for id := range cluster.ShardID(len(m.Shards)) {
		if err := l.seed(next, id, cluster.Seed{Manifest: s.Manifests[id]}, s.Epochs[id]); err != nil {
			return err
		}
	}
	m.Shards = next.Shards
	m.Grids = m.Directory().Learn(s.Grids).Grids()
	m.Restore = cluster.Restore{Origin: s.Origin}
	m.Renaming = cluster.Renaming{} // A search so far was of the empty shards.
	if s.Origin.TakenOver {
		m.BucketFolder = s.Folder
	}
	m.Inherit(s.Settings)
	return nil
}

// reseed changes only the shards that no node has loaded yet.
func (l *Leader) reseed(m *cluster.Map, seeds map[cluster.ShardID]cluster.Seed) error {
	next := m.Clone()
	for id := range cluster.ShardID(len(m.Shards)) {
		old := m.Shards[id].View.Seed
		seed, asked := seeds[id]
		if !asked || old == nil || old.Equal(&seed) {
			continue
		}
		if err := l.seed(next, id, seed, 0); err != nil {
			return err
		}
		next.Restore.Origin.Skipped++
	}
	m.Shards = next.Shards
	m.Restore = next.Restore
	return nil
}

func (l *Leader) seed(m *cluster.Map, id cluster.ShardID, seed cluster.Seed, savedEpoch uint32) error {
	p := m.GiveUp(id)
	if len(p.View.InSync) == 0 || !l.term.Accept(m, p) {
		return fault.Refused("shard %d is changing, or too few of its nodes are up", id)
	}
	m.Shards[id].View.SetSeed(seed, savedEpoch)
	return nil
}
