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

// bid is a ripe shape that no active summary stands for.
type bid struct {
	*want
	window   plan.Window
	cost     telemetry.Budget
	loads    []load // of its last summary
	removals int
	worth    float64       // it halves each time that its shape has lost a summary
	guess    int64         // the bytes of its cost before any correction
	away     time.Duration // for which it was not asked, if its last summary went for that
	// It has missed its usual time. Where room is short it waits until it is asked for again, or the end of a flood would displace its beginning.
	late   bool
	claims []claim
	lost   bool // there is no room for it
}

// admit gives every shape that keeps missing a summary, and the most useful ones if there is not room for all.
func (r *planRound) admit() {
	if len(r.accounts) == 0 { // A new leader hears the first budget within a second or two.
		r.due = r.now.Add(time.Second)
		return
	}
	if r.awaitsCosts() {
		return
	}
	rm := r.newCapacity()
	halfway := rm.halfway()
	all := r.bids()
	full := len(all) > MaxChanges && r.plan.Policy.BudgetFull
	bids := slices.Clone(all[:min(len(all), MaxChanges)])
	for _, b := range bids {
		b.claims = slices.Clone(rm.claims(b.leaf, b.window, &tally{loads: b.loads}, b.cost))
		rm.charge(b.claims, 1)
	}
	further := rm.takeUpTo(halfway, all[len(bids):min(len(all), maxGrants)])
	if rm.short > 0 {
		bids = slices.DeleteFunc(bids, func(b *bid) bool {
			if b.late {
				rm.charge(b.claims, -1)
			}
			return b.late
		})
		r.contest(rm, bids)
	}
	won := slices.DeleteFunc(slices.Clone(bids), func(b *bid) bool { return b.lost })
	if len(all) > MaxChanges {
		r.cfg.Logger.Info("many shapes want summaries", "shapes", len(all), "admitted", len(won)+len(further), "evictions", len(r.backlog.evictions))
	}
	r.backlog.grants = append(widestFirst(won), widestFirst(further)...)
	r.carryOut()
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
		if claims := rm.claims(b.leaf, b.window, &tally{loads: b.loads}, b.cost); !slices.ContainsFunc(claims, exceeds) {
			rm.charge(claims, 1)
			taken = append(taken, b)
		}
	}
	return taken
}

// widestFirst sorts bids, since the wider of two shapes may stand for the other.
func widestFirst(bids []*bid) []*bid {
	slices.SortStableFunc(bids, func(a, b *bid) int {
		return cmp.Or(cmp.Compare(len(a.leaf.Matchers), len(b.leaf.Matchers)), cmp.Compare(b.window.Steps(), a.window.Steps()))
	})
	return bids
}

// isAllowed reports whether no operator has ruled out a want's summary.
func (r *planRound) isAllowed(w *want) bool {
	if w.Lifted && r.plan.Policy.Touches(w.leaf) { // Gateways go on to count its texts one by one.
		r.wants.ripe.Remove(w.Key)
		return false
	}
	return !r.plan.Policy.Forbids(w.leaf)
}

// awaitsCosts reports whether a new leader knows too little of a full budget to choose what to evict.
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

// credit settles a want if an active summary, perhaps still warming, stands for it.
func (r *planRound) credit(w *want, window plan.Window) bool {
	s := r.find(w.leaf, window, plan.Active)
	if s != nil {
		u, work := r.usage[s.ID], int64(w.work.at(r.now))
		if w.Series == 0 { // its queries were refused or timed out, and only the nodes know its size
			work += w.Requests * demand.Saved(u.total().Series/warmCopies(r.fleet.Map), window.Span, w.leaf.Reach, window.Step > 0)
		}
		u.use(w.Dashboards, work, w.recent[0])
		r.wants.ripe.Remove(w.Key)
	}
	return s != nil
}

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
		s, reason = nil, fmt.Sprintf("it takes over from summary %d, which is far larger than its queries need", s.ID)
	}
	if s != nil && (s.Leaf.Key() == b.leaf.Key() || !r.plan.Policy.Touches(s.Leaf)) {
		r.revive(s, reason)
	} else {
		s = r.add(b.leaf, b.window, b.cost, reason)
		u := r.usage[s.ID]
		u.used, u.gap, u.removals, u.guess = b.recent[0], max(b.gap(), b.away), b.removals, b.guess
		u.loads = b.loads
		u.gapGuessed = b.recent[repeats-1].IsZero() && b.away == 0
	}
	r.usage[s.ID].use(b.Dashboards, int64(b.work.at(r.now)), b.recent[0])
	r.wants.ripe.Remove(b.Key)
}

// bids returns the open demand, best first.
func (r *planRound) bids() (bids []*bid) {
	for _, w := range r.wants.current(r.now) {
		if !r.isAllowed(w) || w.Window.Until > r.delta.Time+r.fleet.Skew.Milliseconds() || r.credit(w, w.Window) {
			continue
		}
		b := &bid{want: w, window: r.gridFor(w), late: r.now.Sub(w.recent[0]) > w.gap()+Interval}
		past, _ := r.removed.Peek(shapeOf(w.leaf, b.window))
		b.cost = estimate(w.leaf, demand.Size{Series: w.Series, Groups: w.Groups}, b.window, r.fleet.Map)
		b.guess, b.cost.Bytes = b.cost.Bytes, r.misjudged.correct(b.window, b.cost.Bytes)
		if !past.idleSince.IsZero() {
			b.away = w.first.Sub(past.idleSince)
		}
		b.cost.Bytes = max(b.cost.Bytes, past.cost.Bytes)
		b.cost.Upkeep = max(b.cost.Upkeep, past.cost.Upkeep)
		b.removals, b.loads = past.removals, past.loads
		if upkeep, loads := r.stepCostOf(w.leaf).at(b.window); past.cost.Upkeep == 0 && upkeep > b.cost.Upkeep {
			b.cost.Upkeep = upkeep
			b.loads = loads
		}
		b.worth = math.Ldexp(r.worth(w.work.perSecond(r.now, r.now.Sub(w.first)+max(w.gap(), Interval)), b.cost), -b.removals)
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
		if s.Leaf.Key() == w.leaf.Key() && o.Step > 0 && o.Until == 0 && window.Until == 0 && o.Lag == window.Lag &&
			o.Span == window.Span && w.askedStep()%o.Step == 0 && demand.SamePhase(o.Phase, window.Phase, w.askedStep()) {
			window = demand.Refine(window, o)
		}
	}
	return window
}
