package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// Move is a load of rules that a Prometheus may have evaluated until now.
//
// Remote write has added that Prometheus' external labels to what it recorded, as in r{cluster="prod"}. If the rule here writes
// a plain r, then sum(avg_over_time(r[1h])) counts both series for an hour.
type Move struct {
	Before, After []*ruleset.Group // all of the tenant's
	Now           int64
	// Series returns the labels of an instant query's result at Now.
	Series func(query string) ([]labels.Labels, error)
}

// ruleName tells a rule from one that was not loaded before. An edit of its expression does not make it new.
type ruleName struct {
	namespace ruleset.Namespace
	identity  uint64
}

func nameOf(r *ruleset.Rule) ruleName { return ruleName{r.Group.Key.Namespace, r.Identity} }

// Check fails if some rule's range would hold another rule's series both with and without further labels, and one of the two is new.
func (m Move) Check() error {
	loaded := map[ruleName]bool{}
	for _, g := range m.Before {
		for _, r := range g.Rules {
			loaded[nameOf(r)] = true
		}
	}
	index := ruleset.NewIndex(m.After)
	checked := map[string]bool{}
	for _, g := range m.After {
		for _, reader := range g.Rules {
			for _, w := range reader.Windows() {
				if !w.IsRange || w.Pinned {
					continue
				}
				sources, _ := index.Sources(w.Matchers)
				sources = slices.DeleteFunc(sources, func(r *ruleset.Rule) bool { return r.Alerting })
				isNew := !loaded[nameOf(reader)] || slices.ContainsFunc(sources, func(r *ruleset.Rule) bool { return !loaded[nameOf(r)] })
				history := fmt.Sprintf("last_over_time(%s[%dms])", ruleset.Selector{Matchers: w.Matchers}, max(-w.Start, 1))
				if len(sources) == 0 || !isNew || checked[history] {
					continue
				}
				checked[history] = true
				if err := m.checkRange(index, reader, w, history); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkRange compares the series that a range holds now with those that rules will add to it.
func (m Move) checkRange(index ruleset.Index, reader *ruleset.Rule, w ruleset.Window, history string) error {
	stored, err := m.Series(history)
	if err != nil || len(stored) == 0 {
		return err
	}
	results, err := m.Series(index.FutureSeries(w.Matchers))
	if err != nil {
		return err
	}
	old, result, found := findWider(stored, results)
	if !found {
		return nil
	}
	further := labels.NewBuilder(old)
	result.Range(func(l labels.Label) { further.Del(l.Name) })
	return fault.Invalid("the range of rule %q in group %q would count %s twice, since its history has the further labels %s; "+
		"give those to the rule that records it as `labels`, or keep them in its `by`",
		reader.Name, reader.Group.Key.Name, result.Get(model.MetricNameLabel), further.Labels())
}

// findWider returns a stored series that has all labels of some result and more, and that is no result itself.
func findWider(stored, results []labels.Labels) (old, result labels.Labels, found bool) {
	byHash := map[uint64]labels.Labels{}
	nameLists := map[string][]string{}
	for _, r := range results {
		byHash[r.Hash()] = r
		names := slices.Sorted(maps.Keys(r.Map()))
		nameLists[strings.Join(names, "\xff")] = names
	}
	for _, s := range stored {
		if _, goesOn := byHash[s.Hash()]; goesOn {
			continue
		}
		for _, names := range nameLists {
			if r, ok := byHash[s.MatchLabels(true, names...).Hash()]; ok {
				return s, r, true
			}
		}
	}
	return old, result, false
}
