package host

import (
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

const causeAwaitsBucket = "old samples wait until earlier ones have left a node's disk for the bucket; retry shortly"

// paceOldSamples keeps an import that outruns the bucket from filling the disk, which would stop live writes too. Samples that are
// older than the local retention wait while the files that are on their way out take more than the room that is left.
func (h *Host) paceOldSamples(room int64) {
	m := h.cfg.Control.Map()
	if m == nil {
		return
	}
	before, leaving := h.cfg.Store.Leaving(m)
	if leaving > max(room, 0) {
		h.capacity.waitBefore.Store(&before)
	} else {
		h.capacity.waitBefore.Store(nil)
	}
}

// awaitsBucket reports whether an entry has samples, and all of them must wait for room.
func (h *Host) awaitsBucket(entry []byte) bool {
	before := h.capacity.waitBefore.Load()
	if before == nil {
		return false
	}
	var b batch.Batch
	if b.Decode(entry) != nil || len(b.Floats)+len(b.Histograms) == 0 {
		return false
	}
	hasNewFloat := slices.ContainsFunc(b.Floats, func(f batch.Float) bool { return f.T >= *before })
	hasNewHistogram := slices.ContainsFunc(b.Histograms, func(h batch.Histogram) bool { return h.T >= *before })
	return !hasNewFloat && !hasNewHistogram
}

// horizonEntry returns the entry by which a shard's primary lets more files leave the disk, or nil if none is due.
func (h *Host) horizonEntry(s *slot, sh *store.Shard) []byte {
	m := h.cfg.Control.Map()
	if m == nil || h.now()-s.sweeper.horizonAt < minSweepEvery {
		return nil
	}
	s.sweeper.horizonAt = h.now()
	horizon, due := sh.DueHorizon(m)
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
