package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/segment"
)

// This file replays the OTLP samples in the logs of releases up to 0.3.0. Those of today have claims (claims.go).

// Has makes a pairTarget a legacy.Stream. A failure stops the shard.
func (to *pairTarget) Has(s legacy.Sample) bool {
	sh, slot := to.sh, to.ref.Slot()
	if sh.err != nil || s.T > sh.live.at(slot).newest {
		return false
	}
	w, err := sh.around(to.stored, slot, s.T)
	if err != nil {
		sh.err = err
		return false
	}
	i, stored := slices.BinarySearch(w.T, s.T)
	if stored && s.H != nil {
		s.H, err = native.Normal(s.H)
	}
	return stored && err == nil && compare(w.V[i], w.Histogram(i) != nil, s.V, s.H) == 0
}

// claim offers the sample of an exclusive sender.
func (to *pairTarget) claim(from batch.Sender, s legacy.Sample) (cause batch.Cause) {
	if p := to.sh.pairOf(to); p.Released() {
		cause = p.Offer(from, s, to)
	} else {
		p.Conclude(to)
		cause = p.Claim(from, s, to)
	}
	if cause == batch.Taken || cause == batch.Beside || cause == batch.Unsure {
		to.sh.live.byRef(to.ref).idle = 0 // It stays its writer's for as long as anyone asks for it.
	}
	return cause
}

// end carries out a sample with the role batch.Ends.
func (to *pairTarget) end(from batch.Sender, s legacy.Sample) {
	var key segment.Key
	key.Hi, key.Lo = batch.SoughtKey(from, s.V)
	slot, live := to.sh.live.find(key)
	if !live || s.T < max(to.sh.floor, legacy.None/2) || s.T > -legacy.None/2 {
		return
	}
	if p := to.sh.pairs.of(slot); from.Leads && (p == nil || !p.Released()) {
		return
	}
	to.ref = batch.MakeRef(slot, to.sh.live.at(slot).gen)
	if seen := to.read(s.T-maxSilence.Milliseconds(), s.T); len(seen) > 0 {
		if last := seen[len(seen)-1]; last.T < s.T && !value.IsStaleNaN(last.V) {
			to.Put(legacy.Sample{T: s.T, V: math.Float64frombits(value.StaleNaN)})
		}
	}
}
