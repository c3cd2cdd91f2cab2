package claims

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/writers"
)

// Apply stores the samples of an entry in which some have a claim. Its defines have got their refs in res, and e is its evidence.
func (ws *Writers) Apply(sh Shard, b *batch.Batch, e *evidence.Evidence, res *batch.Result) {
	c := &claimant{sh: sh, writers: ws, evidence: e, floor: sh.Floor(), horizon: sh.Horizon()}
	var done batch.Run
	for _, run := range b.Runs {
		for i := done.Floats; i < run.Floats; i++ {
			f := b.Floats[i]
			if cause := c.apply(run.Claim, res.Resolve(f.Ref), f.T, f.V, nil); cause != 0 {
				res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: cause})
			}
		}
		for i := done.Histograms; i < run.Histograms; i++ {
			h := b.Histograms[i]
			v, fh := h.Stored()
			if cause := c.apply(run.Claim, res.Resolve(h.Ref), h.T, v, fh); cause != 0 {
				res.Rejects = append(res.Rejects, batch.Reject{Index: i, Histogram: true, Cause: cause})
			}
		}
		done = run
	}
}

// claimant applies the samples of one entry that have a batch.Claim. It is the writers.Store of the current sample.
type claimant struct {
	sh             Shard
	writers        *Writers
	evidence       *evidence.Evidence
	floor, horizon int64

	apart        map[segment.Key]*apartSeries
	versions     scopeVersions
	beforeGuess  map[guess][]int64
	dense        map[uint32]*denseSamples // by slot
	denseSamples int                      // that have been read into it

	claim  *batch.Claim
	ref    batch.Ref
	t      int64
	v      float64
	h      *histogram.FloatHistogram // nil for a float
	series Series                    // that of ref, as it was when the sample was offered
	wasPut bool
}

// apply carries out a claim for one sample. claim may be nil, and ref is not provisional.
func (c *claimant) apply(claim *batch.Claim, ref batch.Ref, t int64, v float64, h *histogram.FloatHistogram) batch.Cause {
	if claim == nil {
		delete(c.dense, ref.Slot())
		return c.sh.Put(ref, t, v, h)
	}
	if t < max(c.floor, writers.None/2) || t > -writers.None/2 {
		return batch.TooOld
	}
	c.claim, c.ref, c.t, c.v, c.h = claim, ref, t, v, h
	switch claim.Act {
	case batch.Offer:
		return c.offer()
	case batch.Doubt:
		if c.sh.IsLive(ref) {
			c.sh.Suspect(ref.Slot(), t)
		} else if claim.Mended {
			return batch.UnknownRef
		}
	case batch.NoteSource:
		return c.sh.NoteSource(ref, t, v)
	case batch.EndFormer:
		return c.endFormer()
	case batch.EndOtherVersions:
		return c.endOtherVersions()
	}
	return 0
}

func (c *claimant) offer() batch.Cause {
	isLive := c.sh.Describe(c.ref, &c.series)
	if !isLive || (c.IsOld() && !c.evidence.Covers(c.series.Key, c.t)) {
		return c.Put() // which says why
	}
	if c.IsOld() && c.claim.Mended && c.claim.MaySetApart() && !c.evidence.Covers(c.apartKey(), c.t) {
		return batch.Unchecked
	}
	slot := c.ref.Slot()
	var cause batch.Cause
	if c.claim.IsBare() && !c.claim.Has(batch.Report) {
		cause = c.Put()
	} else {
		p := writers.Point{T: c.t, Level: c.v}
		if c.h != nil {
			p.Level = c.h.Count
		}
		c.wasPut = false
		state := c.writersOf(slot)
		before := state.Bytes()
		cause = state.Offer(c.claim, p, c)
		c.writers.bytes += state.Bytes() - before
		if !c.wasPut { // The series decides for those that are set apart from it, so it stays live for them.
			c.sh.KeepLive(slot)
		}
	}
	if c.series.HasFormerOwner {
		c.sh.DropFormerOwner(slot)
	}
	return cause
}

