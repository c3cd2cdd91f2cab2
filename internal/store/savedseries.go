package store

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// This file writes and reads the live series of a checkpoint, as docs/internals/formats/checkpoint.md says.

// The marks of a saved series.
const isReturned, isLoaded, isStream = 1, 2, 4

// seriesWriter encodes the slots of a snapshot, in order.
type seriesWriter struct {
	st     *snapshot
	labels *labelpool.Saver
	// slots is the end of the section of series, and the others are whole sections.
	slots, places, digests, shortcuts []byte

	// These are of the last series.
	slot           uint32 // the next
	birth          uint64
	gen            uint32
	oldest, newest int64
	ref            labelpool.Ref
	place          head.Place
}

func newSeriesWriter(st *snapshot, earlier labelpool.Saved) *seriesWriter {
	const usualSlot, usualPlace, usualShortcut = 12, 2, 5 // bytes
	n := st.seriesCount
	w := &seriesWriter{
		st: st, labels: labelpool.NewSaver(st.text, earlier),
		slots: make([]byte, 0, usualSlot*n), places: make([]byte, 0, usualPlace*n),
		digests: make([]byte, 0, len(digest{})*n), shortcuts: make([]byte, 0, usualShortcut*n),
	}
	w.slots = binary.AppendUvarint(w.slots, uint64(n))
	w.slots = binary.AppendUvarint(w.slots, uint64(st.series.end))
	return w
}

// add takes the next slot.
func (w *seriesWriter) add(s *copiedSeries) {
	w.slot++
	if s.gen == 0 {
		w.slots = append(w.slots, 0)
		return
	}
	ref := w.labels.Save(s.labels)
	dst := append(w.slots, 1, s.idle(), w.st.savedMarks(&s.life, w.slot-1))
	dst = binary.AppendVarint(dst, int64(s.birth-w.birth))
	dst = binary.AppendUvarint(dst, uint64(s.gen^w.gen))
	dst = binary.AppendVarint(dst, s.oldest-w.oldest)
	dst = binary.AppendVarint(dst, s.newest-w.newest)
	dst = binary.AppendVarint(dst, int64(ref.Base)-int64(w.ref.Base))
	w.slots = binary.AppendVarint(dst, int64(ref.Variant)-int64(w.ref.Variant))
	w.places = binary.AppendVarint(w.places, placeNumber(s.buffer.Place())-placeNumber(w.place))
	w.addShortcut(s)

	w.birth = s.birth
	w.gen = s.gen
	w.oldest = s.oldest
	w.newest = s.newest
	w.ref = ref
	w.place = s.buffer.Place()
}

// addShortcut notes what a reader would otherwise work out from all of a series' labels.
func (w *seriesWriter) addShortcut(s *copiedSeries) {
	if s.is(aStream) || w.st.typed[s.metric] {
		w.shortcuts = append(w.shortcuts, 0)
		return
	}
	scrape := s.key.Scrape()
	w.shortcuts = append(binary.AppendUvarint(w.shortcuts, uint64(s.metric)+1), byte(scrape), byte(scrape>>8), s.weight)
	w.digests = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(w.digests, s.key.Lo), uint16(s.key.Hi))
}

// sectionSize returns the length of the section of series.
func (w *seriesWriter) sectionSize(labels labelpool.Saved) int {
	return protowire.SizeBytes(labels.PairBytes) + protowire.SizeBytes(labels.SetBytes) + len(w.slots)
}

func (st *snapshot) savedMarks(s *life, slot uint32) (marks byte) {
	if s.returned() {
		marks |= isReturned
	}
	if st.loaded != nil && st.isLoaded(slot, s.newest) {
		marks |= isLoaded
	}
	if s.is(aStream) {
		marks |= isStream
	}
	return marks
}

func (st *snapshot) isLoaded(slot uint32, newest int64) bool {
	at, ok := st.loaded[slot]
	return ok && at == newest
}

