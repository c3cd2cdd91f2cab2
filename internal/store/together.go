package store

import (
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/lane"
)

// ApplyTogether does what Apply does for each of some consecutive entries, the last of which is at pos. They must be
// batch.IsPlainFloats. It returns false, and has done nothing, if they have to be applied one by one.
//
// An entry of a few samples spends most of its time waiting for the first of them to come from memory. Together they also have all of
// a strip's series, which a sender's queues have dealt out. Readers that ask what was written since a position in their midst hear
// of them all, which is on the safe side.
func (sh *Shard) ApplyTogether(pos cluster.Position, entries [][]byte) (ok bool, err error) {
	var fence uint64
	sh.reading(func() {
		fence = sh.fence
		ok = pos.Epoch == sh.history.Last.Epoch && !sh.writesReachFar() && !sh.mover.IsTapping()
	})
	if !ok {
		return false, nil
	}
	x := sh.store.scratch.Get().(*scratch)
	defer sh.store.scratch.Put(x)
	b, floats := &x.batch, x.together[:0]
	for i, entry := range entries {
		if i+1 < len(entries) {
			lane.PrefetchAll(entries[i+1][:min(len(entries[i+1]), 512)])
		}
		if b.DecodeLazily(entry) != nil || !b.Stamped || b.Stamp.Fence != fence {
			return false, nil
		}
		floats = append(floats, b.Floats...)
	}
	b.Floats, x.together = sortBySlot(floats, b.Floats, sh.Slots())
	return true, sh.applyDecoded(x, pos, entries[len(entries)-1], nil)
}

// sortBySlot brings siblings together, and keeps the order of each series' samples. It returns the result, and the other memory.
func sortBySlot(floats, spare []batch.Float, slots uint32) (sorted, other []batch.Float) {
	const worthwhile, mostBits = 256, 11
	if len(floats) < worthwhile {
		return floats, spare
	}
	width := bits.Len32(slots)
	passes := (width + mostBits - 1) / mostBits
	spare = slices.Grow(spare[:0], len(floats))[:len(floats)]
	for pass := range passes {
		digit := (width + passes - 1) / passes
		shift, mask := pass*digit&31, uint32(1)<<digit-1
		var starts [1 << mostBits]uint32
		for i := range floats {
			starts[floats[i].Ref.Slot()>>shift&mask%(1<<mostBits)]++
		}
		var total uint32
		for i, n := range starts[:mask+1] {
			starts[i] = total
			total += n
		}
		for i := range floats {
			start := &starts[floats[i].Ref.Slot()>>shift&mask%(1<<mostBits)]
			spare[*start] = floats[i]
			*start++
		}
		floats, spare = spare, floats
	}
	return floats, spare
}
