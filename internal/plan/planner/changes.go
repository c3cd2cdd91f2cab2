package planner

import (
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
)

// Changes is the JSON of GET /api/v1/plan/changes. Its Event has one page of all the changes that are known.
type Changes struct {
	plan.Event
	// Known is below the sum of Counts if the version is not in an Archive, and the plan no longer shows all that it did.
	Known int `json:"known"`
}

// DescribeChanges reports what the plan alone can tell of a version.
func DescribeChanges(p *plan.Plan, version uint64, sel Selection) (Changes, error) {
	return changesOf(p, nil, version, sel)
}

func changesOf(p *plan.Plan, archive *Archive, version uint64, sel Selection) (Changes, error) {
	at := slices.IndexFunc(p.History, func(e plan.Event) bool { return e.Version == version })
	if at < 0 {
		return Changes{}, fault.Invalid("version %d is not among the latest %d, which the plan remembers", version, len(p.History))
	}
	e := p.History[at]
	if all, ok := archive.changesOf(e); ok {
		e.Changes = all
		e = sel.showEvent(e)
		known := len(e.Changes)
		e.Changes = pageOf(e.Changes, sel)
		return Changes{e, known}, nil
	}
	all := slices.DeleteFunc(tracesOf(p, e), func(c plan.Change) bool { return !sel.Tenants.Has(c.Leaf.Tenant()) })
	e = sel.showEvent(e)
	named := e.Changes
	e.Changes = slices.Clone(pageOf(named, sel))
	rest := pageOf(all, Selection{Offset: max(sel.Offset-len(named), 0)})
	if sel.Limit > 0 {
		rest = rest[:min(len(rest), sel.Limit-len(e.Changes))]
	}
	for _, c := range rest {
		expr, _ := sel.show(c.Leaf.String())
		e.Changes = append(e.Changes, plan.EventChange{Kind: c.Kind.String(), ID: c.ID, Expr: expr, Reason: c.Reason})
	}
	return Changes{e, len(named) + len(all)}, nil
}

// tracesOf returns the changes of a version that its summaries still show, and that its event does not name.
func tracesOf(p *plan.Plan, e plan.Event) (all []plan.Change) {
	for _, s := range p.All() {
		c := plan.Change{Kind: plan.Revive, ID: s.ID, Leaf: s.Leaf}
		switch {
		case s.Since == e.Version:
			c.Kind = plan.Add
		case s.Changed != e.Version:
			continue
		case s.State == plan.Draining:
			c.Kind = plan.Drain
		}
		if !slices.ContainsFunc(e.Changes, func(o plan.EventChange) bool { return o.ID == c.ID && o.Kind == c.Kind.String() }) {
			all = append(all, c)
		}
	}
	return all
}
