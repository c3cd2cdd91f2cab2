package store

import (
	"math"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// collided is the ref of a series whose key another has. Its samples are refused.
var collided = batch.MakeRef(math.MaxUint32, 0)

// generation tells apart the series that take one slot. Only a sweep or a cull frees a slot, and rounds counts those. Under
// one salt the values repeat only after 262,144 epochs or 16,382 rounds, and a gateway drops a ref that is unused for 15
// minutes. A shard that is put back to an earlier state may repeat an epoch, but goes on under another salt. So a ref from
// a lost history names nothing, but for one chance in four billion.
func generation(epoch uint32, rounds uint64, salt uint32) uint32 {
	const roundBits = 14
	gen := (epoch<<roundBits | uint32(1+rounds%(1<<roundBits-2))) ^ salt
	if gen == 0 || gen == batch.ProvisionalGen {
		gen ^= 1 << 31
	}
	return gen
}

// define appends the refs of an entry's series, and makes live those that are not.
func (sh *Shard) define(x *scratch, res *batch.Result) {
	b, ds := &x.batch, &x.defined
	defines := b.EncodedDefines()
	ds.read(defines)
	earlier := sh.recall(ds)
	firsts := firstTimes(b)
	nextSeries := len(defines)
	for i := range defines {
		admit := func(k int, seriesSlot uint32) batch.Ref {
			return sh.admit(ds.keys[k], &ds.list[k], earlier[ds.keys[k]], seriesSlot, b.Stamp.Salt, firsts[i])
		}
		if ds.list[i].replica == "" {
			res.Refs = append(res.Refs, admit(i, noSlot))
			continue
		}
		ref := admit(nextSeries, noSlot)
		nextSeries++
		if ref != collided {
			ref = admit(i, ref.Slot())
		}
		res.Refs = append(res.Refs, ref)
	}
}

// pastLife is what limbo or the files have of a series that is not live.
type pastLife struct {
	series
	oldest int64
	lset   labels.Labels
	choice *pairs.Choice
}

// admit makes a series live unless it is, and returns its ref. past is what recall has found, or nil. seriesSlot is noSlot
// except for a stream. first is the time of its first sample, or 0.
func (sh *Shard) admit(key segment.Key, d *definition, past *pastLife, seriesSlot, salt uint32, first int64) batch.Ref {
	slot, live := sh.live.find(key)
	if live && !sh.live.pool.Equal(sh.live.labelsAt(slot), d.encoded) {
		return collided
	}
	if !live {
		s := life{series: series{beat: beat{newest: noSamples}}, key: key, oldest: math.MaxInt64}
		if past != nil {
			// Copies differ in what they still have of a series that is below the floor, and no read sees it.
			retained := past.newest != noSamples && past.newest >= sh.floor
			if retained && !labels.Equal(past.lset, d.labels()) {
				return collided
			}
			s.series = past.series
			s.oldest = past.oldest
			sh.leaveLimbo(key)
		}
		s.gen = generation(sh.history.Last.Epoch, sh.sweeps+sh.culls, salt)
		if seriesSlot != noSlot {
			slot = sh.beginStream(&s, d, seriesSlot, first)
		} else {
			slot = sh.beginSeries(&s, d, first)
			if past != nil && past.choice != nil {
				sh.chooser.Revive(slot, past.choice)
			}
		}
		sh.touch(slot)
	}
	sh.live.keepSlot(slot)
	s := sh.live.at(slot)
	s.setIdle(0)
	return batch.MakeRef(slot, s.gen)
}

// admitStream is admit for a replica's stream of a live series.
func (sh *Shard) admitStream(seriesSlot uint32, replica string, salt uint32, first int64) batch.Ref {
	var ds definitions
	lset := pairs.WithReplica(sh.live.labels(seriesSlot), batch.StreamLabel, replica)
	ds.read([][]byte{wire.AppendLabels(nil, lset)})
	key := ds.keys[0]
	return sh.admit(key, &ds.list[0], sh.recall(&ds)[key], seriesSlot, salt, first)
}

func (sh *Shard) beginStream(s *life, d *definition, seriesSlot uint32, first int64) (slot uint32) {
	s.traits = aStream
	s.birth = sh.births
	s.metric = sh.live.cohortAt(seriesSlot).metric
	slot = sh.add(s, d, seriesSlot, first)
	sh.chooser.BeginStream(seriesSlot, slot)
	return slot
}

func (sh *Shard) beginSeries(s *life, d *definition, first int64) (slot uint32) {
	sh.births++
	s.birth = sh.births
	s.mark(cameBack, s.newest != noSamples)
	s.traits &^= isWatched | steady | erratic | livedBefore
	if s.returned() {
		s.traits |= isWatched | livedBefore
	}
	s.metric = sh.live.metricNamed(d.name)
	slot = sh.add(s, d, noSlot, first)
	sh.live.metrics[s.metric].Add(slot)
	sh.nameless.add(sh.live.metrics[s.metric].name, slot)
	return slot
}

// add gives a series its place, its labels, its cohort and its slot.
func (st *state) add(s *life, d *definition, seriesSlot uint32, first int64) (slot uint32) {
	p := st.findPlace(s, d, seriesSlot, first)
	labels, shared := st.labelsBeside(p.Strip, d.encoded)
	if !shared {
		labels = st.live.pool.Add(d.encoded)
	}
	s.labels = labels
	slot = st.live.freeSlot()
	st.live.keepSlot(slot)
	st.live.fill(slot, s, st.live.enlist(s, st.cohortIn(p, s), first), d)
	st.live.index(slot, s.key)
	st.settle(slot, p)
	return slot
}

// recall returns what earlier lives have left under the keys that are not live, with the labels that they had.
func (sh *Shard) recall(ds *definitions) map[segment.Key]*pastLife {
	found, filedSince := map[segment.Key]*pastLife{}, map[string]int64{} // by metric: when the first of its lives ended
	var filed []int                                                      // in ds
	for i, key := range ds.keys {
		if i%viewLen == 0 {
			sh.live.warmKeys(ds.keys[i:min(i+viewLen, len(ds.keys))])
		}
		if _, live := sh.live.find(key); live || found[key] != nil {
			continue
		}
		if r := sh.limbo[key.Metric()][key]; r != nil {
			found[key] = &pastLife{r.series, r.oldest, r.lset(), r.choice}
			continue
		}
		d := &ds.list[i]
		if !sh.replicas.HasNames() && !sh.mayBeListed(key) {
			continue
		}
		isStream := sh.replicas.HasNames() && d.replica != ""
		span := sh.filedSpan(key)
		if sh.replicas.HasNames() && !isStream {
			span = span.Hull(sh.chooser.NamedSpan(key, nil))
		}
		if span.MaxT == noSamples {
			continue
		}
		found[key] = &pastLife{series: series{beat: beat{newest: span.MaxT}}, oldest: span.MinT, lset: d.labels()}
		if isStream {
			continue
		}
		filed = append(filed, i)
		if since, seen := filedSince[d.name]; span.MaxT >= sh.floor && (!seen || span.MaxT < since) {
			filedSince[d.name] = span.MaxT
		}
	}
	if len(filed) == 0 {
		return found
	}
	notes := make([]string, len(filed))
	for _, f := range sh.files {
		lookup := f.Lookup()
		for k, i := range filed {
			since, isRetained := filedSince[ds.list[i].name]
			if !isRetained || f.Retired.MaxT < since {
				continue
			}
			err := lookup.Find(ds.keys[i], func(p *segment.Page, row byte) { found[ds.keys[i]].identify(p, row, since, &notes[k]) })
			if err != nil {
				sh.err = err
			}
		}
		lookup.Release()
	}
	return found
}

// identify takes the labels and the turns from a row that lists the series, unless that life ended before since. note is the
// greatest of the rows so far.
func (r *pastLife) identify(p *segment.Page, row byte, since int64, note *string) {
	_, life := p.Life(row)
	if life.MaxT < since {
		return
	}
	if listed := p.Note(row); listed > *note {
		*note = strings.Clone(listed)
		r.choice = pairs.ListedChoice(listed)
		r.newest = max(r.newest, life.MaxT) // A delayed marker is in no file.
	}
	if r.newest == life.MaxT {
		r.lset = p.Labels(row)
	}
}

// mayBeListed reports whether a catalog may have a series. One that has samples in files, and is neither live nor in limbo, is in
// a catalog, or no query would find it. That is not so for a replica's stream.
func (sh *Shard) mayBeListed(key segment.Key) bool {
	for _, f := range sh.files {
		may, err := f.MayList(key)
		if err != nil {
			sh.err = err
		}
		if may {
			return true
		}
	}
	return false
}

// filedSpan returns the times of a retired series' samples. Its MaxT is noSamples if no file knows the series.
func (sh *Shard) filedSpan(key segment.Key) segment.Range {
	span := segment.Range{MinT: math.MaxInt64, MaxT: noSamples}
	for _, f := range sh.files {
		if f.MinT <= sh.retiredUntil {
			if err := f.Span(key, &span); err != nil {
				sh.err = err
			}
		}
	}
	return span
}
