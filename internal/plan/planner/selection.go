package planner

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
)

// Selection picks the summaries of a report. The zero value picks all the default tenant's, those that save the most first.
type Selection struct {
	Tenants tenant.Scope `json:"tenants!,omitempty"`
	// Search is a summary's id, or else a part of its expression or of a dashboard's name, in either case.
	Search string `json:"search,omitempty"`
	// Serving are found too: the summaries that serve Search, if that is a query. See FindServing.
	Serving []plan.ID `json:"serving,omitempty"`
	Sort    string    `json:"sort,omitempty"` // a key of orders; the highest come first, unless Rising
	Rising  bool      `json:"rising,omitempty"`
	Offset  int       `json:"offset,omitempty"`
	Limit   int       `json:"limit,omitempty"` // 0 is all
}

// orders give the figure that summaries are sorted by.
var orders = map[string]func(*plan.Summary, *usage, time.Time) float64{
	"saves": func(_ *plan.Summary, u *usage, now time.Time) float64 { return u.savesPerSecond(now) },
	"bytes": func(_ *plan.Summary, u *usage, _ time.Time) float64 { return float64(u.total().Bytes) },
	"cores": func(_ *plan.Summary, u *usage, _ time.Time) float64 { return float64(u.total().Upkeep) },
	"hits":  func(_ *plan.Summary, u *usage, _ time.Time) float64 { return float64(u.hits) },
	"id":    func(s *plan.Summary, _ *usage, _ time.Time) float64 { return float64(s.ID) },
}

// Check returns what is wrong with a selection.
func (sel Selection) Check() error {
	if orders[cmp.Or(sel.Sort, "saves")] == nil {
		return fault.Invalid("sort must be saves, bytes, cores, hits or id")
	}
	if sel.Offset < 0 || sel.Limit < 0 {
		return fault.Invalid("offset and limit must not be negative")
	}
	return nil
}

// FindServing adds the summaries that serve some shapes. The asker does that with its own plan, since it takes compiling
// their regular expressions, and the leader has little memory and every member waiting for it.
func (sel *Selection) FindServing(p *plan.Plan, shapes []Shape) {
	for _, sh := range shapes {
		if l, err := leaf.Decode(sh.Leaf); err == nil {
			for s := range p.Serving(l) {
				sel.Serving = append(sel.Serving, s.ID)
			}
		}
	}
}

// ranked is a summary with what a selection needs of its usage.
type ranked struct {
	*plan.Summary
	figure     float64
	dashboards []string
}

func (sel Selection) rank(p *plan.Plan, usageOf func(plan.ID) *usage, now time.Time) []ranked {
	order, all := orders[cmp.Or(sel.Sort, "saves")], make([]ranked, 0, len(p.All()))
	for _, s := range p.All() {
		if !sel.Tenants.Has(s.Leaf.Tenant()) {
			continue
		}
		u := usageOf(s.ID)
		one := ranked{Summary: s, figure: order(s, u, now)}
		if sel.Search != "" {
			one.dashboards = slices.Clone(u.users.Dashboards)
		}
		all = append(all, one)
	}
	return all
}

// pick returns one page, and the number on all pages. It is slow for a large plan, and needs no lock.
func (sel Selection) pick(p *plan.Plan, all []ranked) (page []ranked, found int) {
	if id, err := strconv.ParseUint(sel.Search, 10, 64); err == nil && p.Has(plan.ID(id)) {
		all = slices.DeleteFunc(all, func(s ranked) bool { return s.ID != plan.ID(id) })
	} else if sel.Search != "" {
		serving, part := map[plan.ID]bool{}, strings.ToLower(sel.Search)
		for _, id := range sel.Serving {
			serving[id] = true
		}
		has := func(text string) bool { return strings.Contains(strings.ToLower(text), part) }
		all = slices.DeleteFunc(all, func(s ranked) bool {
			return !serving[s.ID] && !slices.ContainsFunc(s.dashboards, has) && !has(s.Leaf.String())
		})
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(b.figure, a.figure), cmp.Compare(a.ID, b.ID)) })
	if sel.Rising {
		slices.Reverse(all)
	}
	return pageOf(all, sel), len(all)
}

func pageOf[T any](all []T, sel Selection) []T {
	all = all[min(sel.Offset, len(all)):]
	return all[:min(cmp.Or(sel.Limit, len(all)), len(all))]
}
