package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// overdrawn is the share of the planner's budget at which the nodes are sure to be dropping summaries themselves.
const overdrawn = 1.1

// tenant is an active summary that is not pinned.
type tenant struct {
	*plan.Summary
	cost  telemetry.Budget
	worth float64
	idle  time.Duration
}

// tenants has each one in open or in young, least useful first. Some are in unused as well, longest idle first.
type tenants struct {
	unused []tenant
	open   []tenant // they have had their minimum life, or have forfeited it by their cost
	young  []tenant
}

func (r *round) tenants() *tenants {
	all := &tenants{}
	for _, s := range r.plan.All() {
		if r.state(s) != plan.Active || s.Pinned {
			continue
		}
		u := r.usage[s.ID]
		t := tenant{s, u.cost(), r.worth(u.saved.at(r.now), u.cost()), r.now.Sub(u.used)}
		if u.unused(r.now) {
			all.unused = append(all.unused, t)
		}
		if r.now.Sub(u.born) >= MinLife || r.overran(u) {
			all.open = append(all.open, t)
		} else {
			all.young = append(all.young, t)
		}
	}
	slices.SortStableFunc(all.unused, func(a, b tenant) int { return cmp.Compare(b.idle, a.idle) })
	slices.SortStableFunc(all.open, byWorth)
	slices.SortStableFunc(all.young, byWorth)
	return all
}

func (r *round) mostReported() bool {
	return 10*len(r.accounts) >= 9*r.fleet.Map.CountLive(cluster.Node)
}

func byWorth(a, b tenant) int { return cmp.Compare(a.worth, b.worth) }

// repay evicts until the plan fits again, if estimates were too low or data has grown. No minimum life counts then,
// since the nodes would otherwise choose for themselves. What goes is remembered at its real cost, so it does not come back.
func (r *round) repay(tenants func() *tenants) {
	if r.share(r.used) <= overdrawn || !r.mostReported() { // or the budget only looks small
		return
	}
	all := tenants()
	rest := slices.Concat(all.open, all.young)
	slices.SortStableFunc(rest, byWorth)
	for _, t := range slices.Concat(all.unused, rest) {
		if r.share(r.used) > 1 && !r.spent() && r.state(t.Summary) == plan.Active {
			r.evict(t.Summary, "the budget is overdrawn, and it saves the least for its cost")
		}
	}
}

// relieve evicts unused summaries while nodes lack the room for some that are in use. Nodes fill unevenly, so that can
// happen within the budget. What it frees is not given to others in this round.
func (r *round) relieve(tenants func() *tenants) {
	if r.refused == (telemetry.Budget{}) {
		return
	}
	owed := r.refused.Plus(r.refused)
	for _, t := range tenants().unused {
		if owed.Bytes > 0 && !r.spent() && r.state(t.Summary) == plan.Active {
			r.evict(t.Summary, "evicted: it is not in use, and a node has no room for one that is")
			r.charge(t.cost, 1)
			owed = owed.Minus(t.cost)
		}
	}
}

// makeRoom reports whether b fits, and evicts what it must for that: first what is unused, and then what b beats by the margin.
//
// A shape whose summary went for being unused displaces only those that have been idle for longer than it was. Otherwise
// two that take turns would displace each other at every turn.
func (r *round) makeRoom(b bid, tenants func() *tenants) bool {
	if r.fits(b.cost) && r.size < MaxSummaries {
		return true
	}
	all := tenants()
	var (
		victims []tenant
		need    = b.cost
		enough  = func() bool { return r.fits(need) && (len(victims) > 0 || r.size < MaxSummaries) }
		taken   = map[plan.ID]bool{}
	)
	take := func(list *[]tenant, yields func(tenant) bool) {
		for len(*list) > 0 && r.state((*list)[0].Summary) != plan.Active {
			*list = (*list)[1:]
		}
		for _, t := range *list {
			if enough() || !yields(t) {
				return
			}
			if r.state(t.Summary) == plan.Active && !taken[t.ID] {
				victims, need, taken[t.ID] = append(victims, t), need.Minus(t.cost), true
			}
		}
	}
	take(&all.unused, func(t tenant) bool { return t.idle > b.away })
	unused, limit := len(victims), r.limit(b)
	if take(&all.open, func(t tenant) bool { return t.worth < limit }); !enough() {
		return false
	}
	for i, t := range victims {
		if r.spent() {
			return false // The next round goes on.
		}
		reason := "evicted: the budget is full, and " + b.leaf.String() + " saves more for its cost"
		if i < unused {
			reason = fmt.Sprintf("evicted: the budget is full, and it has not been used for %s", t.idle.Round(time.Second))
		}
		r.evict(t.Summary, reason)
	}
	return true
}
