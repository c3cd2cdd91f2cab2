package repair

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// A Loop says whether a selector of a rule can match that rule's own results, directly or through other recording rules.
type Loop int

const (
	// NoLoop is a unit whose times can be repaired in any order.
	NoLoop Loop = iota
	// OrderedLoop lies within one group, and reads only its earlier results, as `(total or vector(0)) + 1` does. Each of its times
	// is stored before the next is evaluated.
	OrderedLoop
	// TangledLoop passes through another group, may read its later results, or cannot tell its own results from an earlier rule's.
	// No order is known in which its repair would end.
	TangledLoop
)

// LoopIn takes the rules of the unit's tenant. Of its own group it goes by the unit's text, which an edit may have replaced.
func (u *Unit) LoopIn(tenant ruleset.Index) (loop Loop) {
	for _, r := range u.Rules {
		loop = max(loop, u.loopOf(r, tenant))
	}
	return loop
}

func (u *Unit) loopOf(own *ruleset.Rule, tenant ruleset.Index) (loop Loop) {
	type reached struct {
		rule *ruleset.Rule
		by   Loop // what a loop along this path would be
	}
	queue := []reached{{own, OrderedLoop}}
	seen := map[reached]bool{}
	for i := 0; i < len(queue); i++ {
		for _, w := range queue[i].rule.Windows() {
			for _, source := range u.recorders(w, tenant) {
				next := reached{source, queue[i].by}
				if source.Group != own.Group || w.End > 0 || w.Pinned || u.mixesTwins(queue[i].rule, w) {
					next.by = TangledLoop
				}
				if source == own {
					loop = max(loop, next.by)
				} else if !seen[next] {
					seen[next] = true
					queue = append(queue, next)
				}
			}
		}
	}
	return loop
}

// mixesTwins reports whether a window reads an earlier and a later rule that no fixed label tells apart. A repair could not hide
// the later one's result of that very time, so a running total would count it twice.
func (u *Unit) mixesTwins(r *ruleset.Rule, w ruleset.Window) bool {
	earlier, later := u.sources(r, w)
	return slices.ContainsFunc(earlier, func(a *ruleset.Rule) bool {
		return slices.ContainsFunc(later, func(b *ruleset.Rule) bool { return mayShareSeries(a, b) })
	})
}

func mayShareSeries(a, b *ruleset.Rule) bool {
	mayShare := a.Name == b.Name
	a.Labels.Range(func(l labels.Label) {
		other := b.Labels.Get(l.Name)
		mayShare = mayShare && (l.Value == "" || other == "" || other == l.Value)
	})
	return mayShare
}

// recorders returns the recording rules whose series a window may read.
func (u *Unit) recorders(w ruleset.Window, tenant ruleset.Index) (found []*ruleset.Rule) {
	inGroup, _ := u.group.Sources(w.Matchers)
	for _, r := range inGroup {
		if !r.Alerting {
			found = append(found, r)
		}
	}
	inTenant, _ := tenant.Sources(w.Matchers)
	for _, r := range inTenant {
		if !r.Alerting && r.Group.Key != u.Rules[0].Group.Key {
			found = append(found, r)
		}
	}
	return found
}
