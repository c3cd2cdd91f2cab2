package limit

import (
	"cmp"
	"context"
	"time"
)

// A series can arrive before the stale marker that has made room for it: senders put a scrape's markers last, and a backlog's requests
// overtake each other. A sender that is made to wait would never bring the former. So new series get in on probation if they fit
// without those whose next sample was due. A new target's need only fit beside those that surely go on, since it may have replaced
// any other. Failing that, a tenant with a backlog waits before anything is refused for good.

const (
	// overtakenFor outlasts the minute for which vmagent backs off, and crossedFor requests that are under way together.
	overtakenFor, crossedFor = 70 * time.Second, 2 * time.Second
	// A tenant counts as over its quota until nothing has been refused for staysOver.
	staysOver = 5 * time.Minute
	// A target and its replacement overlap for up to an interval, and the markers come two intervals late. overlapsFor outlasts that.
	overlapsFor = 3 * time.Minute
	// An excess seems to have ended if there is ample room, and nothing has been refused for calmFor.
	calmFor = 30 * time.Second
	// DelayedAge is more than senders wait to fill a request.
	DelayedAge = 10 * time.Second
)

// A wait for overtaken requests ends when the series that began it gets in.
type wait struct {
	series Key
	since  time.Time
	// ofBacklog says that some claim has shown a backlog that is large enough to explain its excess.
	ofBacklog bool
}

// noteRelief follows a fresh count. An excess that comes and goes is believed to have ended only once while its series are live.
func (l *ledger) noteRelief(c Claim) {
	hasCalmed := l.wasOverWithin(staysOver) && !l.wasOverWithin(calmFor)
	if c.At == 0 && hasCalmed && l.countedRoom(c.Quota) > c.Quota/8 && time.Since(l.relievedAt) > retiresWithin {
		l.relievedAt = time.Now()
	}
}

// mayBeInDoubt is false once the tenant's excess is known to last.
func (l *ledger) mayBeInDoubt(c Claim) bool {
	if !l.wasOverWithin(min(staysOver, time.Since(l.relievedAt.Add(-calmFor)))) {
		return true
	}
	return c.At == 0 && time.Since(l.overSince) < overlapsFor && !l.probation.hasEvictedWithin(staysOver)
}

// giveBenefitOfDoubt takes a claim for some of whose series a fresh count has no room. It returns false if they are over the quota.
func (l *ledger) giveBenefitOfDoubt(ctx context.Context, cluster Cluster, c Claim, refused []Key) (_ Verdict, isInDoubt bool) {
	later := Verdict{Refused: refused, ForNow: true}
	likely, basis, err := l.likelyToGoOn(ctx, cluster, c)
	if err != nil {
		return later, true
	}
	room := min(c.Quota-likely, livePerActive*c.Quota-l.counted.Live)
	excess := int64(len(refused))
	if excess+l.uncountedOf(c) > room {
		return later, l.awaitsOvertaken(c, refused)
	}
	if c.isOfBacklog() {
		room = min(room, l.residentRoom(c.Quota))
	}
	if c.Early || excess+int64(len(l.uncounted)) > room {
		return later, true
	}
	now := time.Now()
	for _, k := range refused {
		l.letIn(c, k, now)
	}
	l.probation.noteAdmitted(c, refused, basis)
	return Verdict{}, true
}

// likelyToGoOn returns how many series hold their places against a claim. The target of an evicted series is not new.
func (l *ledger) likelyToGoOn(ctx context.Context, cluster Cluster, c Claim) (int64, guess, error) {
	at := cmp.Or(c.At, c.Newest)
	audit, err := cluster.Audit(ctx, c.Tenant, at, nil, l.mayHaveBacklog())
	if err != nil || len(l.probation.evicted(c.Keys)) > 0 {
		return audit.Likely, ofEnds, err
	}
	settled := max(audit.Likely-l.probation.heardOnce(), audit.Proved)
	if len(c.Targets) == 0 {
		return settled, ofEnds, nil
	}
	likely, isNew, err := cluster.LikelyBeside(ctx, c.Tenant, at, c.Targets)
	if !isNew {
		return settled, ofEnds, err
	}
	return min(likely, audit.Likely), ofReplacement, err
}

// mayHaveBacklog may also be true of a few series that always lag, but only just after they have begun.
func (l *ledger) mayHaveBacklog() bool {
	return l.counted.Behind > 0 && time.Since(l.delayedAt) < overtakenFor
}

func (l *ledger) awaitsOvertaken(c Claim, refused []Key) bool {
	hasBacklog := c.At != 0 || l.counted.Behind >= int64(len(refused))
	if c.Computed || l.wasOverWithin(staysOver) || (!hasBacklog && !l.mayHaveBacklog()) {
		return false
	}
	if time.Since(l.wait.since) > staysOver {
		l.wait = wait{series: refused[0], since: time.Now()}
	}
	waited := time.Since(l.wait.since)
	if hasBacklog || c.Age-waited > DelayedAge { // The wait itself is no sign of a backlog.
		l.wait.ofBacklog = true
	}
	return waited < crossedFor || (l.wait.ofBacklog && waited < overtakenFor)
}
