package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/claims"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/suspect"
)

// This file connects package claims to a shard.

// Suspects appends what a selector may match, between two times, of the series that seemed to have a second writer.
func (sh *Shard) Suspects(dst []suspect.Finding, selector []*labels.Matcher, mint, maxt int64) []suspect.Finding {
	if !sh.headline().hasSuspects {
		return dst
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.suspects.Find(dst, selector, max(mint, sh.floor), maxt)
}

// Doubts returns the times of the batch.Doubt claims that make a series as suspect within [mint, maxt] as it is here.
// A backup has them, and a restore sends them back.
func (sh *Shard) Doubts(lset labels.Labels, mint, maxt int64) []int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.suspects.Times(lset, mint, maxt)
}

// seekForClaims adds to old what the claims of a batch need to know of the times before some time. It returns the series to which
// the batch's processes were set apart long ago. That needs only stubs, and so never the bucket.
func (sh *Shard) seekForClaims(b *batch.Batch, before int64, old evidence.Request) (apart []segment.Key) {
	var floor int64
	sh.reading(func() {
		claims.SeekGuesses(slotView{sh}, b, before, old)
		apart = sh.writers.Forgotten(slotView{sh}, b, before)
		floor = sh.floor
	})
	if len(apart) == 0 {
		return nil
	}
	files, _, _ := sh.view()
	return slices.DeleteFunc(apart, func(key segment.Key) bool {
		return !slices.ContainsFunc(files, func(f *shardfile.File) bool {
			span := segment.NoTimes()
			return f.MinT < before && f.Span(key, &span) == nil && span.Overlaps(floor, before)
		})
	})
}

// The rest is the part of claims.Shard that no other package needs.

func (v slotView) LatestFirst(metric string, ms []*labels.Matcher) []uint32 {
	i, isLive := v.sh.live.byName[metric]
	if !isLive {
		return nil
	}
	return v.sh.selectLatestFirst(v.sh.live.metrics[i], ms)
}

func (v *entryView) Describe(ref batch.Ref, dst *claims.Series) bool {
	s := v.sh.live.byRef(ref)
	if s == nil {
		return false
	}
	dst.Key = v.sh.live.keyAt(ref.Slot())
	dst.Newest = s.newest
	dst.HasStreams = s.is(replicated)
	dst.HasFormerOwner = !v.sh.legacy.IsEmpty() && v.sh.legacy.HasOwner(ref.Slot())
	return true
}

func (v *entryView) Has(slot uint32, t int64, f float64, h *histogram.FloatHistogram) bool {
	if t >= v.sh.horizon.Time {
		return v.HasLocal(slot, t, f, h)
	}
	normal, ok := normalOrNil(h)
	if !ok || v.sh.err != nil {
		return false
	}
	if cause, settled := checkOld(&v.stored.evidence, v.Key(slot), t, f, normal); settled {
		return cause == 0
	}
	return v.HasLocal(slot, t, f, h)
}

func (v *entryView) PutMarker(ref batch.Ref, t int64) {
	v.sh.put(ref, t, math.Float64frombits(value.StaleNaN), nil, v.stored)
	v.sh.mover.NoteSample(ref, t)
}

func (v *entryView) AgreedFrom(slot uint32) int64 { return v.sh.agreedFrom(v.sh.live.at(slot)) }
func (v *entryView) Suspect(slot uint32, t int64) { v.sh.suspects.Add(v.Labels(slot), t) }
func (v *entryView) DropFormerOwner(slot uint32)  { v.sh.legacy.DropOwner(slot) }

func (v *entryView) FormerOwner(slot uint32) (start int64, hasRivals, found bool) {
	return v.sh.legacy.Owner(slot)
}

func (v *entryView) NoteSource(ref batch.Ref, t int64, source float64) batch.Cause {
	return v.legacy.NoteSource(ref, t, source)
}
