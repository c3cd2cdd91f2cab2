package planner

import (
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/tenant"
)

// One plan has every tenant's summaries. A report has only those of its Selection's tenants. The plan's history is in words, in
// which each expression and each operator's reason has the mark of its tenant.

// show returns a marked text as the report has it, and whether it belongs there. Only a report of many tenants keeps the mark.
func (sel Selection) show(marked string) (text string, isOwn bool) {
	owner, text := tenant.Unmark(marked)
	if sel.Tenants == owner.Scope() {
		return text, true
	}
	if sel.Tenants.Has(owner) {
		return marked, true
	}
	return "", false
}

// count returns how many summaries the tenants have.
func (sel Selection) count(p *plan.Plan) (n int) {
	for _, s := range p.All() {
		if sel.Tenants.Has(s.Leaf.Tenant()) {
			n++
		}
	}
	return n
}

// history leaves out the versions that changed only what is others'.
func (sel Selection) history(p *plan.Plan) []plan.Event {
	events := []plan.Event{}
	for _, e := range p.History {
		shown := sel.showEvent(e)
		hasNothing := len(shown.Changes) == 0 && shown.Reason == ""
		hadNothing := len(e.Changes) == 0 && e.Reason == ""
		if !hasNothing || hadNothing {
			events = append(events, shown)
		}
	}
	return events
}

// showEvent returns the tenants' part of an event. If it names a change of another tenant, only the changes that it names count.
func (sel Selection) showEvent(e plan.Event) plan.Event {
	own, counts := []plan.EventChange{}, map[string]int{}
	for _, c := range e.Changes {
		var isOwn bool
		if c.Expr, isOwn = sel.show(c.Expr); isOwn {
			_, c.Reason = tenant.Unmark(c.Reason)
			own = append(own, c)
			counts[c.Kind]++
		}
	}
	if len(own) < len(e.Changes) {
		e.Counts = counts
	}
	e.Changes = own
	e.Reason, _ = sel.show(e.Reason)
	return e
}
