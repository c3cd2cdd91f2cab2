package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// This file decides which queries get new summaries.
//
// A shape is a leaf with the steps at which it is asked for, such as sum(rate(x[1m])) every 15 s over the last hour. A want counts
// the requests for a shape that has no summary, and is ripe once those repeat. In each round, every ripe want becomes a bid, with
// an estimated cost and worth. If the bids do not all fit on the nodes, they compete with each other and with the active summaries.

// bid proposes a summary for a ripe want that no active summary serves.
type bid struct {
	*want
	window   plan.Window
	cost     telemetry.Budget
	removals int           // how often this shape's summary has been removed before
	worth    float64       // the work saved for the cost, halved for each removal
	guess    int64         // cost.Bytes as first estimated, before any correction by measurements
	idleFor  time.Duration // how long nobody asked for the shape, if its last summary was removed as idle
	// late says that the shape's next request is overdue. Where capacity is short, a late bid waits for another request.
	// Otherwise the last shapes of a flood that has ended would evict the first.
	late   bool
	claims []claim // what the summary would take of each node's resources
	lost   bool    // contest has found no capacity for the bid
}

// admit gives a summary to every shape that keeps missing, or to the most useful shapes if not all fit.
func (r *planRound) admit() {
	if len(r.accounts) == 0 { // A new leader hears the first budget within a second or two.
		r.due = r.now.Add(time.Second)
		return
	}
	if r.awaitsCosts() {
		return
	}

	// Charge the best bids to the nodes even if that overdraws them, and further bids only where they fit easily.
	rm := r.newCapacity()
	halfway := rm.halfway()
	all := r.bids()
	full := len(all) > MaxChanges && r.plan.Policy.BudgetFull
	bids := slices.Clone(all[:min(len(all), MaxChanges)])
	for _, b := range bids {
		b.claims = slices.Clone(rm.claims(b.leaf, b.window, &tally{}, b.cost))
		rm.charge(b.claims, 1)
	}
	further := rm.takeUpTo(halfway, all[len(bids):min(len(all), maxGrants)])

	// If a resource is overdrawn, drop the late bids, and let the others compete with the active summaries.
	if rm.short > 0 {
		bids = slices.DeleteFunc(bids, func(b *bid) bool {
			if b.late {
				rm.charge(b.claims, -1)
			}
			return b.late
		})
		r.contest(rm, bids)
	}

	// Evict the summaries that have lost, and add the winners.
	won := slices.DeleteFunc(slices.Clone(bids), func(b *bid) bool { return b.lost })
	if len(all) > MaxChanges {
		r.cfg.Logger.Info("many shapes want summaries", "shapes", len(all), "admitted", len(won)+len(further), "evictions", len(r.backlog.evictions))
	}
	r.backlog.grants = append(widestFirst(won), widestFirst(further)...)
	r.carryOut()

	// The budget is full if a bid has lost, and no other summary serves its shape.
	for _, b := range bids {
		if b.lost && !r.credit(b.want, b.window) {
			full = true
		}
	}
	if full != r.plan.Policy.BudgetFull {
		r.delta.Policy.BudgetFull = full
		r.delta.Reason = "the summary budget has room again"
		if full {
			r.delta.Reason = "the summary budget is full"
		}
	}
}

// takeUpTo charges and returns the bids that leave every resource within a bound.
//
// Only the best MaxChanges bids of a round compete for room. The others may take half of what is free, so estimates that are
// twice too low still overdraw no node, and the next round goes by what the nodes have measured.
func (rm *capacity) takeUpTo(bound []int64, bids []*bid) (taken []*bid) {
	exceeds := func(c claim) bool { return c.amount > 0 && rm.used[c.resource]+c.amount > bound[c.resource] }
	for _, b := range bids {
		if claims := rm.claims(b.leaf, b.window, &tally{}, b.cost); !slices.ContainsFunc(claims, exceeds) {
			rm.charge(claims, 1)
			taken = append(taken, b)
		}
	}
	return taken
}

// widestFirst sorts bids by fewest matchers and then most steps. A wide summary that is granted first may serve a narrower shape too.
func widestFirst(bids []*bid) []*bid {
	slices.SortStableFunc(bids, func(a, b *bid) int {
		return cmp.Or(cmp.Compare(len(a.leaf.Matchers), len(b.leaf.Matchers)), cmp.Compare(b.window.Steps(), a.window.Steps()))
	})
	return bids
}

// isAllowed reports whether no operator has ruled out a want's summary.
func (r *planRound) isAllowed(w *want) bool {
	if w.Lifted && r.plan.Policy.Touches(w.leaf) { // The want merges queries with different matchers. Gateways will count each alone.
		r.wants.ripe.Remove(w.Key)
		return false
	}
	return !r.plan.Policy.Forbids(w.leaf)
}

