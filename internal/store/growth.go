package store

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/pairs"
)

// Growth is about the most that an entry makes a shard keep.
type Growth struct {
	Bytes   int64
	HasLate bool // some sample is not after its series' newest
}

// The memory of each part of an entry, in bytes. Arrays grow by doubling, so their items count twice.
const (
	floatGrowth     = 16
	lateFloatGrowth = 2 * lateSampleBytes
	// lateSeriesGrowth is for a series' first late sample after a checkpoint.
	lateSeriesGrowth = 128
	// A histogram's buckets take no more than twice what they do in the entry, and likewise a series' labels.
	histogramGrowth, defineGrowth, byteGrowth = openChunkBytes, 512, 2

	// MostGrowth is the most for each byte of an entry: a float can be one byte, and its series' first late sample.
	MostGrowth = lateSeriesGrowth + lateFloatGrowth
	// MostKeyedGrowth is the same for a keyed frame, in which a float of another series than the last has five bytes or more.
	MostKeyedGrowth = max(MostGrowth/5, lateFloatGrowth)
)

// Reckon returns what a checked entry would add if it were applied now.
func (sh *Shard) Reckon(entry []byte) Growth {
	x := sh.store.scratch.Get().(*scratch)
	defer sh.store.scratch.Put(x)
	b := &x.batch
	if b.Decode(entry) != nil {
		return Growth{}
	}
	g := Growth{Bytes: int64(len(b.Floats)*floatGrowth + len(b.Histograms)*histogramGrowth)}
	if len(b.Defines)+len(b.Histograms) > 0 {
		g.Bytes += int64(len(entry) * byteGrowth)
	}
	defined := make([]batch.Ref, len(b.Defines)) // 0 for a series that is not live
	for i, lset := range b.Defines {
		key := pairs.KeyOf(lset)
		sh.reading(func() {
			if slot, live := sh.live.find(key); live {
				defined[i] = sh.live.id(slot).ref
			} else {
				g.Bytes += defineGrowth
			}
		})
	}

	var lastLate batch.Ref
	note := func(ref batch.Ref, t int64) {
		if ref.Provisional() {
			ref = defined[ref.Slot()]
		}
		if s := sh.live.byRef(ref); s == nil || t > s.newest {
			return
		}
		g.HasLate = true
		g.Bytes += lateFloatGrowth
		if ref != lastLate {
			g.Bytes += lateSeriesGrowth
			lastLate = ref
		}
	}
	sh.reading(func() {
		for i := range b.Floats {
			note(b.Floats[i].Ref, b.Floats[i].T)
		}
		for i := range b.Histograms {
			note(b.Histograms[i].Ref, b.Histograms[i].T)
		}
	})
	return g
}
