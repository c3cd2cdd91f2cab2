package store

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/write/batch"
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
	keys := make([]segment.Key, len(b.Defines))
	for i, lset := range b.Defines {
		keys[i] = segment.KeyOf(lset)
	}
	res.Unlisted = b.Stamped && sh.listing == batch.Unlisted
	earlier := sh.recall(keys, b.Defines)
	for i, lset := range b.Defines {
		slot, live := sh.live.find(keys[i])
		r := retiree{series: series{key: keys[i], newest: noSamples, oldest: math.MaxInt64}}
		if known := earlier[keys[i]]; known != nil {
			r = *known
		}
		// Replicas differ in what they still have of a series that is below the floor, and no read sees it.
		retained := r.newest != noSamples && r.newest >= sh.floor
		if (live && !labels.Equal(sh.live.labels(slot), lset)) || (!live && retained && !labels.Equal(r.lset, lset)) {
			res.Refs = append(res.Refs, collided)
			continue
		}
		if !live {
			r.lset = lset
			slot = sh.enliven(&r, b.Stamp.Salt)
		}
		s := sh.live.at(slot)
		s.idle, res.Refs = 0, append(res.Refs, batch.MakeRef(slot, s.gen))
	}
}

func (sh *Shard) enliven(r *retiree, salt uint32) (slot uint32) {
	delete(sh.limbo[r.key.Metric()], r.key)
	sh.births++
	r.gen, r.birth, r.returned = generation(sh.history.Last.Epoch, sh.sweeps+sh.culls, salt), sh.births, r.newest != noSamples
	slot = sh.live.add(r)
	if sh.nameless.index != nil {
		sh.nameless.index.Add(slot)
	}
	if r.returned {
		sh.earlier.note(r.key, r.newest)
	}
	return slot
}

// recall returns what earlier lives have left under the keys that are not live, with the labels that they had.
func (sh *Shard) recall(keys []segment.Key, lsets []labels.Labels) map[segment.Key]*retiree {
	found, filedSince := map[segment.Key]*retiree{}, map[string]int64{} // by metric: when the first of its lives ended
	for i, key := range keys {
		if _, live := sh.live.find(key); live || found[key] != nil {
			continue
		}
		if r := sh.limbo[key.Metric()][key]; r != nil {
			found[key] = r
			continue
		}
		span := sh.filedSpan(key)
		if span.MaxT == noSamples {
			continue
		}
		found[key] = &retiree{series{key: key, newest: span.MaxT, oldest: span.MinT}, lsets[i], 0}
		name := lsets[i].Get(segment.NameLabel)
		if since, seen := filedSince[name]; span.MaxT >= sh.floor && (!seen || span.MaxT < since) {
			filedSince[name] = span.MaxT
		}
	}
	// A catalog is not ordered by key, so it is read once for all the series of a metric.
	for name, since := range filedSince {
		for _, f := range sh.files {
			err := f.Identify(name, since, func(key segment.Key, newest int64) *labels.Labels {
				if r := found[key]; r != nil && r.newest == newest && sh.limbo[key.Metric()][key] == nil {
					return &r.lset
				}
				return nil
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
