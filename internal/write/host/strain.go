package host

import (
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/write/quota"
	"harborline.example/tidemark/internal/write/replica"
)

const (
	failingFor = checkpointRetry * 3 / 2 // after a failed checkpoint, by when it has been tried again
	hungAfter  = 3 * time.Second         // for which checkpoints are under way and none gets further
	// hungWhileShort takes its place on a node that is short of memory. That is less rare, and a large shard takes seconds.
	hungWhileShort = 10 * time.Second
)

// strain follows whether checkpoints can shorten the log.
type strain struct {
	failingUntil atomic.Int64 // a time.Duration
	movedAt      atomic.Int64 // likewise: when a checkpoint last ended a stage, or none was in one
	cramped      bool         // the disk was short of room at the upkeep loop's last turn
}

// forgiveFailures forgets the checkpoints that failed on a full disk, once it has room. A node that catches up fills its log in
// seconds, so one that waited to try them again would rejoin its views only to ask to be left out.
func (h *Host) forgiveFailures() {
	was := h.strain.cramped
	h.strain.cramped = !h.capacity.suffices(h.cfg.ID)
	if h.strain.cramped || !was {
		return
	}
	h.strain.failingUntil.Store(0)
	for _, s := range h.slots.all() {
		s.retryAt = 0
		if s.checkpointing.TryLock() {
			s.failed = false
			s.checkpointing.Unlock()
		}
	}
}

// reportStrain asks the peers to go on without this node if its log is out of hand. One whose checkpoints fail or hang does so by
// the time that it refuses writes: the refusals hold the senders back, so its log would get no longer.
// The same goes for one that holds writes back for lack of memory.
func (h *Host) reportStrain() {
	now := h.now()
	size := h.log.Size()
	limit := h.limit.Load()
	if len(h.capturing)+len(h.publishing) == 0 {
		h.strain.movedAt.Store(int64(now))
	}
	shortage, stalled := h.series.meter.shortage(), now-time.Duration(h.strain.movedAt.Load())
	failing := (size > pinLimit*limit || shortage != quota.NoShortage) && now < time.Duration(h.strain.failingUntil.Load())
	hung := (size > refuseLimit*limit && stalled >= hungAfter) || (shortage == quota.ShortForAll && stalled >= hungWhileShort)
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
