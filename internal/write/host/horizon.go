package host

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// Old files can leave a node's disk and stay only in the bucket (docs/internals/remote-files.md). Every replica must still apply
// an entry alike, whatever its disk has and whether or not it can reach the bucket. So the primary logs a horizon, which says
// which files may leave. And if a write has samples that old, the primary adds evidence to the entry: what the replicas need to
// know of the stored samples to find conflicts.

// horizonEntry returns the entry by which a shard's primary lets more files leave the disk, or nil if none is due.
func (h *Host) horizonEntry(s *slot, sh *store.Shard) []byte {
	if h.now()-s.sweeper.horizonAt < minSweepEvery {
		return nil
	}
	s.sweeper.horizonAt = h.now()
	horizon, due := sh.DueHorizon(time.Now())
	if !due {
		return nil
	}
	return horizon.Entry()
}

// evidence returns what an entry needs so that no replica has to read the bucket for it. A move is cancelled if a Load stores
// only some of its samples, so a Load that would is refused for now.
func (h *Host) evidence(id cluster.ShardID, entry []byte, w *pending) []byte {
	sh := h.Held(id)
	if sh == nil {
		return nil
	}
	evidence, complete := sh.Evidence(entry)
	if !complete && batch.IsStep(entry) {
		w.cause = "stored samples are on their way from the bucket; retry shortly"
	}
	return evidence
}

// tellOfOutage keeps a gateway from sending samples again and again that need a bucket which is down.
func (h *Host) tellOfOutage(rejects []batch.Reject) {
	isUnchecked := func(x batch.Reject) bool { return x.Cause == batch.Unchecked }
	if !slices.ContainsFunc(rejects, isUnchecked) || !h.cfg.Store.BucketIsDown() {
		return
	}
	for i := range rejects {
		if isUnchecked(rejects[i]) {
			rejects[i].Cause = batch.Unreadable
		}
	}
}
