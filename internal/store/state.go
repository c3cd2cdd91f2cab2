package store

import (
	"bytes"
	"encoding/binary"
	"maps"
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
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
)

// snapshot is a state that later entries do not touch. Of its live set it has only the marks of writes.
type snapshot struct {
	state
	series          *seriesCopy
	text            labelpool.Text
	renewals        int // of the pool
	seriesCount     int
	typed           []bool // by metric
	encodedReplicas []byte
	savedExemplars  exemplar.Snapshot // in the place of state.exemplars
	encodedWriters  []byte            // in the place of state.writers
}

// snapshot leaves the live series to be copied later.
func (st *state) snapshot() *snapshot {
	out := &snapshot{state: *st, encodedReplicas: st.replicas.Append(nil)}
	out.descriptions = st.descriptions.Clone()
	out.legacy = st.legacy.Clone()
	out.registers = st.registers.Clone()
	out.exemplars = exemplar.Table{}
	out.savedExemplars = st.exemplars.Snapshot()
	out.writers = claims.Writers{}
	out.arena = head.Arena{}
	out.encodedWriters = st.writers.Append(nil)
	out.suspects = st.suspects.Clone()
	out.loaded = maps.Clone(st.loaded)

	l := &st.live
	out.live = liveSet{writes: change.RestoreWrites(slices.Clone(l.writes.All()))}
	out.series = newSeriesCopy(l)
	out.text = l.pool.Text
	out.renewals = l.pool.Renewals
	out.seriesCount = int(l.series.Len())
	for _, m := range l.metrics {
		out.typed = append(out.typed, m.typed)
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
	stateRewrites  wire.Field = 4 // only of releases up to 0.6.0; nothing needs it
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
	stateDigests        = wire.Optional + 840 // before stateSeries
	stateShortcuts      = wire.Optional + 841 // likewise
)

// appendHead and appendTail encode the sections between the digests and the series, and those after the series, as
// docs/internals/formats/checkpoint.md says.

func (st *snapshot) appendHead(dst []byte, w *seriesWriter) []byte {
	dst = stateShortcuts.AppendBytes(dst, w.shortcuts)
	dst = stateProgress.Append(dst, st.appendProgress)
	dst = stateFence.Append(dst, st.appendFence)
	dst = stateWrites.Append(dst, st.live.writes.All().Append)
	return stateFamilies.Append(dst, st.descriptions.Append)
}

func (st *snapshot) appendTail(dst []byte, w *seriesWriter) []byte {
	dst = append(statePlaces.AppendStart(dst, len(w.places)), w.places...)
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

// decodeState puts the labels of the series in d.
func decodeState(data []byte, d *labelpool.Dictionary) (st state, err error) {
	var places []head.Place
	sections, tagged := bytes.CutPrefix(data, []byte(taggedState))
	if tagged {
		st, places, err = decodeSections(sections, d)
	} else {
		st, err = decodeUntaggedState(data, d)
	}
	if st.horizon.Index == 0 {
		st.horizon = noHorizon()
	}
	if err == nil {
		err = st.placeAll(places)
	}
	if err == nil && !tagged { // Most of its bases have just become variants.
		st.live.renewPool(d)
	}
	return st, err
}

func decodeSections(sections []byte, d *labelpool.Dictionary) (st state, places []head.Place, err error) {
	st.live.pool = labelpool.New(d)
	var known knownSeries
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
			r.Rest()
		case stateFamilies:
			st.descriptions = descriptions.Read(r)
		case stateSeries:
			st.loaded = st.live.read(r, withVariants, known)
		case stateDigests:
			known.digests = r.Rest()
		case stateShortcuts:
			known.shortcuts = r.Rest()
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
