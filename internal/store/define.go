package store

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// A gateway sends a series' labels once, as a define, and gets back a ref that it uses from then on. This file applies defines. A
// series that is not live gets a slot. It may have lived before, so recall first looks for it in limbo and in the files: the time
// of its newest stored sample decides whether a new sample is an append or must be checked for a conflict.

// collided is the ref of a series whose labels hash to the key of a different series. Its samples are refused.
var collided = batch.MakeRef(math.MaxUint32, 0)

// generation tells apart the series that use one slot in turn, so that an old ref cannot write to the slot's new series.
//
// Only a sweep or a cull (any other entry that retires series) frees a slot, and rounds counts both. Under one salt the values
// repeat only after 262,144 epochs or 16,382 rounds, and a gateway drops a ref that is unused for 15 minutes. A shard that is put
// back to an earlier state may repeat an epoch, but goes on under another salt. So a ref from a lost history names no series, but
// for one chance in four billion.
func generation(epoch uint32, rounds uint64, salt uint32) uint32 {
	const roundBits = 14
	gen := (epoch<<roundBits | uint32(1+rounds%(1<<roundBits-2))) ^ salt
	if gen == 0 || gen == batch.ProvisionalGen {
		gen ^= 1 << 31
	}
	return gen
}

// namedSeries lists what an entry defines, in parallel slices. The entry's defines come first. For each define that is a stream,
// one more item follows them: the series that the stream belongs to.
type namedSeries struct {
	lsets  []labels.Labels
	keys   []segment.Key
	slots  []uint32 // noSlot, unless a live series is known to have just those labels
	firsts []int64  // for each define, the time of its first float, or 0
}

func (n *namedSeries) add(lset labels.Labels, key segment.Key, slot uint32) {
	n.lsets = append(n.lsets, lset)
	n.keys = append(n.keys, key)
	n.slots = append(n.slots, slot)
}

// read replaces n with what an entry defines.
func (n *namedSeries) read(b *batch.Batch, live *liveSet) {
	n.lsets = append(n.lsets[:0], b.Defines...)
	n.keys = append(n.keys[:0], make([]segment.Key, len(b.Defines))...)
	n.slots = append(n.slots[:0], make([]uint32, len(b.Defines))...)
	n.firsts = firstTimes(n.firsts[:0], b)
	r := recognizer{live: live}
	for i, lset := range b.Defines {
		series, name := splitStream(lset)
		key, slot := r.identify(series)
		if name != "" {
			n.add(series, key, slot)
			key, slot = streamKey(key, replicaOf(name)), noSlot
		}
		n.keys[i] = key
		n.slots[i] = slot
	}
}

