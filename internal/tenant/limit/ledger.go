package limit

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

const (
	// inFlight is the longest that an admitted series takes to reach its shard.
	inFlight = 20 * time.Second
	// retiresWithin is how long a series that gets no samples can stay live.
	retiresWithin = 20 * time.Minute
	// A ledger counts again after maxCountAge, or once it has admitted maxUncounted series and minCountAge has passed.
	minCountAge, maxCountAge, maxUncounted = 5 * time.Second, 5 * time.Minute, 100_000
	// After a count the nodes rest for restPerCount times as long as it took, but at most for maxRest.
	restPerCount, maxRest = 4, 200 * time.Millisecond
	// A count fails after countTimeout. No claim then waits for another for retryAfter.
	countTimeout, retryAfter = 3 * time.Second, 2 * time.Second
)

// A ledger is the series of one tenant: counted and uncounted. Any resident series may be active again, or have been at another time.
// So a count that is old or of another time admits only what fits beside them all, and never refuses for good.
type ledger struct {
	turn chan struct{} // held by one claim

	term      uint64 // for which it counted
	counted   Count
	of        int64     // the time for which it counted, as in Claim.At
	countedAt time.Time // when that count began
	restUntil time.Time
	failedAt  time.Time
	uncounted map[Key]time.Time // when each was admitted
	// landed is the admitted series that a recent count has found. A claim may have looked for them just before they were live.
	landed map[Key]time.Time
	// backfilled is the admitted series of backfills, until they have retired.
	backfilled map[Key]time.Time

	delayedAt  time.Time // of the last claim that was older than DelayedAge
	overAt     time.Time // of the last refusal for good
	overSince  time.Time // of the first in a row of those
	relievedAt time.Time // when an excess last seemed to have ended
	wait       wait

	probation probation // needs no turn
}

// Judge admits what fits of a claim. It refuses the rest for good only by a count that began after the claim had arrived, which
// the claims that wait together share. term must change whenever another gateway may have been the home.
func (s *Series) Judge(ctx context.Context, c Claim, term uint64) Verdict {
	stored, _ := s.ledgers.LoadOrStore(c.Tenant, newLedger())
	l, keys := stored.(*ledger), c.Keys
	c.Keys = l.probation.pass(c)
	if len(c.Keys) < len(keys) {
		l.probation.startReview(ctx, s.Cluster, c)
	}
	var verdict Verdict
	if len(c.Keys) > 0 {
		judged := make(chan Verdict, 1)
		go func() { judged <- l.judge(ctx, s.Cluster, c, term) }() // A count outlasts its claim, since others wait for it.
		select {
		case verdict = <-judged:
		case <-ctx.Done():
			verdict = Verdict{Refused: c.Keys, ForNow: true}
		}
	}
	verdict.Watched = l.probation.watched(keys)
	return verdict
}

func newLedger() *ledger {
	return &ledger{
		turn:       make(chan struct{}, 1),
		uncounted:  map[Key]time.Time{},
		backfilled: map[Key]time.Time{},
		probation:  probation{series: map[Key]standing{}},
	}
}

func (l *ledger) judge(ctx context.Context, cluster Cluster, c Claim, term uint64) Verdict {
	arrived := time.Now()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return Verdict{Refused: c.Keys, ForNow: true}
	}
	if c.OfMarkers {
		return l.judgeMarkers(c.Keys)
	}
	if c.Age > DelayedAge {
		l.delayedAt = arrived
	}
	for _, k := range l.probation.evicted(c.Keys) {
		delete(l.uncounted, k)
		delete(l.landed, k)
	}
	fresh := l.countedAt.After(arrived) && l.suits(c)
	if l.isOutdated(term) || (!fresh && l.wouldRefuse(c)) {
		fresh = l.count(ctx, cluster, c, term)
	}
	if ctx.Err() != nil {
		return Verdict{Refused: c.Keys, ForNow: true}
	}
	if fresh {
		l.noteRelief(c)
	}
	refused := l.admit(c)
	basis := noGuess
	if c.isOfBacklog() {
		basis = ofEnds
	}
	l.probation.noteAdmitted(c, without(c.Keys, refused), basis)
	if len(refused) == 0 {
		return Verdict{}
	}
	if !c.New || c.Trial || !fresh || l.fitsWithoutOthers(c) {
		return Verdict{Refused: refused, ForNow: true}
	}
	if l.mayBeInDoubt(c) {
		if verdict, isInDoubt := l.giveBenefitOfDoubt(ctx, cluster, c, refused); isInDoubt {
			return verdict
		}
	}
	if !l.wasOverWithin(staysOver) {
		l.overSince = time.Now()
	}
	l.overAt = time.Now()
	return Verdict{Refused: refused}
}

// judgeMarkers refuses the stale markers of unknown series if the tenant has lost series lately. They are those series' ends,
// and each would take the place of a live series until it retires. Otherwise a marker may have overtaken its samples.
func (l *ledger) judgeMarkers(keys []Key) Verdict {
	if !l.wasOverWithin(staysOver) {
		return Verdict{}
	}
	return Verdict{Refused: l.unknown(keys)}
}

// suits reports whether the last count is of a claim's time. The claims of a backlog that has proved to be over the quota share
// any count of the past, or each of its requests would need one, and it might never catch up.
func (l *ledger) suits(c Claim) bool {
	return l.of == c.At || (c.At != 0 && l.of != 0 && l.wasOverWithin(minCountAge))
}

