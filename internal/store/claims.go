package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/writers"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
)

// Suspects appends what a selector may match, between two times, of the series that seemed to have a second writer.
func (sh *Shard) Suspects(dst []suspect.Finding, selector []*labels.Matcher, mint, maxt int64) []suspect.Finding {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.suspects.Find(dst, selector, max(mint, sh.floor), maxt)
}

// writeClaims stores the samples of an entry in which some have a claim.
func (sh *Shard) writeClaims(b *batch.Batch, stored *windows, res *batch.Result) {
	c := &claimant{sh: sh, stored: stored, salt: b.Stamp.Salt}
	var done batch.Run
	for _, run := range b.Runs {
		for i := done.Floats; i < run.Floats; i++ {
			f := b.Floats[i]
			if cause := c.apply(run.Claim, resolve(f.Ref, res), f.T, f.V, nil); cause != 0 {
				res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: cause})
			}
		}
		for i := done.Histograms; i < run.Histograms; i++ {
			h := b.Histograms[i]
			v, fh := floatOrHistogram(h)
			if cause := c.apply(run.Claim, resolve(h.Ref, res), h.T, v, fh); cause != 0 {
				res.Rejects = append(res.Rejects, batch.Reject{Index: i, Histogram: true, Cause: cause})
			}
		}
		done = run
	}
}

// claimant applies the samples of one entry that have a batch.Claim. It is the writers.Store of the current sample.
type claimant struct {
	sh           *Shard
	stored       *windows
	salt         uint32
	apart        map[segment.Key]*apartSeries
	versions     map[metricOfInstance][]scopeVersion
	beforeGuess  map[guess][]int64
	unsourced    unsourced
	dense        map[uint32]*denseSamples // by slot
	denseSamples int                      // that have been read into it

	claim *batch.Claim
	ref   batch.Ref
	t     int64
	v     float64
	h     *histogram.FloatHistogram // nil for a float
}

// apply carries out a claim for one sample. claim may be nil, and ref is not provisional.
func (c *claimant) apply(claim *batch.Claim, ref batch.Ref, t int64, v float64, h *histogram.FloatHistogram) batch.Cause {
	sh := c.sh
	if claim == nil {
		delete(c.dense, ref.Slot())
		return sh.put(ref, t, v, h, c.stored)
	}
	if t < max(sh.floor, writers.None/2) || t > -writers.None/2 {
		return batch.TooOld
	}
	c.claim, c.ref, c.t, c.v, c.h = claim, ref, t, v, h
	switch claim.Act {
	case batch.Offer:
		return c.offer()
	case batch.Doubt:
		if sh.live.byRef(ref) != nil {
			sh.suspects.Add(sh.live.labels(ref.Slot()), t)
		} else if claim.Mended {
			return batch.UnknownRef
		}
	case batch.NoteSource:
		return c.noteSource()
	case batch.EndFormer:
		return c.endFormer()
	case batch.EndOtherVersions:
		return c.endOtherVersions()
	}
	return 0
}

func (c *claimant) offer() batch.Cause {
	s := c.sh.live.byRef(c.ref)
	if s == nil || (c.t < c.sh.horizon.Time && !c.sh.hasEvidence(&c.stored.evidence, s.key, c.t)) {
		return c.Put() // which says why
	}
	if c.t < c.sh.horizon.Time && c.claim.Mended && c.claim.MaySetApart() && !c.sh.hasEvidence(&c.stored.evidence, c.apartKey(), c.t) {
		return batch.Unchecked
	}
	slot := c.ref.Slot()
	defer c.sh.dropFormerOwner(slot)
	if c.claim.IsBare() && !c.claim.Has(batch.Report) {
		return c.Put()
	}
	s.idle = 0 // The series decides for those that are set apart from it, so it stays live for them.
	p := writers.Point{T: c.t, Level: c.v}
	if c.h != nil {
		p.Level = c.h.Count
	}
	return c.sh.writersOf(slot).Offer(c.claim, p, c)
}

