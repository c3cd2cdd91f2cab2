package repair

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// A Unit is what is repaired together: one recording rule, or all the twins that record a metric in one group, since the store
// cannot tell whose series is whose. It is immutable.
type Unit struct {
	Rules []*ruleset.Rule // in their group's order. The first holds the State.

	grid      schedule.Grid // of the samples
	text      uint64        // a hash of all that decides the samples
	unordered uint64        // likewise, but for the order of its sources
	group     ruleset.Index // of only its own
}

// Units returns a group's units, by the ID of each rule in them.
func Units(g *ruleset.Group) map[uint64]*Unit {
	index := ruleset.NewIndex([]*ruleset.Group{g})
	grid := schedule.Grid{Interval: g.Grid.Interval, Phase: g.Grid.After(g.Offset-1) - g.Offset}
	var all []*Unit
	twins := map[string]*Unit{}
	for _, r := range g.Rules {
		if r.Alerting {
			continue
		}
		u := twins[r.Name]
		if u == nil || !r.HasTwin {
			u = &Unit{grid: grid, group: index}
			all = append(all, u)
		}
		if r.HasTwin {
			twins[r.Name] = u
		}
		u.Rules = append(u.Rules, r)
		u.text = xxhash.Sum64String(fmt.Sprint(u.text, grid, g.Spec.Limit, r.Identity, r.Query))
		u.unordered = xxhash.Sum64String(fmt.Sprint(u.unordered, grid, g.Spec.Limit, r.Identity, r.Query))
		if earlier, later := u.allSources(r); len(later) > 0 {
			u.text = xxhash.Sum64String(fmt.Sprint(u.text, identities(earlier), identities(later)))
		}
	}
	units := map[uint64]*Unit{}
	for _, u := range all {
		for _, r := range u.Rules {
			units[r.ID] = u
		}
	}
	return units
}

func identities(rules []*ruleset.Rule) (all []uint64) {
	for _, r := range rules {
		all = append(all, r.Identity)
	}
	slices.Sort(all)
	return all
}

// Text is equal for the texts of a unit that give the same samples.
func (u *Unit) Text() uint64 { return u.text }

// UnorderedText is the Text in the eras that 0.6.0 has saved. It differs only if the unit reads a later rule of its group.
func (u *Unit) UnorderedText() uint64 { return u.unordered }

// output selects all series that the unit may write.
func (u *Unit) output() []*labels.Matcher {
	matchers := u.Rules[0].Output().Matchers
	if len(u.Rules) > 1 {
		return matchers[:1] // the metric's name
	}
	return matchers
}

func (u *Unit) mayOwn(series labels.Labels) bool {
	return slices.ContainsFunc(u.Rules, func(r *ruleset.Rule) bool { return r.MayOwn(series) })
}

// sources returns the recording rules of its group that a window of r reads up to r's own time. When r ran, only the earlier ones had written that time.
func (u *Unit) sources(r *ruleset.Rule, w ruleset.Window) (earlier, later []*ruleset.Rule) {
	if w.End < 0 || w.Pinned {
		return nil, nil
	}
	all, _ := u.group.Sources(w.Matchers)
	for _, source := range all {
		if source.Precedes(r) {
			earlier = append(earlier, source)
		} else {
			later = append(later, source)
		}
	}
	return earlier, later
}

// allSources is sources for all windows of r.
func (u *Unit) allSources(r *ruleset.Rule) (earlier, later []*ruleset.Rule) {
	for _, w := range r.Windows() {
		before, after := u.sources(r, w)
		earlier = append(earlier, before...)
		later = append(later, after...)
	}
	return earlier, later
}

// beforeLater shows a query what a rule saw live of the later rules of its group: their results before its own time.
// So `previous: x` keeps its meaning if it stands before the rule that records x.
type beforeLater struct {
	earlier, later []*ruleset.Rule
	at             int64
}

func (beforeLater) Reach() int64 { return 0 }

func (v *beforeLater) Of(s promql.Series) promql.Series {
	owns := func(r *ruleset.Rule) bool { return r.MayOwn(s.Metric) }
	if !slices.ContainsFunc(v.later, owns) || slices.ContainsFunc(v.earlier, owns) {
		return s
	}
	s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T >= v.at })
	s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return p.T >= v.at })
	return s
}

// prepare returns a copy of a rule, and what each of its queries needs. With a view, each time takes a query of its own.
func (u *Unit) prepare(r *ruleset.Rule) (*ruleset.Rule, func(*eval.Query)) {
	earlier, later := u.allSources(r)
	rule := *r
	rule.Stepwise = r.Stepwise && len(later) == 0
	return &rule, func(q *eval.Query) {
		q.Background = true
		if len(later) > 0 {
			q.Visible = &beforeLater{earlier, later, q.End}
		}
	}
}
