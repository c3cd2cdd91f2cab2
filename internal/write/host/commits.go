package host

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/write/replica"
)

// Commits returns what has committed in each shard that this node leads.
func (h *Host) Commits() (commits map[cluster.ShardID]cluster.Position) {
	h.step(func(n *replica.Node) { commits = n.Commits() })
	return commits
}

// AwaitCommit reports whether a shard's log commits through an index while a ticket from BeginRead lasts.
// A replica applies an entry before that, and a failover may yet cut it off.
func (h *Host) AwaitCommit(ctx context.Context, id cluster.ShardID, ticket, index uint64) bool {
	const lookEvery = 10 * time.Millisecond
	for {
		var committed uint64
		h.step(func(n *replica.Node) { committed = n.CommitIndex(id) })
		if !h.EndRead(id, ticket) {
			return false
		}
		if committed >= index {
			return true
		}
		if !pulse.Sleep(ctx, lookEvery) {
			return false
		}
	}
}

// Stranded returns the epoch of each shard in which this node waits for a better disk.
func (h *Host) Stranded() (epochs map[cluster.ShardID]uint32) {
	h.step(func(n *replica.Node) { epochs = n.Stranded() })
	return epochs
}
