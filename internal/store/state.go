package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/labelpool"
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
	marks          byte
}

// The marks of a savedSeries.
const isReturned, isLoaded = 1, 2

// snapshot copies the series into room, if they fit.
func (st *state) snapshot(capacity []savedSeries) *snapshot {
	out := &snapshot{*st, len(st.live.places), capacity[:0]}
	out.rewrites, out.families, out.pairs = st.rewrites.Clone(), maps.Clone(st.families), st.pairs.clone()
	out.loaded, out.live = nil, liveSet{writes: change.RestoreWrites(slices.Clone(st.live.writes.All()))}
	out.live.pool = labelpool.Pool{Text: st.live.pool.Text, Sets: st.live.pool.Sets}
	for slot, s := range st.live.all {
		var marks byte
		if s.returned {
			marks = isReturned
		}
		if at, ok := st.loaded[slot]; ok && at == s.newest {
			marks |= isLoaded
		}
		out.series = append(out.series, savedSeries{*st.live.identityAt(slot), s.oldest, s.newest, slot, s.gen, s.idle, marks})
	}
	return out
}

// A state begins with its version. One of 0.2.0 has no fence, culls or listing. One of 0.1.0 has no pool of labels either, and
// begins with its position, which is never zero.
const fencedState, pooledState = "\x00\x00\x04", "\x00\x00\x03"

// append encodes the state as docs/internals/formats/checkpoint.md says.
func (st *snapshot) append(dst []byte) []byte {
	const usualSeries = 10 // bytes, without the labels
	dst = append(slices.Grow(dst, len(st.live.pool.Text)+usualSeries*len(st.series)+st.slots), fencedState...)
	dst = append(binary.AppendUvarint(binary.AppendUvarint(dst, st.fence), st.culls), byte(st.listing))
	dst = binary.AppendVarint(binary.AppendVarint(st.history.Append(dst), st.floor), st.retiredUntil)
	for _, n := range []uint64{st.sweeps, st.births, st.retiredBirth} {
		dst = binary.AppendUvarint(dst, n)
	}
	dst = st.families.append(st.rewrites.Append(st.live.writes.All().Append(dst), appendHandle))

	dst = binary.AppendUvarint(wire.AppendBytes(dst, st.live.pool.Text), uint64(st.live.pool.Sets))
	dst = binary.AppendUvarint(dst, uint64(st.slots))
	prev, slot := new(savedSeries), uint32(0)
	for i := range st.series {
		s := &st.series[i]
		dst = wire.AppendBool(append(dst, make([]byte, s.slot-slot)...), true) // after a 0 for each free slot
		dst = binary.AppendVarint(append(dst, s.idle, s.marks), int64(s.birth-prev.birth))
		dst = binary.AppendUvarint(dst, uint64(s.gen^prev.gen))
		dst = binary.AppendVarint(binary.AppendVarint(dst, s.oldest-prev.oldest), s.newest-prev.newest)
		dst, prev, slot = binary.AppendVarint(dst, int64(s.labels-prev.labels)), s, s.slot+1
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
	data, fenced := bytes.CutPrefix(data, []byte(fencedState))
	pooled := fenced
	if !fenced {
		data, pooled = bytes.CutPrefix(data, []byte(pooledState))
	}
	r := wire.NewReader(data)
	var (
		fence, culls uint64
		listing      batch.Listing
	)
	if fenced {
		fence, culls, listing = r.Uvarint(), r.Uvarint(), batch.Listing(r.Byte())
	}
	st := state{
		fence: fence, culls: culls, listing: listing,
		history: change.ReadHistory(r), floor: r.Varint(), retiredUntil: r.Varint(),
		sweeps: r.Uvarint(), births: r.Uvarint(), retiredBirth: r.Uvarint(),
		live:     liveSet{writes: change.RestoreWrites(change.ReadMarks(r))},
		rewrites: change.ReadRewrites(r, readHandle), families: readFamilies(r),
	}
	st.loaded = st.live.read(r, pooled)
	st.deletions = readDeletions(r)
	st.pairs = readPairs(r, &st.live)
	return st, r.Done()
}

// read returns what state.loaded holds.
func (l *liveSet) read(r *wire.Reader, pooled bool) (loaded map[uint32]int64) {
	pool := new(labelpool.Restorer)
	if pooled {
		pool = labelpool.NewRestorer(r.Bytes(), int(uint32(r.Uvarint())))
	}
	n := r.Count()
	l.places = make([]uint32, n)
	capacity := min(n, max(pool.Sets, 64))
	l.series = make([]series, 0, capacity)
	l.identities = make([]identity, 0, capacity)
	slots := make([]uint32, 0, capacity)
	var (
		s    series
		id   identity
		text []byte
	)
	for slot := range n {
		if !r.Bool() {
			continue
		}
		s.idle = r.Byte()
		marks := r.Byte()
		s.returned = marks&isReturned != 0
		id.birth += uint64(r.Varint())
		s.gen ^= uint32(r.Uvarint())
		s.oldest += r.Varint()
		s.newest += r.Varint()
		if marks&isLoaded != 0 {
			if loaded == nil {
				loaded = map[uint32]int64{}
			}
			loaded[uint32(slot)] = s.newest
		}
		if pooled {
			id.labels += labelpool.Ref(r.Varint())
		} else {
			text = wire.AppendLabels(text[:0], r.Labels())
			id.labels = pool.Add(text)
		}
		if s.gen == 0 || (pooled && (len(slots) >= pool.Sets || !pool.Keep(id.labels))) {
			r.Failf("a series of generation 0, or without labels")
			return nil
		}
		lset := pool.Labels(id.labels)
		s.key, l.weight = segment.KeyOf(lset), l.weight+Weight(lset)
		l.series = append(l.series, s)
		l.identities = append(l.identities, id)
		slots = append(slots, uint32(slot))
		l.places[slot] = uint32(len(l.series))
	}
	l.pool = pool.Pool
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Compare(l.identityAt(a).birth, l.identityAt(b).birth) })
	for _, slot := range slots {
		l.join(slot)
	}
	l.tidy()
	return loaded
}
