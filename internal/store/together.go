package store

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/lane"
)

// ApplyTogether does what Apply does for each of some consecutive entries, the last of which is at pos. They must be
// batch.IsPlainFloats. It returns false, and has done nothing, if they have to be applied one by one.
//
// An entry of a few samples spends most of its time waiting for the first of them to come from memory. Readers that ask what was written
// since a position in their midst hear of them all, which is on the safe side.
func (sh *Shard) ApplyTogether(pos cluster.Position, entries [][]byte) (ok bool, err error) {
	var fence uint64
	sh.reading(func() {
		fence = sh.fence
		ok = pos.Epoch == sh.history.Last.Epoch && !sh.writesReachFar() && !sh.mover.IsTapping()
	})
	if !ok {
		return false, nil
	}
	err = sh.applyContained(func(x *scratch) error {
		if ok = joinFloats(x, entries, fence); !ok {
			return nil
		}
		return sh.applyDecoded(x, pos, entries[len(entries)-1], nil)
	})
	return ok, err
}

// joinFloats leaves in x a batch with the floats of all entries. It returns false if one of them does not pass the fence.
func joinFloats(x *scratch, entries [][]byte, fence uint64) bool {
	b, floats := &x.batch, x.together[:0]
	for i, entry := range entries {
		if i+1 < len(entries) {
			lane.PrefetchAll(entries[i+1][:min(len(entries[i+1]), 512)])
		}
		if b.DecodeLazily(entry) != nil || !b.Stamped || b.Stamp.Fence != fence {
			return false
		}
		floats = append(floats, b.Floats...)
	}
	b.Floats, x.together = floats, b.Floats
	return true
}
