package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/tenant"
)

// The repair of recording rules asks what has happened to a selector's series since a position. A cache needs only to know that
// it is out of date. A repair must tell the two causes apart, since it follows a write, and never a deletion.

// WrittenSince returns a time no later than any sample up to until that the selector's series have got after a position,
// or math.MaxInt64 if they have got none.
func (sh *Shard) WrittenSince(ms []*labels.Matcher, since cluster.Position, until int64) int64 {
	metric, isNamed := segment.MetricOf(ms)
	oldest, _ := sh.Oldest(metric, since)
	if oldest <= until && !isNamed {
		oldest = sh.oldestOfAllowed(ms, since)
	}
	if oldest <= until && isNamed {
		if late, others := sh.Late(nil, metric, ms, since); len(late) == 0 {
			oldest = max(oldest, others)
		}
	}
	if oldest > until {
		return math.MaxInt64
	}
	return oldest
}

// oldestOfAllowed is Oldest for the metrics whose names a selector allows.
func (sh *Shard) oldestOfAllowed(ms []*labels.Matcher, since cluster.Position) int64 {
	var oldest int64
	byName := map[string]int64{}
	sh.reading(func() {
		oldest = sh.live.writes.Oldest(0, false, since.Index) // of the metrics that have left memory
		for name, i := range sh.live.byName {
			if t := sh.live.writes.Oldest(i, true, since.Index); t < oldest {
				byName[name] = t
			}
		}
	})
	for name, t := range byName { // A regular expression may be slow, so it runs outside the lock.
		if t < oldest && cluster.AllowsMetric(ms, name) {
			oldest = t
		}
	}
	return oldest
}

// DeletedSince returns the ranges from which samples of a selector may have been removed after a position. If the log does not
// have that position, as after an accepted loss, that is all times.
func (sh *Shard) DeletedSince(ms []*labels.Matcher, since cluster.Position) (ranges []segment.Range) {
	var all shardfile.Deletions
	isHeld := since == cluster.Position{}
	sh.reading(func() {
		all = sh.deletions
		isHeld = isHeld || sh.history.Holds(since)
	})
	if !isHeld {
		return []segment.Range{{MinT: math.MinInt64, MaxT: math.MaxInt64}}
	}
	for _, d := range slices.Backward(all) {
		if d.Index <= since.Index {
			break
		}
		if d.Unseen || !mayHaveMetricOf(d.Metrics, ms) || !sh.recent.Load().mayHaveSelected(d.Index, ms) {
			continue
		}
		if d.Taken.Bytes == 0 {
			ranges = append(ranges, d.Range)
		}
		ranges = append(ranges, joinRanges(d.Taken.From(ms))...)
	}
	return ranges
}

// joinRanges returns the same times in order, with no overlaps.
func joinRanges(all []segment.Range) (joined []segment.Range) {
	all = slices.DeleteFunc(all, func(r segment.Range) bool { return r.MinT > r.MaxT })
	slices.SortFunc(all, func(a, b segment.Range) int { return cmp.Compare(a.MinT, b.MinT) })
	for _, r := range all {
		if last := len(joined) - 1; last >= 0 && r.MinT <= joined[last].MaxT {
			joined[last].MaxT = max(joined[last].MaxT, r.MaxT)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// A deletion's set of metrics also has a mark of each of their tenants, if it has anyTenantMark. No metric has such a name.
const anyTenantMark = "\xff"

func tenantMark(id tenant.ID) string { return anyTenantMark + "tenant " + string(id) }

func mayHaveMetricOf(deleted segment.MetricSet, ms []*labels.Matcher) bool {
	if metric, isNamed := segment.MetricOf(ms); isNamed {
		return deleted.MayHave(metric)
	}
	return !deleted.MayHave(anyTenantMark) || deleted.MayHave(tenantMark(tenant.OfSelector(ms)))
}

// narrowTaken cuts the ranges of r.Taken down to the samples that the files are about to lose. The caller holds compacting, and
// has completed sh.rewrite.
func (sh *Shard) narrowTaken(r *segment.Removal) error {
	var touched []*shardfile.File
	whole := segment.NoTimes()
	files, _, err := sh.view()
	if err != nil {
		return err
	}
	for _, f := range files {
		if sh.rewrite.files[f].seg != nil {
			touched = append(touched, f)
			whole = segment.Range{MinT: min(whole.MinT, f.MinT), MaxT: max(whole.MaxT, f.Newest())}
		}
	}
	clip := func(span segment.Range) segment.Range {
		return segment.Range{MinT: max(span.MinT, r.MinT), MaxT: min(span.MaxT, r.MaxT)}
	}
	if r.Taken.Rest != nil { // Looking each of those up would keep the shard waiting.
		r.Taken.Rest.Range = clip(whole)
	}
	for i, s := range r.Taken.Named {
		span := segment.NoTimes()
		for _, stream := range r.Variants(s.Key) {
			for _, f := range touched {
				if err := f.Span(stream, &span); err != nil {
					return f.Wrap(err)
				}
			}
		}
		r.Taken.Named[i].Range = clip(span)
	}
	return nil
}

// mayHaveSelected reports whether the deletion at an index may have had series in common with a selector. r may be nil.
func (r *recent) mayHaveSelected(index uint64, ms []*labels.Matcher) bool {
	if r == nil {
		return true
	}
	at := r.fence
	for _, d := range slices.Backward(r.deletions) {
		if at == index {
			return d.mayConcern(tenant.OfSelector(ms)) && d.mayOverlap(&batch.Deletion{Selectors: [][]*labels.Matcher{ms}})
		}
		at = d.before
	}
	return true
}

// ExpectsDeletion reports whether a deletion has been prepared here and not applied yet. Another replica may have applied it.
func (sh *Shard) ExpectsDeletion() bool {
	until := sh.deletionDue.Load()
	return until != nil && time.Now().Before(*until)
}
