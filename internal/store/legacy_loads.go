package store

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/segment"
)

// Release 0.3.0 recorded the source of each imported sample, which is mostly a hash of the replica that had scraped it. This file
// reads and replays those records. A source is stored as a float at the sample's time, under a key derived from the series' key.
// That key has no labels, so no query finds it, while checkpoints, merges, copies and retention treat its floats as any others.

// sourcesOf returns the key that holds the sources of a series' samples.
func sourcesOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo} }

// loadsOf returns the key that marks a series' loads of no known source. It is not sourcesOf, so that a marked sample can still get one.
func loadsOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo ^ 1} }

func (to *pairTarget) key() segment.Key { return to.sh.live.at(to.ref.Slot()).key }

// Sources makes a pairTarget a legacy.Past. A failure stops the shard.
func (to *pairTarget) Sources(mint, maxt int64) []legacy.Sample {
	both := append(to.sh.readRecord(sourcesOf(to.key()), mint, maxt), to.sh.readRecord(loadsOf(to.key()), mint, maxt)...)
	slices.SortStableFunc(both, func(a, b legacy.Sample) int { return atTime(a, b.T) })
	return slices.CompactFunc(both, sameTime)
}

// readRecord returns the floats of a key that is no series'. A failure stops the shard.
func (sh *Shard) readRecord(key segment.Key, mint, maxt int64) []legacy.Sample {
	found := sh.store.samples.Get().(*Samples)
	defer sh.store.samples.Put(found)
	found.Reset()
	mint = max(mint, sh.localFrom())
	if err := cmp.Or(sh.frozen[key].Load(mint, maxt, found), sh.extras[key].Load(mint, maxt, found), loadFiles(sh.files, key, mint, maxt, found)); err != nil {
		sh.err = err
		return nil
	}
	return pairSamples(found)
}

// Samples is the other half of legacy.Past.
func (to *pairTarget) Samples(mint, maxt int64) []legacy.Sample { return to.read(mint, maxt) }

// noteSource records the source of the stored samples at some times, which ascend. A load of no known source is only marked,
// and only at its ends, where its next piece may adjoin it.
func (to *pairTarget) noteSource(source uint32, times []int64) {
	if len(times) == 0 || to.released || source == batch.OwnBackup {
		return
	}
	key := sourcesOf(to.key())
	if source == 0 {
		key, times = loadsOf(to.key()), []int64{times[0], times[len(times)-1]}
	}
	list := make([]legacy.Sample, len(times))
	for i, t := range times {
		list[i] = legacy.Sample{T: t, V: float64(source)}
	}
	to.note(key, list)
}

// restoreSources records the sources that a backup has, for those of their samples that are stored.
func (to *pairTarget) restoreSources(list []legacy.Sample) {
	stored := to.read(list[0].T, list[len(list)-1].T)
	to.note(sourcesOf(to.key()), slices.DeleteFunc(list, func(s legacy.Sample) bool {
		return !hasTime(stored, s.T) || s.H != nil || !(1 <= s.V && s.V <= math.MaxUint32)
	}))
}

// note adds a list, which ascends, to a record of the series. A time that the record has keeps its value, and a tentative
// sample gets none, since that would outlast it.
func (to *pairTarget) note(key segment.Key, list []legacy.Sample) {
	if len(list) == 0 {
		return
	}
	noted := to.sh.readRecord(key, list[0].T, list[len(list)-1].T)
	for _, s := range slices.CompactFunc(list, sameTime) {
		if !hasTime(noted, s.T) && !hasTime(to.sh.pairs.of(to.ref.Slot()).Tentative(), s.T) {
			to.sh.record(key, s.T, s.V)
		}
	}
}

func hasTime(list []legacy.Sample, t int64) bool {
	_, found := slices.BinarySearchFunc(list, t, atTime)
	return found
}

func sameTime(a, b legacy.Sample) bool { return a.T == b.T }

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