// writersOf returns the state of a live series, and begins it if there is none.
func (sh *Shard) writersOf(slot uint32) *writers.Series {
	if !sh.writers.has(slot) {
		sh.writers.set(slot, sh.firstWriters(slot))
	}
	return sh.writers[slot]
}

// firstWriters returns the state with which a live series begins.
func (sh *Shard) firstWriters(slot uint32) *writers.Series {
	newest := sh.live.at(slot).newest
	if newest < max(sh.agreedFrom(sh.live.at(slot)), writers.None/2) {
		newest = writers.None
	}
	state := writers.New(newest)
	if sh.hasFormerOwner(slot) {
		if start, hasRivals := sh.pairs[slot].Process(); start > 0 && newest != writers.None {
			state = writers.Inherited(newest, start, hasRivals)
		}
	}
	return state
}

// hasFormerOwner reports whether a series' last OTLP sample came through a release up to 0.3.0.
func (sh *Shard) hasFormerOwner(slot uint32) bool {
	p := sh.pairs.of(slot)
	return p != nil && p.Owned()
}

func (sh *Shard) dropFormerOwner(slot uint32) {
	if sh.hasFormerOwner(slot) {
		sh.pairs[slot] = nil
	}
}

func (c *claimant) Put() batch.Cause {
	cause := c.sh.put(c.ref, c.t, c.v, c.h, c.stored)
	if d := c.dense[c.ref.Slot()]; d != nil && cause == 0 {
		d.add(c.t, c.v, c.h)
	}
	if cause == 0 && c.claim.Mended {
		c.refuteGuesses()
	}
	return cause
}

// Has stops the shard if it fails, as do the other methods that read.
func (c *claimant) Has() bool {
	sh, slot := c.sh, c.ref.Slot()
	if c.t > sh.live.at(slot).newest && c.t >= sh.horizon.Time {
		return false
	}
	h, err := c.h, sh.err
	if h != nil && err == nil {
		h, err = native.Normal(h)
	}
	if err != nil {
		return false
	}
	if c.t < sh.horizon.Time {
		if cause, settled := sh.checkOld(&c.stored.evidence, sh.live.at(slot).key, c.t, c.v, h); settled {
			return cause == 0
		}
	}
	if c.t > sh.live.at(slot).newest {
		return false
	}
	w, err := sh.around(c.stored, slot, c.t)
	if err != nil {
		sh.err = err
		return false
	}
	i, found := slices.BinarySearch(w.T, c.t)
	return found && compare(w.V[i], w.Histogram(i) != nil, c.v, h) == 0
}

// apartSeries is what has been read of the series of a process that may have been set apart.
type apartSeries struct {
	inMemory *series // nil if only files know it
	span     segment.Range
	read     segment.Range
	times    []int64 // all that it has within read
}

// apartKey returns the key of the series to which a process with some start time is set apart.
func apartKey(lset labels.Labels, start int64) segment.Key {
	process := batch.ProcessLabel(start)
	return segment.KeyOf(labels.NewBuilder(lset).Set(process.Name, process.Value).Labels())
}

func (c *claimant) apartKey() segment.Key {
	return apartKey(c.sh.live.labels(c.ref.Slot()), c.claim.Start)
}

func (c *claimant) Apart() (exists, hasTime bool) {
	key, e := c.apartKey(), &c.stored.evidence
	exists, hasTime = c.apartAtHand(key)
	if _, isFiled := e.series[existenceOf(key)]; isFiled {
		exists = true
	}
	if hasTime || !c.claim.Mended || !c.sh.hasEvidence(e, key, c.t) {
		return exists, hasTime
	}
	_, hasTime = e.find(key, c.t)
	return exists || len(e.series[key]) > 0, hasTime
}

