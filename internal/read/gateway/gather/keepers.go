package gather

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// keepers returns the nodes to ask for a summary on a shard, and those to ask if none of them answers. The second include
// the nodes that are taking the summary over, which have it if this map is out of date.
func (r *routes) keepers(id cluster.ShardID, a cluster.Affinity) (tiers [2][]int) {
	route, s := &r.shards[id], &r.m.Shards[id]
	if s.Division == nil {
		return [2][]int{route.warm, route.cold}
	}
	for _, node := range route.inSync {
		isWarm := slices.Contains(route.warm, node)
		switch {
		case isWarm && s.AskedFirst(r.ids[node], a):
			tiers[0] = append(tiers[0], node)
		case s.Keeps(r.ids[node], a):
			tiers[1] = append(tiers[1], node)
		}
	}
	return tiers
}