// writersOf returns the state of the current series, and begins it if there is none.
func (c *claimant) writersOf(slot uint32) *writers.Series {
	if !c.writers.Has(slot) {
		c.writers.set(slot, c.firstWriters(slot))
	}
	return c.writers.bySlot[slot]
}

// firstWriters returns the state with which the current series begins.
func (c *claimant) firstWriters(slot uint32) *writers.Series {
	newest := c.series.Newest
	if newest < max(c.sh.AgreedFrom(slot), writers.None/2) {
		return writers.New(writers.None)
	}
	if start, hasRivals, _ := c.sh.FormerOwner(slot); start > 0 {
		return writers.Inherited(newest, start, hasRivals)
	}
	return writers.New(newest)
}

func (c *claimant) Put() batch.Cause {
	c.wasPut = true
	cause := c.sh.Put(c.ref, c.t, c.v, c.h)
	if d := c.dense[c.ref.Slot()]; d != nil && cause == 0 {
		d.add(c.t, c.v, c.h)
	}
	if cause == 0 && c.claim.Mended && c.series.HasStreams {
		c.refuteGuesses()
	}
	return cause
}

func (c *claimant) Has() bool {
	if c.t > c.series.Newest && !c.wasPut && !c.IsOld() {
		return false
	}
	return c.sh.Has(c.ref.Slot(), c.t, c.v, c.h)
}

// apartSeries is what has been read of the series of a process that may have been set apart.
type apartSeries struct {
	span  segment.Range
	read  segment.Range
	times []int64 // all that it has within read
}

// ApartKey returns the key of the series to which a process with some start time is set apart.
func ApartKey(lset labels.Labels, start int64) segment.Key {
	process := batch.ProcessLabel(start)
	return segment.KeyOf(labels.NewBuilder(lset).Set(process.Name, process.Value).Labels())
}

func (c *claimant) apartKey() segment.Key {
	return ApartKey(c.sh.Labels(c.ref.Slot()), c.claim.Start)
}

func (c *claimant) Apart() (exists, hasTime bool) {
	key, e := c.apartKey(), c.evidence
	exists, hasTime = c.apartAtHand(key)
	if e.IsFiled(key) {
		exists = true
	}
	if hasTime || !c.claim.Mended || !e.Covers(key, c.t) {
		return exists, hasTime
	}
	_, hasTime = e.Find(key, c.t)
	return exists || e.HasSamples(key), hasTime
}

// apartAtHand is Apart for the samples that every copy has on its disk.
func (c *claimant) apartAtHand(key segment.Key) (exists, hasTime bool) {
	a := c.apart[key]
	if a == nil {
		a = &apartSeries{span: c.sh.Span(key), read: segment.NoTimes()}
	}
	if a.span.MaxT == segment.NoSamples || a.span.MaxT < c.localFrom() {
		return false, false
	}
	if c.t < a.span.MinT || c.t > a.span.MaxT {
		return true, false
	}
	if c.t < a.read.MinT || c.t > a.read.MaxT { // A gateway sends each series in order of time.
		a.read = segment.Range{MinT: c.t, MaxT: min(c.t+evidence.NeighbourReach, a.span.MaxT)}
		a.times = c.sh.ReadLocal(key, a.read.MinT, a.read.MaxT).T
		if c.apart == nil {
			c.apart = map[segment.Key]*apartSeries{}
		}
		c.apart[key] = a
	}
	_, hasTime = slices.BinarySearch(a.times, c.t)
	return true, hasTime
}

// localFrom returns the time from which all copies have every sample at hand.
func (c *claimant) localFrom() int64 { return max(c.floor, c.horizon) }