// awaitsCosts reports whether a new leader with a full budget must wait to hear from most nodes, and of most summaries' costs, before it evicts any.
func (r *planRound) awaitsCosts() bool {
	if !r.plan.Policy.BudgetFull || r.now.Sub(r.began) >= grace {
		return false
	}
	counted := 0
	for _, u := range r.usage {
		if !u.counted.IsZero() {
			counted++
		}
	}
	return !most(len(r.accounts), r.fleet.Map.CountLive(cluster.Node)) || !most(counted, len(r.usage))
}

// credit reports whether an active summary, perhaps still warming, serves a want. If so, the want is dropped, and its requests
// count as uses of that summary.
func (r *planRound) credit(w *want, window plan.Window) bool {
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

// grant gives a bid its summary. It revives a draining summary that serves the shape, or else adds a new one.
func (r *planRound) grant(b *bid) {
	reason := fmt.Sprintf("%d requests, %d of them misses", max(b.Requests, b.Seen), b.Misses)
	if b.Costly {
		reason += ", costly for a dashboard"
	}
	if b.Proven {
		reason += ", of a loaded rule or a query whose last summary is ceasing to serve"
	}
	if b.Lifted {
		reason += ", in many texts that differ in their label filters"
	}
	s := r.find(b.leaf, b.window, plan.Draining)
	if s != nil && r.usage[s.ID].shrinking && len(s.Leaf.Matchers) < len(b.leaf.Matchers) {
		reason = fmt.Sprintf("it takes over from summary %d, which is far larger than its queries need", s.ID)
		s = nil
	}
	if s != nil && (s.Leaf.Key() == b.leaf.Key() || !r.plan.Policy.Touches(s.Leaf)) {
		r.revive(s, reason)
	} else {
		s = r.add(b.leaf, b.window, b.cost, reason)
		u := r.usage[s.ID]
		u.used = b.recent[0]
		u.gap = max(b.gap(), b.idleFor)
		u.removals = b.removals
		u.guess = b.guess
		u.gapGuessed = b.recent[repeats-1].IsZero() && b.idleFor == 0
	}
	r.usage[s.ID].use(b.Dashboards, int64(b.work.at(r.now)), b.recent[0])
	r.wants.ripe.Remove(b.Key)
}

// bids returns a bid for each ripe want that needs a summary. The best come first, except that tenants take turns.
func (r *planRound) bids() (bids []*bid) {
	for _, w := range r.wants.current(r.now) {
		endsInFuture := w.Window.Until > r.delta.Time+r.fleet.Skew.Milliseconds()
		if !r.isAllowed(w) || endsInFuture || r.credit(w, w.Window) {
			continue
		}
		b := &bid{want: w, window: r.gridFor(w), late: r.now.Sub(w.recent[0]) > w.gap()+Interval}
		past, _ := r.removed.Peek(shapeOf(w.leaf, b.window))
		b.cost = estimate(w.leaf, demand.Size{Series: w.Series, Groups: w.Groups}, b.window, r.fleet.Map)
		b.guess = b.cost.Bytes
		b.cost.Bytes = r.misjudged.correct(b.window, b.guess)
		if !past.idleSince.IsZero() {
			b.idleFor = w.first.Sub(past.idleSince)
		}
		b.cost.Bytes = max(b.cost.Bytes, past.cost.Bytes)
		b.cost.Upkeep = max(b.cost.Upkeep, past.cost.Upkeep)
		b.removals = past.removals
		observedFor := r.now.Sub(w.first) + max(w.gap(), Interval)
		savedPerSecond := w.work.perSecond(r.now, observedFor)
		b.worth = math.Ldexp(r.worth(savedPerSecond, b.cost), -b.removals)
		bids = append(bids, b)
	}
	slices.SortStableFunc(bids, func(a, b *bid) int {
		return byRank(contender{resting: b.late, worth: b.worth}, contender{resting: a.late, worth: a.worth})
	})
	return inTurns(bids)
}

// gridFor widens a want's grid to that of a summary which served the same client at other phases, so that a client
// which slides its range ends up with one fine grid and not with a summary per phase.
func (r *planRound) gridFor(w *want) plan.Window {
	window := w.Window
	for s := range r.plan.Serving(w.leaf) {
		o := s.Window
		if s.Leaf.Key() != w.leaf.Key() || o.Step <= 0 {
			continue
		}
		bothSlide := o.Until == 0 && window.Until == 0
		sameRange := o.Lag == window.Lag && o.Span == window.Span
		gridsFit := w.askedStep()%o.Step == 0 && (o.Phase-window.Phase)%1000 == 0
		if bothSlide && sameRange && gridsFit {
			window = demand.Refine(window, o)
		}
	}
	return window
}