// knownSeries is the sections that spare a reader the hashing of labels. They are empty in a state of release 0.5.0 or earlier.
type knownSeries struct{ digests, shortcuts []byte }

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
	form       labelForm
	live       *liveSet
	restorer   *labelpool.Restorer
	known      knownSeries
	metrics    map[uint64]uint32 // by their numbers in known
	lastMetric uint64            // that number of the last series, or 0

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
	r.restorer = r.live.pool.Restore(stored)
	return int(uint32(r.Uvarint()))
}

// next reads a series, and reports whether it is whole.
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
	r.traits = 0
	number, size := binary.Uvarint(r.known.shortcuts)
	r.known.shortcuts = r.known.shortcuts[max(size, 0):]
	if number != 0 {
		return r.takeShortcut(number)
	}
	r.lastMetric = 0
	return r.define()
}

// takeShortcut completes a series by what is known of it, and of the metric with some number.
func (r *seriesReader) takeShortcut(number uint64) (whole bool) {
	const size = 3 // the scrape and the weight
	shortcut, digests := r.known.shortcuts, r.known.digests
	if len(shortcut) < size || len(digests) < len(digest{}) || r.savedMarks&isStream != 0 {
		return false
	}
	r.known = knownSeries{digests[len(digest{}):], shortcut[size:]}
	if number != r.lastMetric {
		r.lastMetric = number
		metric, isKnown := r.metrics[number]
		if !isKnown {
			metric = r.live.metricNamed(r.live.pool.Get(r.labels, segment.NameLabel))
			r.metrics[number] = metric
		}
		r.metric = metric
		r.key.Hi = uint64(segment.MetricHash(r.live.metrics[metric].name)) << 32
	}
	d := (*digest)(digests)
	r.key = segment.Key{Hi: uint64(r.key.Metric())<<32 | uint64(binary.LittleEndian.Uint16(shortcut))<<16 | uint64(d.high()), Lo: d.low()}
	r.definition.weight = shortcut[2]
	r.definition.typed = false
	return true
}

// define completes a series by its labels.
func (r *seriesReader) define() (whole bool) {
	r.encoded = r.live.pool.Append(r.encoded[:0], r.labels)
	r.definition = definitionOf(r.encoded)
	d := &r.definition
	if l := r.live; len(l.metrics) == 0 || l.metrics[r.metric].name != d.name {
		r.metric = l.metricNamed(d.name)
	}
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
		r.labels = r.live.pool.Add(r.encoded)
		return true
	}
	r.savedLabels.Base += uint32(r.Varint())
	if r.form == withVariants {
		r.savedLabels.Variant += uint32(r.Varint())
	}
	r.labels, whole = r.restorer.Copy(r.savedLabels)
	return whole
}

// read fills an empty set, whose series then need state.placeAll. It returns what state.loaded holds.
func (l *liveSet) read(in *wire.Reader, form labelForm, known knownSeries) (loaded map[uint32]int64) {
	if len(l.byKey.parts) > 0 {
		in.Failf("two lists of series")
		return nil
	}
	r := seriesReader{Reader: in, form: form, live: l, known: known, metrics: map[uint64]uint32{}}
	added := r.readPool()
	slots := uint32(r.Count())
	l.places.Expect(slots)
	l.places.Extend(slots)
	expected := min(slots, uint32(added))
	expected += expected / 16 // as trim leaves it
	l.series.Expect(expected)
	l.identities.Expect(expected)
	l.tallies.Expect(expected)

	type beginning struct {
		base   uint64
		oldest int64
	}
	cohorts := map[beginning]uint32{}
	cohort := uint32(noCohort) // of the last series
	for slot := range l.slots() {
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
		if cohort == noCohort || !l.cohorts.At(cohort).admits(s) {
			at := beginning{uint64(s.labels.Base), s.oldest}
			var known bool
			if cohort, known = cohorts[at]; !known || !l.cohorts.At(cohort).admits(s) {
				cohort = noCohort
				cohorts[at] = l.cohorts.Len()
			}
		}
		id := l.enlist(s, cohort, 0)
		cohort = id.cohort
		l.fill(slot, s, id, &r.definition)
	}
	l.trim()
	l.indexAll()
	l.pool.SetLive(int(l.series.Len()))
	return loaded
}
