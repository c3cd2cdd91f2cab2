package store

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/pair"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/write/batch"
)

// The source of an imported sample is on record, as a float at the same time under a second key. That key has no labels,
// so no query finds it, while checkpoints, merges, copies and retention treat its floats as any others.

// sourcesOf returns the key that holds the sources of a series' samples.
func sourcesOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo} }

// Sources makes a pairTarget a pair.Past. A failure stops the shard.
func (to *pairTarget) Sources(mint, maxt int64) []pair.Sample {
	return to.sh.readRecord(sourcesOf(to.sh.live.at(to.ref.Slot()).key), mint, maxt)
}

// readRecord returns the floats of a key that is no series'. A failure stops the shard.
func (sh *Shard) readRecord(key segment.Key, mint, maxt int64) []pair.Sample {
	found := sh.store.samples.Get().(*Samples)
	defer sh.store.samples.Put(found)
	found.Reset()
	mint = max(mint, sh.floor)
	if err := cmp.Or(sh.frozen[key].Load(mint, maxt, found), sh.extras[key].Load(mint, maxt, found), loadFiles(sh.files, key, mint, maxt, found)); err != nil {
		sh.err = err
		return nil
	}
	return pairSamples(found)
}

// Samples is the other half of pair.Past.
func (to *pairTarget) Samples(mint, maxt int64) []pair.Sample { return to.read(mint, maxt) }

// noteSource records the source of the stored samples at some times, which ascend. One that has a source keeps it, and one
// that is tentative gets none, since that would outlast it.
//
// A load of no known source gets 0, and only at its ends, where its next piece may adjoin it.
func (to *pairTarget) noteSource(source uint32, times []int64) {
	if len(times) == 0 || to.released || source == batch.OwnBackup {
		return
	} else if source == 0 {
		times = []int64{times[0], times[len(times)-1]}
	}
	sh, slot := to.sh, to.ref.Slot()
	has := func(list []pair.Sample, t int64) bool {
		_, found := slices.BinarySearchFunc(list, t, atTime)
		return found
	}
	key, noted := sourcesOf(sh.live.at(slot).key), to.Sources(times[0], times[len(times)-1])
	for _, t := range slices.Compact(times) {
		if has(noted, t) || has(sh.pairs.of(slot).Tentative(), t) {
			continue
		}
		sh.record(key, t, float64(source))
	}
}

// record adds a float to a key that is no series', and has none at that time.
func (sh *Shard) record(key segment.Key, t int64, v float64) {
	if sh.extras[key] == nil {
		if sh.extras == nil {
			sh.extras = map[segment.Key]*head.Extra{}
		}
		sh.extras[key], sh.sourceKeys = new(head.Extra), append(sh.sourceKeys, key)
	}
	sh.storeLate(sh.extras[key], t, v, nil)
}
