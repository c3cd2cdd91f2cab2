package store

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/wire"
)

// This file writes and reads the live series of a checkpoint, as docs/internals/formats/checkpoint.md says.

// The marks of a saved series.
const isReturned, isLoaded, isStream = 1, 2, 4

func (st *snapshot) appendSeries(dst []byte) []byte {
	const usualSeries = 12 // bytes, without the labels
	var (
		l      = &st.live
		stored labelpool.Stored
		copier = stored.Fill(l.pool.Text)
		slots  = make([]byte, 0, usualSeries*len(l.series))
		prev   life
	)
	for slot := range uint32(len(l.places)) {
		slots = wire.AppendBool(slots, l.has(slot))
		if !l.has(slot) {
			continue
		}
		s := l.lifeAt(slot)
		s.labels = copier.Copy(s.labels)
		slots = append(slots, s.idle(), st.savedMarks(&s, slot))
		slots = binary.AppendVarint(slots, int64(s.birth-prev.birth))
		slots = binary.AppendUvarint(slots, uint64(s.gen^prev.gen))
		slots = binary.AppendVarint(slots, s.oldest-prev.oldest)
		slots = binary.AppendVarint(slots, s.newest-prev.newest)
		slots = binary.AppendVarint(slots, int64(s.labels.Base)-int64(prev.labels.Base))
		slots = binary.AppendVarint(slots, int64(s.labels.Variant)-int64(prev.labels.Variant))
		prev = s
	}
	dst = wire.AppendBytes(dst, stored.Pairs)
	dst = wire.AppendBytes(dst, stored.Sets)
	dst = binary.AppendUvarint(dst, uint64(len(l.series)))
	dst = binary.AppendUvarint(dst, uint64(len(l.places)))
	return append(dst, slots...)
}

func (st *snapshot) savedMarks(s *life, slot uint32) (marks byte) {
	if s.returned() {
		marks |= isReturned
	}
	if at, ok := st.loaded[slot]; ok && at == s.newest {
		marks |= isLoaded
	}
	if s.is(aStream) {
		marks |= isStream
	}
	return marks
}

// labelForm is how a state holds its series' labels.
type labelForm int

const (
	spelledOut labelForm = iota // 0.1.0
	wholeSets                   // up to 0.3.0: each series has a base of its own, among the pairs
	withVariants
)

// seriesReader decodes saved series, each of which is relative to the one before.
type seriesReader struct {
	*wire.Reader
	form     labelForm
	pool     *labelpool.Pool
	restorer *labelpool.Restorer

	// These are of the last series.
	life
	savedMarks  byte
	savedLabels labelpool.Ref
	definition  definition

	encoded, ofSeries []byte
}

// readPool returns how many series' labels were ever put there.
func (r *seriesReader) readPool() (added int) {
	if r.form == spelledOut {
		return 0
	}
	stored := labelpool.Stored{Pairs: r.Bytes()}
	stored.Sets = stored.Pairs
	if r.form == withVariants {
		stored.Sets = r.Bytes()
	}
	r.restorer = r.pool.Restore(stored)
	return int(uint32(r.Uvarint()))
}

// next reads a series but for its metric, and reports whether that is whole.
func (r *seriesReader) next() bool {
	r.setIdle(r.Byte())
	r.savedMarks = r.Byte()
	r.mark(cameBack, r.savedMarks&isReturned != 0)
	r.birth += uint64(r.Varint())
	r.gen ^= uint32(r.Uvarint())
	r.oldest += r.Varint()
	r.newest += r.Varint()
	if !r.readLabels() || r.gen == 0 {
		return false
	}
	r.definition = definitionOf(r.encoded)
	d := &r.definition
	r.traits = 0
	if r.savedMarks&isStream == 0 {
		r.key = d.key()
		return true
	}
	r.traits = aStream
	r.ofSeries = d.appendSeries(r.ofSeries[:0])
	series := *d
	series.encoded = r.ofSeries
	r.key = pairs.StreamKey(series.key(), pairs.ReplicaOf(d.replica))
	return d.replica != ""
}

func (r *seriesReader) readLabels() (whole bool) {
	if r.form == spelledOut {
		r.encoded = wire.AppendLabels(r.encoded[:0], r.Labels())
		r.labels = r.pool.Add(r.encoded)
		return true
	}
	r.savedLabels.Base += uint32(r.Varint())
	if r.form == withVariants {
		r.savedLabels.Variant += uint32(r.Varint())
	}
	r.encoded, r.labels, whole = r.restorer.Copy(r.encoded[:0], r.savedLabels)
	return whole
}

// read fills an empty set, whose series then need state.placeAll. It returns what state.loaded holds.
func (l *liveSet) read(in *wire.Reader, form labelForm) (loaded map[uint32]int64) {
	if l.places != nil {
		in.Failf("two lists of series")
		return nil
	}
	r := seriesReader{Reader: in, form: form, pool: &l.pool}
	added := r.readPool()
	l.places = make([]uint32, r.Count())
	capacity := min(len(l.places), added)
	capacity += capacity / 16 // as trim leaves it
	l.series = make([]series, 0, capacity)
	l.identities = make([]identity, 0, capacity)
	l.tallies = make([]tally, 0, capacity)

	type beginning struct {
		base   uint64
		oldest int64
	}
	cohorts := map[beginning]uint32{}
	cohort := uint32(noCohort) // of the last series
	for slot := range uint32(len(l.places)) {
		if !r.Bool() {
			continue
		}
		if !r.next() {
			r.Failf("a series of generation 0, or without labels")
			return nil
		}
		if r.savedMarks&isLoaded != 0 {
			if loaded == nil {
				loaded = map[uint32]int64{}
			}
			loaded[slot] = r.newest
		}
		s := &r.life
		if len(l.metrics) == 0 || l.metrics[s.metric].name != r.definition.name {
			s.metric = l.metricNamed(r.definition.name)
		}
		if cohort == noCohort || !l.cohorts[cohort].admits(s) {
			at := beginning{uint64(s.labels.Base), s.oldest}
			var known bool
			if cohort, known = cohorts[at]; !known || !l.cohorts[cohort].admits(s) {
				cohort = noCohort
				cohorts[at] = uint32(len(l.cohorts))
			}
		}
		id := l.enlist(s, cohort, 0)
		cohort = id.cohort
		l.fill(slot, s, id, &r.definition)
	}
	l.trim()
	l.rehash(tidyPercent)
	l.pool.SetLive(len(l.series))
	return loaded
}
