package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// Replicas give up their local samples at different moments, and Apply must have the same result on all. So the log sets a
// horizon, and a file may be remote only if the published checkpoint's horizon covers it. No result of Apply depends on what the
// covered files hold. An entry that writes before the horizon brings evidence instead: what the primary has found at its times.

// noHorizon is before every time that a sample may have.
func noHorizon() batch.Horizon { return batch.Horizon{Time: noSamples + 1} }

func covers(h batch.Horizon, s stretch) bool { return s.index <= h.Index && s.newest() < h.Time }

// DueHorizon returns the horizon that the primary should log, if files have become older than the local retention.
// A horizon never goes back, so it goes by the map's clock, which no machine can move ahead.
func (sh *Shard) DueHorizon(m *cluster.Map) (h batch.Horizon, due bool) {
	keep := sh.store.localRetention()
	if keep == 0 {
		return h, false
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	h = sh.horizon
	for _, f := range sh.published.covered(sh.files) {
		if f.newest() < m.Clock-keep.Milliseconds() {
			h = h.Max(batch.Horizon{Time: f.newest() + 1, Index: f.index})
		}
	}
	return h, h != sh.horizon
}

// AwaitsOffload reports whether only a checkpoint is lacking for more files to leave the disk.
func (sh *Shard) AwaitsOffload() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.horizon != sh.published.horizon
}

// agreedFrom returns the time from which all copies agree on a series' newest. Below the floor they differ in what they still
// have. Below the horizon a copy may know only a bound, and near it likewise of a pair's delayed marker. The caller holds mu.
func (sh *Shard) agreedFrom(s *series) int64 {
	from := sh.horizon.Time
	if sh.horizon.Index > 0 && s.is(replicated) {
		// That is beyond what findDelayedMarker may guess. The results of entries depend on it.
		from += max(3510_000, dedup.DelayedReach+2*dedup.LongestDelay)
	}
	return max(sh.floor, from)
}

// localFrom returns the time from which all copies have every sample at hand. The caller holds mu.
func (sh *Shard) localFrom() int64 { return max(sh.floor, sh.horizon.Time) }

// evidence is what a primary had stored, at a position, at the times of those of an entry's samples that are before some time.
type evidence struct {
	position cluster.Position
	before   int64
	series   map[segment.Key][]storedSample // by time. One that is missing could not be looked up.
}

type storedSample struct {
	t           int64
	v           float64 // or the digest
	isHistogram bool
}

func (s storedSample) compare(t int64) int { return cmp.Compare(s.t, t) }

// hasEvidence reports whether e tells all that the files within the horizon have of a series at t. The caller holds mu.
func (sh *Shard) hasEvidence(e *evidence, key segment.Key, t int64) bool {
	_, known := e.series[key]
	isCurrent := sh.history.Holds(e.position) && e.position.Index >= max(sh.horizon.Index, sh.fence)
	return known && isCurrent && t < e.before
}

// checkOld is the first step of put for a sample before the horizon. If it returns false, memory and the local files tell the rest.
func (sh *Shard) checkOld(e *evidence, key segment.Key, t int64, v float64, h *histogram.FloatHistogram) (_ batch.Cause, settled bool) {
	if !sh.hasEvidence(e, key, t) {
		return batch.Unchecked, true
	}
	stored, found := e.find(key, t)
	if !found {
		return 0, false
	}
	return compare(stored.v, stored.isHistogram, v, h), true
}

func (e *evidence) find(key segment.Key, t int64) (storedSample, bool) {
	stored := e.series[key]
	i, found := slices.BinarySearchFunc(stored, t, storedSample.compare)
	if !found {
		return storedSample{}, false
	}
	return stored[i], true
}

// sought is the times at which a series is to be looked up.
type sought struct {
	times []int64
	// apart says that a process may have been set apart to the series. If it has none of the times, a sample near them shows that.
	apart bool
	// neighbours asks for the samples on both sides of each time too.
	neighbours bool
}

