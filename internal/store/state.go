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

// snapshot is a state that later entries do not touch. Of its live set it has only the marks of writes, and
// the text of the labels.
type snapshot struct {
	state
	slots  int
	series []savedSeries // in the order of their slots
}

// savedSeries is what a checkpoint keeps of a live series.
type savedSeries struct {
	identity
	oldest, newest int64
	slot, gen      uint32
	idle           uint8
	returned       bool
}

// snapshot copies the series into room, if they fit.
func (st *state) snapshot(room []savedSeries) *snapshot {
	out := &snapshot{*st, len(st.live.places), room[:0]}
	out.rewrites, out.families, out.pairs = st.rewrites.Clone(), maps.Clone(st.families), st.pairs.clone()
	out.live = liveSet{writes: change.RestoreWrites(slices.Clone(st.live.writes.All()))}
	out.live.pool.Text = st.live.pool.Text
	for slot, s := range st.live.all {
		out.series = append(out.series, savedSeries{*st.live.identityAt(slot), s.oldest, s.newest, slot, s.gen, s.idle, s.returned})
	}
	return out
}

// append encodes the state as docs/internals/formats/checkpoint.md says.
func (st *snapshot) append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(st.history.Append(dst), st.floor), st.retiredUntil)
	for _, n := range []uint64{st.sweeps, st.births, st.retiredBirth} {
		dst = binary.AppendUvarint(dst, n)
	}
	dst = st.families.append(st.rewrites.Append(st.live.writes.All().Append(dst), appendHandle))

	const usualSeries = 200 // bytes
	dst = binary.AppendUvarint(slices.Grow(dst, usualSeries*len(st.series)+st.slots), uint64(st.slots))
	prev, slot := new(savedSeries), uint32(0)
	for i := range st.series {
		s := &st.series[i]
		dst = wire.AppendBool(append(dst, make([]byte, s.slot-slot)...), true) // after a 0 for each free slot
		dst = binary.AppendVarint(wire.AppendBool(append(dst, s.idle), s.returned), int64(s.birth-prev.birth))
		dst = binary.AppendUvarint(dst, uint64(s.gen^prev.gen))
		dst = binary.AppendVarint(binary.AppendVarint(dst, s.oldest-prev.oldest), s.newest-prev.newest)
		dst, prev, slot = st.live.pool.Append(dst, s.labels), s, s.slot+1
	}
	dst = append(dst, make([]byte, st.slots-int(slot))...)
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
		l.series, l.identities, slots = append(l.series, s.series), append(l.identities, identity{l.keep(s.lset), s.birth}), append(slots, uint32(slot))
		l.places[slot] = uint32(len(l.series))
	}
	l.series, l.identities = slices.Clone(l.series), slices.Clone(l.identities)
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Compare(l.identityAt(a).birth, l.identityAt(b).birth) })
	for _, slot := range slots {
		l.join(slot)
	}
	l.tidy()
}
