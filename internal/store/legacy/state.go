package legacy

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/legacy/internal/rule"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// State is the old rule's choice for each live series that still has one. The zero value is empty, as on any shard that began
// under 0.4.0 or later.
type State struct {
	pairs   pairs
	mayHold bool
}

// pairs is by slot. Other series have nil, or are past its end.
type pairs []*rule.Series

// of returns a slot's state, or nil.
func (ps pairs) of(slot uint32) *rule.Series {
	if int(slot) >= len(ps) {
		return nil
	}
	return ps[slot]
}

// IsEmpty reports whether no series has a state.
func (st *State) IsEmpty() bool { return len(st.pairs) == 0 }

// MayHold reports whether some state may be a pair's, which can hold samples, and not an OTLP sender's. Entry.EndPairs ends that.
func (st *State) MayHold() bool { return st.mayHold }

// Has reports whether a series has a state.
func (st *State) Has(slot uint32) bool { return st.pairs.of(slot) != nil }

// Holds reports whether the state of a series, which must have one, has a sample in [mint, maxt].
func (st *State) Holds(slot uint32, mint, maxt int64) bool { return st.pairs[slot].Holds(mint, maxt) }

// AwaitsSender reports whether retiring a series would take it from its owner, or store samples that are held for its writer.
func (st *State) AwaitsSender(slot uint32) bool {
	p := st.pairs.of(slot)
	return p != nil && (p.Owned() || p.Withholds())
}

// Forget drops the state of a series. Trim must follow once it has retired.
func (st *State) Forget(slot uint32) {
	if int(slot) < len(st.pairs) {
		st.pairs[slot] = nil
	}
}

// Trim gives up the slots after the last that has a state.
func (st *State) Trim() {
	for n := len(st.pairs); n > 0 && st.pairs[n-1] == nil; n-- {
		st.pairs = st.pairs[:n-1]
	}
}

// Delete takes the samples in [mint, maxt] out of the state of a series, which must have one. It returns the times of the
// tentative samples that are left.
func (st *State) Delete(slot uint32, mint, maxt int64) segment.Range {
	p := st.pairs[slot]
	p.Delete(mint, maxt)
	left := segment.NoTimes()
	for _, x := range p.Tentative() {
		left = left.Hull(segment.Instant(x.T))
	}
	return left
}

// HasTentative reports whether a series shows samples that only its state has.
func (st *State) HasTentative(slot uint32) bool { return len(st.pairs.of(slot).Tentative()) > 0 }

// ReadTentative merges those in [mint, maxt] into dst.
func (st *State) ReadTentative(slot uint32, mint, maxt int64, dst *block.Samples) {
	list := st.pairs.of(slot).Tentative()
	if len(list) == 0 {
		return
	}
	var run block.Samples
	for _, x := range list {
		if mint <= x.T && x.T <= maxt {
			run.Insert(len(run.T), x.T, x.V, x.H)
		}
	}
	dst.Merge(&run, mint, maxt)
}

// Contradicts reports whether a series has another tentative sample at t.
func (st *State) Contradicts(slot uint32, t int64, v float64, h *histogram.FloatHistogram) bool {
	return st.pairs.of(slot).Contradicts(rule.Sample{T: t, V: v, H: h})
}

// Displace drops a series' tentative sample at t, since one has been stored there.
func (st *State) Displace(slot uint32, t int64) {
	if p := st.pairs.of(slot); p != nil {
		p.Displace(t)
	}
}

// HasOwner reports whether a series' last OTLP sample came through a release up to 0.3.0.
func (st *State) HasOwner(slot uint32) bool {
	p := st.pairs.of(slot)
	return p != nil && p.Owned()
}

// Owner returns the process that sent that sample. start is 0 if that is not known.
func (st *State) Owner(slot uint32) (start int64, hasRivals, found bool) {
	if !st.HasOwner(slot) {
		return 0, false, false
	}
	start, hasRivals = st.pairs[slot].Process()
	return start, hasRivals, true
}

// DropOwner follows an OTLP sample of a later release.
func (st *State) DropOwner(slot uint32) {
	if st.HasOwner(slot) {
		st.pairs[slot] = nil
	}
}

// ExportOwner encodes a series' owner for a move. It returns nil if there is none.
func (st *State) ExportOwner(slot uint32) []byte {
	if !st.HasOwner(slot) {
		return nil
	}
	return appendPair(nil, st.pairs[slot])
}

// ImportOwner gives a series what ExportOwner has returned. It returns false if that does not decode.
func (st *State) ImportOwner(slot uint32, data []byte) bool {
	r := wire.NewReader(data)
	owner := readPair(r)
	if r.Done() != nil || owner == nil || !owner.Owned() {
		return false
	}
	st.pairs.set(slot, owner)
	return true
}

// Read reads to the end of r. The shard has so many slots, and isLive tells which of them are not free.
func Read(r *wire.Reader, slots int, isLive func(slot uint32) bool) (st State) {
	for r.Len() > 0 && r.Err() == nil {
		p := readPair(r)
		if slot := len(st.pairs); slot >= slots || (p != nil && !isLive(uint32(slot))) {
			r.Failf("a pair's state for slot %d, which is free", slot)
		}
		st.pairs = append(st.pairs, p)
		st.mayHold = st.mayHold || (p != nil && !p.Owned())
	}
	return st
}

// Clone returns a state that later entries do not touch.
func (st *State) Clone() State {
	out := slices.Clone(st.pairs)
	for slot, p := range out {
		if p != nil {
			out[slot] = p.Clone()
		}
	}
	return State{out, st.mayHold}
}

// The first byte of a slot's record differs from that of a deletion, which it followed up to 0.3.0.
const releasedMark, ruleMark, pairMark = 1, 3, 4

// Append writes nothing for an empty state.
func (st *State) Append(dst []byte) []byte {
	for _, p := range st.pairs {
		dst = appendPair(dst, p)
	}
	return dst
}

// appendPair takes nil for a series without a state.
func appendPair(dst []byte, p *rule.Series) []byte {
	switch {
	case p == nil:
		return append(dst, 0)
	case p.Released():
		return p.Append(append(dst, releasedMark))
	}
	return p.Append(append(dst, pairMark))
}

func readPair(r *wire.Reader) *rule.Series {
	switch mark := r.Byte(); mark {
	case 0:
	case releasedMark:
		return rule.ReadReleased(r)
	case ruleMark:
		return rule.ReadRule(r)
	case pairMark:
		return rule.Read(r)
	default:
		r.Failf("a pair's state of kind %d", mark)
	}
	return nil
}

func (ps *pairs) set(slot uint32, p *rule.Series) {
	if missing := int(slot) + 1 - len(*ps); missing > 0 {
		*ps = append(*ps, make(pairs, missing)...)
	}
	(*ps)[slot] = p
}