// Evidence returns what the primary must add to an entry with batch.AppendEvidence, which is mostly nothing. It does not wait for
// the bucket: the samples that need it get batch.Unchecked, and its bytes are on their way for the next try.
func (sh *Shard) Evidence(entry []byte) (evidence []byte, complete bool) {
	if !sh.store.hasHorizons.Load() && sh.store.localRetention() == 0 {
		return nil, true
	}
	x := sh.store.scratch.Get().(*scratch)
	defer sh.store.scratch.Put(x)
	if !decodeSamples(&x.batch, entry) {
		return nil, true
	}
	position, before, old := sh.oldSamples(&x.batch)
	sh.seekGuesses(&x.batch, before, old)
	apart := sh.filedApart(&x.batch, before)
	if len(old)+len(apart) == 0 {
		return nil, true
	}
	evidence = binary.AppendVarint(position.Append(nil), before)
	for _, key := range apart {
		evidence = appendStored(evidence, existenceOf(key), nil)
	}
	complete = true
	scratch := Samples{Reduce: native.Digest}
	for _, key := range slices.SortedFunc(maps.Keys(old), segment.Key.Compare) {
		stored, ok := sh.lookUp(key, old[key], &scratch)
		if ok {
			evidence = appendStored(evidence, key, stored)
		}
		complete = complete && ok
	}
	return evidence, complete
}

// decodeSamples decodes an entry or, of a move's Load, the entry inside it.
func decodeSamples(b *batch.Batch, entry []byte) bool {
	if b.Decode(entry) != nil {
		return false
	}
	if b.Step == nil {
		return true
	}
	l, err := decodeLoad(b.Step.Samples)
	return err == nil && l.decodeEntry(b) == nil
}

