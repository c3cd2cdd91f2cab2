package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"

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
}

// tenant is an active summary that may be evicted.
type tenant struct {
	*plan.Summary
	cost  telemetry.Budget
	worth float64
}

// admit gives every shape that keeps missing a summary, and the most useful ones first if there is not room for all.
func (r *round) admit() {
	if len(r.accounts) == 0 {
		return // no node has reported to this leader yet
	}
	tenants := r.tenants()
	for len(tenants) > 0 && r.share(r.used) > 1.2 { // estimates were too low, or data has grown
		r.drain(tenants[0].Summary, "the budget is overdrawn, and it saves the least for its cost")
		tenants = tenants[1:]
	}
	full, lender := false, lender{round: r}
	for _, b := range r.bids() {
		if r.credit(b.want, b.window) {
			continue
		}
		victims, ok := r.victims(b, tenants)
		if !ok {
			if full = true; lender.lends(b) {
				r.grant(b).borrowed = true
			}
			continue
		}
		for _, t := range tenants[:victims] {
			r.drain(t.Summary, "evicted: the budget is full, and "+b.leaf.String()+" saves more for its cost")
		}
		tenants = tenants[victims:]
		r.grant(b)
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
		r.usage[s.ID].use(w.Dashboards, int64(w.work.at(r.now)), r.now)
		r.wants.ripe.Remove(w.Key)
	}
	return s != nil
}

func (r *round) grant(b bid) *usage {
	reason := fmt.Sprintf("%d requests, %d of them misses", max(b.Requests, b.Seen), b.Misses)
	if b.Costly {
		reason += ", costly for a dashboard"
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
	}
	r.usage[s.ID].use(b.Dashboards, int64(b.saved), r.now)
	r.wants.ripe.Remove(b.Key)
	r.usage[s.ID].borrowed = false
	return r.usage[s.ID]
}

// bids returns the open demand in the order in which to grant it.
func (r *round) bids() []bid {
	var bids []bid
	all := r.used
	for _, w := range r.wants.current(r.now) {
		if r.plan.Policy.Forbids(w.leaf) || r.credit(w, w.Window) {
			continue
		}
		b := bid{want: w, window: r.gridFor(w)}
		past, _ := r.removed.Peek(shapeOf(w.leaf, b.window))
		b.cost = estimate(w.leaf, demand.Size{Series: w.Series, Groups: w.Groups}, b.window, r.fleet.Map)
		b.cost.Bytes, b.cost.Upkeep = max(b.cost.Bytes, past.cost.Bytes), max(b.cost.Upkeep, past.cost.Upkeep)
		b.saved, b.removals = w.work.at(r.now)+past.saved.at(r.now), past.removals
		all = all.Plus(b.cost)
		bids = append(bids, b)
	}
	roomForAll := r.share(all) <= 1
	slices.SortStableFunc(bids, func(a, b bid) int {
		if !roomForAll {
			return cmp.Compare(r.worth(b.saved, b.cost), r.worth(a.saved, a.cost))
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

// tenants returns the summaries that have had their minimum life, least useful first.
func (r *round) tenants() []tenant {
	return r.tenantsWhere(func(u *usage) bool { return r.now.Sub(u.born) >= MinLife })
}

func (r *round) tenantsWhere(pick func(*usage) bool) []tenant {
	var out []tenant
	for _, s := range r.plan.All() {
		if u := r.usage[s.ID]; r.state(s) == plan.Active && !s.Pinned && pick(u) {
			cost := u.cost()
			out = append(out, tenant{s, cost, r.worth(u.saved.at(r.now), cost)})
		}
	}
	slices.SortStableFunc(out, func(a, b tenant) int { return cmp.Compare(a.worth, b.worth) })
	return out
}

// victims returns how many of the tenants must go for b to fit, and false if b does not beat them all by the margin.
func (r *round) victims(b bid, tenants []tenant) (int, bool) {
	limit := r.limit(b)
	need := b.cost
	for n := 0; ; n++ {
		if r.fits(need) && (n > 0 || r.size < MaxSummaries) {
			return n, true
		}
		if n == len(tenants) || tenants[n].worth >= limit {
			return 0, false
		}
		need = need.Minus(tenants[n].cost)
	}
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

// worth is the work saved per share of the budget. A place in the plan is itself a small share.
func (r *round) worth(saved float64, cost telemetry.Budget) float64 {
	return saved / max(r.share(cost), 1.0/MaxSummaries)
}
