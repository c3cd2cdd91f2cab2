package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/descriptions"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

// This file connects package legacy to a shard. Only what releases up to 0.3.0 have stored leads here.

// HasLegacyPairs reports whether the shard may still hold samples by the rule of 0.3.0. The next entry that is not Legacy stores them.
func (sh *Shard) HasLegacyPairs() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.legacy.MayHold()
}

// Sources reads the sources that 0.3.0 recorded for a series' samples in [mint, maxt], as the floats of batch.NoteSource.
func (sh *Shard) Sources(lset labels.Labels, mint, maxt int64, dst *Samples) error {
	return sh.loadRecord(legacy.SourcesOf(segment.KeyOf(lset)), segment.Range{MinT: mint, MaxT: maxt}, dst)
}

// loadRecord reads the floats of a key that is no series'. The caller does not hold mu.
func (sh *Shard) loadRecord(key segment.Key, in segment.Range, dst *Samples) (err error) {
	var files []*shardfile.File
	dst.Reset()
	sh.reading(func() {
		files = sh.files
		in.MinT = max(in.MinT, sh.floor)
		err = errors.Join(sh.frozen[key].Load(in.MinT, in.MaxT, dst), sh.extras[key].Load(in.MinT, in.MaxT, dst))
	})
	if err == nil {
		err = shardfile.Load(files, key, in.MinT, in.MaxT, dst)
	}
	return sh.wrap(err)
}

// writeLegacy lets an entry without samples store some that the old rule holds.
func (sh *Shard) writeLegacy(write func(*legacy.Entry)) {
	sh.live.writes.Begin(sh.history.Last.Index)
	defer sh.endWrites()
	write(new(entryView).begin(sh, new(windows), 0))
}

// endLegacyPairs precedes the first entry of a later release.
func (sh *Shard) endLegacyPairs() {
	var shortened []uint32
	sh.writeLegacy(func(e *legacy.Entry) { shortened = e.EndPairs() })
	if len(shortened) > 0 {
		sh.culls++
		sh.retireAll(shortened)
	}
}

// reviewExtra makes a live series' hasExtra exact.
func (sh *Shard) reviewExtra(slot uint32) {
	s := sh.live.heldAt(slot)
	sh.setHasExtra(s.series, sh.extras[s.key] != nil || sh.frozen[s.key] != nil || sh.legacy.HasTentative(slot))
}

// keysPaired returns the matching series whose pair's state a deletion changes. That must not depend on when a series
// begins, in which replicas differ once its first samples have expired. A deletion of 0.2.0 is replayed as it was.
func (sh *Shard) keysPaired(t *trial, ms []*labels.Matcher, picks func(*Series) bool, d *batch.Deletion) ([]segment.Key, error) {
	keys, err := keysWhere(sh.Selection(ms, math.MaxInt64, math.MaxInt64).AllLive().in(t), picks)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return slices.DeleteFunc(keys, func(k segment.Key) bool {
		slot, ok := sh.live.find(k)
		if !ok || !sh.legacy.Has(slot) {
			return true
		}
		reaches := d.ID == 0 && min(d.MaxT, sh.live.at(slot).newest) >= max(d.MinT, sh.floor)
		return !reaches && !sh.legacy.Holds(slot, d.MinT, d.MaxT)
	}), err
}

// decodeUntaggedState reads a state of 0.3.0. One of 0.2.0 has no fence, culls or listing. One of 0.1.0 has no pool of labels
// either, and no version: it begins with its position, which is never zero.
func decodeUntaggedState(data []byte, d *labelpool.Dictionary) (st state, err error) {
	st.live.pool = labelpool.New(d)
	const fencedState, pooledState = "\x00\x00\x04", "\x00\x00\x03"
	data, fenced := bytes.CutPrefix(data, []byte(fencedState))
	pooled := fenced
	if !fenced {
		data, pooled = bytes.CutPrefix(data, []byte(pooledState))
	}
	r := wire.NewReader(data)
	if fenced {
		st.readFence(r)
	}
	st.readProgress(r)
	st.live.writes = change.RestoreWrites(change.ReadMarks(r))
	skipRewrites(r)
	st.descriptions = descriptions.Read(r)
	form := spelledOut
	if pooled {
		form = wholeSets
	}
	st.loaded = st.live.read(r, form, knownSeries{})
	st.deletions = shardfile.ReadDeletions(r)
	st.readLegacy(r)
	return st, r.Done()
}