// unknown returns the keys that the ledger has not admitted lately.
func (l *ledger) unknown(keys []Key) []Key {
	return slices.DeleteFunc(slices.Clone(keys), l.has)
}

func (l *ledger) has(k Key) bool {
	_, isUncounted := l.uncounted[k]
	_, hasLanded := l.landed[k]
	return isUncounted || hasLanded
}

// countedRoom returns how many series fitted at the time of the last count.
func (l *ledger) countedRoom(quota int64) int64 {
	return min(quota-l.counted.Active, livePerActive*quota-l.counted.Live)
}

// residentRoom leaves out a backfill's series. They wait for no room, so they would keep a backlog out until they retire.
func (l *ledger) residentRoom(quota int64) int64 {
	return livePerActive*quota - max(l.counted.Resident-int64(len(l.backfilled)), 0)
}

// isOfBacklog is true of a sender's late series. A backlog brings them faster than their predecessors retire, so it may have to wait.
func (c Claim) isOfBacklog() bool { return c.At != 0 && !c.Computed }

func (l *ledger) room(c Claim) int64 {
	room := l.countedRoom(c.Quota)
	isCurrent := l.suits(c) && time.Since(l.countedAt) < minCountAge
	isBestKnown := l.failedAt.After(l.countedAt)
	switch {
	case !c.New || (!isCurrent && !isBestKnown):
		room = c.Quota - l.counted.Resident
	case c.isOfBacklog():
		room = min(room, l.residentRoom(c.Quota))
	}
	return room - int64(len(l.uncounted))
}

func (l *ledger) wouldRefuse(c Claim) bool {
	return c.New && int64(len(l.unknown(c.Keys))) > l.room(c)
}

func (l *ledger) uncountedOf(c Claim) (own int64) {
	for k := range SetOf(c.Keys) {
		if _, isUncounted := l.uncounted[k]; isUncounted {
			own++
		}
	}
	return own
}

// fitsWithoutOthers reports whether more of a claim would fit but for other claims' series, which may never arrive.
func (l *ledger) fitsWithoutOthers(c Claim) bool {
	room := l.countedRoom(c.Quota)
	if c.isOfBacklog() && l.wasOverWithin(time.Minute) { // Its other senders would take each place that comes free.
		room = min(room, l.residentRoom(c.Quota))
	}
	return l.uncountedOf(c) < room
}

func (l *ledger) wasOverWithin(d time.Duration) bool {
	return time.Since(l.overAt) < d || l.probation.hasEvictedWithin(d)
}

func (l *ledger) isOutdated(term uint64) bool {
	age := time.Since(l.countedAt)
	return l.term != term || age > maxCountAge || (len(l.uncounted) > maxUncounted && age > minCountAge)
}

// count reports whether it has succeeded.
func (l *ledger) count(ctx context.Context, cluster Cluster, c Claim, term uint64) bool {
	if time.Since(l.failedAt) < retryAfter {
		return false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), countTimeout)
	defer cancel()
	if rest := time.Until(l.restUntil); rest > 0 {
		pulse.Sleep(ctx, rest)
	}
	began := time.Now()
	counted, live, err := cluster.Count(ctx, c.Tenant, c.At, slices.Collect(maps.Keys(l.uncounted)))
	if err != nil {
		l.failedAt = time.Now()
		return false
	}
	l.term = term
	l.counted = counted
	l.of = c.At
	l.countedAt = began
	l.restUntil = time.Now().Add(min(restPerCount*time.Since(began), maxRest))
	l.settle(SetOf(live))
	return true
}

// settle takes out of uncounted the series that the last count has found, and those that can no longer arrive.
func (l *ledger) settle(isLive map[Key]bool) {
	uncounted, landed := map[Key]time.Time{}, map[Key]time.Time{}
	for k, at := range l.landed {
		if l.countedAt.Sub(at) < inFlight {
			landed[k] = at
		}
	}
	for k, at := range l.uncounted {
		switch {
		case l.countedAt.Sub(at) >= inFlight:
		case isLive[k]:
			landed[k] = at
		default:
			uncounted[k] = at
		}
	}
	l.uncounted = uncounted
	l.landed = landed
	maps.DeleteFunc(l.backfilled, func(_ Key, at time.Time) bool { return l.countedAt.Sub(at) > retiresWithin })
}

func (l *ledger) admit(c Claim) (refused []Key) {
	keys := l.unknown(c.Keys)
	// The last eighth is only for series that are known to be new, so that a tenant near its quota needs few counts.
	if !c.New && int64(len(keys)) > l.room(c)-c.Quota/8 {
		return keys
	}
	if !c.New && !c.Computed && c.Age > farBehind { // Others may take their room, so the new ones need a probation.
		return keys
	}
	now := time.Now()
	for _, k := range keys {
		if l.has(k) || l.room(c) > 0 {
			l.letIn(c, k, now)
		} else {
			refused = append(refused, k)
		}
	}
	return refused
}

func (l *ledger) letIn(c Claim, k Key, now time.Time) {
	l.uncounted[k] = now
	if c.Computed && c.Age > farBehind {
		l.backfilled[k] = now
	}
	if k == l.wait.series {
		l.wait = wait{}
	}
}
