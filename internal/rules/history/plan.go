package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// maxExamined bounds the pairs of a selector and a rule in one plan.
const maxExamined = 2_000_000

var (
	errCycle   = errors.New("it depends on a rule that reads its own results, which only live evaluation can compute")
	errBetween = errors.New("it stands between two rules whose series it reads and cannot tell apart; move it after both")
)

// unit is a rule, or the twins of one stage. Live evaluation writes those together, since a series may pass between them.
type unit struct {
	rules   []*ruleset.Rule
	group   *ruleset.Group
	grid    schedule.Grid
	reads   []read
	after   []*unit // that must be finished first
	views   map[*ruleset.Rule]*view
	refusal error // why it cannot be evaluated in the past

	wanted    Stretch
	lacking   stretches // where its results are not all stored
	displaced stretches // where some are stored after a stale marker
	labelled  labelled
	inherited []labelled    // from the units that it reads, directly or not
	finished  chan struct{} // is closed once those are final
}

// read is one selector of a unit.
type read struct {
	ruleset.Window
	rule     *ruleset.Rule
	selector int // among the rule's
	sources  []*unit
}

type unitKey struct {
	group  *ruleset.Group
	metric string
	stage  int
}

// plan has some rules and all that they read, directly or not.
type plan struct {
	index    ruleset.Index
	units    []*unit // each after those that it needs
	byRule   map[*ruleset.Rule]*unit
	twins    map[unitKey][]*ruleset.Rule
	previous map[*ruleset.Rule]*ruleset.Rule // a twin's last namesake before it
	examined int
}

func newPlan(groups []*ruleset.Group) *plan {
	p := &plan{
		index: ruleset.NewIndex(groups), byRule: map[*ruleset.Rule]*unit{},
		twins: map[unitKey][]*ruleset.Rule{}, previous: map[*ruleset.Rule]*ruleset.Rule{},
	}
	for _, g := range groups {
		last := map[string]*ruleset.Rule{}
		for _, r := range g.Rules {
			if r.HasTwin {
				key := unitKey{g, r.Name, r.Stage}
				p.twins[key] = append(p.twins[key], r)
				p.previous[r] = last[r.Name]
				last[r.Name] = r
			}
		}
	}
	return p
}

// add plans some rules from a time on, and their inputs from as much earlier as the windows need. until gives each rule's last time.
func (p *plan) add(rules []*ruleset.Rule, from, until func(*ruleset.Rule) int64, floor int64) error {
	for _, r := range rules {
		p.unitOf(r).wanted.From = from(r)
	}
	if p.examined > maxExamined {
		return fault.Limit("too many of these rules read each other; put fewer in one file")
	}
	for _, u := range slices.Backward(p.units) {
		for _, r := range u.rules {
			u.wanted.To = min(u.wanted.To, until(r))
		}
		first := max(u.wanted.From, u.firstWhole(floor))
		if first > u.wanted.To {
			continue
		}
		for _, rd := range u.reads {
			start := rd.Start
			if !rd.Pinned {
				start += first
			}
			for _, source := range rd.sources {
				source.wanted.From = min(source.wanted.From, start)
			}
		}
	}
	return nil
}

func (p *plan) unitOf(rule *ruleset.Rule) *unit {
	if u := p.byRule[rule]; u != nil {
		return u
	}
	u := &unit{rules: []*ruleset.Rule{rule}, group: rule.Group, grid: gridOf(rule.Group), views: map[*ruleset.Rule]*view{}}
	u.wanted = Stretch{From: latest, To: latest}
	u.labelled.origin = u
	if rule.HasTwin {
		u.rules = p.twins[unitKey{rule.Group, rule.Name, rule.Stage}]
	}
	for _, r := range u.rules {
		p.byRule[r] = u
	}
	if previous := p.previous[u.rules[0]]; previous != nil {
		u.after = append(u.after, p.unitOf(previous))
	}
	for _, r := range u.rules {
		p.addReads(u, r)
	}
	isBeingPlanned := func(other *unit) bool { return other.finished == nil }
	if slices.ContainsFunc(u.after, isBeingPlanned) {
		u.refusal = errCycle
		u.after = nil
	}
	u.finished = make(chan struct{})
	p.units = append(p.units, u)
	return u
}

func (p *plan) addReads(u *unit, rule *ruleset.Rule) {
	v := &view{rule: rule, unit: u}
	u.views[rule] = v
	for i, w := range rule.Windows() {
		if p.examined > maxExamined {
			return
		}
		sources, examined := p.index.Sources(w.Matchers)
		p.examined += examined
		v.add(w, sources)
		w.Matchers = nil // Their regular expressions can be large.
		rd := read{Window: w, rule: rule, selector: i}
		for _, source := range sources {
			rd.sources = append(rd.sources, p.unitOf(source))
		}
		u.reads = append(u.reads, rd)
		u.after = append(u.after, rd.sources...)
	}
	if v.isAmbiguous() {
		u.refusal = errBetween
	}
}

func (u *unit) tenant() string { return u.group.Key.Namespace.Tenant }

func (u *unit) awaitInputs(ctx context.Context) error {
	for _, input := range u.after {
		select {
		case <-input.finished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// firstWhole returns the first time that reads nothing from before a floor.
func (u *unit) firstWhole(floor int64) int64 {
	first := floor
	for _, rd := range u.reads {
		if !rd.Pinned {
			first = max(first, floor-rd.Start)
		} else if rd.Start < floor {
			return latest
		}
	}
	return first
}

// expired returns the wanted times whose windows retention has cut, or may cut before they are evaluated.
func (u *unit) expired(floor int64) Stretch {
	const floorMoves = 5 * 60_000
	return Stretch{earliest, u.firstWhole(floor + floorMoves), "its windows reach past the retention"}.within(u.wanted)
}

// unfed returns the wanted times whose windows lack results of other rules.
func (u *unit) unfed() (list stretches) {
	for _, rd := range u.reads {
		for _, source := range rd.sources {
			for _, gap := range source.lacking {
				s := Stretch{From: gap.From - min(rd.End, u.group.Offset), To: gap.To - rd.Start}
				if rd.Pinned {
					if gap.within(Stretch{From: rd.Start, To: rd.End}).isEmpty() {
						continue
					}
					s = u.wanted
				}
				s.Why = fmt.Sprintf("it reads %s of the namespace %s, which lacks history", source.rules[0].Name, source.group.Key.Namespace.Name)
				list.add(s.within(u.wanted), 1)
			}
		}
	}
	return list
}