// skipRewrites passes over the notes that an untagged state has.
func skipRewrites(r *wire.Reader) {
	for range 4 { // the indexes of three sweeps, and of the newest note that was dropped
		r.Uvarint()
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		r.Bytes()   // the metric
		r.Uvarint() // the index
		r.Labels()
		r.Uvarint() // the ref
		r.Varint()  // the oldest time
		r.Varint()  // the newest
	}
}

// readLegacy reads to the end of r. The live series must have been read.
func (st *state) readLegacy(r *wire.Reader) {
	st.legacy = legacy.Read(r, int(st.live.slots()), st.live.has)
	if st.legacy.IsEmpty() {
		return
	}
	for slot, s := range st.live.all {
		s.mark(withExtra, s.hasExtra() || st.legacy.HasTentative(slot))
	}
}

// The rest is the part of legacy.Shard that no other package needs.

func (v *entryView) RetiresAtSweep(slot uint32) bool {
	return v.sh.live.at(slot).idle()+1 >= retireAfter
}
func (v *entryView) SpareOneSweep(slot uint32) { v.sh.live.at(slot).setIdle(retireAfter - 2) }

func (v *entryView) Read(slot uint32, mint, maxt int64, dst *Samples) bool {
	sh := v.sh
	s := sh.live.heldAt(slot)
	mint = max(mint, sh.floor) // below the floor, copies differ in what they still have
	files, err := sh.readMemory(s.series, s.key, mint, maxt, dst)
	if err == nil {
		err = shardfile.Load(files, s.key, mint, maxt, dst)
	}
	v.Fail(err)
	return err == nil
}

func (v *entryView) ReadRecord(key segment.Key, mint, maxt int64, dst *Samples) bool {
	sh := v.sh
	dst.Reset()
	mint = max(mint, sh.localFrom())
	err := cmp.Or(sh.frozen[key].Load(mint, maxt, dst), sh.extras[key].Load(mint, maxt, dst), shardfile.Load(sh.files, key, mint, maxt, dst))
	v.Fail(err)
	return err == nil
}

func (v *entryView) Record(key segment.Key, t int64, recorded float64) {
	sh := v.sh
	if sh.extras[key] == nil {
		if sh.extras == nil {
			sh.extras = map[segment.Key]*head.Extra{}
		}
		sh.extras[key] = new(head.Extra)
		sh.sourceKeys = append(sh.sourceKeys, key)
	}
	sh.storeLate(sh.extras[key], t, recorded, nil)
}

func (v *entryView) Show(slot uint32, t int64) bool {
	sh := v.sh
	s := sh.live.at(slot)
	s.setIdle(0)
	if t < sh.floor || sh.err != nil {
		return false
	}
	if t > s.newest {
		sh.advance(s, slot, t)
		sh.tellAppend(s, slot, t)
	} else {
		w, err := sh.around(v.stored, slot, t)
		if _, stored := slices.BinarySearch(w.T, t); stored || err != nil {
			sh.err = err
			return false
		}
		sh.noteLate(slot, t)
	}
	sh.setHasExtra(s, true)
	return true
}

func (v *entryView) Hide(slot uint32, t int64) {
	v.sh.noteLate(slot, t)
	v.sh.reviewExtra(slot)
}

func (v *entryView) Keep(slot uint32, t int64, f float64, h *histogram.FloatHistogram) batch.Cause {
	sh := v.sh
	defer sh.reviewExtra(slot)
	if t < sh.floor {
		return batch.TooOld
	}
	sh.live.writes.Move(t)
	if v.stored.bySlot[slot] == nil { // No other has its time, and no window needs it.
		sh.storeLate(sh.extra(slot), t, f, h)
		return 0
	}
	_, cause := sh.insertLate(slot, t, f, h, v.stored)
	return cause
}

// Tighten takes a series' bounds from what is stored, as its next life will. If the newest falls, the series must not live on.
func (v *entryView) Tighten(slot uint32) {
	sh, near := v.sh, WithoutBuckets()
	s, span := sh.live.heldAt(slot), segment.Range{MinT: math.MaxInt64, MaxT: noSamples}
	_, err := sh.readMemory(s.series, s.key, math.MinInt64, math.MaxInt64, &near)
	if n := len(near.T); n > 0 {
		span.MinT = near.T[0]
		span.MaxT = near.T[n-1]
	}
	for i := 0; i < len(sh.files) && err == nil; i++ {
		err = sh.files[i].Wrap(sh.files[i].Span(s.key, &span))
	}
	if err != nil {
		sh.err = err
		return
	}
	if span.MaxT < s.newest && s.newest >= sh.floor {
		s.setIdle(retireAfter - 1)
	}
	sh.setOldest(slot, span.MinT)
	s.setNewest(span.MaxT)
}
