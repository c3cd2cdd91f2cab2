package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// When the bids for new summaries (admit.go) do not all fit, they compete with the active summaries. Both are ranked by worth:
// the samples that they save queries from reading each second, for their share of the budget. An active summary's worth is
// multiplied by a margin, so that two shapes of about equal worth do not keep evicting each other. For example, a summary of
// worth 10 that is past its MinLife outranks a bid of 15, but not one of 25.

const (
	// A summary in use gives way to a shape that saves margin times as much for its cost, or youngMargin times during its minimum life.
	margin, youngMargin = 2, 8
	// overdraft is the share by which a limit may be passed for what is in use, or has only a minimum life in its way. So a few
	// small newcomers neither wait for a large summary nor evict it.
	overdraft = 1.0 / 32
)

// contender is an active summary or a bid, where there is not room for all.
type contender struct {
	summary *plan.Summary
	bid     *bid
	// resting says that nobody is asking for it now. Every resting contender ranks below every other.
	resting bool
	worth   float64
	borrows bool // it may use the overdraft
	claims  []claim
}

func byRank(a, b contender) int {
	switch {
	case a.resting == b.resting:
		return cmp.Compare(a.worth, b.worth)
	case a.resting:
		return -1
	}
	return 1
}

// contest queues evictions and marks bids as lost until everything fits. rm must have been charged for the bids.
//
// It first takes out contenders that claim an overdrawn resource, the least worthy first, until none is overdrawn. It then puts
// back, best first, all that fit after all. So nothing is evicted for a bid that loses anyway.
func (r *planRound) contest(rm *capacity, bids []*bid) {
	var out []contender
	evictions := 0
	for _, c := range r.contenders(rm, bids) {
		if rm.short == 0 {
			break
		}
		if s := c.summary; s != nil && evictions < maxEvictions {
			u := r.usage[s.ID]
			c.claims = rm.claims(s.Leaf, s.Window, &u.tally, u.cost())
		}
		if rm.eases(c.claims) {
			rm.charge(c.claims, -1)
			c.claims = slices.Clone(c.claims)
			out = append(out, c)
			if c.summary != nil {
				evictions++
			}
		}
	}
	for _, c := range slices.Backward(out) {
		slack := 0.0
		if c.borrows {
			slack = overdraft
		}
		switch res, refused := rm.refuser(c.claims, slack); {
		case !refused:
			rm.charge(c.claims, 1)
		case c.bid != nil:
			c.bid.lost = true
		case c.resting:
			idle := r.now.Sub(r.usage[c.summary.ID].used).Round(time.Second)
			r.queueEviction(c.summary, fmt.Sprintf("evicted: %s is full, and it has not been used for %s", rm.describe(res), idle))
		default:
			r.queueEviction(c.summary, fmt.Sprintf("evicted: %s is full, and it saves the least for its cost", rm.describe(res)))
		}
	}
}

func (r *planRound) queueEviction(s *plan.Summary, reason string) {
	r.backlog.evictions = append(r.backlog.evictions, eviction{s.ID, reason})
}

// contenders returns the bids, and the summaries whose eviction could make room, least worthy first.
//
// An unused summary is resting, and its worth falls the longer that lasts. If a shape lost its last summary for being unused, its
// bid is discounted by that idle time too. Otherwise two shapes that are used in turns would evict each other at every turn.
func (r *planRound) contenders(rm *capacity, bids []*bid) (all []contender) {
	tight, least := rm.tightMetrics(), math.Inf(1) // of the summaries in use, without margins
	for _, s := range r.plan.All() {
		if r.state(s) != plan.Active || s.Pinned || !tight(s.Leaf) {
			continue
		}
		u := r.usage[s.ID]
		c := contender{summary: s, resting: u.unused(r.now), worth: r.worth(u.savesPerSecond(r.now), u.cost())}
		c.borrows = !c.resting
		if c.borrows {
			least = min(least, c.worth)
		}
		switch {
		case c.resting:
			c.worth *= margin * u.gap.Seconds() / r.now.Sub(u.used).Seconds()
		case r.now.Sub(u.born) < MinLife && !r.overran(u):
			c.worth *= youngMargin
		default:
			c.worth *= margin
		}
		all = append(all, c)
	}
	for _, b := range bids {
		c := contender{bid: b, worth: b.worth, claims: b.claims}
		if b.idleFor > b.gap() && r.now.Sub(b.first) < timeoutAfter(b.removals) {
			c.worth *= b.gap().Seconds() / b.idleFor.Seconds()
			c.resting = c.worth <= margin*least
		}
		c.borrows = c.worth > margin*least
		all = append(all, c)
	}
	slices.SortStableFunc(all, byRank)
	r.shareFairly(all)
	return all
}

// share is the part of the scarcer budget of the whole cluster that a cost takes.
func (r *planRound) share(cost telemetry.Budget) float64 {
	return max(float64(cost.Bytes)/float64(max(r.budget.Bytes, 1)), float64(cost.Upkeep)/float64(max(r.budget.Upkeep, 1)))
}

// worth is the work saved each second per share of the budget. A place in the plan is itself a small share, which grows as the plan fills.
func (r *planRound) worth(savesPerSecond float64, cost telemetry.Budget) float64 {
	return savesPerSecond / max(r.share(cost), float64(len(r.plan.All())+1)/MaxSummaries/MaxSummaries)
}
