package host

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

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
