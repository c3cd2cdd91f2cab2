package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/claims"
	"harborline.example/tidemark/internal/store/descriptions"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
)

// snapshot is a state that later entries do not touch. Of its live set it has only the marks of writes, and
// the text of the labels.
type snapshot struct {
	state
	slots           int
	series          []savedSeries // in the order of their slots
	encodedReplicas []byte
	savedExemplars  exemplar.Snapshot // in the place of state.exemplars
	encodedWriters  []byte            // in the place of state.writers
}

// savedSeries is what a checkpoint keeps of a live series.
type savedSeries struct {
	identity
	oldest, newest int64
	slot, gen      uint32
	place          head.Place
	idle           uint8
	marks          byte
}

// The marks of a savedSeries.
const isReturned, isLoaded, isStream = 1, 2, 4

// snapshot copies the series into room, if they fit.
func (st *state) snapshot(capacity []savedSeries) *snapshot {
	out := &snapshot{state: *st, slots: len(st.live.places), series: capacity[:0], encodedReplicas: st.replicas.Append(nil)}
	out.rewrites = st.rewrites.Folded()
	out.descriptions = st.descriptions.Clone()
	out.legacy = st.legacy.Clone()
	out.registers = st.registers.Clone()
	out.exemplars = exemplar.Table{}
	out.savedExemplars = st.exemplars.Snapshot()
	out.writers = claims.Writers{}
	out.arena = head.Arena{}
	out.encodedWriters = st.writers.Append(nil)
	out.suspects = st.suspects.Clone()
	out.loaded, out.live = nil, liveSet{writes: change.RestoreWrites(slices.Clone(st.live.writes.All()))}
	out.live.pool = labelpool.Pool{Text: st.live.pool.Text, Added: st.live.pool.Added}
	for slot, s := range st.live.all {
		var marks byte
		if s.returned {
			marks = isReturned
		}
		if at, ok := st.loaded[slot]; ok && at == s.newest {
			marks |= isLoaded
		}
		if s.is(aStream) {
			marks |= isStream
		}
		out.series = append(out.series, savedSeries{*st.live.identityAt(slot), s.oldest, s.newest, slot, s.gen, s.buffer.Place(), s.idle, marks})
	}
	return out
}

// taggedState begins a state, and tells it from those of releases up to 0.3.0. Its sections follow.
const taggedState = "\x00\x00\x05"

// The sections of a state. A build leaves out the optional ones that it does not know, since it cannot keep them up to date.
const (
	stateProgress  wire.Field = 1
	stateFence     wire.Field = 2
	stateWrites    wire.Field = 3
	stateRewrites  wire.Field = 4
	stateFamilies  wire.Field = 5
	stateSeries    wire.Field = 6
	stateDeletions wire.Field = 7
	statePairs     wire.Field = 8  // after stateSeries
	stateReplicas  wire.Field = 10 // after stateSeries
	stateRegisters wire.Field = 9
	stateWriters   wire.Field = 14 // after stateSeries
	stateSuspects  wire.Field = 15
	stateExemplars wire.Field = 22
	stateMoves     wire.Field = 24
	stateHorizon   wire.Field = 30
	statePlaces    wire.Field = 1001 // after stateSeries

	stateDeletedMetrics = wire.Optional + 510 // after stateDeletions
)

