package otlp

import (
	"time"

	"harborline.example/tidemark/internal/batch"
)

// A series gets new labels when its library is upgraded (otel_scope_version changes), or when Tidemark is upgraded from a release
// that named it differently (former.go). Nobody sends a stale marker for the old series, so for five minutes sum() would count
// both. This file asks the shards to end the old series.

// lookback is for how long a query finds a series after its last sample.
const lookback = 5 * time.Minute

// mayBeUpgraded reports whether a query at t could still find samples that another version of the scope wrote before this process
// started. start is in Unix nanoseconds, and t in milliseconds. Scraped targets are left out, because their collector sends stale
// markers.
func (s *scope) mayBeUpgraded(start, t int64) bool {
	isYoung := start != 0 && time.UnixMilli(t).Sub(time.Unix(0, start)) < lookback
	return s.hasVersion && isYoung && s.Job != "" && s.traits&batch.Scraped == 0
}

// endRenamed asks for stale markers in the series that the request's series take the place of.
func (a *appender) endRenamed() error {
	for token, isNew := range a.req.Resolved() {
		it := &a.items[token]
		if it.isDelta() { // It adds to what another series has, and replaces none.
			continue
		}
		if a.req.MayFollowRelease(it.t, isNew) {
			a.endFormer(it)
		}
		if p := it.point; isNew && p != nil && p.mayBeUpgraded(p.start, it.t) {
			a.req.EndOtherVersions(it.lset, p.start, it.t)
		}
	}
	return a.req.ReserveEnds()
}
