package planner

import (
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/leaf"
)

// A leader keeps the changes of the versions in the plan's history, up to this many in all.
const maxKeptChanges = MaxSummaries

// Changes is the JSON of GET /api/v1/plan/changes. Its Event has one page of all the changes that are known.
type Changes struct {
	plan.Event
	// Known is below the sum of Counts if an earlier leader made the version, and the plan no longer shows all that it did.
	Known int `json:"known"`
}

// keepLocked remembers a delta that follows p, with the leaf of each change. The plan itself names only a few of them.
func (pl *Planner) keepLocked(d plan.Delta, p *plan.Plan) {
	d.Changes = slices.Clone(d.Changes)
	added := map[plan.ID]*leaf.Leaf{}
	for i, c := range d.Changes {
		if s := p.Get(c.ID); s != nil {
			d.Changes[i].Leaf = s.Leaf
		} else if c.Kind == plan.Add {
			added[c.ID] = c.Leaf
		} else {
			d.Changes[i].Leaf = added[c.ID]
		}
	}
	pl.made = append(slices.DeleteFunc(pl.made, func(old plan.Delta) bool {
		return old.Version >= d.Version || len(p.History) > 0 && old.Version < p.History[0].Version
	}), d)
	for i, n := len(pl.made)-1, 0; i > 0; i-- {
		if n += weightOf(pl.made[i]); n > maxKeptChanges {
			pl.made = slices.Delete(pl.made, 0, i)
			break
		}
	}
}

func (pl *Planner) changes(p *plan.Plan, version uint64, sel Selection) (Changes, error) {
	pl.mu.Lock()
	made := slices.Clone(pl.made)
	pl.mu.Unlock()
	return changesOf(p, made, version, sel)
}

// DescribeChanges reports what the plan alone can tell of a version.
func DescribeChanges(p *plan.Plan, version uint64, sel Selection) (Changes, error) {
	return changesOf(p, nil, version, sel)
}

func changesOf(p *plan.Plan, made []plan.Delta, version uint64, sel Selection) (Changes, error) {
	at := slices.IndexFunc(p.History, func(e plan.Event) bool { return e.Version == version })
	if at < 0 {
		return Changes{}, fault.Invalid("version %d is not among the latest %d, which the plan remembers", version, len(p.History))
	}
	e := p.History[at]
	var all []plan.Change
	named := []plan.EventChange{}
	if i := slices.IndexFunc(made, func(d plan.Delta) bool { return d.Version == version && d.Time == e.Time }); i >= 0 {
		all = made[i].Changes
	} else {
		named, all = e.Changes, tracesOf(p, e)
	}
	e.Changes = slices.Clone(pageOf(named, sel))
	rest := pageOf(all, Selection{Offset: max(sel.Offset-len(named), 0)})
	if sel.Limit > 0 {
		rest = rest[:min(len(rest), sel.Limit-len(e.Changes))]
	}
	for _, c := range rest {
		e.Changes = append(e.Changes, plan.EventChange{Kind: c.Kind.String(), ID: c.ID, Expr: c.Leaf.String(), Reason: c.Reason})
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

// weightOf counts a delta's changes, and each kilobyte of its heavy leaves as one more.
func weightOf(d plan.Delta) (n int) {
	for _, c := range d.Changes {
		if n++; c.Leaf != nil {
			n += int(heavyBytes(c.Leaf) >> 10)
		}
	}
	return n
}
