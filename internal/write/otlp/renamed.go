package otlp

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidemark/internal/batch"
)

// lookback is for how long a query finds a series after its last sample.
const lookback = 5 * time.Minute

// mayHaveOtherVersions is false for a scraped target, whose series a collector ends by itself.
func (s *scope) mayHaveOtherVersions() bool {
	return s.hasVersion && s.Job != "" && s.traits&batch.Scraped == 0
}

// mayBeUpgraded reports whether a query at t could still find what another version of the scope wrote before the start
// of this process, in Unix nanoseconds.
func (s *scope) mayBeUpgraded(start, t int64) bool {
	isYoung := start != 0 && time.UnixMilli(t).Sub(time.Unix(0, start)) < lookback
	return isYoung && s.mayHaveOtherVersions()
}

// mendClaims lets the point refute the ends that have been guessed for its series while its process ran. A series that an
// upgrade or a change of the promoted attributes has renamed keeps those from before that: they are where the former series takes over.
func (p *point) mendClaims(upgraded, renamed int64) {
	since := time.Unix(0, p.start).UnixMilli()
	if len(p.labels) > 0 && upgraded < p.t {
		renamed = max(renamed, upgraded)
	}
	if since != 0 || p.t < renamed+lookback.Milliseconds() {
		since = max(since, renamed)
	}
	p.claim.Mended, p.claim.Since = true, since
	p.bareClaim = batch.Claim{Mended: true, Since: since, Traits: p.claim.Traits & batch.Scraped}
}

// endRenamed asks for stale markers in the series that the request's series take the place of.
func (a *appender) endRenamed(o overlaps) error {
	overlapping := o.among(a)
	for token, isNew := range a.req.Resolved() {
		it := &a.items[token]
		p := it.point
		if p != nil {
			p.mendClaims(a.req.Upgraded(), a.refutesFrom(p))
			a.endUnpromoted(it)
			a.askAboutSuccessors(token)
		}
		if a.req.MayFollowRelease(it.t, isNew) {
			a.endFormer(token)
		}
		if p == nil || !p.mayHaveOtherVersions() {
			continue
		}
		// With no count, a series is not new to the gateway after a rollback.
		mayBeRolledBack := p.countStart == 0 && p.mayBeUpgraded(p.start, it.t)
		if isNew || overlapping[p.number] || mayBeRolledBack {
			a.req.EndOtherVersions(token, a.labeller.of(it), p.start, it.t)
		}
	}
	return a.req.ReserveEnds()
}

// overlaps is the senders that write a series under two versions of a scope, each with the last time at which it did. Their
// requests go on asking for the other version's end, so that it comes whenever that one's process stops.
type overlaps struct {
	last *lru.Cache[tenantSender, int64]
}

func newOverlaps() overlaps {
	const maxSenders = 1 << 15
	last, _ := lru.New[tenantSender, int64](maxSenders) // fails only for a size below 1
	return overlaps{last}
}

// among reports which of a request's senders overlap, by number.
func (o overlaps) among(a *appender) []bool {
	overlapping := make([]bool, len(a.senders))
	for sender, number := range a.senders {
		overlapping[number] = o.last.Contains(tenantSender{a.req.Scope(), printable(sender)})
	}
	return overlapping
}

// learn follows a request's Commit. A request may lack the series that overlap, so a sender is forgotten only after a while.
func (o overlaps) learn(a *appender) {
	newest, found := make([]int64, len(a.senders)), make([]bool, len(a.senders))
	for i := range a.items {
		it := &a.items[i]
		newest[it.resource.number] = max(newest[it.resource.number], it.t)
	}
	for _, token := range a.req.Findings().Beside {
		found[a.items[token].resource.number] = true
	}
	for sender, number := range a.senders {
		key := tenantSender{a.req.Scope(), printable(sender)}
		last, known := o.last.Peek(key)
		if found[number] {
			o.last.Add(key, max(last, newest[number]))
		} else if known && newest[number] > last+lookback.Milliseconds() {
			o.last.Remove(key)
		}
	}
}
