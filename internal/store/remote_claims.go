package store

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
)

// OTLP's rules look beyond a point's own time, at files that may be remote. So that is part of an entry's evidence too.

// existenceOf returns the key whose presence in some evidence says that a series has samples.
func existenceOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo ^ 120} }

// filedApart returns the series to which a batch's processes were set apart long ago. It needs only stubs, and so never the bucket.
func (sh *Shard) filedApart(b *batch.Batch, before int64) []segment.Key {
	keys, floor := sh.forgottenProcesses(b, before)
	if len(keys) == 0 {
		return nil
	}
	files, _, _ := sh.view()
	return slices.DeleteFunc(keys, func(key segment.Key) bool {
		return !slices.ContainsFunc(files, func(f *file) bool {
			span := segment.NoTimes()
			return f.MinT < before && f.Span(key, &span) == nil && span.Overlaps(floor, before)
		})
	})
}

// forgottenProcesses returns the apartKey of each sample whose process began before some time, and is new to its series.
func (sh *Shard) forgottenProcesses(b *batch.Batch, before int64) (keys []segment.Key, floor int64) {
	if !b.HasClaims() {
		return nil, 0
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	eachMended(b, func(c *batch.Claim, ref batch.Ref, _ int64) {
		switch slot := ref.Slot(); {
		case !c.MaySetApart() || time.Unix(0, c.Start).UnixMilli() >= before:
		case ref.Provisional():
			keys = append(keys, apartKey(b.Defines[slot], c.Start))
		case sh.live.byRef(ref) == nil, sh.writers.has(slot) && sh.writers[slot].Knows(c):
		default:
			keys = append(keys, apartKey(sh.live.labels(slot), c.Start))
		}
	})
	return keys, sh.floor
}

// eachMended visits the samples of a batch that have a Mended claim.
func eachMended(b *batch.Batch, visit func(c *batch.Claim, ref batch.Ref, t int64)) {
	var done batch.Run
	for _, run := range b.Runs {
		if c := run.Claim; c != nil && c.Mended {
			for _, f := range b.Floats[done.Floats:run.Floats] {
				visit(c, f.Ref, f.T)
			}
			for _, h := range b.Histograms[done.Histograms:run.Histograms] {
				visit(c, h.Ref, h.T)
			}
		}
		done = run
	}
}

func guessesOf(series segment.Key, role dedup.Role) segment.Key {
	return pairs.StreamKey(series, pairs.ReplicaOf(role.Name()))
}

// seekGuesses adds to old what a batch needs to guess or refute an end before some time.
func (sh *Shard) seekGuesses(b *batch.Batch, before int64, old map[segment.Key]sought) {
	if !b.HasClaims() {
		return
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	seek := func(series segment.Key, t int64) {
		for _, key := range []segment.Key{series, guessesOf(series, dedup.Ended), guessesOf(series, dedup.Refuted)} {
			old[key] = sought{append(old[key].times, t), old[key].apart, true}
		}
	}
	finder := &claimant{sh: sh}
	eachMended(b, func(c *batch.Claim, ref batch.Ref, t int64) {
		switch {
		case t >= before:
		case c.Act == batch.EndOtherVersions:
			for _, slot := range finder.otherVersions(c.Labels) {
				seek(sh.live.at(slot).key, t)
			}
		case c.Act == batch.Offer && ref.Provisional():
			seek(pairs.KeyOf(b.Defines[ref.Slot()]), t)
		case c.Act == batch.Offer:
			if s := sh.live.byRef(ref); s != nil && s.is(replicated) {
				seek(s.key, t)
			}
		}
	})
}

// guessOldVersionsEnd is guessVersionsEnd before the horizon, where the series' interval is not known.
// Nor is sharedExport, so a claim with no start time ends nothing.
func (c *claimant) guessOldVersionsEnd(slot uint32, began int64) batch.Cause {
	key, e := c.sh.live.at(slot).key, &c.stored.evidence
	if !c.sh.hasEvidence(e, key, c.t) || !c.sh.hasEvidence(e, guessesOf(key, dedup.Ended), c.t) {
		return batch.Unchecked
	}
	last, next := e.around(key, c.t)
	_, hasTime := e.find(key, c.t)
	if last == nil || next != nil || hasTime {
		return batch.Found
	}
	guess, _ := e.around(guessesOf(key, dedup.Ended), c.t)
	hasEnded := last.t < began || (c.claim.Start != 0 && last.t+usualExportInterval*3/2 <= c.t)
	if hasEnded && (guess == nil || guess.t <= last.t) {
		c.putGuess(slot, dedup.Ended, c.t)
	}
	return batch.Found
}

// refuteOldGuess is refuteGuesses before the horizon.
func (c *claimant) refuteOldGuess() {
	slot := c.ref.Slot()
	guess, _ := c.stored.evidence.around(guessesOf(c.sh.live.at(slot).key, dedup.Ended), c.t)
	if guess != nil && c.claim.Since != 0 && c.claim.Since <= guess.t {
		c.putGuess(slot, dedup.Refuted, guess.t)
	}
}

// around returns the samples that e has of a series shortly before and after t. Either may be nil.
func (e *evidence) around(key segment.Key, t int64) (before, after *storedSample) {
	stored := e.series[key]
	near := func(i int) *storedSample {
		if i < 0 || i == len(stored) || max(t-stored[i].t, stored[i].t-t) > minReach {
			return nil
		}
		return &stored[i]
	}
	from, _ := slices.BinarySearchFunc(stored, t, storedSample.compare)
	to, _ := slices.BinarySearchFunc(stored, t+1, storedSample.compare)
	return near(from - 1), near(to)
}
