package ruleset

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Prometheus evaluates a group's rules one after another. Tidemark evaluates them side by side, and must get the same results. So
// this file works out from the selectors which rules may read which others' series, and puts a group's rules into stages. For
// example, if rule 3 reads what rule 1 records and rule 2 is unrelated, rules 1 and 2 are in the first stage and rule 3 is in the
// second.

// The series that alerting rules write.
const (
	AlertsMetric   = "ALERTS"
	ForStateMetric = "ALERTS_FOR_STATE"
)

// Input is a rule that another must wait for.
type Input struct {
	Rule *Rule
	Kind InputKind
}

// InputKind says why one rule waits for another.
type InputKind int

const (
	// Earlier is read by the waiting rule, and stands before it in the group. Its result of the same evaluation counts.
	Earlier InputKind = iota
	// Later is read by the waiting rule, and is that rule or stands after it. Its previous result counts.
	Later
	// Reader has the waiting rule as a Later input, so it must read before the next result is written.
	Reader
	// Foreign is read by the waiting rule, and is in another group. Its results up to that time count.
	Foreign
)

// Allows returns the latest time that the waiting rule may evaluate, if the input is done up to some time.
// A Foreign input may lack the evaluations of the last slack milliseconds, so that groups on time never wait for each other.
func (in Input) Allows(done, slack int64) int64 {
	next := in.Rule.Group.Grid.After(done)
	switch in.Kind {
	case Later:
		return next
	case Foreign:
		return next - 1 + slack
	default:
		return next - 1
	}
}

// linkRules finds the inputs within the group, and the stages that follow from them.
func (g *Group) linkRules() {
	index := NewIndex([]*Group{g})
	position := map[*Rule]int{}
	for i, r := range g.Rules {
		position[r] = i
		r.HasTwin = !r.Alerting && slices.ContainsFunc(index[r.Name], r.isTwinOf)
	}
	stages := map[*Rule]int{}
	for i, r := range g.Rules {
		for _, source := range index.sources(r, true) {
			if position[source] < i {
				r.local = append(r.local, Input{source, Earlier})
				continue
			}
			r.local = append(r.local, Input{source, Later})
			if source != r {
				source.local = append(source.local, Input{r, Reader})
			}
		}
		stage := 0
		for _, in := range r.local {
			if in.Kind != Later {
				stage = max(stage, stages[in.Rule]+1)
			}
		}
		for _, namesake := range index[r.Name] { // An earlier one must write first.
			stage = max(stage, stages[namesake])
		}
		stages[r] = stage
		if stage == len(g.Stages) {
			g.Stages = append(g.Stages, nil)
		}
		g.Stages[stage] = append(g.Stages[stage], r)
	}
}

// Index lists the rules of one tenant by the metrics that they write.
type Index map[string][]*Rule

// NewIndex returns the index of some groups.
func NewIndex(groups []*Group) Index {
	index := Index{}
	for _, g := range groups {
		for _, r := range g.Rules {
			if r.Alerting {
				index[AlertsMetric] = append(index[AlertsMetric], r)
			} else {
				index[r.Name] = append(index[r.Name], r)
			}
		}
	}
	index[ForStateMetric] = index[AlertsMetric]
	return index
}

// Inputs returns the rules that r waits for.
func (x Index) Inputs(r *Rule) []Input {
	inputs := slices.Clone(r.local)
	for _, source := range x.sources(r, false) {
		if source.Group.Key != r.Group.Key {
			inputs = append(inputs, Input{source, Foreign})
		}
	}
	return inputs
}

// Upstream returns the selectors of r, and of the rules that it reads, directly or not. ok is false if they are more than limit.
func (x Index) Upstream(r *Rule, limit int) (selectors []Selector, ok bool) {
	queue := []*Rule{r}
	for i := 0; i < len(queue); i++ {
		selectors = append(selectors, queue[i].Selectors...)
		sources := x.sources(queue[i], false)
		if len(selectors) > limit || len(sources) > limit {
			return nil, false
		}
		for _, source := range sources {
			if !slices.Contains(queue, source) {
				queue = append(queue, source)
			}
		}
	}
	return selectors, true
}

// Unrecorded returns the selectors of r whose samples come from senders, and not from rules.
func (x Index) Unrecorded(r *Rule) []Selector {
	return slices.DeleteFunc(slices.Clone(r.Selectors), func(s Selector) bool { return x.writes(s.Matchers) })
}

func (x Index) writes(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(x.metricsOf(matchers, false), func(metric string) bool { return len(x.Writers(metric, matchers)) > 0 })
}

// sources returns the rules whose series r may select. A selector with no metric name, like {job="api"}, counts only if unnamed is set.
func (x Index) sources(r *Rule, unnamed bool) (found []*Rule) {
	seen := map[*Rule]bool{}
	for _, s := range r.Selectors {
		for _, metric := range x.metricsOf(s.Matchers, unnamed) {
			for _, source := range x.Writers(metric, s.Matchers) {
				if !seen[source] {
					seen[source] = true
					found = append(found, source)
				}
			}
		}
	}
	return found
}

func (x Index) metricsOf(matchers []*labels.Matcher, unnamed bool) (metrics []string) {
	i := slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel })
	if i < 0 && !unnamed {
		return nil
	}
	if i >= 0 && matchers[i].Type == labels.MatchEqual {
		return []string{matchers[i].Value}
	}
	for metric := range x {
		if i < 0 || matchers[i].Matches(metric) {
			metrics = append(metrics, metric)
		}
	}
	return metrics
}

// Writers returns the rules that write a metric, but for those whose fixed labels contradict the matchers.
func (x Index) Writers(metric string, matchers []*labels.Matcher) (found []*Rule) {
	for _, r := range x[metric] {
		if !slices.ContainsFunc(matchers, r.contradicts) {
			found = append(found, r)
		}
	}
	return found
}

func (r *Rule) contradicts(m *labels.Matcher) bool {
	if r.Alerting && m.Name == labels.AlertName {
		return !m.Matches(r.Name)
	}
	value := r.Labels.Get(m.Name)
	templated := r.Alerting && strings.Contains(value, "{{")
	return value != "" && !templated && !m.Matches(value)
}

// MayWrite reports whether a label set agrees with the rule's fixed labels.
func (r *Rule) MayWrite(lset labels.Labels) bool {
	agrees := true
	r.Labels.Range(func(l labels.Label) {
		agrees = agrees && !r.contradicts(&labels.Matcher{Type: labels.MatchEqual, Name: l.Name, Value: lset.Get(l.Name)})
	})
	return agrees
}

func (r *Rule) isTwinOf(other *Rule) bool {
	twins := r != other
	r.Labels.Range(func(l labels.Label) {
		twins = twins && (l.Value == "" || !other.contradicts(&labels.Matcher{Type: labels.MatchEqual, Name: l.Name, Value: l.Value}))
	})
	return twins
}
