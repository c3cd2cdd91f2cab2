package ruleset

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// maxCompared is the most rules that are compared in pairs. More all count as twins, which only makes their saved state larger.
const maxCompared = 64

// findTwins sets HasTwin in the group's rules.
func (g *Group) findTwins() {
	namesakes := map[string][]*Rule{}
	for _, r := range g.Rules {
		if !r.Alerting {
			namesakes[r.Name] = append(namesakes[r.Name], r)
		}
	}
	for _, rules := range namesakes {
		markTwins(rules)
	}
}

func markTwins(rules []*Rule) {
	if len(rules) <= maxCompared {
		for _, r := range rules {
			r.HasTwin = slices.ContainsFunc(rules, r.isTwinOf)
		}
		return
	}
	for name := range rules[0].Labels.Map() {
		byValue := map[string][]*Rule{}
		for _, r := range rules {
			value := r.Labels.Get(name)
			byValue[value] = append(byValue[value], r)
		}
		if len(byValue) > 1 && byValue[""] == nil {
			for _, part := range byValue {
				markTwins(part)
			}
			return
		}
	}
	for _, r := range rules {
		r.HasTwin = true
	}
}

func (r *Rule) isTwinOf(other *Rule) bool {
	twins := r != other
	r.Labels.Range(func(l labels.Label) {
		twins = twins && (l.Value == "" || !other.contradicts(&labels.Matcher{Type: labels.MatchEqual, Name: l.Name, Value: l.Value}))
	})
	return twins
}
