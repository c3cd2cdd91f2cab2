package store

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// A recollection is how a live series ended, read back from its samples. Neither a checkpoint nor a deletion keeps that in memory.
type recollection struct {
	newest int64 // for which it holds
	gap    int32
	stale  bool
}

// RecallEndings reads the last samples of those series that pass for active only because this copy has forgotten their last value
// and their interval, and corrects the counts. It takes one tenant or tenant.All, and looks once after each opening, deletion or sweep.
func (sh *Shard) RecallEndings(ctx context.Context, scope tenant.Scope, now time.Time) error {
	var epoch [2]uint64
	sh.reading(func() { epoch = [2]uint64{sh.sweeps, sh.deletions.LastSeen()} })
	if done, _ := sh.recalled.Load(scope); done == epoch {
		return nil
	}
	var samples Samples
	for ids := range slices.Chunk(sh.forgottenEndings(scope, now), reviewRun) {
		for _, id := range ids {
			if err := sh.recallEnding(id, &samples); err != nil {
				return err
			}
		}
		sh.recountRecalled(ids, now)
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	sh.recalled.Store(scope, epoch)
	return nil
}

func (sh *Shard) recountRecalled(ids []ID, now time.Time) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, id := range ids {
		if sh.live.byRef(id.ref) != nil {
			sh.touch(id.ref.Slot())
		}
	}
	sh.recount(now)
}

func (sh *Shard) forgottenEndings(scope tenant.Scope, since time.Time) (ids []ID) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	from := since.Add(-maxSilence).UnixMilli()
	for m := range sh.live.metricsIn(scope) {
		for _, slot := range m.Slots {
			s := sh.live.at(slot)
			latest := sh.live.at(sh.latestStream(slot))
			if latest.gap > 0 || s.newest < from {
				continue
			}
			_, _, hasValue := latest.last()
			if _, isRecalled := sh.recollectionOf(slot); !hasValue && !isRecalled {
				ids = append(ids, sh.live.id(slot))
			}
		}
	}
	return ids
}

func (sh *Shard) recallEnding(id ID, samples *Samples) error {
	found := recollection{newest: noSamples}
	sh.reading(func() {
		if s := sh.live.byRef(id.ref); s != nil {
			found.newest = s.newest
		}
	})
	if found.newest == noSamples {
		return nil
	}
	if err := sh.loadLive(id, found.newest-maxSilence.Milliseconds(), found.newest, samples); err != nil {
		return err
	}
	n := len(samples.T)
	found.stale = n > 0 && value.IsStaleNaN(samples.V[n-1])
	if n > 1 {
		found.gap = segment.GapBetween(samples.T[n-2], samples.T[n-1])
	}
	sh.recalled.Store(id.ref, found)
	return nil
}

// loadLive reads no samples of a series that has retired meanwhile.
func (sh *Shard) loadLive(id ID, mint, maxt int64, dst *Samples) error {
	var handle Series
	isLive := false
	sh.reading(func() {
		isLive = sh.live.byRef(id.ref) != nil
		if isLive {
			handle = id.With(sh.live.labels(id.ref.Slot()))
		}
	})
	if !isLive {
		dst.Reset()
		return nil
	}
	return sh.Load(handle, mint, maxt, dst)
}

// recollectionOf takes a live slot. The caller holds mu.
func (sh *Shard) recollectionOf(slot uint32) (recollection, bool) {
	s := sh.live.at(slot)
	stored, _ := sh.recalled.Load(batch.MakeRef(slot, s.gen))
	found, ok := stored.(recollection)
	return found, ok && found.newest == s.newest
}

// recalledTimesOf is timesOf with what RecallEndings has found.
func (sh *Shard) recalledTimesOf(slot uint32) Vitals {
	v := sh.timesOf(slot)
	if _, _, hasValue := sh.live.at(sh.latestStream(slot)).last(); v.Gap > 0 || hasValue {
		return v
	}
	if found, ok := sh.recollectionOf(slot); ok {
		v.Stale, v.Gap = found.stale, found.gap
	}
	return v
}
