package planner

import (
	"slices"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/read/shared/leaf"
)

// steering carries out one pin, unpin, forbid or allow. Several queries can have the same leaf, so the plan says whose each
// pin and forbid is, and a command takes back only its own.
type steering struct {
	*round
	reason string
	pins   map[plan.ID]plan.Owners // that the delta sets
}

func (st *steering) pinnedBy(s *plan.Summary) (by plan.Owners, pinned bool) {
	if by, ok := st.pins[s.ID]; ok {
		return by, by != ""
	}
	return s.PinnedBy, s.Pinned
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
		by, _ := st.pinnedBy(s)
		st.setPins(plan.Pin, s, by.With(q.Owner))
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

// adopts reports whether q may take back a pin or forbid on l that is not listed as its own. It may if that has no owner and is on one of
// its leaves. If q owns none, it also may if that has no owner and is on a shared leaf, or if q is the expression that the plan's
// report shows, which does not tell the owners.
func (q Query) adopts(l *leaf.Leaf, by plan.Owners, ownsAny bool) bool {
	if ownsAny && by != "" {
		return false
	}
	return slices.ContainsFunc(slices.Concat(q.Shapes, q.Others), func(sh Shape) bool {
		switch {
		case l.Metric() != sh.leaf.Metric():
			return false
		case ownsAny:
			return l.Exact().Key() == sh.leaf.Exact().Key()
		}
		return by == "" && plan.MadeFor(l, sh.leaf) || l.String() == q.Text
	})
}

func (st *steering) unpin(q Query, pinned []*plan.Summary) {
	ownsAny := st.unpinOwn(q, pinned) != nil
	for _, s := range pinned {
		if by, still := st.pinnedBy(s); still && q.adopts(s.Leaf, by, ownsAny) {
			st.setPins(plan.Unpin, s, "")
		}
	}
}

// unpinOwn returns the summaries from which it has taken q's pin.
func (st *steering) unpinOwn(q Query, pinned []*plan.Summary) (own []*plan.Summary) {
	for _, s := range pinned {
		if by, _ := st.pinnedBy(s); by.Has(q.Owner) {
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
			policy.Forbidden[i].By = policy.Forbidden[i].By.With(q.Owner)
		} else {
			policy.Forbidden = append(policy.Forbidden, plan.Forbid{Leaf: l.Exact(), By: plan.Owners("").With(q.Owner)})
		}
	}
	for _, l := range leaves {
		for s := range st.serving(allowingSketch(l)) {
			if by, _ := st.pinnedBy(s); st.state(s) == plan.Active && s.Leaf.Fits(l) && (by == "" || policy.Forbids(s.Leaf)) {
				st.drain(s, st.reason)
				st.pins[s.ID] = ""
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
		rest := f.By.Without(q.Owner)
		if lifted := rest != f.By && rest == "" || q.adopts(f.Leaf, f.By, owns); !lifted {
			kept = append(kept, plan.Forbid{Leaf: f.Leaf, By: rest})
		}
	}
	policy.Forbidden = kept
}