// oldSamples returns by series the times in a batch that are before the horizon, or may be so when it is applied.
func (sh *Shard) oldSamples(b *batch.Batch) (position cluster.Position, before int64, old map[segment.Key]sought) {
	before = sh.horizonTime.Load()
	if keep := sh.store.localRetention(); keep > 0 {
		before = max(before, time.Now().Add(min(keep/16, time.Minute)-keep).UnixMilli())
	}
	type writer struct {
		ref   batch.Ref
		start int64 // 0 unless it may be set apart
	}
	var byWriter map[writer][]int64
	note := func(ref batch.Ref, t int64, holds func(run int) bool) {
		if byWriter == nil {
			byWriter = map[writer][]int64{}
		}
		w := writer{ref: ref}
		if b.HasClaims() {
			if c := b.Runs[sort.Search(len(b.Runs), holds)].Claim; c != nil && c.Mended && c.MaySetApart() {
				w.start = c.Start
			}
		}
		byWriter[w] = append(byWriter[w], t)
	}
	for i := range b.Floats {
		if f := &b.Floats[i]; f.T < before {
			note(f.Ref, f.T, func(run int) bool { return b.Runs[run].Floats > i })
		}
	}
	for i, h := range b.Histograms {
		if h.T < before {
			note(h.Ref, h.T, func(run int) bool { return b.Runs[run].Histograms > i })
		}
	}
	if byWriter == nil {
		return position, before, nil
	}
	old = map[segment.Key]sought{}
	seek := func(key segment.Key, more sought) {
		had := old[key]
		old[key] = sought{append(had.times, more.times...), had.apart || more.apart, had.neighbours || more.neighbours}
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for w, times := range byWriter {
		var lset labels.Labels
		own := sought{times: times, neighbours: w.start != 0}
		if w.ref.Provisional() {
			lset = b.Defines[w.ref.Slot()]
			seek(pairs.KeyOf(lset), own)
		} else if s := sh.live.byRef(w.ref); s != nil {
			lset = sh.live.labels(w.ref.Slot())
			seek(s.key, own)
		}
		if w.start != 0 && !lset.IsEmpty() {
			seek(apartKey(lset, w.start), sought{times: times, apart: true})
		}
	}
	return sh.history.Last, before, old
}

// lookUp returns the samples that a series has at some times. It returns false if that would take a wait, or fails.
func (sh *Shard) lookUp(key segment.Key, what sought, scratch *Samples) (stored []storedSample, ok bool) {
	const widestGap = 3600_000 // within one load
	times := what.times
	var near []storedSample
	sample := func(i int) storedSample { return storedSample{scratch.T[i], scratch.V[i], scratch.Histogram(i) != nil} }
	slices.Sort(times)
	times = slices.Compact(times)
	files, _, _ := sh.view()
	ok = true
	for len(times) > 0 {
		n := 1
		for n < len(times) && uint64(times[n]-times[n-1]) <= widestGap {
			n++
		}
		in := segment.Range{MinT: times[0], MaxT: times[n-1]}
		if what.apart {
			in = in.Widened(longestExportInterval)
		} else if what.neighbours {
			in = in.Widened(minReach)
		}
		ok = fetchSoon(files, key, in) && ok
		ok = ok && sh.Load(Series{ID: ID{key, asStored}}, in.MinT, in.MaxT, scratch) == nil
		for _, t := range times[:n] {
			from, to := what.among(scratch.T, t)
			for i := from; i < to && ok; i++ {
				stored = append(stored, sample(i))
			}
		}
		if ok && what.apart && len(scratch.T) > 0 {
			near = append(near[:0], sample(0))
		}
		times = times[n:]
	}
	if len(stored) == 0 {
		return near, ok
	}
	slices.SortFunc(stored, func(a, b storedSample) int { return a.compare(b.t) })
	return slices.CompactFunc(stored, func(a, b storedSample) bool { return a.t == b.t }), ok
}

// among returns which of a series' stored times are sought for t.
func (what sought) among(times []int64, t int64) (from, to int) {
	from, _ = slices.BinarySearch(times, t)
	to, _ = slices.BinarySearch(times, t+1)
	if what.neighbours {
		return max(from-1, 0), min(to+1, len(times))
	}
	return from, to
}

// fetchSoon is partSource.fetchSoon for all of some files.
func fetchSoon(files []*file, key segment.Key, in segment.Range) bool {
	allReady := true
	for _, f := range files {
		if f.Remote() {
			ready, err := f.source.fetchSoon(key, in)
			allReady = allReady && ready && err == nil
		}
	}
	return allReady
}

func appendStored(dst []byte, key segment.Key, stored []storedSample) []byte {
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, key.Hi), key.Lo)
	dst = binary.AppendUvarint(dst, uint64(len(stored)))
	var previous int64
	for _, s := range stored {
		dst = binary.AppendVarint(dst, s.t-previous)
		dst = wire.AppendBool(wire.AppendFloat(dst, s.v), s.isHistogram)
		previous = s.t
	}
	return dst
}

// readEvidence returns none if it is malformed.
func readEvidence(data []byte) evidence {
	if len(data) == 0 {
		return evidence{}
	}
	r := wire.NewReader(data)
	e := evidence{cluster.ReadPosition(r), r.Varint(), map[segment.Key][]storedSample{}}
	for r.Len() > 0 && r.Err() == nil {
		key := segment.Key{Hi: r.Uint64(), Lo: r.Uint64()}
		stored := make([]storedSample, r.Count())
		var previous int64
		for i := range stored {
			stored[i] = storedSample{previous + r.Varint(), r.Float(), r.Bool()}
			previous = stored[i].t
		}
		e.series[key] = stored
	}
	if r.Err() != nil {
		return evidence{}
	}
	return e
}

// raiseHorizon needs mu, unless nobody else has the shard yet.
func (sh *Shard) raiseHorizon(h batch.Horizon) {
	sh.horizon = sh.horizon.Max(h)
	sh.horizonTime.Store(sh.horizon.Time)
	if sh.horizon.Index > 0 {
		sh.store.hasHorizons.Store(true)
	}
}
