package store

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/widen"
)

// Slots returns a number that is above the slot of every live series.
func (sh *Shard) Slots() (n uint32) {
	sh.reading(func() { n = uint32(len(sh.live.places)) })
	return n
}

// EachWritable visits the live series and streams, in the slots [first, end), that a sender may write by ref without defining
// them. That leaves out those of a metric that is moving, and loaded ones, whose first sender must ask its tenant's quota.
// visit runs without the lock.
func (sh *Shard) EachWritable(first, end uint32, visit func(batch.Ref, labels.Labels)) {
	type writable struct {
		ref  batch.Ref
		lset labels.Labels
	}
	some := make([]writable, 0, viewLen)
	for from := first; from < end; from += viewLen {
		some = some[:0]
		sh.reading(func() {
			end = min(end, uint32(len(sh.live.places)))
			for slot := from; slot < min(from+viewLen, end) && sh.err == nil; slot++ {
				if sh.live.has(slot) && sh.isWritable(slot) {
					some = append(some, writable{sh.live.id(slot).ref, sh.live.labels(slot)})
				}
			}
		})
		for _, s := range some {
			visit(s.ref, s.lset)
		}
	}
}

func (sh *Shard) isWritable(slot uint32) bool {
	s := sh.live.at(slot)
	if at, loaded := sh.loaded[slot]; loaded && at == s.newest {
		return false
	}
	if s.is(aStream) {
		slot = sh.replicas.Of(slot).Slot()
	}
	return sh.moves.AdmitRef(sh.metricOf(slot).name) == widen.Proceed
}

// Retired returns those of some refs that name no live series. It reuses the list.
func (sh *Shard) Retired(refs []batch.Ref) (retired []batch.Ref) {
	sh.reading(func() {
		retired = refs[:0]
		for _, ref := range refs {
			if sh.err == nil && sh.live.byRef(ref) == nil {
				retired = append(retired, ref)
			}
		}
	})
	return retired
}
