package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// Refill replaces at once the replicas that are down, in shards that have no copy to move from. It reports whether there were
// enough nodes for all of them.
func Refill(m *cluster.Map, shards []cluster.ShardID) bool {
	f := survey(m, Reports{})
	for _, id := range shards {
		s := &m.Shards[id]
		keep := slices.DeleteFunc(f.lookUp(settled(s)), func(n *node) bool { return !n.live })
		f.place(int(id), nil)
		team := f.fill(int(id), keep)
		if team == nil {
			return false
		}
		f.place(int(id), team)
		*s = cluster.Shard{Replicas: f.ids(team), Warm: f.ids(team[:min(warmCopies, len(team))]), View: s.View}
	}
	return true
}
