package drop

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
)

const (
	// stepsPerPause are steps of package pattern, and take up to a millisecond.
	stepsPerPause = 1 << 16
	// nameSteps is what one write may spend in MayMatch, which cannot pause.
	nameSteps = 1 << 21
)

// Rules is one tenant's rules. It is immutable.
type Rules struct {
	All []*Rule

	byMetric map[string][]*Rule
	unlisted []*Rule // whose selectors do not list their metrics
	// lengths has a bit for the length of each name in byMetric, modulo 64. That turns most names away without hashing them.
	lengths uint64
	// onNames is the cost of trying all of unlisted on a name, unless that would need compiling.
	onNames      pattern.Cost
	needsCompile bool
	// passing are the rules beyond pattern.MaxExcess for all together. Their programs are kept only until the next collection.
	passing map[*Rule]bool
}

// NewRules indexes some rules by metric. It compiles nothing.
func NewRules(all []*Rule) *Rules {
	rules := &Rules{All: all, byMetric: map[string][]*Rule{}, passing: map[*Rule]bool{}}
	var kept pattern.Tally
	for _, r := range all {
		if with := kept; with.AddMatchers(r.patterns) == nil {
			kept = with
		} else {
			rules.passing[r] = true
		}
		metrics := r.Metrics()
		if metrics == nil {
			rules.addUnlisted(r)
		}
		for _, name := range metrics {
			rules.byMetric[name] = append(rules.byMetric[name], r)
			rules.lengths |= 1 << (len(name) % 64)
		}
	}
	return rules
}

func (rules *Rules) addUnlisted(r *Rule) {
	rules.unlisted = append(rules.unlisted, r)
	rules.needsCompile = rules.needsCompile || pattern.IsCostly(r.onName)
	for _, m := range r.onName {
		if pattern.IsRegexp(m.Type) {
			cost := pattern.Parsed(m.Value)
			rules.onNames.PerValue += cost.PerValue
			rules.onNames.PerByte += cost.PerByte
		}
	}
}

// A Pace is how one write spends time on rules. An error from either method ends its matching.
type Pace interface {
	// Compile readies some matchers that are costly to compile.
	Compile([]*labels.Matcher) error
	// Pause is called about every millisecond.
	Pause() error
}

// A Pass is the matching of one write. The zero value is ready.
type Pass struct {
	onNames, sincePause int64 // steps
}

// MayMatch reports whether some rule can match a series of a metric. It says yes if to tell would take long.
func (p *Pass) MayMatch(rules *Rules, metric string) bool {
	if rules.lengths&(1<<(len(metric)%64)) != 0 && rules.byMetric[metric] != nil {
		return true
	}
	if p.onNames += rules.onNames.Work(1, len(metric)); p.onNames > nameSteps || rules.needsCompile {
		return true
	}
	for _, r := range rules.unlisted {
		if !slices.ContainsFunc(r.onName, func(m *labels.Matcher) bool { return !m.Matches(metric) }) {
			return true
		}
	}
	return false
}

// Match returns a rule that matches a series, or nil. The labels may be in any order.
func (p *Pass) Match(rules *Rules, series []labels.Label, pace Pace) (*Rule, error) {
	for _, candidates := range [...][]*Rule{rules.byMetric[valueOf(series, model.MetricNameLabel)], rules.unlisted} {
		for _, r := range candidates {
			if slices.ContainsFunc(r.plain, func(m *labels.Matcher) bool { return !m.Matches(valueOf(series, m.Name)) }) {
				continue
			}
			patterns := r.patterns
			if len(rules.passing) > 0 && rules.passing[r] {
				patterns = deferred(patterns)
			}
			if matches, err := p.matchAll(patterns, series, pace); err != nil {
				return nil, err
			} else if matches {
				return r, nil
			}
		}
	}
	return nil, nil
}

func (p *Pass) matchAll(patterns []*labels.Matcher, series []labels.Label, pace Pace) (bool, error) {
	for i, m := range patterns {
		if !pattern.IsCompiled(patterns[i : i+1]) {
			p.sincePause += stepsPerPause
			if err := pace.Compile(patterns[i : i+1]); err != nil {
				return false, err
			}
		}
		value := valueOf(series, m.Name)
		if p.sincePause += pattern.OfMatcher(m).Work(1, len(value)) + int64(len(value)); p.sincePause >= stepsPerPause {
			p.sincePause = 0
			if err := pace.Pause(); err != nil {
				return false, err
			}
		}
		if matches, err := pattern.MatchesWith(m, value, func() error { return pace.Pause() }); err != nil || !matches {
			return false, err
		}
	}
	return true, nil
}

// deferred returns copies that hold no program.
func deferred(ms []*labels.Matcher) []*labels.Matcher {
	copies := make([]*labels.Matcher, len(ms))
	for i, m := range ms {
		copies[i] = pattern.Defer(m.Type, m.Name, m.Value)
	}
	return copies
}

func valueOf(series []labels.Label, name string) string {
	for _, l := range series {
		if l.Name == name {
			return l.Value
		}
	}
	return ""
}
