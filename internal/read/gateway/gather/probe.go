package gather

import (
	"context"
	"errors"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
)

// Unreadable asks every shard for an empty read. It returns those that have not answered by the time that ctx ends.
func (g *Gatherer) Unreadable(ctx context.Context, m *cluster.Map) (shards []cluster.ShardID) {
	nothing := Read{Leaf: leaf.New(leaf.Leaf{Series: leaf.Placeholder, Reach: 1}), Cover: leaf.Instant(0)}
	l := g.newLeaves(m, Query{Reads: []Read{nothing}, Charge: func(int) error { return nil }})
	j := l.start(0)
	switch err := l.run(ctx, []*job{j}); {
	case err == nil:
		return nil
	case errors.Is(err, ErrMoved):
		return g.Unreadable(ctx, g.knownMap())
	}
	for i, state := range j.state {
		if state != answered {
			shards = append(shards, j.shards[i])
		}
	}
	return shards
}
