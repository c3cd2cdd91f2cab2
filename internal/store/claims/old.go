package claims

import (
	"time"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
)

// OTLP's rules look beyond a point's own time, at files that may be remote. So that is part of an entry's evidence too.

// Forgotten returns the ApartKey of each sample whose process began before some time, and is new to its series.
func (ws *Writers) Forgotten(live Live, b *batch.Batch, before int64) (keys []segment.Key) {
	eachMended(b, func(c *batch.Claim, ref batch.Ref, _ int64, _ float64) {
		switch slot := ref.Slot(); {
		case !c.MaySetApart() || time.Unix(0, c.Start).UnixMilli() >= before:
		case ref.Provisional():
			keys = append(keys, ApartKey(b.Defines[slot], c.Start))
		case !live.IsLive(ref), ws.Has(slot) && ws.bySlot[slot].Knows(c):
		default:
			keys = append(keys, ApartKey(live.Labels(slot), c.Start))
		}
	})
	return keys
}

// eachMended visits the samples of a batch that have a Mended claim. v is 0 for a histogram.
func eachMended(b *batch.Batch, visit func(c *batch.Claim, ref batch.Ref, t int64, v float64)) {
	var done batch.Run
	for _, run := range b.Runs {
		if c := run.Claim; c != nil && c.Mended {
			for _, f := range b.Floats[done.Floats:run.Floats] {
				visit(c, f.Ref, f.T, f.V)
			}
			for _, h := range b.Histograms[done.Histograms:run.Histograms] {
				visit(c, h.Ref, h.T, 0)
			}
		}
		done = run
	}
}

func guessesOf(series segment.Key, role dedup.Role) segment.Key {
	return pairs.StreamKey(series, pairs.ReplicaOf(role.Name()))
}

// SeekGuesses adds to old what a batch needs to guess or refute an end before some time.
func SeekGuesses(live Live, b *batch.Batch, before int64, old evidence.Request) {
	seek := func(series segment.Key, t int64) {
		for _, key := range []segment.Key{series, guessesOf(series, dedup.Ended), guessesOf(series, dedup.Refuted)} {
			old.Add(key, evidence.Sought{Times: []int64{t}, Neighbours: true})
		}
	}
	var versions scopeVersions
	eachMended(b, func(c *batch.Claim, ref batch.Ref, t int64, v float64) {
		switch {
		case t >= before:
		case c.ReachesOld:
			var key segment.Key
			key.Hi, key.Lo = c.FormerKey(v)
			if _, isLive := live.Find(key); isLive {
				seek(key, t)
			}
		case c.Act == batch.EndOtherVersions:
			for _, slot := range versions.others(live, c.Labels) {
				seek(live.Key(slot), t)
			}
		case c.Act == batch.Offer && ref.Provisional():
			seek(pairs.KeyOf(b.Defines[ref.Slot()]), t)
		case c.Act == batch.Offer:
			if live.IsLive(ref) && live.HasStreams(ref.Slot()) {
				seek(live.Key(ref.Slot()), t)
			}
		}
	})
}

// guessEndOfAnyAge is guessEnd for a series whose last sample may be before the horizon. It returns false if it lacks evidence.
func (c *claimant) guessEndOfAnyAge(slot uint32) bool {
	key, e := c.sh.Key(slot), c.evidence
	if !c.IsOld() {
		mayBeHidden := c.horizon > max(c.t-lookback, c.floor) && len(c.timesOf(slot, c.horizon, c.t)) == 0
		if !mayBeHidden {
			c.guessEnd(slot, c.t)
		} else if len(c.standingGuesses(key, c.horizon, c.t)) == 0 { // If it has no such sample, the marker changes no answer.
			c.putGuess(slot, dedup.Ended, c.t)
		}
		return true
	}
	if !e.Covers(key, c.t) || !e.Covers(guessesOf(key, dedup.Ended), c.t) {
		return false
	}
	last, _ := e.Around(key, c.t)
	guess, _ := e.Around(guessesOf(key, dedup.Ended), c.t)
	if last != nil && !value.IsStaleNaN(last.V) && (guess == nil || guess.T <= last.T) {
		c.putGuess(slot, dedup.Ended, c.t)
	}
	return true
}

// guessOldVersionsEnd is guessVersionsEnd before the horizon, where the series' interval is not known.
// Nor is sharedExport, so a claim with no start time ends nothing.
func (c *claimant) guessOldVersionsEnd(slot uint32, began int64) batch.Cause {
	key, e := c.sh.Key(slot), c.evidence
	if !e.Covers(key, c.t) || !e.Covers(guessesOf(key, dedup.Ended), c.t) {
		return batch.Unchecked
	}
	last, next := e.Around(key, c.t)
	_, hasTime := e.Find(key, c.t)
	if last == nil || next != nil || hasTime {
		return batch.Found
	}
	guess, _ := e.Around(guessesOf(key, dedup.Ended), c.t)
	hasEnded := last.T < began || (c.claim.Start != 0 && last.T+usualExportInterval*3/2 <= c.t)
	if hasEnded && (guess == nil || guess.T <= last.T) {
		c.putGuess(slot, dedup.Ended, c.t)
	}
	return batch.Found
}

// refuteOldGuess is refuteGuesses before the horizon.
func (c *claimant) refuteOldGuess() {
	slot := c.ref.Slot()
	guess, _ := c.evidence.Around(guessesOf(c.sh.Key(slot), dedup.Ended), c.t)
	if guess != nil && c.claim.Since != 0 && c.claim.Since <= guess.T {
		c.putGuess(slot, dedup.Refuted, guess.T)
	}
}
