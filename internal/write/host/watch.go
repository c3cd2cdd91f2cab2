package host

import (
	"context"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/batch"
	"harborline.example/tidemark/internal/write/replica"
)

// A Watcher holds back the reply to a write that has committed in the given epochs.
type Watcher func(ctx context.Context, epochs map[cluster.ShardID]uint32) error

// Leading returns the epochs of the shards that this node leads under a read lease.
func (h *Host) Leading() map[cluster.ShardID]uint32 {
	epochs := map[cluster.ShardID]uint32{}
	h.step(func(n *replica.Node) {
		for _, s := range h.slots.all() {
			if sh, _, ok := h.BeginRead(s.id); ok && n.Leads(s.id) {
				epochs[s.id] = sh.Position().Epoch
			}
		}
	})
	return epochs
}

func (h *Host) tellWatcher(ctx context.Context, frame batch.Frame) error {
	if h.cfg.Watcher == nil {
		return nil
	}
	epochs := make(map[cluster.ShardID]uint32, len(frame))
	for _, e := range frame {
		if sh := h.Held(e.Shard); sh != nil {
			epochs[e.Shard] = sh.Position().Epoch
		}
	}
	return h.cfg.Watcher(ctx, epochs)
}
