package planner

import (
	"slices"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// steering carries out one pin, unpin, forbid or allow. Several queries can have the same leaf, so the plan says whose each
// pin and forbid is, and a command takes back only its own.
type steering struct {
	*planRound
	reason string
	pins   map[plan.ID]plan.Owners // that the delta sets
}

// pinnedBy is empty only if s is not pinned.
func (st *steering) pinnedBy(s *plan.Summary) plan.Owners {
	if by, ok := st.pins[s.ID]; ok || !s.Pinned {
		return by
	}
	return s.PinnedBy.OrEarlier()
}

func (st *steering) setPins(kind plan.Kind, s *plan.Summary, by plan.Owners) {
	st.pins[s.ID] = by
	st.delta.Changes = append(st.delta.Changes, plan.Change{Kind: kind, ID: s.ID, Reason: st.reason, PinnedBy: by})
}

// pin takes no summary of another leaf, though that may answer: the pin would keep more than was asked for, and go with the other's forbid.
func (st *steering) pin(q Query) {
	for _, sh := range q.Shapes {
		if st.plan.Policy.Forbids(sh.leaf) { // since the command was accepted
			continue
		}
		s := st.findOwn(sh.leaf.Exact(), sh.Window) // Where the data defeats a sketch, only that one answers.
		if s == nil {
			s = st.findOwn(sh.leaf, sh.Window)
		}
		if s == nil {
			s = st.add(sh.leaf, sh.Window, telemetry.Budget{}, st.reason)
		}
		st.setPins(plan.Pin, s, st.pinnedBy(s).With(q.Owner))
	}
}

// findOwn returns an active summary of l itself whose window contains w, or nil.
func (st *steering) findOwn(l *leaf.Leaf, w plan.Window) *plan.Summary {
	for s := range st.serving(l) {
		if st.state(s) == plan.Active && s.Leaf.Key() == l.Key() && s.Window.Contains(w) {
			return s
		}
	}
	return nil
}

// leftBy returns who keeps a pin or forbid on l after q, which owns none, is taken back. Nobody does if q is the expression that the
// plan's report shows, which does not tell the owners. Otherwise q passes for the query that an earlier release made it for, if it can be.
func (q Query) leftBy(l *leaf.Leaf, by plan.Owners) plan.Owners {
	switch {
	case l.String() == q.Text:
		return ""
	case q.hasLeaf(func(own *leaf.Leaf) bool {
		if l.Metric() != own.Metric() {
			return false
		}
		earlier := plan.BeforeTenants(own)
		return plan.MadeFor(l, own) || plan.MadeFor(l, earlier) || plan.MadeFor(l, asInFirstRelease(earlier))
	}):
		return by.Without(plan.Earlier)
	}
	return by
}

func (q Query) hasLeaf(that func(*leaf.Leaf) bool) bool {
	return slices.ContainsFunc(slices.Concat(q.Shapes, q.Others), func(sh Shape) bool { return that(sh.leaf) })
}

// replaces reports whether s is the sketch that release 0.1.0 made for an instant of q. It answers no query now, so q's new pin took its place.
func (q Query) replaces(s *plan.Summary) bool {
	return s.Leaf.Sketch && s.Window.Step == 0 && q.hasLeaf(func(own *leaf.Leaf) bool { return own.Exact().Key() == s.Leaf.Exact().Key() })
}

func (st *steering) unpin(q Query, pinned []*plan.Summary) {
	ownsAny := st.unpinOwn(q, pinned) != nil
	for _, s := range pinned {
		by := st.pinnedBy(s)
		rest := by
		if !ownsAny {
			rest = q.leftBy(s.Leaf, by)
		} else if q.replaces(s) {
			rest = by.Without(plan.Earlier)
		}
		if rest != by {
			st.setPins(plan.Unpin, s, rest)
		}
	}
}

// unpinOwn returns the summaries from which it has taken q's pin.
func (st *steering) unpinOwn(q Query, pinned []*plan.Summary) (own []*plan.Summary) {
	for _, s := range pinned {
		if by := st.pinnedBy(s); by.Has(q.Owner) {
			st.setPins(plan.Unpin, s, by.Without(q.Owner))
			own = append(own, s)
		}
	}
	return own
}

// forbid rules out q's leaves, and those that it had when it was pinned. It also drains what q shares with other queries,
// unless one of those has pinned it. They earn that again, or summaries of their own, while it still answers.
func (st *steering) forbid(q Query, pinned []*plan.Summary) {
	var leaves []*leaf.Leaf
	for _, sh := range q.Shapes {
		leaves = append(leaves, sh.leaf)
	}
	for _, s := range st.unpinOwn(q, pinned) {
		leaves = append(leaves, s.Leaf)
	}
	policy := &st.delta.Policy
	for _, l := range leaves {
		if i := policy.FindForbid(l); i >= 0 {
			policy.Forbidden[i].By = policy.Forbidden[i].By.OrEarlier().With(q.Owner)
		} else {
			policy.Forbidden = append(policy.Forbidden, plan.Forbid{Leaf: l.Exact(), By: plan.Owners("").With(q.Owner)})
		}
	}
	for _, l := range leaves {
		for s := range st.serving(allowingSketch(l)) {
			if by := st.pinnedBy(s); st.state(s) == plan.Active && s.Leaf.Fits(l) && (by == "" || policy.Forbids(s.Leaf)) {
				st.drain(s, st.reason)
				st.pins[s.ID] = ""
			}
		}
	}
	for _, sh := range q.Others { // It may keep its samples on standby.
		for s := range st.serving(sh.leaf) {
			if s.Leaf.Op == leaf.Samples && s.Leaf.Key() == sh.leaf.Key() && st.state(s) == plan.Active && st.pinnedBy(s) == "" {
				st.drain(s, st.reason)
			}
		}
	}
}

// allowingSketch returns the leaf that is served by all that serve l, with a sketch or without.
func allowingSketch(l *leaf.Leaf) *leaf.Leaf {
	rough := *l
	rough.Sketch = true
	return leaf.New(rough)
}

func (st *steering) allow(q Query) {
	policy := &st.delta.Policy
	owns, kept := policy.ForbidsQuery(q.Owner), policy.Forbidden[:0]
	for _, f := range policy.Forbidden {
		rest := f.By.OrEarlier().Without(q.Owner)
		if !owns {
			rest = q.leftBy(f.Leaf, rest)
		}
		if rest == f.By.OrEarlier() {
			kept = append(kept, f) // as it is stored, so that a command which lifts nothing changes nothing
		} else if rest != "" {
			f.By = rest
			kept = append(kept, f)
		}
	}
	policy.Forbidden = kept
}
