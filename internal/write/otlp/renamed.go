package otlp

import (
	"time"

	"harborline.example/tidemark/internal/batch"
)

// lookback is for how long a query finds a series after its last sample.
const lookback = 5 * time.Minute

// mayBeUpgraded reports whether a query at t could still find what another version of the scope wrote before the start
// of this process, in Unix nanoseconds. A collector ends the series of a target that it scrapes by itself.
func (s *scope) mayBeUpgraded(start, t int64) bool {
	isYoung := start != 0 && time.UnixMilli(t).Sub(time.Unix(0, start)) < lookback
	return s.hasVersion && isYoung && s.Job != "" && s.traits&batch.Scraped == 0
}

// mendClaims lets the point refute the ends that have been guessed for its series while its process ran.
func (p *point) mendClaims() {
	p.claim.Mended, p.claim.Since = true, time.Unix(0, p.start).UnixMilli()
	p.bareClaim = batch.Claim{Mended: true, Since: p.claim.Since, Traits: p.claim.Traits & batch.Scraped}
}

// endRenamed asks for stale markers in the series that the request's series take the place of.
func (a *appender) endRenamed() error {
	for token, isNew := range a.req.Resolved() {
		it := &a.items[token]
		if it.point != nil && a.req.Mended() {
			it.point.mendClaims()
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
