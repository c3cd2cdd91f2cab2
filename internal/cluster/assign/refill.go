package assign

import "harborline.example/tidemark/internal/cluster"

// Refill replaces at once the replicas that are down, in shards that have no copy to move from. It reports whether there were
// enough nodes with room for all of them.
func Refill(m *cluster.Map, capacities map[cluster.ID]cluster.Capacity, shards []cluster.ShardID) bool {
	down := map[cluster.ID]bool{}
	for id := range m.Members {
		down[id] = !m.Live(id)
	}
	f := survey(m, Reports{Capacities: capacities, Lost: down})
	for _, id := range shards {
		s := &m.Shards[id]
		team := f.lookUp(settled(s))
		f.place(int(id), team)
		for slot, old := range team {
			if old.live {
				continue
			}
			team = f.replacing(f.alone(int(id)), old, cluster.RescuePercent)
			if team == nil {
				return false
			}
			team[slot].promise(f.sizeOn(team[slot], int(id), f.sizes[id]))
			f.place(int(id), team)
		}
		*s = cluster.Shard{Replicas: f.ids(team), Warm: f.ids(team[:min(warmCopies, len(team))]), View: s.View}
	}
	return true
}
