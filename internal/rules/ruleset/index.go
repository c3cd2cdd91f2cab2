package ruleset

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// An Index may compare a selector with a rule baseChecks times, and checksEach times more for each rule and selector.
// After that a selector is taken to read every rule of its metric, or every rule if it names none. That costs only needless waits.
const baseChecks, checksEach = 4096, 16

// Index lists the rules of one tenant by the metrics that they write. It is safe for concurrent use.
type Index struct {
	rules        []*Rule     // group by group
	starts, ends map[Key]int // of each group, in rules
	byMetric     map[string][]*Rule
	fixed        map[string]bool // the names of the labels that some rule sets
	cache        *selectionCache
	loops        *loopCache
	replaced     func(metric string) []*Group // as WithReplaced takes it, or nil
}

// selection is the rules whose series a selector may read, in the order of the Index.
type selection struct {
	rules, reversed []*Rule

	findLagging sync.Once
	lagging     []lagging
}

type selectionCache struct {
	mu         sync.Mutex
	byMatchers map[string]*selection
	checksLeft int
}

// NewIndex returns the index of some groups.
func NewIndex(groups []*Group) Index {
	x := Index{
		starts: map[Key]int{}, ends: map[Key]int{}, byMetric: map[string][]*Rule{},
		fixed: map[string]bool{model.MetricNameLabel: true, labels.AlertName: true},
		cache: &selectionCache{byMatchers: map[string]*selection{}, checksLeft: baseChecks},
		loops: &loopCache{},
	}
	for _, g := range groups {
		x.starts[g.Key] = len(x.rules)
		x.ends[g.Key] = len(x.rules) + len(g.Rules)
		x.rules = append(x.rules, g.Rules...)
	}
	for _, r := range x.rules {
		x.byMetric[r.metric()] = append(x.byMetric[r.metric()], r)
		r.Labels.Range(func(l labels.Label) { x.fixed[l.Name] = true })
		x.cache.checksLeft += checksEach * (1 + len(r.Selectors))
	}
	x.byMetric[ForStateMetric] = x.byMetric[AlertsMetric]
	return x
}

func (r *Rule) metric() string {
	if r.Alerting {
		return AlertsMetric
	}
	return r.Name
}

// WithReplaced returns a copy that also knows the texts which recorded a metric before an edit. Otherwise their samples would pass
// for those of a sender, and a rule would wait for that sender after an outage. Only the times of those groups count.
func (x Index) WithReplaced(replaced func(metric string) []*Group) Index {
	x.replaced = replaced
	return x
}

// Recorders returns the groups of the Writers of a metric, and the replaced texts that recorded it.
func (x Index) Recorders(metric string, matchers []*labels.Matcher) (groups []*Group) {
	for _, r := range x.Writers(metric, matchers) {
		groups = append(groups, r.Group)
	}
	if x.replaced != nil {
		groups = append(groups, x.replaced(metric)...)
	}
	return groups
}

// Len returns the number of rules.
func (x Index) Len() int { return len(x.rules) }

// Alerting returns the alerting rules.
func (x Index) Alerting() []*Rule {
	return slices.DeleteFunc(slices.Clone(x.byMetric[AlertsMetric]), func(r *Rule) bool { return !r.Alerting })
}

func (x Index) positionOf(r *Rule) int { return x.starts[r.Group.Key] + r.position }

// before returns the rules of an ordered list that stand before a position.
func (x Index) before(rules []*Rule, position int) []*Rule {
	return rules[:sort.Search(len(rules), func(i int) bool { return x.positionOf(rules[i]) >= position })]
}

// from returns the rules of a selection that stand at or after a position, the last one first.
func (x Index) from(s *selection, position int) []*Rule {
	return s.reversed[:len(s.rules)-len(x.before(s.rules, position))]
}

// Inputs returns the rules that r waits for.
func (x Index) Inputs(r *Rule) []Input {
	inputs := slices.Clip(r.local)
	start, end := x.starts[r.Group.Key], x.ends[r.Group.Key]
	for _, s := range x.selections(r, false) {
		inputs = appendInput(inputs, x.before(s.rules, start), Foreign)
		inputs = appendInput(inputs, x.from(s, end), Foreign)
	}
	return inputs
}

// ReadBy returns the rules whose metrics the selectors of r name. r need not be in the Index.
func (x Index) ReadBy(r *Rule) (sources []*Rule) {
	if len(x.rules) == 0 {
		return nil
	}
	for _, s := range x.selections(r, false) {
		sources = append(sources, s.rules...)
	}
	return sources
}

// UpstreamRules returns r, and the rules that it reads, directly or not. ok is false if it has stopped at a limit of selectors.
func (x Index) UpstreamRules(r *Rule, limit int) (rules []*Rule, ok bool) {
	rules = []*Rule{r}
	selectors := 0
	for i := 0; i < len(rules); i++ {
		selectors += len(rules[i].Selectors)
		if selectors > limit {
			return rules[:max(i, 1)], false
		}
		for _, s := range x.selections(rules[i], false) {
			if len(s.rules) > limit {
				return rules[:i+1], false
			}
			for _, source := range s.rules {
				if !slices.Contains(rules, source) {
					rules = append(rules, source)
				}
			}
		}
	}
	return rules, true
}

