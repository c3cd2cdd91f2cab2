package store

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
)

// OTLP's rules look beyond a point's own time, at files that may be remote. So that is part of an entry's evidence too.

// existenceOf returns the key whose presence in some evidence says that a series has samples.
func existenceOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo ^ 120} }

// filedApart returns the series to which a batch's processes were set apart long ago. It needs only stubs, and so never the bucket.
func (sh *Shard) filedApart(b *batch.Batch, before int64) []segment.Key {
	keys, floor := sh.forgottenProcesses(b, before)
	if len(keys) == 0 {
		return nil
	}
	files, _, _ := sh.view()
	return slices.DeleteFunc(keys, func(key segment.Key) bool {
		return !slices.ContainsFunc(files, func(f *file) bool {
			span := segment.NoTimes()
			return f.MinT < before && f.Span(key, &span) == nil && span.Overlaps(floor, before)
		})
	})
}

// forgottenProcesses returns the apartKey of each sample whose process began before some time, and is new to its series.
func (sh *Shard) forgottenProcesses(b *batch.Batch, before int64) (keys []segment.Key, floor int64) {
	if !b.HasClaims() {
		return nil, 0
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	note := func(ref batch.Ref, c *batch.Claim) {
		switch slot := ref.Slot(); {
		case ref.Provisional():
			keys = append(keys, apartKey(b.Defines[slot], c.Start))
		case sh.live.byRef(ref) == nil, sh.writers.has(slot) && sh.writers[slot].Knows(c):
		default:
			keys = append(keys, apartKey(sh.live.labels(slot), c.Start))
		}
	}
	var done batch.Run
	for _, run := range b.Runs {
		if c := run.Claim; c != nil && c.Mended && c.MaySetApart() && time.Unix(0, c.Start).UnixMilli() < before {
			for _, f := range b.Floats[done.Floats:run.Floats] {
				note(f.Ref, c)
			}
			for _, h := range b.Histograms[done.Histograms:run.Histograms] {
				note(h.Ref, c)
			}
		}
		done = run
	}
	return keys, sh.floor
}

// around returns the floats that e has of a series shortly before and after t. Either may be nil.
func (e *evidence) around(key segment.Key, t int64) (before, after *storedSample) {
	stored := e.series[key]
	near := func(i int) *storedSample {
		if i < 0 || i == len(stored) || stored[i].isHistogram || max(t-stored[i].t, stored[i].t-t) > minReach {
			return nil
		}
		return &stored[i]
	}
	from, _ := slices.BinarySearchFunc(stored, t, storedSample.compare)
	to, _ := slices.BinarySearchFunc(stored, t+1, storedSample.compare)
	return near(from - 1), near(to)
}
