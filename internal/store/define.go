package store

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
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
func (sh *Shard) define(b *batch.Batch, res *batch.Result) {
	// The series of the entry's streams follow its defines.
	lsets := slices.Clip(b.Defines)
	keys := make([]segment.Key, len(lsets))
	for i, lset := range b.Defines {
		series, name := pairs.SplitStream(lset)
		keys[i] = segment.KeyOf(series)
		if name != "" {
			lsets = append(lsets, series)
			keys = append(keys, keys[i])
			keys[i] = pairs.StreamKey(keys[i], pairs.ReplicaOf(name))
		}
	}
	earlier := sh.recall(keys, lsets)
	firsts := firstTimes(b)
	nextSeries := len(b.Defines)
	for i, lset := range b.Defines {
		admit := func(k int, seriesSlot uint32) batch.Ref {
			return sh.admit(keys[k], lsets[k], earlier[keys[k]], seriesSlot, b.Stamp.Salt, firsts[i])
		}
		if len(lsets) == len(b.Defines) || lset.Get(batch.StreamLabel) == "" {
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

// admit makes a series live unless it is, and returns its ref. known is what recall has found, or nil. seriesSlot is noSlot
// except for a stream. first is as in place.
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
		sh.touch(slot)
	}
	s := sh.live.at(slot)
	s.idle = 0
	return batch.MakeRef(slot, s.gen)
}

// admitStream is admit for a replica's stream of a live series.
func (sh *Shard) admitStream(seriesSlot uint32, replica string, salt uint32, first int64) batch.Ref {
	lset := pairs.WithReplica(sh.live.labels(seriesSlot), batch.StreamLabel, replica)
	key := pairs.KeyOf(lset)
	known := sh.recall([]segment.Key{key}, []labels.Labels{lset})
	return sh.admit(key, lset, known[key], seriesSlot, salt, first)
}

func (sh *Shard) enliven(r *retiree, seriesSlot, salt uint32) (slot uint32) {
	sh.leaveLimbo(r.key)
	r.gen = generation(sh.history.Last.Epoch, sh.sweeps+sh.culls, salt)
	if seriesSlot != noSlot {
		r.traits = aStream
		r.birth = sh.births
		slot = sh.live.add(r)
		sh.chooser.BeginStream(seriesSlot, slot)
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
		sh.chooser.Revive(slot, r.choice)
	}
	return slot
}

// recall returns what earlier lives have left under the keys that are not live, with the labels that they had.
func (sh *Shard) recall(keys []segment.Key, lsets []labels.Labels) map[segment.Key]*retiree {
	found, filedSince := map[segment.Key]*retiree{}, map[string]int64{} // by metric: when the first of its lives ended
	for i, key := range keys {
		if i%viewLen == 0 {
			sh.live.warmKeys(keys[i:min(i+viewLen, len(keys))])
		}
		if _, live := sh.live.find(key); live || found[key] != nil {
			continue
		}
		if r := sh.limbo[key.Metric()][key]; r != nil {
			found[key] = r
			continue
		}
		isStream := sh.replicas.HasNames() && lsets[i].Has(batch.StreamLabel)
		span := sh.filedSpan(key)
		if sh.replicas.HasNames() && !isStream {
			span = span.Hull(sh.chooser.NamedSpan(key, nil))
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
					r.choice = pairs.ListedChoice(note)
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
	return found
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