// Upstream returns the selectors of the UpstreamRules.
func (x Index) Upstream(r *Rule, limit int) (selectors []Selector, ok bool) {
	rules, ok := x.UpstreamRules(r, limit)
	for _, rule := range rules {
		selectors = append(selectors, rule.Selectors...)
	}
	return selectors, ok
}

// MetricsInWindows returns the first metrics, up to a limit, that rules read in windows of at most some length, and that none writes.
func (x Index) MetricsInWindows(longest int64, limit int) (metrics []string) {
	for _, r := range x.rules {
		for _, s := range r.Selectors {
			name := nameMatcher(s.Matchers)
			if s.Range == 0 || s.Range > longest || name == nil {
				continue
			}
			if name.Type == labels.MatchEqual && len(x.byMetric[name.Value]) == 0 && !slices.Contains(metrics, name.Value) {
				metrics = append(metrics, name.Value)
			}
			if len(metrics) == limit {
				return metrics
			}
		}
	}
	return metrics
}

// Unrecorded returns the selectors of r whose samples come from senders, and not from rules.
func (x Index) Unrecorded(r *Rule) []Selector {
	return slices.DeleteFunc(slices.Clone(r.Selectors), func(s Selector) bool { return x.writes(s.Matchers) })
}

// onFixed returns the matchers that can tell rules apart.
func (x Index) onFixed(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return !x.fixed[m.Name] })
}

func (x Index) writes(matchers []*labels.Matcher) bool {
	if name := nameMatcher(matchers); x.replaced != nil && name != nil && len(x.replaced(name.Value)) > 0 {
		return true
	}
	matchers = compiled(x.onFixed(matchers)...)
	agrees := func(r *Rule) bool { return !slices.ContainsFunc(matchers, r.contradicts) }
	return slices.ContainsFunc(x.metricsOf(matchers), func(metric string) bool { return slices.ContainsFunc(x.byMetric[metric], agrees) })
}

// selections returns what the selectors of r may read. One with no metric name, like {job="api"}, counts only if unnamed is set.
func (x Index) selections(r *Rule, unnamed bool) (found []*selection) {
	for _, selector := range r.Selectors {
		if !unnamed && nameMatcher(selector.Matchers) == nil {
			continue
		}
		s := x.selectionOf(selector.Matchers)
		if len(s.rules) > 0 && !slices.Contains(found, s) {
			found = append(found, s)
		}
	}
	return found
}

func (x Index) selectionOf(matchers []*labels.Matcher) *selection {
	candidates := x.rules
	var coarse []*labels.Matcher
	if name := nameMatcher(matchers); name != nil && name.Type == labels.MatchEqual {
		candidates = x.byMetric[name.Value]
		coarse = append(coarse, name)
	}
	if len(candidates) == 0 {
		return &selection{}
	}
	matchers = x.onFixed(matchers)
	key := Selector{Matchers: matchers}.String()

	c := x.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	tooCostly := len(candidates) > max(c.checksLeft, checksEach)
	if c.byMatchers[key] == nil && tooCostly {
		matchers = coarse
		key = Selector{Matchers: coarse}.String()
	}
	if c.byMatchers[key] == nil {
		c.checksLeft -= len(candidates)
		c.byMatchers[key] = newSelection(candidates, compiled(matchers...))
	}
	return c.byMatchers[key]
}

func newSelection(candidates []*Rule, matchers []*labels.Matcher) *selection {
	s := &selection{}
	for _, r := range candidates {
		if r.isReadBy(matchers) {
			s.rules = append(s.rules, r)
		}
	}
	s.reversed = slices.Clone(s.rules)
	slices.Reverse(s.reversed)
	return s
}

func (r *Rule) isReadBy(matchers []*labels.Matcher) bool {
	if name := nameMatcher(matchers); name != nil {
		readsState := r.Alerting && name.Matches(ForStateMetric)
		if !readsState && !name.Matches(r.metric()) {
			return false
		}
	}
	return !slices.ContainsFunc(matchers, r.contradicts)
}

// nameMatcher returns the first matcher of the metric's name, or nil.
func nameMatcher(matchers []*labels.Matcher) *labels.Matcher {
	for _, m := range matchers {
		if m.Name == model.MetricNameLabel {
			return m
		}
	}
	return nil
}

func (x Index) metricsOf(matchers []*labels.Matcher) (metrics []string) {
	name := nameMatcher(matchers)
	if name == nil {
		return nil
	}
	if name.Type == labels.MatchEqual {
		return []string{name.Value}
	}
	for metric := range x.byMetric {
		if name.Matches(metric) {
			metrics = append(metrics, metric)
		}
	}
	return metrics
}

// Writers returns the rules that write a metric, but for those whose fixed labels contradict the matchers.
func (x Index) Writers(metric string, matchers []*labels.Matcher) (found []*Rule) {
	matchers = compiled(x.onFixed(matchers)...)
	for _, r := range x.byMetric[metric] {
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