// apartAtHand is Apart for the samples that every copy has on its disk.
func (c *claimant) apartAtHand(key segment.Key) (exists, hasTime bool) {
	sh := c.sh
	a := c.apart[key]
	if a == nil {
		a = sh.findApart(key)
	}
	if a.span.MaxT == noSamples || a.span.MaxT < sh.localFrom() {
		return false, false
	}
	if c.t < a.span.MinT || c.t > a.span.MaxT {
		return true, false
	}
	if c.t < a.read.MinT || c.t > a.read.MaxT { // A gateway sends each series in order of time.
		a.read = segment.Range{MinT: c.t, MaxT: min(c.t+minReach, a.span.MaxT)}
		a.times = sh.readUnderLock(a.inMemory, key, a.read.MinT, a.read.MaxT).T
		if c.apart == nil {
			c.apart = map[segment.Key]*apartSeries{}
		}
		c.apart[key] = a
	}
	_, hasTime = slices.BinarySearch(a.times, c.t)
	return true, hasTime
}

func (sh *Shard) findApart(key segment.Key) *apartSeries {
	a := &apartSeries{read: segment.NoTimes()}
	if slot, live := sh.live.find(key); live {
		a.inMemory = sh.live.at(slot)
	} else if r := sh.limbo[key.Metric()][key]; r != nil {
		a.inMemory = &r.series
	}
	if a.inMemory != nil {
		a.span = segment.Range{MinT: a.inMemory.oldest, MaxT: a.inMemory.newest}
	} else {
		a.span = sh.filedSpan(key)
	}
	return a
}

// readUnderLock returns a series' samples in [mint, maxt], with counts for histograms. s is nil if only files know the series.
func (sh *Shard) readUnderLock(s *series, key segment.Key, mint, maxt int64) *Samples {
	found := &Samples{Reduce: func(h *histogram.FloatHistogram) float64 { return h.Count }}
	mint = max(mint, sh.localFrom())
	files := sh.files
	var err error
	if s != nil {
		files, err = sh.readMemory(s, mint, maxt, found)
	}
	if err == nil {
		err = loadFiles(files, key, mint, maxt, found)
	}
	if err != nil {
		sh.err = cmp.Or(sh.err, err)
		return new(Samples)
	}
	return found
}

// endFormer carries out batch.EndFormer.
func (c *claimant) endFormer() batch.Cause {
	var key segment.Key
	key.Hi, key.Lo = c.claim.FormerKey(c.v)
	slot, live := c.sh.live.find(key)
	if !live {
		return 0
	}
	// 0.1.0 recorded no owner.
	isLeftOver := c.claim.Since != 0 && c.sh.live.at(slot).newest <= c.claim.Since && !c.sh.writers.has(slot)
	if c.claim.Has(batch.NameInUse) && !c.sh.hasFormerOwner(slot) && !isLeftOver {
		return 0
	}
	if c.claim.Has(batch.Ownerless) && (c.sh.hasFormerOwner(slot) || !isLeftOver) {
		return 0
	}
	c.end(slot, c.t)
	if c.claim.Mended && c.t < c.claim.Since && c.t < c.sh.live.at(slot).newest {
		return batch.Taken
	}
	return batch.Found
}

// scopeVersion is the values of the labels that a scope's upgrade changes.
type scopeVersion struct{ version, schema string }

// metricOfInstance is a metric's name, job and instance.
type metricOfInstance [3]string

// longestExport is how many milliseconds the times within one export may differ by.
const longestExport = 1000

// endOtherVersions carries out batch.EndOtherVersions.
func (c *claimant) endOtherVersions() (cause batch.Cause) {
	began := time.Unix(0, c.claim.Start).UnixMilli()
	for _, slot := range c.otherVersions(c.claim.Labels) {
		if c.claim.Mended {
			if cause = c.guessVersionsEnd(slot, began); cause == batch.Unchecked {
				break
			}
		} else if newest := c.sh.live.at(slot).newest; newest < began {
			c.end(slot, max(c.t-longestExport, newest+1))
		}
	}
	return cause
}

