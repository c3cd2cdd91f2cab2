package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// bid is a ripe shape that no active summary stands for.
type bid struct {
	*want
	window   plan.Window
	cost     telemetry.Budget
	saved    float64
	removals int
	urgency  float64       // its worth for each second in which it has been asked for, so that a newcomer is not behind for being new
	guess    int64         // the bytes of its cost before any correction
	away     time.Duration // for which it was not asked, if its last summary went for that
}

// admit gives every shape that keeps missing a summary, and the most useful ones first if there is not room for all.
func (r *round) admit() {
	// Until the nodes have reported to a new leader, it knows neither the budget nor the costs.
	if len(r.accounts) == 0 || !r.mostReported() && r.plan.Policy.BudgetFull && r.now.Sub(r.began) < grace {
		return
	}
	r.counted = len(r.delta.Changes)
	all := sync.OnceValue(r.tenants) // while there is room, nobody asks
	r.repay(all)
	r.relieve(all)
	full, lender := false, lender{round: r, tenants: all}
	for _, b := range r.bids() {
		if r.spent() {
			full = full || r.plan.Policy.BudgetFull
			break
		}
		if r.credit(b.want, b.window) {
			continue
		}
		if r.makeRoom(b, all) {
			r.grant(b)
		} else if full = true; lender.lends(b) {
			r.grant(b).borrowed = true
		}
	}
	if full != r.plan.Policy.BudgetFull {
		r.delta.Policy.BudgetFull, r.delta.Reason = full, "the summary budget has room again"
		if full {
			r.delta.Reason = "the summary budget is full"
		}
	}
}

// credit settles a want if an active summary, perhaps still warming, stands for it.
func (r *round) credit(w *want, window plan.Window) bool {
	s := r.find(w.leaf, window, plan.Active)
	if s != nil {
		u, work := r.usage[s.ID], int64(w.work.at(r.now))
		if w.Series == 0 { // its queries were refused or timed out, and only the nodes know its size
			work += w.Requests * demand.Work(u.total().Series/warmCopies(r.fleet.Map), window.Span, w.leaf.Reach)
		}
		u.use(w.Dashboards, work, w.recent[0])
		r.wants.ripe.Remove(w.Key)
	}
	return s != nil
}

func (r *round) grant(b bid) *usage {
	reason := fmt.Sprintf("%d requests, %d of them misses", max(b.Requests, b.Seen), b.Misses)
	if b.Costly {
		reason += ", costly for a dashboard"
	}
	if b.Proven {
		reason += ", which their last summary is ceasing to serve"
	}
	if b.Lifted {
		reason += ", in many texts that differ in their label filters"
	}
	s := r.find(b.leaf, b.window, plan.Draining)
	if s != nil && r.usage[s.ID].shrinking && len(s.Leaf.Matchers) < len(b.leaf.Matchers) {
		s, reason = nil, fmt.Sprintf("it takes over from summary %d, which is far larger than its queries need", s.ID)
	}
	if s != nil && !r.plan.Policy.Forbids(s.Leaf) {
		r.revive(s, reason)
	} else {
		s = r.add(b.leaf, b.window, b.cost, reason)
		u := r.usage[s.ID]
		u.used, u.gap, u.removals, u.guess = b.recent[0], max(b.gap(), b.away), b.removals, b.guess
	}
	u := r.usage[s.ID]
	u.use(b.Dashboards, int64(b.saved), b.recent[0])
	r.wants.ripe.Remove(b.Key)
	u.borrowed = false
	return u
}

// bids returns the open demand in the order in which to grant it.
func (r *round) bids() []bid {
	var bids []bid
	all := r.used
	for _, w := range r.wants.current(r.now) {
		if w.Window.Until > r.delta.Time || r.plan.Policy.Forbids(w.leaf) || r.credit(w, w.Window) {
			continue
		}
		b := bid{want: w, window: r.gridFor(w)}
		past, _ := r.removed.Peek(shapeOf(w.leaf, b.window))
		b.cost = estimate(w.leaf, demand.Size{Series: w.Series, Groups: w.Groups}, b.window, r.fleet.Map)
		b.guess, b.cost.Bytes = b.cost.Bytes, r.misjudged.correct(b.window, b.cost.Bytes)
		if !past.idleSince.IsZero() {
			b.away = w.first.Sub(past.idleSince)
		}
		b.cost.Bytes, b.cost.Upkeep = max(b.cost.Bytes, past.cost.Bytes), max(b.cost.Upkeep, past.cost.Upkeep)
		b.saved, b.removals = w.work.at(r.now)+past.saved.at(r.now), past.removals
		b.urgency = r.worth(w.work.at(r.now), b.cost) / (min(r.now.Sub(w.first), halfLife) + Interval).Seconds()
		all = all.Plus(b.cost)
		bids = append(bids, b)
	}
	roomForAll := r.share(all) <= 1
	if !roomForAll { // what is late waits until it is asked for again, or the end of a flood would displace its beginning
		bids = slices.DeleteFunc(bids, func(b bid) bool { return r.now.Sub(b.recent[0]) > b.gap()+Interval })
	}
	slices.SortStableFunc(bids, func(a, b bid) int {
		if !roomForAll || len(bids) > MaxChanges {
			return cmp.Compare(b.urgency, a.urgency)
		}
		// The wider of two shapes goes first, since it may stand for the other.
		return cmp.Or(cmp.Compare(len(a.leaf.Matchers), len(b.leaf.Matchers)), cmp.Compare(b.window.Steps(), a.window.Steps()))
	})
	return bids
}

// gridFor widens a want's grid to that of a summary which served the same client at other phases, so that a client
// which slides its range ends up with one fine grid and not with a summary per phase.
func (r *round) gridFor(w *want) plan.Window {
	window := w.Window
	for s := range r.plan.Serving(w.leaf) {
		o := s.Window
		if s.Leaf.Key() == w.leaf.Key() && o.Step > 0 && o.Until == 0 && window.Until == 0 && o.Lag == window.Lag &&
			o.Span == window.Span && w.askedStep()%o.Step == 0 && (o.Phase-window.Phase)%1000 == 0 {
			window = demand.Refine(window, o)
		}
	}
	return window
}

// limit is the worth below which b displaces a summary. The margin doubles each time that b's shape has been removed.
func (r *round) limit(b bid) float64 {
	return r.worth(b.saved, b.cost) / math.Ldexp(margin, b.removals)
}

func (r *round) fits(cost telemetry.Budget) bool {
	return r.share(r.used.Plus(cost)) <= 1
}

// share is the part of the scarcer budget that a cost takes.
func (r *round) share(cost telemetry.Budget) float64 {
	return max(float64(cost.Bytes)/float64(max(r.budget.Bytes, 1)), float64(cost.Upkeep)/float64(max(r.budget.Upkeep, 1)))
}

// worth is the work saved per share of the budget. A place in the plan is itself a small share, which grows as the plan fills.
func (r *round) worth(saved float64, cost telemetry.Budget) float64 {
	return saved / max(r.share(cost), float64(r.size+1)/MaxSummaries/MaxSummaries)
}
