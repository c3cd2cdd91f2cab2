package store

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/segment"
)

// recognizer finds the keys of an entry's defines, mostly without hashing their labels.
//
// Each gateway defines a series for itself, so most defines are of live series. A sender lists its series in the same order every
// time, and new series took their slots in that order. So recognizer first compares the labels with the series in the slot after
// the last match, which saves a hash and a search.
type recognizer struct {
	live *liveSet
	next uint32 // 1 more than the slot of the last series, or 0 if that is not known
	// unsought is how many more series skip the search, because the last search found no live series.
	unsought int
}

// identify returns the key of a series that is no stream. slot is that of a live series with just those labels, or noSlot,
// which does not mean that there is none.
func (r *recognizer) identify(lset labels.Labels) (key segment.Key, slot uint32) {
	const searchEvery = 8
	if slot, ok := r.guess(); ok && r.confirm(slot, lset) {
		return r.live.at(slot).key, slot
	}
	r.next = 0
	key = segment.KeyOf(lset)
	if r.unsought > 0 {
		r.unsought--
		return key, noSlot
	}
	if slot, ok := r.live.find(key); ok && r.confirm(slot, lset) {
		return key, slot
	}
	r.unsought = searchEvery - 1
	return key, noSlot
}

// guess returns the series that follows the last one and its streams.
func (r *recognizer) guess() (slot uint32, ok bool) {
	const usualStreams = 2
	for slot = r.next; r.next != 0 && slot <= r.next+usualStreams; slot++ {
		if s := r.live.inSlot(slot); s != nil && !s.is(aStream) {
			return slot, true
		}
	}
	return 0, false
}

func (r *recognizer) confirm(slot uint32, lset labels.Labels) bool {
	if !r.live.pool.Equal(r.live.identityAt(slot).labels, lset) {
		return false
	}
	r.next = slot + 1
	return true
}
