package legacy

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/internal/rule"
	"harborline.example/tidemark/internal/store/segment"
)

// The source of an imported sample is on record, as a float at the same time under a second key. That key has no labels,
// so no query finds it, while checkpoints, merges, copies and retention treat its floats as any others.

// SourcesOf returns the key that holds the sources of a series' samples.
func SourcesOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo} }

// LoadsOf returns the key that marks a series' loads of no known source. It is not SourcesOf, so that a marked sample can still get one.
func LoadsOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo ^ 1} }

func (to *pairTarget) key() segment.Key { return to.sh.Key(to.ref.Slot()) }

// Sources makes a pairTarget a rule.Past. A failure stops the shard.
func (to *pairTarget) Sources(mint, maxt int64) []rule.Sample {
	both := append(to.readRecord(SourcesOf(to.key()), mint, maxt), to.readRecord(LoadsOf(to.key()), mint, maxt)...)
	slices.SortStableFunc(both, func(a, b rule.Sample) int { return atTime(a, b.T) })
	return slices.CompactFunc(both, sameTime)
}

// readRecord returns the floats of a key that is no series'. A failure stops the shard.
func (to *pairTarget) readRecord(key segment.Key, mint, maxt int64) []rule.Sample {
	if !to.sh.ReadRecord(key, mint, maxt, &to.buffer) {
		return nil
	}
	return pairSamples(&to.buffer)
}

// AdoptRecord adds to the record under a key the floats, which ascend, that it lacks. They come from the source of a move.
func (to *Entry) AdoptRecord(key segment.Key, times []int64, values []float64) {
	if len(times) == 0 {
		return
	}
	noted := to.target().readRecord(key, times[0], times[len(times)-1])
	for i, t := range times {
		if t >= max(to.sh.Floor(), to.sh.Horizon()) && !hasTime(noted, t) {
			to.sh.Record(key, t, values[i])
		}
	}
}

// Samples is the other half of rule.Past.
func (to *pairTarget) Samples(mint, maxt int64) []rule.Sample { return to.read(mint, maxt) }

// noteSource records the source of the stored samples at some times, which ascend. A load of no known source is only marked,
// and only at its ends, where its next piece may adjoin it.
func (to *pairTarget) noteSource(source uint32, times []int64) {
	if len(times) == 0 || to.released || source == batch.OwnBackup {
		return
	}
	key := SourcesOf(to.key())
	if source == 0 {
		key, times = LoadsOf(to.key()), []int64{times[0], times[len(times)-1]}
	}
	list := make([]rule.Sample, len(times))
	for i, t := range times {
		list[i] = rule.Sample{T: t, V: float64(source)}
	}
	to.note(key, list)
}

// restoreSources records the sources that a backup has, for those of their samples that are stored.
func (to *pairTarget) restoreSources(list []rule.Sample) {
	stored := to.read(list[0].T, list[len(list)-1].T)
	to.note(SourcesOf(to.key()), slices.DeleteFunc(list, func(s rule.Sample) bool {
		return !hasTime(stored, s.T) || s.H != nil || !(1 <= s.V && s.V <= math.MaxUint32)
	}))
}

// note adds a list, which ascends, to a record of the series. A time that the record has keeps its value, and a tentative
// sample gets none, since that would outlast it.
func (to *pairTarget) note(key segment.Key, list []rule.Sample) {
	if len(list) == 0 {
		return
	}
	noted := to.readRecord(key, list[0].T, list[len(list)-1].T)
	for _, s := range slices.CompactFunc(list, sameTime) {
		if !hasTime(noted, s.T) && !hasTime(to.state.pairs.of(to.ref.Slot()).Tentative(), s.T) {
			to.sh.Record(key, s.T, s.V)
		}
	}
}

func hasTime(list []rule.Sample, t int64) bool {
	_, found := slices.BinarySearchFunc(list, t, atTime)
	return found
}

func sameTime(a, b rule.Sample) bool { return a.T == b.T }
