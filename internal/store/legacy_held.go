package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
)

// HasLegacyPairs reports whether the shard may still hold samples by the rule of 0.3.0. The next entry that is not Legacy stores them.
func (sh *Shard) HasLegacyPairs() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.legacyPairs
}

// endLegacyPairs stores what is held or tentative, as 0.3.0 would have done if all replicas had stopped.
func (sh *Shard) endLegacyPairs() {
	var shortened []uint32
	to, done := sh.storeHeld()
	for slot, p := range sh.pairs {
		if p == nil || p.Owned() {
			continue
		}
		s := sh.live.at(uint32(slot))
		newest := s.newest
		to.settle(uint32(slot))
		if s.newest < newest && newest >= sh.floor { // Readers count on that never happening within one life.
			shortened = append(shortened, uint32(slot))
		}
	}
	done()
	sh.legacyPairs = false
	if len(shortened) > 0 {
		sh.culls++
		sh.retireAll(shortened)
	}
}

func (sh *Shard) releaseHeld(due []batch.Ending) {
	if len(due) == 0 {
		return
	}
	to, done := sh.storeHeld()
	defer done()
	for _, d := range due {
		to.ref = d.Ref
		if sh.live.byRef(d.Ref) == nil {
			continue
		}
		if p := to.choice(); p != nil {
			p.Release(d.Newest, to)
		}
	}
}

// storeHeld lets an entry without samples store some, until done is called.
func (sh *Shard) storeHeld() (to *pairTarget, done func()) {
	sh.live.writes.Begin(sh.history.Last.Index)
	return &pairTarget{sh: sh, stored: new(windows)}, sh.endWrites
}

// keysPaired returns the matching series whose pair's state a deletion changes. That must not depend on when a series
// begins, in which replicas differ once its first samples have expired. A deletion of 0.2.0 is replayed as it was.
func (sh *Shard) keysPaired(t *trial, ms []*labels.Matcher, picks func(*Series) bool, d *batch.Deletion) ([]segment.Key, error) {
	keys, err := keysWhere(sh.Selection(ms, math.MaxInt64, math.MaxInt64).AllLive().in(t), picks)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return slices.DeleteFunc(keys, func(k segment.Key) bool {
		slot, ok := sh.live.find(k)
		if !ok || int(slot) >= len(sh.pairs) || sh.pairs[slot] == nil {
			return true
		}
		reaches := d.ID == 0 && min(d.MaxT, sh.live.at(slot).newest) >= max(d.MinT, sh.floor)
		return !reaches && !sh.pairs[slot].Holds(d.MinT, d.MaxT)
	}), err
}
