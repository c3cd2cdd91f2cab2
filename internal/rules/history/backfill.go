package history

import (
	"cmp"
	"context"
	"slices"

	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// Backfilled is the outcome of a backfill.
type Backfilled struct {
	From  int64  `json:"from_ms"` // later than was asked, if retention ends there
	Rules []Fill `json:"rules"`
}

// Fill is one rule's part of a backfill.
type Fill struct {
	Run
	Samples  int `json:"samples"` // that this run has stored
	Rejected int `json:"rejected,omitempty"`
}

// Progress is how far live evaluation has taken a rule.
type Progress struct {
	Done    int64 // on its group's grid; for a new rule, when it was loaded
	Started bool
}

// Live returns a function that gives the rules' present Progress.
type Live func(context.Context) (func(*ruleset.Rule) Progress, error)

// Backfill evaluates the recording rules of a namespace after the time from, each as far as live evaluation has come.
// groups are all of the tenant's. Rules of other namespaces are not filled, but are checked for the history that these read.
func (p *Past) Backfill(ctx context.Context, groups []*ruleset.Group, ns ruleset.Namespace, from int64, live Live) (Backfilled, error) {
	floor := p.Floor(ns.Tenant)
	out := Backfilled{From: max(from, floor), Rules: []Fill{}}
	progress, err := live(ctx)
	if err != nil {
		return out, err
	}
	isSkipped := func(r *ruleset.Rule) bool { return r.Alerting || r.Group.Key.Namespace != ns }
	var rules []*ruleset.Rule
	for _, g := range groups {
		rules = append(rules, g.Rules...)
	}
	planned := newPlan(groups)
	until := func(r *ruleset.Rule) int64 { return progress(r).Done - r.Group.Offset }
	err = planned.add(slices.DeleteFunc(rules, isSkipped), func(*ruleset.Rule) int64 { return from + 1 }, until, floor)
	if err != nil {
		return out, err
	}
	repairs := p.repairsOf(groups)
	fillers, err := p.fillAll(ctx, planned, func(u *unit) bool { return !isSkipped(u.rules[0]) }, repairs)
	if err = cmp.Or(err, handOverTo(ctx, repairs)); err != nil {
		return out, err
	}
	fillers = slices.DeleteFunc(fillers, func(f *filler) bool { return !f.writes })
	if err := p.joinLive(ctx, fillers, progress, live); err != nil {
		return out, err
	}
	unrepaired, err := repairs.Await(ctx)
	if err != nil {
		return out, err
	}
	for _, f := range fillers {
		f.fail(unrepaired[f.rules[0]])
		leftOut := f.reported()
		for _, fill := range f.fills {
			fill.LeftOut = leftOut
			out.Rules = append(out.Rules, fill)
		}
	}
	return out, nil
}

// fillAll fills the units for which writes is true. Of the others it only finds what they lack.
func (p *Past) fillAll(ctx context.Context, planned *plan, writes func(*unit) bool, repairs Repairs) ([]*filler, error) {
	fillers := make([]*filler, len(planned.units))
	return fillers, p.each(ctx, len(fillers), func(ctx context.Context, i int) error {
		u := planned.units[i]
		if err := u.awaitInputs(ctx); err != nil {
			return err
		}
		fillers[i] = &filler{Past: p, unit: u, writes: writes(u), late: Stretch{From: latest, To: earliest}, pairedUntil: earliest}
		if err := fillers[i].runFor(ctx, planned.index, repairs); err != nil {
			return err
		}
		close(u.finished)
		return nil
	})
}

// filler backfills one unit.
type filler struct {
	*Past
	*unit
	writes bool
	output output

	fills        []Fill    // by rule
	blocked      stretches // where its windows are not whole
	leftOut      stretches
	edge         edge
	first        repair.Stretches // the times whose first results it has stored
	covered      repair.Stretches // by the repair, when it began
	leftToRepair repair.Stretches

	beforeOwn stretches // the times that a stored sample with one of its own times follows, within its lag
	late      Stretch   // from the first event that live evaluation saw late to the last
	// pairedUntil is where a pair's history ends, or earliest if there is none.
	pairedUntil int64
}

func (f *filler) run(ctx context.Context, index ruleset.Index) error {
	const liveLag = 5000 // A live reader goes on without results that are only just due.
	for _, r := range f.rules {
		f.fills = append(f.fills, Fill{Run: runOf(r)})
	}
	f.lacking.add(Stretch{From: f.grid.After(f.wanted.To) + f.group.Offset + liveLag, To: latest}, 0)
	if f.refusal != nil {
		f.fail(f.refusal)
		f.lacking.add(Stretch{From: earliest, To: f.group.Since}, 0)
		return nil
	}
	f.inherit()
	expired := f.expired(f.Floor(f.tenant()))
	f.blocked = slices.Concat(stretches{expired}, f.unfed(), f.split()).sorted(f.grid)
	for _, s := range f.blocked {
		f.leftOut.add(s, 0)
		f.lacking.add(s, 0)
	}
	retained := f.wanted.within(Stretch{From: expired.To + 1, To: latest})
	if retained.isEmpty() {
		return nil
	}
	f.output = outputOf(f.unit, index)
	return f.fillGaps(ctx, retained)
}

func (f *filler) fail(err error) {
	for i := range f.fills {
		f.fills[i].fail(err)
	}
}
