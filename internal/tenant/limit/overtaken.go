package limit

import (
	"context"
	"time"
)

// A backlog's requests overtake each other, so a series can arrive before the stale marker that has made room for it.
// A tenant that reaches its quota during a backlog therefore waits before anything is refused for good.

const (
	// overtakenFor outlasts the minute for which vmagent backs off, and crossedFor requests that are under way together.
	overtakenFor, crossedFor = 70 * time.Second, 2 * time.Second
	// A tenant counts as over its quota, and does not wait, until nothing has been refused for staysOver.
	staysOver = 5 * time.Minute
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

// awaitsOvertaken takes a claim that has found no room for some series.
func (l *ledger) awaitsOvertaken(ctx context.Context, cluster Cluster, c Claim, refused []Key) bool {
	excess := int64(len(refused))
	hasBacklog := c.At != 0 || l.counted.Behind >= excess
	mayHaveBacklog := l.counted.Behind > 0 && time.Since(l.delayedAt) < overtakenFor
	if c.Computed || l.wasOverWithin(staysOver) || (!hasBacklog && !mayHaveBacklog) {
		return false
	}
	if time.Since(l.wait.since) > staysOver {
		l.wait = wait{series: refused[0], since: time.Now()}
	}
	waited := time.Since(l.wait.since)
	if hasBacklog || c.Age-waited > DelayedAge { // The wait itself is no sign of a backlog.
		l.wait.ofBacklog = true
	}
	switch {
	case waited >= overtakenFor:
		return false
	case l.wait.ofBacklog, waited < crossedFor:
		return true
	}
	// The late series may be a few that always lag. This sender is on time, so it waits only if enough others are overdue.
	audit, err := cluster.Audit(ctx, c.Tenant, c.Newest, nil)
	return err != nil || audit.Likely+excess <= c.Quota
}
