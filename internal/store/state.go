package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
)

// snapshot returns a copy that is good for append, and that later entries do not touch.
func (st *state) snapshot() state {
	out := *st
	out.rewrites, out.families = st.rewrites.Clone(), maps.Clone(st.families)
	out.live = liveSet{places: slices.Clone(st.live.places), series: slices.Clone(st.live.series), identities: slices.Clone(st.live.identities)}
	out.live.writes = change.RestoreWrites(slices.Clone(st.live.writes.All()))
	out.pairs = st.pairs.clone()
	return out
}

// append encodes the state as docs/formats/checkpoint.md says.
func (st *state) append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(st.history.Append(dst), st.floor), st.retiredUntil)
	for _, n := range []uint64{st.sweeps, st.births, st.retiredBirth} {
		dst = binary.AppendUvarint(dst, n)
	}
	dst = st.families.append(st.rewrites.Append(st.live.writes.All().Append(dst), appendHandle))

	const usualNumbers = 24 // bytes of a series besides its labels
	room := usualNumbers*len(st.live.series) + len(st.live.places)
	for i := range st.live.identities {
		room += int(st.live.identities[i].lset.ByteSize())
	}
	dst = binary.AppendUvarint(slices.Grow(dst, room), uint64(len(st.live.places)))
	var prev retiree
	for _, place := range st.live.places {
		if dst = wire.AppendBool(dst, place != 0); place != 0 {
			r := retiree{st.live.series[place-1], st.live.identities[place-1]}
			dst = binary.AppendVarint(wire.AppendBool(append(dst, r.idle), r.returned), int64(r.birth-prev.birth))
			dst = binary.AppendUvarint(dst, uint64(r.gen^prev.gen))
			dst = binary.AppendVarint(binary.AppendVarint(dst, r.oldest-prev.oldest), r.newest-prev.newest)
			dst, prev = wire.AppendLabels(dst, r.lset), r
		}
	}
	return st.pairs.append(st.deletions.append(dst))
}

func appendHandle(dst []byte, s Series) []byte {
	return binary.AppendUvarint(wire.AppendLabels(dst, s.lset), uint64(s.ref))
}

func readHandle(r *wire.Reader) Series {
	lset := r.Labels()
	return ID{segment.KeyOf(lset), batch.Ref(r.Uvarint())}.With(lset)
}

func decodeState(data []byte) (state, error) {
	r := wire.NewReader(data)
	st := state{
		history: change.ReadHistory(r), floor: r.Varint(), retiredUntil: r.Varint(),
		sweeps: r.Uvarint(), births: r.Uvarint(), retiredBirth: r.Uvarint(),
		live:     liveSet{writes: change.RestoreWrites(change.ReadMarks(r))},
		rewrites: change.ReadRewrites(r, readHandle), families: readFamilies(r),
	}
	st.live.read(r)
	st.deletions = readDeletions(r)
	st.pairs = readPairs(r, &st.live)
	return st, r.Done()
}

func (l *liveSet) read(r *wire.Reader) {
	n := r.Count()
	l.places = make([]uint32, n)
	var slots []uint32
	var s retiree
	for slot := range n {
		if !r.Bool() {
			continue
		}
		s.idle, s.returned = r.Byte(), r.Bool()
		s.birth += uint64(r.Varint())
		s.gen ^= uint32(r.Uvarint())
		s.oldest += r.Varint()
		s.newest += r.Varint()
		s.lset = r.Labels()
		if s.key = segment.KeyOf(s.lset); s.gen == 0 {
			r.Failf("a series of generation 0")
			return
		}
		l.series, l.identities, slots = append(l.series, s.series), append(l.identities, s.identity), append(slots, uint32(slot))
		l.places[slot] = uint32(len(l.series))
	}
	l.series, l.identities = slices.Clone(l.series), slices.Clone(l.identities)
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Compare(l.identityAt(a).birth, l.identityAt(b).birth) })
	for _, slot := range slots {
		l.join(slot)
	}
	l.tidy()
}
