package host

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// A shard's writes wait while an upkeep entry is applied, and retiring a million series takes two seconds. So a large upkeep is
// logged in parts, each once the last has committed, and writes come in between. If the primary changes meanwhile, the rest is left
// out: those series retire one sweep later, or when the next search has found them.

// partWriter is the client of such an entry.
type partWriter chan batch.Status

// maybeLogInParts takes an upkeep over if it may be too much for one entry.
func (h *Host) maybeLogInParts(m *cluster.Map, s *slot, sh *store.Shard, u *batch.Upkeep) bool {
	// Until the store has reached our epoch, an earlier primary's sweep of that number may be on its way, and our parts would repeat it.
	isCurrent := sh.Position().Epoch == m.Shards[s.id].View.Epoch
	splitsSweep := u.Sweep != 0 && sh.Slots() > store.RetiredAtOnce && m.Level() >= level.Grown && isCurrent
	if !splitsSweep && len(u.Ended) <= store.RetiredAtOnce {
		return false
	}
	s.sweeper.inParts.Store(true)
	h.unretired.Add(int64(len(u.Ended)))
	h.running.Go(func() {
		defer s.sweeper.inParts.Store(false)
		h.logInParts(s.id, sh, *u, splitsSweep)
	})
	return true
}

func (h *Host) logInParts(id cluster.ShardID, sh *store.Shard, first batch.Upkeep, splitsSweep bool) {
	ended := first.Ended
	first.Ended = nil
	if splitsSweep && sh.Sweeps()+1 != first.Sweep {
		first.Sweep = 0
	} else if splitsSweep {
		first.Part = sh.NextPart(0)
	}
	ok := h.commitUpkeep(id, h.upkeepEntry(id, sh, &first))
	for part := first.Part; ok && part.End != 0 && part.End != math.MaxUint32; {
		part = sh.NextPart(part.End)
		ok = h.commitUpkeep(id, (&batch.Upkeep{Floor: math.MinInt64, Sweep: first.Sweep, Part: part}).Append(nil))
	}
	for some := range slices.Chunk(ended, store.RetiredAtOnce) {
		ok = ok && h.commitUpkeep(id, (&batch.Upkeep{Floor: math.MinInt64, Ended: some}).Append(nil))
		h.unretired.Add(-int64(len(some)))
	}
}

func (h *Host) commitUpkeep(id cluster.ShardID, entry []byte) bool {
	outcome := make(partWriter, 1)
	h.step(func(n *replica.Node) { n.Submit(id, entry, outcome) })
	select {
	case status := <-outcome:
		return status == batch.Committed
	case <-h.ctx.Done():
		return false
	}
}
