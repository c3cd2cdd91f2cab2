package store

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/labelpool"
)

// Slots returns a number that is above the slot of every live series.
func (sh *Shard) Slots() (n uint32) {
	sh.reading(func() { n = sh.live.slots() })
	return n
}

// LabelSum is a hash of a label, or the sum of those of a series' labels.
type LabelSum = labelpool.Sum

// SumWritable visits the live series and streams, in the slots [first, end), that a sender may write by ref without defining
// them. That leaves out those of a metric that is moving, and loaded ones, whose first sender must ask its tenant's quota.
// hash and visit run without the lock, which takes about a millisecond for 32,000 slots.
func (sh *Shard) SumWritable(first, end uint32, hash func(name, value string) LabelSum, visit func(batch.Ref, LabelSum)) {
	type writable struct {
		ref    batch.Ref
		labels labelpool.Ref
	}
	var text labelpool.Text
	all := make([]writable, 0, min(end, max(sh.Slots(), first))-first)
	sh.reading(func() {
		if sh.err != nil {
			return
		}
		text = sh.live.pool.Text
		var last *metric
		var admits bool
		for slot := first; slot < min(end, sh.live.slots()); slot++ {
			s := sh.live.inSlot(slot)
			if s == nil || sh.isLoaded(slot) {
				continue
			}
			series := slot
			if s.is(aStream) {
				series = sh.replicas.Of(slot).Slot()
			}
			if m := sh.metricOf(series); m != last {
				last, admits = m, sh.moves.AdmitRef(m.name) == widen.Proceed
			}
			if admits {
				all = append(all, writable{batch.MakeRef(slot, s.gen), sh.live.labelsAt(slot)})
			}
		}
	})
	summer := text.Summer(hash)
	for _, s := range all {
		visit(s.ref, summer.Sum(s.labels))
	}
}

func (sh *Shard) isLoaded(slot uint32) bool {
	if len(sh.loaded) == 0 {
		return false
	}
	at, loaded := sh.loaded[slot]
	return loaded && at == sh.live.at(slot).newest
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
