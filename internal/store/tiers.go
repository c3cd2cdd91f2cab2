package store

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
)

// closures holds, for each metric that the shard is closed to, the tier that it passes new series on to. It is
// replaced, never changed, and never loses an item.
type closures map[string]uint8

// NextTier returns the tier to which the shard passes a metric's new series, or 0 if it takes them.
func (sh *Shard) NextTier(metric string) uint8 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.closed[metric]
}

func (sh *Shard) defineAll(b *batch.Batch, res *batch.Result) {
	offers := b.Offers
	for i, lset := range b.Defines {
		ref, offered := batch.PassedOn, len(offers) > 0 && offers[0].Index == i
		if !offered || sh.takes(lset, offers[0]) {
			ref = sh.define(lset)
		}
		if res.Refs = append(res.Refs, ref); offered {
			offers = offers[1:]
		}
	}
}

// takes reports whether an offered series belongs here. The first new one past the quota closes the shard.
func (sh *Shard) takes(lset labels.Labels, o batch.Offer) bool {
	name := lset.Get(segment.NameLabel)
	open := sh.closed[name] == 0
	if i, ok := sh.live.byName[name]; open && (!ok || len(sh.live.metrics[i].Slots) < o.Quota) {
		return true
	}
	if sh.holds(segment.KeyOf(lset)) {
		return true
	}
	if open {
		closed := closures{name: o.Tier + 1}
		maps.Copy(closed, sh.closed)
		sh.closed = closed
	}
	return false
}

// holds reports whether a series is live or has a sample that is kept. Replicas differ in what they still have from
// before the floor, so that must not count.
func (sh *Shard) holds(key segment.Key) bool {
	if _, live := sh.live.find(key); live {
		return true
	}
	span := segment.Range{MinT: math.MaxInt64, MaxT: noSamples}
	if r := sh.limbo[key.Metric()][key]; r != nil {
		span.MaxT = r.newest
	}
	for _, f := range sh.files {
		if f.MinT <= sh.retiredUntil {
			if err := f.Span(key, &span); err != nil {
				sh.err = err
			}
		}
	}
	return span.MaxT != noSamples && span.MaxT >= sh.floor
}

func (c closures) append(dst []byte) []byte {
	if len(c) == 0 {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(c)))
	for _, name := range slices.Sorted(maps.Keys(c)) {
		dst = append(wire.AppendString(dst, name), c[name])
	}
	return dst
}

func readClosures(r *wire.Reader) closures {
	if r.Len() == 0 {
		return nil
	}
	c := closures{}
	for range r.Count() {
		name := r.String()
		c[name] = r.Byte()
	}
	return c
}