// append encodes the state as docs/internals/formats/checkpoint.md says.
func (st *snapshot) append(dst []byte) []byte {
	const usualSeries = 10 // bytes, without the labels
	size := len(st.live.pool.Pairs) + len(st.live.pool.Sets) + usualSeries*len(st.series) + st.slots
	dst = append(slices.Grow(dst, size), taggedState...)
	dst = stateProgress.Append(dst, st.appendProgress)
	dst = stateFence.Append(dst, st.appendFence)
	dst = stateWrites.Append(dst, st.live.writes.All().Append)
	dst = stateRewrites.Append(dst, func(dst []byte) []byte { return st.rewrites.Append(dst, appendHandle) })
	dst = stateFamilies.Append(dst, st.descriptions.Append)
	dst = stateSeries.AppendLarge(dst, size, st.appendSeries)
	dst = statePlaces.AppendLarge(dst, len(st.series), st.appendPlaces)
	dst = stateDeletions.Append(dst, st.deletions.Append)
	dst = stateDeletedMetrics.AppendBytes(dst, st.deletions.AppendMetrics(nil))
	dst = statePairs.Append(dst, st.legacy.Append)
	dst = stateReplicas.AppendBytes(dst, st.encodedReplicas)
	dst = stateWriters.AppendBytes(dst, st.encodedWriters)
	dst = stateSuspects.AppendBytes(dst, st.suspects.Append(nil))
	dst = stateRegisters.AppendBytes(dst, st.registers.Append(nil))
	dst = stateMoves.AppendBytes(dst, st.moves.Append(nil))
	if st.horizon.Index > 0 {
		dst = stateHorizon.Append(dst, st.horizon.Append)
	}
	if len(st.savedExemplars) > 0 {
		dst = stateExemplars.Append(dst, st.savedExemplars.Append)
	}
	return dst
}

func decodeState(data []byte) (st state, err error) {
	var places []head.Place
	sections, tagged := bytes.CutPrefix(data, []byte(taggedState))
	if tagged {
		st, places, err = decodeSections(sections)
	} else {
		st, err = decodeUntaggedState(data)
	}
	if st.horizon.Index == 0 {
		st.horizon = noHorizon()
	}
	if err == nil {
		err = st.placeAll(places)
	}
	if err == nil && !tagged { // Most of its bases have just become variants.
		st.live.renewPool()
	}
	return st, err
}

func decodeSections(sections []byte) (st state, places []head.Place, err error) {
	r := wire.NewReader(sections)
	for f := range r.Fields() {
		switch f {
		case stateProgress:
			st.readProgress(r)
		case stateFence:
			st.readFence(r)
		case stateWrites:
			st.live.writes = change.RestoreWrites(change.ReadMarks(r))
		case stateRewrites:
			st.rewrites = change.ReadRewrites(r, readHandle)
		case stateFamilies:
			st.descriptions = descriptions.Read(r)
		case stateSeries:
			st.loaded = st.live.read(r, withVariants)
		case statePlaces:
			places = st.readPlaces(r)
		case stateDeletions:
			st.deletions = shardfile.ReadDeletions(r)
		case stateDeletedMetrics:
			st.deletions.ReadMetrics(r)
		case stateRegisters:
			st.registers = register.ReadTable(r)
		case stateExemplars:
			st.exemplars = exemplar.ReadTable(r)
		case stateHorizon:
			st.horizon = batch.ReadHorizon(r)
		case stateMoves:
			st.moves = moves.Read(r)
		case stateReplicas:
			st.replicas.Read(r, liveForPairs{&st}, liveForPairs{&st}.streams)
		case stateWriters:
			st.writers = claims.Read(r, st.live.has)
		case stateSuspects:
			st.suspects = suspect.ReadTable(r)
		case statePairs:
			st.readLegacy(r)
		default:
			r.Skip(f)
		}
	}
	return st, places, r.Done()
}

func (st *state) appendProgress(dst []byte) []byte {
	dst = st.history.Append(dst)
	dst = binary.AppendVarint(dst, st.floor)
	dst = binary.AppendVarint(dst, st.retiredUntil)
	dst = binary.AppendUvarint(dst, st.sweeps)
	dst = binary.AppendUvarint(dst, st.births)
	return binary.AppendUvarint(dst, 0) // unused since 0.3.0
}

func (st *state) readProgress(r *wire.Reader) {
	st.history = change.ReadHistory(r)
	st.floor = r.Varint()
	st.retiredUntil = r.Varint()
	st.sweeps = r.Uvarint()
	st.births = r.Uvarint()
	r.Uvarint() // unused since 0.3.0
}

func (st *state) appendFence(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, st.fence)
	dst = binary.AppendUvarint(dst, st.culls)
	return append(dst, byte(st.listing))
}