// otherVersions returns the slots of the live series that differ from lset only in their scopeVersion.
func (c *claimant) otherVersions(lset labels.Labels) (slots []uint32) {
	own := scopeVersion{lset.Get(batch.ScopeVersionLabel), lset.Get(batch.ScopeSchemaLabel)}
	for _, v := range c.versionsOf(lset) {
		if v == own {
			continue
		}
		other := labels.NewBuilder(lset).Set(batch.ScopeVersionLabel, v.version).Set(batch.ScopeSchemaLabel, v.schema)
		if slot, found := c.sh.live.find(segment.KeyOf(other.Labels())); found {
			slots = append(slots, slot)
		}
	}
	return slots
}

// versionsOf returns the few scope versions that were written last, among the live series with the name, job and instance of lset.
func (c *claimant) versionsOf(lset labels.Labels) []scopeVersion {
	const maxVersions = 8
	key := metricOfInstance{lset.Get(segment.NameLabel), lset.Get(model.JobLabel), lset.Get(model.InstanceLabel)}
	live := &c.sh.live
	versions, known := c.versions[key]
	metric, isLive := live.byName[key[0]]
	if known || !isLive {
		return versions
	}
	selector := []*labels.Matcher{{Name: model.JobLabel, Value: key[1]}, {Name: model.InstanceLabel, Value: key[2]}}
	for _, slot := range c.sh.selectLatestFirst(live.metrics[metric], selector) {
		v := scopeVersion{live.Value(slot, batch.ScopeVersionLabel), live.Value(slot, batch.ScopeSchemaLabel)}
		if len(versions) < maxVersions && !slices.Contains(versions, v) {
			versions = append(versions, v)
		}
	}
	if c.versions == nil {
		c.versions = map[metricOfInstance][]scopeVersion{}
	}
	c.versions[key] = versions
	return versions
}

// end ends a live series, if a query would find it. A claim that is not Mended puts the marker among the series' own samples, at t.
func (c *claimant) end(slot uint32, t int64) {
	if c.claim.Mended {
		c.guessEnd(slot, c.t)
		return
	}
	s := c.sh.live.at(slot)
	seen := c.sh.readUnderLock(s, s.key, t-maxSilence.Milliseconds(), t)
	last := len(seen.T) - 1
	if last >= 0 && seen.T[last] < t && !value.IsStaleNaN(seen.V[last]) {
		c.sh.put(batch.MakeRef(slot, s.gen), t, math.Float64frombits(value.StaleNaN), nil, c.stored)
		delete(c.dense, slot)
		c.sh.tapSample(batch.MakeRef(slot, s.gen), t)
	}
}

// writerStates holds, by slot, the state of each live series that OTLP senders write. Others have nil, or are past its end.
type writerStates []*writers.Series

func (ws writerStates) has(slot uint32) bool { return int(slot) < len(ws) && ws[slot] != nil }

func (ws *writerStates) set(slot uint32, state *writers.Series) {
	if missing := int(slot) + 1 - len(*ws); missing > 0 {
		*ws = append(*ws, make(writerStates, missing)...)
	}
	(*ws)[slot] = state
}

// forget drops the state of a series that retires, or whose newest sample is deleted.
func (ws *writerStates) forget(slot uint32) {
	if int(slot) >= len(*ws) {
		return
	}
	(*ws)[slot] = nil
	for n := len(*ws); n > 0 && (*ws)[n-1] == nil; n-- {
		*ws = (*ws)[:n-1]
	}
}

func (ws writerStates) append(dst []byte) []byte {
	for _, state := range ws {
		dst = wire.AppendBool(dst, state != nil)
		if state != nil {
			dst = state.Append(dst)
		}
	}
	return dst
}

// readWriterStates reads to the end of r.
func readWriterStates(r *wire.Reader, live *liveSet) (ws writerStates) {
	for r.Len() > 0 && r.Err() == nil {
		var state *writers.Series
		if r.Bool() {
			state = writers.Read(r)
		}
		if state != nil && live.inSlot(uint32(len(ws))) == nil {
			r.Failf("an OTLP state for slot %d, which is free", len(ws))
		}
		ws = append(ws, state)
	}
	return ws
}
