package host

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

// Commits returns what has committed in each shard that this node leads.
func (h *Host) Commits() (commits map[cluster.ShardID]cluster.Position) {
	h.step(func(n *replica.Node) { commits = n.Commits() })
	return commits
}

// Stranded returns the epoch of each shard in which this node waits for a better disk.
func (h *Host) Stranded() (epochs map[cluster.ShardID]uint32) {
	h.step(func(n *replica.Node) { epochs = n.Stranded() })
	return epochs
}