// endFormer carries out batch.EndFormer.
func (c *claimant) endFormer() batch.Cause {
	var key segment.Key
	key.Hi, key.Lo = c.claim.FormerKey(c.v)
	slot, live := c.sh.Find(key)
	if !live {
		return 0
	}
	// 0.1.0 recorded no owner.
	isLeftOver := c.claim.Since != 0 && c.sh.Newest(slot) <= c.claim.Since && !c.writers.Has(slot)
	_, _, hasOwner := c.sh.FormerOwner(slot)
	if c.claim.Has(batch.NameInUse) && !hasOwner && !isLeftOver {
		return 0
	}
	if c.claim.Has(batch.Ownerless) && (hasOwner || !isLeftOver) {
		return 0
	}
	if !c.claim.ReachesOld {
		c.end(slot, c.t)
	} else if !c.guessEndOfAnyAge(slot) {
		return batch.Unchecked
	}
	if c.claim.Mended && c.t < c.claim.Since && c.t < c.sh.Newest(slot) {
		return batch.Taken
	}
	return batch.Found
}

// scopeVersion is the values of the labels that a scope's upgrade changes.
type scopeVersion struct{ version, schema string }

// metricOfInstance is a metric's name, job and instance.
type metricOfInstance [3]string

// scopeVersions remembers, for one entry, what versionsOf has found. The zero value is empty.
type scopeVersions map[metricOfInstance][]scopeVersion

// longestExport is how many milliseconds the times within one export may differ by.
const longestExport = 1000

// endOtherVersions carries out batch.EndOtherVersions.
func (c *claimant) endOtherVersions() (cause batch.Cause) {
	began := time.Unix(0, c.claim.Start).UnixMilli()
	for _, slot := range c.versions.others(c.sh, c.claim.Labels) {
		if c.claim.Mended {
			found := c.guessVersionsEnd(slot, began)
			if found == batch.Unchecked {
				return found
			}
			if cause != batch.Taken {
				cause = found
			}
		} else if newest := c.sh.Newest(slot); newest < began {
			c.end(slot, max(c.t-longestExport, newest+1))
		}
	}
	return cause
}

// others returns the slots of the live series that differ from lset only in their scopeVersion.
func (known *scopeVersions) others(live Live, lset labels.Labels) (slots []uint32) {
	own := scopeVersion{lset.Get(batch.ScopeVersionLabel), lset.Get(batch.ScopeSchemaLabel)}
	for _, v := range known.versionsOf(live, lset) {
		if v == own {
			continue
		}
		other := labels.NewBuilder(lset).Set(batch.ScopeVersionLabel, v.version).Set(batch.ScopeSchemaLabel, v.schema)
		if slot, found := live.Find(segment.KeyOf(other.Labels())); found {
			slots = append(slots, slot)
		}
	}
	return slots
}

// versionsOf returns the few scope versions that were written last, among the live series with the name, job and instance of lset.
func (known *scopeVersions) versionsOf(live Live, lset labels.Labels) []scopeVersion {
	const maxVersions = 8
	key := metricOfInstance{lset.Get(segment.NameLabel), lset.Get(model.JobLabel), lset.Get(model.InstanceLabel)}
	versions, isKnown := (*known)[key]
	if isKnown {
		return versions
	}
	selector := []*labels.Matcher{{Name: model.JobLabel, Value: key[1]}, {Name: model.InstanceLabel, Value: key[2]}}
	for _, slot := range live.LatestFirst(key[0], selector) {
		v := scopeVersion{live.Value(slot, batch.ScopeVersionLabel), live.Value(slot, batch.ScopeSchemaLabel)}
		if len(versions) < maxVersions && !slices.Contains(versions, v) {
			versions = append(versions, v)
		}
	}
	if *known == nil {
		*known = scopeVersions{}
	}
	(*known)[key] = versions
	return versions
}

// end ends a live series, if a query would find it. A claim that is not Mended puts the marker among the series' own samples, at t.
func (c *claimant) end(slot uint32, t int64) {
	if c.claim.Mended {
		c.guessEnd(slot, c.t)
		return
	}
	seen := c.sh.ReadLocal(c.sh.Key(slot), t-lookback, t)
	last := len(seen.T) - 1
	if last >= 0 && seen.T[last] < t && !value.IsStaleNaN(seen.V[last]) {
		c.sh.PutMarker(c.sh.Ref(slot), t)
		delete(c.dense, slot)
	}
}