func (st *state) readFence(r *wire.Reader) {
	st.fence = r.Uvarint()
	st.culls = r.Uvarint()
	st.listing = batch.Listing(r.Byte())
}

func (st *snapshot) appendSeries(dst []byte) []byte {
	dst = wire.AppendBytes(dst, st.live.pool.Pairs)
	dst = wire.AppendBytes(dst, st.live.pool.Sets)
	dst = binary.AppendUvarint(dst, uint64(st.live.pool.Added))
	dst = binary.AppendUvarint(dst, uint64(st.slots))
	prev, slot := new(savedSeries), uint32(0)
	for i := range st.series {
		s := &st.series[i]
		dst = wire.AppendBool(append(dst, make([]byte, s.slot-slot)...), true) // after a 0 for each free slot
		dst = binary.AppendVarint(append(dst, s.idle, s.marks), int64(s.birth-prev.birth))
		dst = binary.AppendUvarint(dst, uint64(s.gen^prev.gen))
		dst = binary.AppendVarint(binary.AppendVarint(dst, s.oldest-prev.oldest), s.newest-prev.newest)
		dst = binary.AppendVarint(dst, int64(s.labels.Base)-int64(prev.labels.Base))
		dst = binary.AppendVarint(dst, int64(s.labels.Variant)-int64(prev.labels.Variant))
		prev = s
		slot = s.slot + 1
	}
	return append(dst, make([]byte, st.slots-int(slot))...)
}

func appendHandle(dst []byte, s Series) []byte {
	return binary.AppendUvarint(wire.AppendLabels(dst, s.lset), uint64(s.ref))
}

func readHandle(r *wire.Reader) (ID, Series) {
	lset := r.Labels()
	id := ID{segment.KeyOf(lset), batch.Ref(r.Uvarint())}
	return id, id.With(lset)
}

// labelForm is how a state holds its series' labels.
type labelForm int

const (
	spelledOut labelForm = iota // 0.1.0
	wholeSets                   // up to 0.3.0: each series has a base of its own, among the pairs
	withVariants
)

func readPool(r *wire.Reader, form labelForm) *labelpool.Restorer {
	if form == spelledOut {
		return new(labelpool.Restorer)
	}
	text := labelpool.Text{Pairs: r.Bytes()}
	text.Sets = text.Pairs
	if form == withVariants {
		text.Sets = r.Bytes()
	}
	return labelpool.NewRestorer(text, int(uint32(r.Uvarint())))
}

// read returns what state.loaded holds.
func (l *liveSet) read(r *wire.Reader, form labelForm) (loaded map[uint32]int64) {
	pool := readPool(r, form)
	pooled := form != spelledOut
	n := r.Count()
	l.places = make([]uint32, n)
	capacity := min(n, max(pool.Added, 64))
	l.series = make([]series, 0, capacity)
	l.identities = make([]identity, 0, capacity)
	l.tallies = make([]tally, 0, capacity)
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
			id.labels.Base += uint32(r.Varint())
		} else {
			text = wire.AppendLabels(text[:0], r.Labels())
			id.labels = pool.Add(text)
		}
		if form == withVariants {
			id.labels.Variant += uint32(r.Varint())
		}
		if s.gen == 0 || (pooled && (len(slots) >= pool.Added || !pool.Keep(id.labels))) {
			r.Failf("a series of generation 0, or without labels")
			return nil
		}
		lset := pool.Labels(id.labels)
		if marks&isStream != 0 {
			s.key, s.traits = pairs.KeyOf(lset), aStream
		} else {
			s.key, s.traits = segment.KeyOf(lset), 0
		}
		l.count(&s, lset, +1)
		l.series = append(l.series, s)
		l.identities = append(l.identities, id)
		l.tallies = append(l.tallies, newTally(lset))
		slots = append(slots, uint32(slot))
		l.places[slot] = uint32(len(l.series))
	}
	l.pool = pool.Pool
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Compare(l.identityAt(a).birth, l.identityAt(b).birth) })
	for _, slot := range slots {
		l.join(slot, l.labels(slot))
	}
	l.tidy()
	return loaded
}
