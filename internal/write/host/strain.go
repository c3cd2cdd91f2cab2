package host

import (
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/write/replica"
)

const (
	failingFor = checkpointRetry * 3 / 2 // after a failed checkpoint, by when it has been tried again
	hungAfter  = 3 * time.Second         // for which checkpoints are under way and none gets further
)

// strain follows whether checkpoints can shorten the log.
type strain struct {
	failingUntil atomic.Int64 // a time.Duration
	movedAt      atomic.Int64 // likewise: when a checkpoint last ended a stage, or none was in one
}

// reportStrain asks the peers to go on without this node if its log is out of hand. One whose checkpoints fail or hang does so by
// the time that it refuses writes: the refusals hold the senders back, so its log would get no longer.
func (h *Host) reportStrain() {
	now, size, limit := h.now(), h.log.Size(), h.limit.Load()
	if len(h.capturing)+len(h.publishing) == 0 {
		h.strain.movedAt.Store(int64(now))
	}
	failing := size > pinLimit*limit && now < time.Duration(h.strain.failingUntil.Load())
	hung := size > refuseLimit*limit && now-time.Duration(h.strain.movedAt.Load()) >= hungAfter
	if !failing && !hung && size <= strainLimit*limit {
		return
	}
	h.step(func(n *replica.Node) {
		// A node that is out must hear again what has committed, before it can checkpoint the end of its log.
		if c := n.Census(); failing || hung || c.Leading+c.Backing > 0 {
			n.Strained()
		}
	})
}
