package planner

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// fewGroups is how many stored groups a query may merge before a summary of its own is worth having.
const fewGroups = 2000

// planRound builds one delta.
type planRound struct {
	*Planner
	now   time.Time
	plan  *plan.Plan
	fleet plan.Fleet
	delta plan.Delta

	states map[plan.ID]plan.State // that the delta sets
	added  plan.Index
	gone   map[plan.ID]bool

	budget, used telemetry.Budget // of all nodes as the round begins; used counts active summaries only
	misjudged    misjudged
	counted      int // changes from before the present phase
}

// newVersion begins a delta with no look at the plan, so it knows no budget.
func (pl *Planner) newVersion(now time.Time, p *plan.Plan, f plan.Fleet) *planRound {
	return &planRound{
		Planner: pl, now: now, plan: p, fleet: f, delta: p.Next(now.UnixMilli()),
		states: map[plan.ID]plan.State{}, gone: map[plan.ID]bool{}, misjudged: misjudged{},
	}
}

func (pl *Planner) newRound(now time.Time, p *plan.Plan, f plan.Fleet) *planRound {
	r := pl.newVersion(now, p, f)
	for node, a := range pl.accounts {
		if _, live := f.Applied[node]; !live {
			delete(pl.accounts, node)
			pl.census.nodeLost = now
			continue
		}
		r.budget = r.budget.Plus(usable(a.budget))
	}
	maps.DeleteFunc(pl.usage, func(id plan.ID, _ *usage) bool { return id < p.NextID && !p.Has(id) })
	for _, s := range p.All() {
		u := pl.usageOf(s.ID, now)
		if s.State == plan.Active {
			u.drained = time.Time{}
			if u.measured() {
				u.known = u.total().Bytes
			}
			r.used = r.used.Plus(u.cost())
			r.misjudged.add(s.Window, u)
		} else if u.drained.IsZero() {
			u.drained = now
		}
	}
	return r
}

// follow makes the changes that demand and the passing of time call for.
func (r *planRound) follow() {
	r.backlog = backlog{}
	if r.plan.Policy.Frozen {
		r.finishForbidden()
		return
	}
	r.dropAbandoned()
	r.retire()
	r.admit()
}

func (r *planRound) dropAbandoned() {
	for _, c := range r.commands {
		if c.Op == OpAbandon {
			r.dropWants(c.shapes())
		}
	}
}

func (r *planRound) changesAnything() bool { return len(r.delta.Changes) > 0 || r.delta.Reason != "" }

func (r *planRound) finish() (plan.Delta, bool) {
	r.made = r.delta
	return r.delta, true
}

// spent reports whether the present phase has made all the changes that it may.
func (r *planRound) spent() bool { return len(r.delta.Changes)-r.counted >= MaxChanges }

func (r *planRound) state(s *plan.Summary) plan.State {
	if state, ok := r.states[s.ID]; ok {
		return state
	}
	return s.State
}

func (r *planRound) change(kind plan.Kind, s *plan.Summary, reason string) {
	r.delta.Changes = append(r.delta.Changes, plan.Change{Kind: kind, ID: s.ID, Reason: reason})
}

func (r *planRound) add(l *leaf.Leaf, w plan.Window, cost telemetry.Budget, reason string) *plan.Summary {
	s := &plan.Summary{ID: r.delta.Add(r.plan, l, w, reason), Leaf: l, Window: w}
	r.added.Add(s)
	delete(r.usage, s.ID) // of a version that failed to commit
	u := r.usageOf(s.ID, r.now)
	u.estimate = cost
	u.counted = r.now // No node holds any of it yet.
	return s
}

func (r *planRound) drain(s *plan.Summary, reason string) {
	r.change(plan.Drain, s, reason)
	r.states[s.ID] = plan.Draining
	u := r.usage[s.ID]
	u.drained = r.now
	past := memory{removals: u.removals + 1, cost: u.cost(), loads: u.loads}
	if u.unused(r.now) {
		past.idleSince = u.used
	}
	r.removed.Add(shapeOf(s.Leaf, s.Window), past)
	r.rememberStepCost(s)
}

// evict drains a summary whose room is needed.
func (r *planRound) evict(s *plan.Summary, reason string) {
	r.drain(s, reason)
	r.usage[s.ID].evicted = true
}

func (r *planRound) revive(s *plan.Summary, reason string) {
	r.change(plan.Revive, s, reason)
	r.states[s.ID] = plan.Active
	u := r.usage[s.ID]
	u.use(nil, 0, r.now)
	u.born, u.reviewed, u.succeeded, u.shrinking, u.evicted, u.removals = r.now, r.now, false, false, false, u.removals+1
	u.estimate = u.cost()
}

// standsFor reports whether s makes a summary of l over w needless.
func (r *planRound) standsFor(s *plan.Summary, l *leaf.Leaf, w plan.Window) bool {
	if !s.Window.Contains(w) {
		return false
	}
	if _, ok := s.Leaf.Serves(l); !ok {
		return false
	}
	if s.Leaf.Fits(l) {
		return true
	}
	u := r.usage[s.ID]
	if u.counted.IsZero() { // A new leader hears old misses again, and must not add what the last one found needless.
		return u.succeeded
	}
	t := u.total()
	return t.Serving && t.Groups <= fewGroups
}

