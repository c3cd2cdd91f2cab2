package gather

import (
	"errors"
	"slices"
	"time"

	"harborline.example/tidemark/internal/sched"
)

// This file decides when a round stops waiting for a call. A call that is marked overdue releases its shards, and dispatch
// then sends a hedge: the same read to another replica. The first valid reply counts. Hedges are paid for from a credit that
// ordinary frames earn (see hedgeCost), so they cannot double the load of a cluster that is already slow.

// watch marks calls overdue, so that dispatch asks other replicas too, and ends a pause between attempts.
func (r *readRound) watch(now time.Duration) {
	if r.retryAt != 0 && now >= r.retryAt {
		r.retryAt = 0
		for _, j := range r.jobs {
			j.forget()
		}
	}
	for _, c := range r.flying {
		age := now - c.sent
		if age >= max(firstProbe, r.g.late.get()) {
			r.g.suspect(c.peer, now-min(age/2, goneSilence/4), now)
		}
		if cause := r.whyOverdue(c, age, now); cause != "" {
			r.g.hedges.WithLabelValues(cause).Inc()
			for _, it := range c.items {
				it.missAll(c, outcome{pending: true})
			}
			c.overdue = true
			r.hedged = true
		}
		if !c.hung && c.offer.Load() == nil && age >= r.hungLimit() {
			r.abandonIfHung(c, now)
		}
	}
}

func (r *readRound) hungLimit() time.Duration {
	return hungAfter*time.Duration(min(len(r.flying), mostHungWaits)) + 8*r.g.summaryTime.get() + 2*r.slowestSummary
}

var errHung = errors.New("the node does not finish the read")

// abandonIfHung stops waiting for a call that has only summary reads left, even if its node answers probes. Overload must
// not send reads to the exact path, which costs more. So hungLimit rises when all nodes are slow, and a node that reports a
// backlog is waited for.
func (r *readRound) abandonIfHung(c *call, now time.Duration) {
	if c.peer.delay(r.class, time.Hour, now) > sched.Calm {
		return
	}
	if slices.ContainsFunc(c.items, func(it item) bool { return !it.job.summary && it.job.left > 0 }) {
		return
	}
	for _, it := range c.items {
		it.missAll(c, outcome{err: errHung})
	}
	c.overdue = true
	c.hung = true
	c.peer.avoid(now)
	r.g.summaryTime.add(goneSilence)
}

// whyOverdue returns "silent" or "slow" if c should be hedged now, and otherwise "". It pays for the hedge, which is free
// only if the node is gone.
func (r *readRound) whyOverdue(c *call, age, now time.Duration) string {
	// A wide read can keep every core of its node busy, probes included, and is costly to repeat.
	if c.overdue || (c.wide() && age < 4*minSilence) {
		return ""
	}
	straggles := len(r.flying) <= max(fewCalls, r.sent/4)
	switch s := r.g.standing(c.peer, now); {
	case s == gone:
		return "silent"
	case s == overdue && (!c.wide() || (straggles && age >= 2*r.slowest)) && r.g.hedgeCredit.Load() > -maxHedgeCredit:
		r.spend(c, hedgeCost/2)
		return "silent"
	}
	if c.offer.Load() != nil { // It waits for this gateway's link, where a second reply would wait too.
		return ""
	}
	limit := 250*time.Millisecond + 4*r.slowest
	switch {
	case c.small && !r.costly(c):
		limit = r.lateLimit()
	case !r.g.Calm(): // The other replica is likely to be as busy, and both would do the work.
		limit *= 8
	}
	if age < limit || !straggles || (c.wide() && r.slowest == 0) || r.g.hedgeCredit.Load() < hedgeCost {
		return ""
	}
	r.spend(c, hedgeCost)
	if c.small {
		r.g.late.note(true)
	}
	return "slow"
}

func (r *readRound) spend(c *call, cost int64) {
	c.cost = cost
	r.g.hedgeCredit.Add(-cost)
}

// costly reports whether a call reads many members of a summary. The other replica stands by, and would first have to catch up.
func (r *readRound) costly(c *call) bool {
	return r.mostWork >= minUsual && slices.ContainsFunc(c.items, func(it item) bool { return it.job.sticky })
}

// lateLimit returns the age at which a small call is late, given what this query and its other calls have taken.
func (r *readRound) lateLimit() time.Duration {
	return r.g.late.get() + 2*max(r.g.usual.of(r.seed), r.mostWork)
}

// briefStall is how much later than its hedge a reply may come from a node that is well.
const briefStall = 100 * time.Millisecond

// dropNeedless ends the calls whose shards other calls have answered, so that two replicas do not both finish a scan. It
// keeps a call whose reply has been offered, since that node has already done the work.
func (r *readRound) dropNeedless() {
	r.flying = slices.DeleteFunc(r.flying, func(c *call) bool {
		needed := slices.ContainsFunc(c.items, func(it item) bool {
			return it.job.left > 0 && slices.ContainsFunc(it.shards, func(i int) bool { return it.job.state[i] != answered })
		})
		c.dropped = !needed && c.offer.Load() == nil
		if c.dropped {
			r.noteLoser(c)
			c.end()
		}
		return c.dropped
	})
}

// noteLoser records that a hedge overtook c. If that makes the gateway avoid c's node, and c is small, the call runs on for
// briefStall. A reply within that time ends the avoidance.
func (r *readRound) noteLoser(c *call) {
	if !c.overdue {
		return
	}
	now := r.g.now()
	if r.g.standing(c.peer, now) >= overdue { // A node that answers nothing does no work either, so the hedge has added no load.
		r.g.hedgeCredit.Add(c.cost)
	}
	r.g.suspect(c.peer, c.sent, now)
	if c.peer.lose(c.sent, now) && c.small && !c.hung {
		c.pardons.Store(true)
		time.AfterFunc(briefStall, c.cancel)
		c.cancel = func() {}
	}
}
