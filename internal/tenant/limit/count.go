package limit

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/tenant"
)

// This file decides when a ledger counts its tenant's series, and takes the result.

const (
	// A tenant that was above its quota, with the series admitted since, is counted every watchEvery, or at the pace that keeps counting to one part in watchPart.
	watchEvery, watchPart = 5 * time.Second, 10
	// Any other is counted after maxCountAge, or once it has been granted maxUncounted series.
	maxCountAge, maxUncounted = time.Minute, 100_000
	// After a count the nodes rest for restPerCount times as long as it took, but at most for maxRest.
	restPerCount, maxRest = 4, 200 * time.Millisecond
	// A count fails after countTimeout. No claim then waits for another for retryAfter.
	countTimeout, retryAfter = 3 * time.Second, 2 * time.Second
	// A ledger that has not counted for reloadAfter takes the saved Standing, since another gateway may have been the home.
	reloadAfter = 2 * maxCountAge
)

// Watch counts a tenant's series if that is due. Its home calls it every second, to see when the tenant passes its quota and returns.
func (s *Series) Watch(ctx context.Context, id tenant.ID, quota Quota, term uint64) {
	l := s.ledgerOf(id)
	quota = Quota{Series: quota.Series, SeriesPerMetric: quota.SeriesPerMetric}
	if l.isDue(quota, term) {
		l.awaitCount(ctx, quota, term)
	}
}

// canTrustCountLocked reports whether the last count may admit a claim's series. Series that have ended can come back unasked,
// so an old count serves only while the claim fits beside them all. While counts fail, the last one is the best there is.
func (l *ledger) canTrustCountLocked(h *hearing) bool {
	age := time.Since(l.countedAt)
	switch {
	case l.term != h.term || l.quota != h.quota():
		return false
	case l.hasJustFailedLocked():
		return true
	case h.New && !h.isLate && l.competesWithEndedLocked(h.Claim):
		return !l.countedAt.Before(h.arrived)
	case age < 2*l.paceLocked():
		return true
	}
	return age < 2*maxCountAge && h.PerMetric == 0 && l.room.live+int64(len(h.Keys)) <= l.room.Quota
}

// competesWithEndedLocked reports whether a claim fits in the headroom only if series that have ended stay away. Its own request
// may bring them back, so it takes a count from after the rest of that is stored. Rules' results wait for no such count.
func (l *ledger) competesWithEndedLocked(c Claim) bool {
	hasEnded := l.room.live > l.room.total
	return hasEnded && !c.Computed && l.room.live+int64(len(c.Keys)) > l.room.bound()
}

func (l *ledger) hasJustFailedLocked() bool {
	return l.failedAt.After(l.countedAt) && time.Since(l.failedAt) < retryAfter
}

func (l *ledger) paceLocked() time.Duration { return max(watchEvery, watchPart*l.took) }

func (l *ledger) isDue(quota Quota, term uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	age := time.Since(l.countedAt)
	switch {
	case l.term != term || l.quota != quota:
		return true
	case time.Since(l.failedAt) < watchEvery, age < l.paceLocked():
		return false
	}
	mayBeAbove := l.room.total+l.late.inFlight > l.room.Quota || !l.room.RefusedAt.IsZero()
	return mayBeAbove || len(l.uncounted) > maxUncounted || age > maxCountAge
}

// awaitCount waits for the count that is under way, or else for a new one. It returns false if ctx ends first.
func (l *ledger) awaitCount(ctx context.Context, quota Quota, term uint64) bool {
	l.mu.Lock()
	if l.counting == nil {
		l.counting = make(chan struct{})
		rest := l.took + min(restPerCount*l.took, maxRest) - time.Since(l.countedAt)
		go l.count(context.WithoutCancel(ctx), rest, quota, term) // It outlasts its claim, since others wait for it.
	}
	done := l.counting
	l.mu.Unlock()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *ledger) count(ctx context.Context, rest time.Duration, quota Quota, term uint64) {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	if rest > 0 {
		pulse.Sleep(ctx, rest)
	}
	l.mu.Lock()
	began := time.Now()
	asked := slices.Collect(maps.Keys(l.uncounted))
	l.mu.Unlock()

	count, live, err := l.cluster.Count(ctx, l.tenant, asked)

	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.counting)
	l.counting = nil
	l.maybeReloadLocked()
	if term != l.term {
		l.takeLaterStartLocked()
	}
	l.term = term
	l.quota = quota
	if err != nil {
		l.failedAt = time.Now()
		l.room.goOnWithoutCount(quota, l.cluster.Now())
		return
	}
	followsFailure := l.failedAt.After(l.countedAt) && !l.countedAt.IsZero()
	l.countedAt = began
	l.took = time.Since(began)
	t := l.settleLocked(count, live)
	l.doubtful = int64(len(l.uncounted)) - l.late.inFlight
	if followsFailure && !l.room.isOverdue { // A target may have gone and come back meanwhile.
		t.least = 0
	}
	l.room.observe(t, quota, l.cluster.Now())
	l.askToSaveLocked()
}

// settleLocked takes out of uncounted the series that a count has found, and those that can no longer arrive. It adds the rest to the count.
func (l *ledger) settleLocked(count Count, live []Key) tally {
	// The tenant had the fewest series if all that ended did so before any of the admitted ones began.
	t := tally{sizes: count.Sizes, live: count.Live, least: sumOf(count.Sizes) - int64(len(live))}
	l.late.observe(count)
	landed, uncounted := map[Key]time.Time{}, map[Key]admission{}
	for key, at := range l.landed {
		if l.countedAt.Sub(at) < inFlight {
			landed[key] = at
		}
	}
	isLive := SetOf(live)
	for key, a := range l.uncounted {
		switch {
		case l.countedAt.Sub(a.at) >= inFlight:
		case isLive[key]:
			landed[key] = a.at
		case a.isLate:
			uncounted[key] = a
			l.late.add(a.metric)
		default:
			uncounted[key] = a
			t.sizes[a.metric]++
			t.live++
		}
	}
	l.uncounted = uncounted
	l.landed = landed
	return t
}

func (l *ledger) maybeReloadLocked() {
	if time.Since(l.countedAt) < reloadAfter || time.Since(l.failedAt) < reloadAfter {
		return
	}
	saved := l.cluster.Saved(l.tenant)
	saved.Quota = cmp.Or(saved.Quota, l.room.Quota)
	l.room.Standing = saved
}

// takeLaterStartLocked follows a change of term. Another home may have seen the tenant within its quota while this one was away.
func (l *ledger) takeLaterStartLocked() {
	if l.room.AboveSince.IsZero() {
		return
	}
	since := l.cluster.Saved(l.tenant).AboveSince
	if since.IsZero() || since.After(l.room.AboveSince) {
		l.room.AboveSince = since
	}
}
