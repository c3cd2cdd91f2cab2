package legacy

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
)

// 0.3.0 stored a replica's imported samples with no name, and recorded their source. Where all unnamed samples are one replica's,
// the unnamed stream is that replica's. A further import of it must go there too, or its samples would pass for a rival's.

// sourceReach is how far from a sample its recorded source counts: the longest scrape interval in common use.
const sourceReach = 300_000

// legacySource returns the source that 0.3.0 recorded for a replica, given its labels' values joined by 0xff.
func legacySource(values string) uint32 {
	return max(uint32(xxhash.Sum64String("\xff\xff"+values))|1, batch.History+2)
}

// JoinImports follows the writes of an entry, on a shard that has replicas.
func (to *Entry) JoinImports(b *batch.Batch, res *batch.Result) {
	isLoad := slices.ContainsFunc(b.Runs, func(run batch.Run) bool { return run.Replica == batch.History })
	if !isLoad {
		return
	}
	written := writtenSpans(b)
	for _, ref := range slices.Sorted(maps.Keys(written)) {
		resolved := res.Resolve(ref)
		if to.sh.IsLive(resolved) && to.sh.IsStream(resolved.Slot()) && to.sh.Err() == nil {
			to.target().joinImport(resolved.Slot(), written[ref])
		}
	}
}

// unclaimedSamples visits the ref and the time of each sample of an entry that has no claim.
func unclaimedSamples(b *batch.Batch) iter.Seq2[*batch.Ref, int64] {
	return func(yield func(*batch.Ref, int64) bool) {
		var done batch.Run
		for _, run := range b.Runs {
			for i := done.Floats; run.Claim == nil && i < run.Floats; i++ {
				if !yield(&b.Floats[i].Ref, b.Floats[i].T) {
					return
				}
			}
			for i := done.Histograms; run.Claim == nil && i < run.Histograms; i++ {
				if !yield(&b.Histograms[i].Ref, b.Histograms[i].T) {
					return
				}
			}
			done = run
		}
	}
}

// writtenSpans returns the times of an entry's unclaimedSamples, by ref.
func writtenSpans(b *batch.Batch) map[batch.Ref]segment.Range {
	written := map[batch.Ref]segment.Range{}
	current, span := batch.Ref(0), segment.NoTimes()
	keep := func() {
		if known, ok := written[current]; ok {
			span = span.Hull(known)
		}
		if span.MinT <= span.MaxT {
			written[current] = span
		}
	}
	for ref, t := range unclaimedSamples(b) {
		if *ref != current { // A load has many samples of a series in a row.
			keep()
			current = *ref
			span = segment.NoTimes()
		}
		span = span.Hull(segment.Instant(t))
	}
	keep()
	return written
}

// NoteSource carries out batch.NoteSource. A time that has no sample gets no source, and one that has a source keeps it.
func (to *Entry) NoteSource(ref batch.Ref, at int64, source float64) batch.Cause {
	sh := to.sh
	if !sh.IsLive(ref) {
		return batch.UnknownRef
	}
	key := sh.Key(ref.Slot())
	u := &to.unsourced
	if u.key != key || !u.read.Overlaps(at, at) { // A restore sends each series in order of time.
		*u = unsourced{key: key, read: segment.Range{MinT: at, MaxT: at + 12*sourceReach}, times: map[int64]bool{}}
		for _, t := range sh.ReadLocal(key, u.read.MinT, u.read.MaxT).T {
			u.times[t] = true
		}
		for _, noted := range to.target().readRecord(SourcesOf(key), u.read.MinT, u.read.MaxT) {
			delete(u.times, noted.T)
		}
	}
	isSource := 1 <= source && source <= math.MaxUint32
	if isSource && u.times[at] && !sh.IsStream(ref.Slot()) {
		delete(u.times, at)
		sh.Record(SourcesOf(key), at, source)
	}
	return 0
}

// unsourced is the times, within a range, of a series' samples that have no source.
type unsourced struct {
	key   segment.Key
	read  segment.Range
	times map[int64]bool
}

// joinImport copies a stream's samples in a range to the unnamed stream, where that is the same replica's.
func (to *pairTarget) joinImport(slot uint32, written segment.Range) {
	sh := to.sh
	seriesSlot := sh.SeriesOf(slot)
	key := sh.Key(seriesSlot)
	around := written.Widened(sourceReach)
	around.MinT = max(around.MinT, sh.Horizon())
	name := sh.Value(slot, batch.StreamLabel)
	// A slash may be part of one label's value, or join two.
	sources := []uint32{legacySource(name), legacySource(strings.ReplaceAll(name, "/", "\xff"))}
	var recorded []int64
	for _, record := range to.readRecord(SourcesOf(key), around.MinT, around.MaxT) {
		if slices.Contains(sources, uint32(record.V)) {
			recorded = append(recorded, record.T)
		}
	}
	if len(recorded) == 0 {
		return
	}

	var unnamed, named block.Samples
	sh.Fail(cmp.Or(sh.LoadLocked(key, around, &unnamed), sh.LoadLocked(sh.Key(slot), around, &named)))
	has := func(times []int64, t, reach int64) bool {
		near := segment.Range{MinT: t, MaxT: t}.Widened(reach)
		return len(segment.TimesWithin(times, near.MinT, near.MaxT)) > 0
	}
	rivals := slices.DeleteFunc(slices.Clone(unnamed.T), func(t int64) bool { return has(recorded, t, 0) || has(named.T, t, 0) })
	for i, t := range named.T {
		isNew := written.Overlaps(t, t) && !has(unnamed.T, t, 0)
		isOwn := has(recorded, t, sourceReach) && !has(rivals, t, sourceReach)
		if sh.Err() != nil || !isNew || !isOwn {
			continue
		}
		v, h := named.V[i], named.Histogram(i)
		if h != nil {
			v, h = batch.Histogram{FH: h.Copy()}.Stored()
		}
		sh.Put(sh.Ref(seriesSlot), t, v, h)
	}
}
