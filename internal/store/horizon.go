package store

import (
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/claims"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Replicas give up their local samples at different moments, and Apply must have the same result on all. So the log sets a
// horizon, and a file may be remote only if the published checkpoint's horizon covers it. No result of Apply depends on what the
// covered files hold. An entry that writes before the horizon brings evidence instead: what the primary has found at its times.

// noHorizon is before every time that a sample may have.
func noHorizon() batch.Horizon { return batch.Horizon{Time: noSamples + 1} }

// DueHorizon returns the horizon that the primary should log, if files or parts of them are older than the local retention.
// A horizon never goes back, so it goes by the map's clock, which no machine can move ahead.
func (sh *Shard) DueHorizon(m *cluster.Map) (h batch.Horizon, due bool) {
	keep := sh.store.tier.LocalRetention()
	if keep == 0 {
		return h, false
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	h = sh.horizon
	oldBefore := m.Clock - keep.Milliseconds()
	files := sh.published.covered(sh.files)
	for _, f := range files {
		if f.Newest() < oldBefore {
			h = h.Max(batch.Horizon{Time: f.Newest() + 1, Index: f.Index})
		}
	}
	h = h.Max(sh.horizonOfCut(files, shardfile.CutBefore(oldBefore, keep)))
	return h, h != sh.horizon
}

// horizonOfCut returns the horizon that lets the old parts of some published files leave, or the present one. The caller holds mu.
//
// A horizon brings a checkpoint. If old samples keep trickling in, that makes another file to divide, and so on without end.
// So the last checkpoint's file waits for the next, unless it has enough samples to pay for one.
func (sh *Shard) horizonOfCut(files []*shardfile.File, cut shardfile.Cut) batch.Horizon {
	const ampleSamples = 64 // for each live series
	needed := sh.horizon
	isDue := false
	for _, f := range files {
		if !cut.Divides(f) || (cut.Time <= sh.horizon.Time && f.Index <= sh.horizon.Index) {
			continue
		}
		needed = needed.Max(batch.Horizon{Time: cut.Time, Index: f.Index})
		isDue = isDue || f.Index < sh.published.position.Index || f.Samples >= ampleSamples*int64(sh.live.series.Len())
	}
	if !isDue {
		return sh.horizon
	}
	return needed
}

// Leaving returns the time before which samples leave the disk, and the size of the files that are waiting to give some up.
func (s *Store) Leaving(m *cluster.Map) (before, bytes int64) {
	keep := s.tier.LocalRetention()
	if keep == 0 {
		return noSamples, 0
	}
	before = m.Clock - keep.Milliseconds()
	cut := shardfile.CutBefore(before, keep)
	for _, sh := range s.openShards() {
		files, _, _ := sh.view()
		for _, f := range files {
			if !f.Remote() && (f.Newest() < before || cut.Divides(f)) {
				bytes += f.Size()
			}
		}
	}
	return before, bytes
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

// readEvidence returns that of an entry. It counts only if it was gathered in this log, and since the last deletion and the last rise
// of the horizon. The caller holds mu.
func (sh *Shard) readEvidence(data []byte) evidence.Evidence {
	if len(data) == 0 {
		return evidence.Evidence{}
	}
	return evidence.Read(data, func(at cluster.Position) bool {
		return sh.history.Holds(at) && at.Index >= max(sh.horizon.Index, sh.fence)
	})
}

// checkOld is the first step of put for a sample before the horizon. If it returns false, memory and the local files tell the rest.
func checkOld(e *evidence.Evidence, key segment.Key, t int64, v float64, h *histogram.FloatHistogram) (_ batch.Cause, settled bool) {
	if !e.Covers(key, t) {
		return batch.Unchecked, true
	}
	stored, found := e.Find(key, t)
	if !found {
		return 0, false
	}
	return compare(stored.V, stored.IsHistogram, v, h), true
}

// Evidence returns what the primary must add to an entry with batch.AppendEvidence, which is mostly nothing. It does not wait for
// the bucket: the samples that need it get batch.Unchecked, and its bytes are on their way for the next try.
func (sh *Shard) Evidence(entry []byte) (_ []byte, complete bool) {
	if !sh.store.hasHorizons.Load() && sh.store.tier.LocalRetention() == 0 {
		return nil, true
	}
	x := sh.store.scratch.Get().(*scratch)
	defer sh.store.scratch.Put(x)
	if !decodeSamples(&x.batch, entry) {
		return nil, true
	}
	position, before, old := sh.oldSamples(&x.batch)
	var apart []segment.Key
	if x.batch.HasClaims() {
		apart = sh.seekForClaims(&x.batch, before, old)
	}
	if len(old)+len(apart) == 0 {
		return nil, true
	}
	return evidence.Gather(position, before, old, apart, sh.loadSoon)
}

// loadSoon is an evidence.Loader.
func (sh *Shard) loadSoon(key segment.Key, in segment.Range, dst *Samples) bool {
	files, _, _ := sh.view()
	return shardfile.FetchSoon(files, key, in) && (dst == nil || sh.Load(Series{ID: ID{key, asStored}}, in.MinT, in.MaxT, dst) == nil)
}

// decodeSamples decodes an entry or, of a move's Load, the entry inside it.
func decodeSamples(b *batch.Batch, entry []byte) bool {
	if b.Decode(entry) != nil {
		return false
	}
	if b.Step == nil {
		return true
	}
	l, err := moves.DecodeLoad(b.Step.Samples)
	return err == nil && l.DecodeEntry(b) == nil
}

// oldSamples returns by series the times in a batch that are before the horizon, or may be so when it is applied.
func (sh *Shard) oldSamples(b *batch.Batch) (position cluster.Position, before int64, old evidence.Request) {
	before = sh.horizonTime.Load()
	if keep := sh.store.tier.LocalRetention(); keep > 0 {
		before = max(before, sh.Now().Add(min(keep/16, time.Minute)-keep).UnixMilli())
	}
	type writer struct {
		ref   batch.Ref
		start int64 // 0 unless it may be set apart
	}
	var byWriter map[writer][]int64
	hasClaims := b.HasClaims()
	// note returns the room for the times of n samples.
	note := func(ref batch.Ref, n int, holds func(run int) bool) []int64 {
		if byWriter == nil {
			byWriter = map[writer][]int64{}
		}
		w := writer{ref: ref}
		if hasClaims {
			if c := b.Runs[sort.Search(len(b.Runs), holds)].Claim; c != nil && c.Mended && c.MaySetApart() {
				w.start = c.Start
			}
		}
		times := append(byWriter[w], make([]int64, n)...)
		byWriter[w] = times
		return times[len(times)-n:]
	}
	for i := 0; i < len(b.Floats); i++ {
		if b.Floats[i].T >= before {
			continue
		}
		n := 1
		if !hasClaims {
			n = runLength(b.Floats[i:], before-1)
		}
		times := note(b.Floats[i].Ref, n, func(run int) bool { return b.Runs[run].Floats > i })
		for k := range times {
			times[k] = b.Floats[i+k].T
		}
		i += n - 1
	}
	for i, h := range b.Histograms {
		if h.T < before {
			note(h.Ref, 1, func(run int) bool { return b.Runs[run].Histograms > i })[0] = h.T
		}
	}
	if byWriter == nil {
		return position, before, nil
	}
	old = evidence.Request{}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for w, times := range byWriter {
		var lset labels.Labels
		own := evidence.Sought{Times: times, Neighbours: w.start != 0}
		if w.ref.Provisional() {
			lset = b.Defines[w.ref.Slot()]
			old.Add(pairs.KeyOf(lset), own)
		} else if sh.live.byRef(w.ref) != nil {
			lset = sh.live.labels(w.ref.Slot())
			old.Add(sh.live.keyAt(w.ref.Slot()), own)
		}
		if w.start != 0 && !lset.IsEmpty() {
			old.Add(claims.ApartKey(lset, w.start), evidence.Sought{Times: times, Apart: true})
		}
	}
	return sh.history.Last, before, old
}

// raiseHorizon needs mu, unless nobody else has the shard yet.
func (sh *Shard) raiseHorizon(h batch.Horizon) {
	sh.horizon = sh.horizon.Max(h)
	sh.horizonTime.Store(sh.horizon.Time)
	if sh.horizon.Index > 0 {
		sh.store.hasHorizons.Store(true)
	}
}
