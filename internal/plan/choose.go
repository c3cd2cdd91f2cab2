package plan

import (
	"cmp"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Candidates returns the summaries that would answer l on g if they were warm, best first.
func (p *Plan) Candidates(l *leaf.Leaf, g leaf.Grid, now int64) []*Summary {
	var out []*Summary
	for s := range p.Serving(l) {
		if s.Window.Reaches(g, now) {
			out = append(out, s)
		}
	}
	slices.SortFunc(out, func(a, b *Summary) int {
		return cmp.Or(cmp.Compare(a.rank(l), b.rank(l)), cmp.Compare(a.ID, b.ID))
	})
	return out
}

// rank is lower for the better summary of l. Active comes before draining. Within each state, l's own summary is first, then one
// from which l only picks groups, and then one whose groups l must merge.
func (s *Summary) rank(l *leaf.Leaf) int {
	rank := 3 * int(s.State)
	switch {
	case s.Leaf.Key() == l.Key():
		return rank
	case s.Leaf.Fits(l):
		return rank + 1
	}
	return rank + 2
}

// WhyNone says why Candidates is empty, and what would change that.
func (p *Plan) WhyNone(l *leaf.Leaf, g leaf.Grid, now int64) string {
	why := "no summary of this shape"
	for s := range p.Serving(l) {
		if !s.Window.OnGrid(g) {
			why = fmt.Sprintf("summary %d (%s) is on another grid", s.ID, s.Window)
		} else if !s.Window.Reaches(g, now) {
			why = fmt.Sprintf("summary %d (%s) does not span the range", s.ID, s.Window)
			break
		}
	}
	switch {
	case p.Policy.Forbids(l):
		return why + "; an operator has forbidden one"
	case p.Policy.Frozen:
		return why + "; an operator has frozen the plan"
	case p.Policy.BudgetFull:
		return why + "; the summary budget is full, so only shapes that save more than the current ones get one"
	}
	return why + "; three misses within five minutes put one in the next plan version"
}