// find returns a summary in the given state that stands for l over w, or nil.
func (r *planRound) find(l *leaf.Leaf, w plan.Window, state plan.State) *plan.Summary {
	for s := range r.serving(l) {
		if r.state(s) == state && !r.gone[s.ID] && r.standsFor(s, l, w) {
			return s
		}
	}
	return nil
}

// serving yields the summaries that serve l, with those that the delta adds.
func (r *planRound) serving(l *leaf.Leaf) iter.Seq[*plan.Summary] {
	return func(yield func(*plan.Summary) bool) {
		for s := range r.plan.Serving(l) {
			if !yield(s) {
				return
			}
		}
		r.added.Serving(l)(yield)
	}
}

// appliedEverywhere returns the newest version that all live members have.
func (r *planRound) appliedEverywhere() uint64 {
	applied := r.plan.Version
	for _, v := range r.fleet.Applied {
		applied = min(applied, v)
	}
	return applied
}

// retire drains what is unused or replaced, and deletes what has drained.
func (r *planRound) retire() {
	applied := r.appliedEverywhere()
	var warm []*plan.Summary // since the last round
	from := r.backlog.reviewFrom
	r.backlog.reviewFrom = 0
	for _, s := range r.plan.All()[placeOf(r.plan, from):] {
		if r.spent() {
			r.backlog.reviewFrom = s.ID
			break
		}
		u := r.usage[s.ID]
		switch {
		case s.State == plan.Draining:
			r.finishDraining(s, u, applied)
		case r.state(s) != plan.Active:
		case !s.Pinned && r.now.Sub(u.used) > u.idleLife(s.Window):
			r.drain(s, fmt.Sprintf("unused for %s", model.Duration(u.idleLife(s.Window))))
		case !u.succeeded && u.warmEverywhere:
			u.succeeded = true
			warm = append(warm, s)
		case !s.Pinned && r.now.Sub(u.reviewed) > u.timeout():
			u.shrinking = u.oversized(warmCopies(r.fleet.Map))
			if u.shrinking {
				r.drain(s, "its few remaining queries read a small part of it, and get summaries of their own")
			}
			u.breadth, u.reviewed = demand.Breadth{}, r.now
		}
	}
	if len(warm) > 0 {
		r.drainPredecessors(warm)
	}
}

// placeOf returns the index in p.All of the first summary whose id is not below this one.
func placeOf(p *plan.Plan, id plan.ID) int {
	i, _ := slices.BinarySearchFunc(p.All(), id, func(s *plan.Summary, id plan.ID) int { return cmp.Compare(s.ID, id) })
	return i
}

// finishForbidden is all that a frozen plan retires, since an operator has asked for it.
func (r *planRound) finishForbidden() {
	applied := r.appliedEverywhere()
	for _, s := range r.plan.All() {
		if s.State == plan.Draining && !r.spent() && r.plan.Policy.Touches(s.Leaf) {
			r.finishDraining(s, r.usage[s.ID], applied)
		}
	}
}

// idleLife is how long a summary may go unused. Keeping a large one of a short range for long costs more than computing it
// again for the few that are asked for again, so it waits only for a dashboard that refreshes every five minutes.
func (u *usage) idleLife(w plan.Window) time.Duration {
	const manySeries, shortRange = 2000, 130 * time.Minute
	if u.removals == 0 && w.Step > 0 && w.Until == 0 && w.Span <= shortRange.Milliseconds() && u.total().Series >= manySeries {
		return repeatWithin
	}
	return u.timeout()
}

// timeout is the usual idle life, and the time between reviews. It doubles each time that the same summary has had to come back.
func (u *usage) timeout() time.Duration { return timeoutAfter(u.removals) }

func timeoutAfter(removals int) time.Duration { return MinLife << min(removals, 4) }

func (r *planRound) finishDraining(s *plan.Summary, u *usage, applied uint64) {
	wanted := u.used.After(u.drained)
	if u.shrinking {
		wanted = r.now.Sub(u.used) < repeatWithin
	}
	switch {
	case u.shrinking && r.now.Sub(u.drained) < MinLife: // it answers until its successors are warm
	case wanted && !u.evicted && !r.plan.Policy.Touches(s.Leaf) && r.find(s.Leaf, s.Window, plan.Active) == nil:
		r.revive(s, "asked for again while draining")
	case (u.evicted || r.now.Sub(u.drained) >= grace) && applied >= s.Changed:
		r.change(plan.Delete, s, "drained, and every live member knows")
		r.gone[s.ID] = true
	}
}

// drainPredecessors is the break of make before break. It goes by the old summaries, since a plan can list what
// serves a leaf but not what a leaf serves.
func (r *planRound) drainPredecessors(warm []*plan.Summary) {
	var successors plan.Index
	for _, s := range warm {
		successors.Add(s)
	}
	for _, old := range r.plan.All() {
		if old.Pinned || r.state(old) != plan.Active {
			continue
		}
		for s := range successors.Serving(old.Leaf) {
			if s.ID > old.ID && s.Leaf.Fits(old.Leaf) && r.standsFor(s, old.Leaf, old.Window) {
				r.drain(old, fmt.Sprintf("replaced by summary %d, which is warm", s.ID))
				r.usage[s.ID].saved.add(r.usage[old.ID].saved.at(r.now), r.now)
				break
			}
		}
	}
}
