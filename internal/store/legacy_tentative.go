package store

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/segment"
)

// A pair's tentative samples are in its state and never in a file, so they can be taken back. Reads find them as they do
// late samples. A series' oldest and newest count them, and stay when one goes: whatever then comes before the newest is
// a rewrite, so nobody who has read up to there misses it.

// of returns a slot's state, or nil.
func (ps oldPairs) of(slot uint32) *legacy.Series {
	if int(slot) >= len(ps) {
		return nil
	}
	return ps[slot]
}

func (to *pairTarget) Show(t int64) bool {
	sh, slot := to.sh, to.ref.Slot()
	s := sh.live.at(slot)
	s.idle = 0
	if t < sh.floor || sh.err != nil {
		return false
	}
	if t > s.newest {
		s.advance(t)
		sh.tellAppend(s, slot, t)
	} else {
		w, err := sh.around(to.stored, slot, t)
		if _, stored := slices.BinarySearch(w.T, t); stored || err != nil {
			sh.err = err
			return false
		}
		sh.noteLate(slot, t)
	}
	sh.setHasExtra(s, true)
	return true
}

func (to *pairTarget) Hide(t int64, refuted bool) {
	sh, slot := to.sh, to.ref.Slot()
	sh.noteLate(slot, t)
	sh.reviewExtra(slot)
	if key := withdrawalsOf(sh.live.at(slot).key); t >= sh.floor && len(sh.readRecord(key, t, t)) == 0 {
		interval := sh.pairs[slot].Interval()
		if refuted {
			interval = -interval
		}
		sh.record(key, t, float64(interval))
	}
}

// withdrawalsOf returns the key that holds, for each tentative sample that a series has taken back, the interval at its time,
// negated if the sample was refuted.
// A backup may have such a sample, and may be restored long after the pair's state has gone, or after a deletion, which keeps these.
func withdrawalsOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: k.Lo} }

// coverWithdrawn marks the samples of a history that have given way here to others, which are still stored.
// A failure that was refuted is false whatever is stored.
func (to *pairTarget) coverWithdrawn(history []legacy.Sample, covered []bool) {
	key := withdrawalsOf(to.sh.live.at(to.ref.Slot()).key)
	for _, w := range to.sh.readRecord(key, history[0].T, history[len(history)-1].T) {
		i, found := slices.BinarySearchFunc(history, w.T, atTime)
		if found && ((w.V < 0 && history[i].MayBeFailure()) || legacy.Replaced(w.T, int64(max(w.V, -w.V)), to)) {
			covered[i] = true
		}
	}
}

func atTime(s legacy.Sample, t int64) int { return cmp.Compare(s.T, t) }

func (to *pairTarget) Keep(s legacy.Sample) batch.Cause {
	defer to.sh.reviewExtra(to.ref.Slot())
	if s.T < to.sh.floor {
		return batch.TooOld
	}
	to.sh.live.writes.Move(s.T)
	if sh, slot := to.sh, to.ref.Slot(); to.stored.bySlot[slot] == nil { // No other has its time, and no window needs it.
		sh.storeLate(sh.extra(sh.live.at(slot)), s.T, s.V, s.H)
		return 0
	}
	_, cause := to.sh.insertLate(to.ref.Slot(), s.T, s.V, s.H, to.stored)
	return cause
}

// tighten takes the times of withdrawn samples out of the bounds of a series that is about to retire, since its next life
// takes them from what is stored. If the newest falls, the series must not live on.
func (to *pairTarget) tighten() {
	sh, near := to.sh, WithoutBuckets()
	s, span := sh.live.at(to.ref.Slot()), segment.Range{MinT: math.MaxInt64, MaxT: noSamples}
	_, err := sh.readMemory(s, math.MinInt64, math.MaxInt64, &near)
	if n := len(near.T); n > 0 {
		span.MinT = near.T[0]
		span.MaxT = near.T[n-1]
	}
	for i := 0; i < len(sh.files) && err == nil; i++ {
		err = sh.files[i].wrap(sh.files[i].Span(s.key, &span))
	}
	if err != nil {
		sh.err = err
		return
	}
	if span.MaxT < s.newest && s.newest >= sh.floor {
		s.idle = retireAfter - 1
	}
	s.oldest = span.MinT
	s.setNewest(span.MaxT)
}

// reviewExtra makes a live series' hasExtra exact.
func (sh *Shard) reviewExtra(slot uint32) {
	s := sh.live.at(slot)
	sh.setHasExtra(s, sh.extras[s.key] != nil || sh.frozen[s.key] != nil || len(sh.pairs.of(slot).Tentative()) > 0)
}

// readTentative merges a series' tentative samples in [mint, maxt] into dst. The caller holds mu.
func (sh *Shard) readTentative(s *series, mint, maxt int64, dst *Samples) {
	slot, live := sh.live.find(s.key)
	list := sh.pairs.of(slot).Tentative()
	if !live || len(list) == 0 {
		return
	}
	var run Samples
	for _, x := range list {
		if mint <= x.T && x.T <= maxt {
			run.Insert(len(run.T), x.T, x.V, x.H)
		}
	}
	dst.Merge(&run, mint, maxt)
}
