package host

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/write/replica"
)

// worthCheckpoint bytes of samples in memory take about as long to replay as a checkpoint waits for the disk.
const worthCheckpoint = 256 << 10

// Checkpoint checkpoints the shards that the next start would take long to replay. It gives up when ctx ends, or at the first
// checkpoint that fails: if the peers are stopping too, all the others would fail as well.
func (h *Host) Checkpoint(ctx context.Context) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	slots, done := h.slots.all(), make(chan struct{})
	all := func() {
		defer close(done)
		inParallel(len(slots), cap(h.capturing)+cap(h.publishing), func(i int) {
			s := slots[i]
			s.checkpointing.Lock()
			defer s.checkpointing.Unlock()
			if sh, _, ok := h.BeginRead(s.id); ok && ctx.Err() == nil && sh.Usage().Unflushed >= worthCheckpoint && h.checkpointLocked(s) != nil {
				giveUp()
			}
		})
	}
	if h.step(func(*replica.Node) { h.running.Go(all) }) {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// Leave hands this node's shards to its peers, and returns when that is done or cannot be, or ctx ends. The node takes
// no shard back afterwards.
func (h *Host) Leave(ctx context.Context) {
	h.step((*replica.Node).Leave)
	for done := false; !done && pulse.Sleep(ctx, 10*time.Millisecond); {
		done = true
		h.step(func(n *replica.Node) { done = n.HandedOver() })
	}
}
