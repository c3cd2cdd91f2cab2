package gather

import (
	"context"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
)

// Unreadable asks every shard for an empty read. It returns those that have not answered by the time that ctx ends.
func (g *Gatherer) Unreadable(ctx context.Context, m *cluster.Map) (shards []cluster.ShardID) {
	nothing := Read{Leaf: leaf.New(leaf.Leaf{Series: leaf.Placeholder, Reach: 1}), Cover: leaf.Instant(0)}
	l := g.newLeaves(m, Query{Reads: []Read{nothing}, Charge: func(int) error { return nil }})
	j := l.start(0)
	if l.run(ctx, []*job{j}) == nil {
		return nil
	}
	for i, state := range j.state {
		if state != answered {
			shards = append(shards, j.shards[i])
		}
	}
	return shards
}