// define appends the refs of an entry's series, and makes live those that are not.
func (sh *Shard) define(x *scratch, res *batch.Result) {
	b, n := &x.batch, &x.named
	n.read(b, &sh.live)
	earlier, missing := sh.recall(n)
	sh.live.reserve(missing)
	res.Refs = slices.Grow(res.Refs, len(b.Defines))
	nextSeries := len(b.Defines)
	for i, lset := range b.Defines {
		admit := func(k int, seriesSlot uint32) batch.Ref {
			if n.slots[k] != noSlot {
				return sh.live.use(n.slots[k])
			}
			return sh.admit(n.keys[k], n.lsets[k], earlier[n.keys[k]], seriesSlot, b.Stamp.Salt, n.firsts[i])
		}
		if len(n.lsets) == len(b.Defines) || lset.Get(batch.StreamLabel) == "" {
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

// use returns the ref of a live series, and resets its idle count as a write would.
func (l *liveSet) use(slot uint32) batch.Ref {
	s := l.at(slot)
	s.idle = 0
	return batch.MakeRef(slot, s.gen)
}

// admit returns the ref of a series or a stream, and first makes it live if need be. known is what recall has found, or nil.
// seriesSlot is noSlot except for a stream. first is the time of the first sample, or 0.
func (sh *Shard) admit(key segment.Key, lset labels.Labels, known *retiree, seriesSlot, salt uint32, first int64) batch.Ref {
	slot, live := sh.live.find(key)
	if live && !sh.live.pool.Equal(sh.live.identityAt(slot).labels, lset) {
		return collided
	}
	if !live {
		r := retiree{series: series{key: key, beat: beat{newest: noSamples}, oldest: math.MaxInt64}}
		if known != nil {
			r = *known
		}
		// Copies differ in what they still have of a series that is below the floor, and no read sees it.
		retained := r.newest != noSamples && r.newest >= sh.floor
		if retained && !labels.Equal(r.lset, lset) {
			return collided
		}
		r.lset = lset
		slot = sh.enliven(&r, seriesSlot, salt)
		sh.place(slot, lset, first)
	}
	return sh.live.use(slot)
}

// enliven gives a slot to a new or returning series, or to a stream of the series in seriesSlot.
func (sh *Shard) enliven(r *retiree, seriesSlot, salt uint32) (slot uint32) {
	sh.leaveLimbo(r.key)
	r.gen = generation(sh.history.Last.Epoch, sh.sweeps+sh.culls, salt)
	if seriesSlot != noSlot {
		r.traits = aStream
		r.birth = sh.births
		slot = sh.live.add(r)
		sh.beginStream(seriesSlot, slot)
		return slot
	}
	sh.births++
	r.birth = sh.births
	r.returned = r.newest != noSamples
	r.traits &^= isWatched | steady | erratic | livedBefore
	if r.returned {
		r.traits |= isWatched | livedBefore
	}
	slot = sh.live.add(r)
	if len(sh.nameless.indexes) > 0 {
		if all := sh.nameless.indexes[tenant.OfSeries(r.lset)]; all != nil {
			all.Add(slot)
		}
	}
	if r.choice != nil {
		c := newChoice(&r.series, r.choice.turns.Forget(sh.replicas.outdated[r.key.Metric()]))
		c.streams = slices.Clone(r.choice.streams)
		sh.addChoice(slot, c)
	}
	return slot
}

// recall looks up the keys that are not live, in limbo and in the files. For each key that has lived before, it returns the time
// range, labels and turns that it had. missing counts the keys that are not live, repeats included.
func (sh *Shard) recall(n *namedSeries) (_ map[segment.Key]*retiree, missing int) {
	keys, lsets := n.keys, n.lsets
	found, filedSince := map[segment.Key]*retiree{}, map[string]int64{} // by metric: when the first of its lives ended
	warmed := 0
	for i, key := range keys {
		if n.slots[i] != noSlot {
			continue
		}
		if i >= warmed {
			warmed = min(i+viewLen, len(keys))
			sh.live.warmKeys(keys[i:warmed])
		}
		if _, live := sh.live.find(key); live || found[key] != nil {
			continue
		}
		missing++
		if r := sh.limbo[key.Metric()][key]; r != nil {
			found[key] = r
			continue
		}
		isStream := len(sh.replicas.names) > 0 && lsets[i].Has(batch.StreamLabel)
		span := sh.filedSpan(key)
		if len(sh.replicas.names) > 0 && !isStream {
			span = hull(span, sh.namedSpan(key, nil))
		}
		if span.MaxT == noSamples {
			continue
		}
		found[key] = &retiree{series: series{key: key, beat: beat{newest: span.MaxT}, oldest: span.MinT}, lset: lsets[i]}
		if isStream {
			continue
		}
		name := lsets[i].Get(segment.NameLabel)
		if since, seen := filedSince[name]; span.MaxT >= sh.floor && (!seen || span.MaxT < since) {
			filedSince[name] = span.MaxT
		}
	}
	// A catalog is not ordered by key, so it is read once for all the series of a metric.
	notes := map[segment.Key]string{}
	for name, since := range filedSince {
		for _, f := range sh.files {
			err := f.Identify(name, since, func(key segment.Key, newest int64, note string) *labels.Labels {
				r := found[key]
				if r == nil || sh.limbo[key.Metric()][key] != nil {
					return nil
				}
				if note > notes[key] {
					notes[key] = strings.Clone(note)
					r.choice = &choice{turns: listedTurns(note)}
					r.newest = max(r.newest, newest) // A delayed marker is in no file.
				}
				if r.newest != newest {
					return nil
				}
				return &r.lset
			})
			if err != nil {
				sh.err = err
			}
		}
	}
	return found, missing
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
