package store

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/batch"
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

// joinLegacyImports follows the writes of an entry.
func (sh *Shard) joinLegacyImports(x *scratch, res *batch.Result) {
	isLoad := slices.ContainsFunc(x.batch.Runs, func(run batch.Run) bool { return run.Replica == batch.History })
	if !isLoad || !sh.replicas.HasNames() {
		return
	}
	written := writtenSpans(&x.batch)
	for _, ref := range slices.Sorted(maps.Keys(written)) {
		resolved := resolve(ref, res)
		if s := sh.live.byRef(resolved); s != nil && s.is(aStream) && sh.err == nil {
			sh.joinLegacyImport(resolved.Slot(), written[ref], &x.stored)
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
	for ref, t := range unclaimedSamples(b) {
		span, ok := written[*ref]
		if !ok {
			span = segment.NoTimes()
		}
		written[*ref] = span.Hull(segment.Range{MinT: t, MaxT: t})
	}
	return written
}

// noteSource carries out batch.NoteSource. A time that has no sample gets no source, and one that has a source keeps it.
func (c *claimant) noteSource() batch.Cause {
	sh := c.sh
	s := sh.live.byRef(c.ref)
	if s == nil {
		return batch.UnknownRef
	}
	u := &c.unsourced
	if u.key != s.key || !u.read.Overlaps(c.t, c.t) { // A restore sends each series in order of time.
		*u = unsourced{key: s.key, read: segment.Range{MinT: c.t, MaxT: c.t + 12*sourceReach}, times: map[int64]bool{}}
		for _, t := range sh.readUnderLock(s, s.key, u.read.MinT, u.read.MaxT).T {
			u.times[t] = true
		}
		for _, noted := range sh.readRecord(sourcesOf(s.key), u.read.MinT, u.read.MaxT) {
			delete(u.times, noted.T)
		}
	}
	isSource := 1 <= c.v && c.v <= math.MaxUint32
	if isSource && u.times[c.t] && !s.is(aStream) {
		delete(u.times, c.t)
		sh.record(sourcesOf(s.key), c.t, c.v)
	}
	return 0
}

// unsourced is the times, within a range, of a series' samples that have no source.
type unsourced struct {
	key   segment.Key
	read  segment.Range
	times map[int64]bool
}

// joinLegacyImport copies a stream's samples in a range to the unnamed stream, where that is the same replica's.
func (sh *Shard) joinLegacyImport(slot uint32, written segment.Range, stored *windows) {
	seriesSlot := sh.replicas.Of(slot).Slot()
	s := sh.live.at(seriesSlot)
	around := written.Widened(sourceReach)
	around.MinT = max(around.MinT, sh.horizon.Time)
	name := sh.live.Value(slot, batch.StreamLabel)
	// A slash may be part of one label's value, or join two.
	sources := []uint32{legacySource(name), legacySource(strings.ReplaceAll(name, "/", "\xff"))}
	var recorded []int64
	for _, record := range sh.readRecord(sourcesOf(s.key), around.MinT, around.MaxT) {
		if slices.Contains(sources, uint32(record.V)) {
			recorded = append(recorded, record.T)
		}
	}
	if len(recorded) == 0 {
		return
	}

	view := shardForPairs{sh: sh}
	var unnamed, named Samples
	sh.err = cmp.Or(view.LoadLocked(s.key, around, &unnamed), view.LoadLocked(sh.live.at(slot).key, around, &named))
	has := func(times []int64, t, reach int64) bool {
		near := segment.Range{MinT: t, MaxT: t}.Widened(reach)
		return len(segment.TimesWithin(times, near.MinT, near.MaxT)) > 0
	}
	rivals := slices.DeleteFunc(slices.Clone(unnamed.T), func(t int64) bool { return has(recorded, t, 0) || has(named.T, t, 0) })
	for i, t := range named.T {
		isNew := written.Overlaps(t, t) && !has(unnamed.T, t, 0)
		isOwn := has(recorded, t, sourceReach) && !has(rivals, t, sourceReach)
		if sh.err != nil || !isNew || !isOwn {
			continue
		}
		v, h := named.V[i], named.Histogram(i)
		if h != nil {
			v, h = floatOrHistogram(batch.Histogram{FH: h.Copy()})
		}
		sh.put(batch.MakeRef(seriesSlot, s.gen), t, v, h, stored)
	}
}
