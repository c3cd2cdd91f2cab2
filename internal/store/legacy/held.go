package legacy

import "harborline.example/tidemark/internal/batch"

// EndPairs stores what is held or tentative, as 0.3.0 would have done if all replicas had stopped. It returns the series whose newest
// time has fallen. Readers count on that never happening within one life, so the caller must retire them.
func (to *Entry) EndPairs() (shortened []uint32) {
	for i, p := range to.state.pairs {
		if p == nil || p.Owned() {
			continue
		}
		slot := uint32(i)
		newest := to.sh.Newest(slot)
		to.settle(slot)
		if to.sh.Newest(slot) < newest && newest >= to.sh.Floor() {
			shortened = append(shortened, slot)
		}
	}
	to.state.mayHold = false
	return shortened
}

// Release carries out batch.Upkeep.Releases.
func (to *Entry) Release(due []batch.Ending) {
	for _, d := range due {
		to.ref = d.Ref
		if !to.sh.IsLive(d.Ref) {
			continue
		}
		if p := to.target().choice(); p != nil {
			p.Release(d.Newest, to.target())
		}
	}
}

// Sweep ends the choice for the series that this sweep would retire. One that still held samples lives on with them.
func (to *Entry) Sweep() {
	for i, p := range to.state.pairs {
		switch slot := uint32(i); {
		case p == nil || !to.sh.RetiresAtSweep(slot):
		case p.Outlasts():
			to.sh.SpareOneSweep(slot)
		default:
			to.settle(slot)
		}
	}
	to.state.Trim()
}

// Settle ends the choice for series that retire ahead of their time.
func (to *Entry) Settle(slots []uint32) {
	for _, slot := range slots {
		to.settle(slot)
	}
}

func (to *Entry) settle(slot uint32) {
	if p := to.state.pairs.of(slot); p != nil {
		to.ref = to.sh.Ref(slot)
		p.Settle(to.target())
		if !p.Released() && !p.Owned() {
			to.sh.Tighten(slot)
		}
		to.state.pairs[slot] = nil
	}
}
