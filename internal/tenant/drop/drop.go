// Package drop matches series against a tenant's drop rules, and counts what each rule discards. It has no I/O.
//
// A rule is a selector of series as the tenant's queries show them. Nearly all rules name a metric, so a writer asks Pass.MayMatch
// with a series' name, and reads the other labels only if that is true.
package drop

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
)

// MaxSelectorBytes bounds the text of a rule.
const MaxSelectorBytes = 16 << 10

// A Rule is one selector, with what it has discarded on this gateway. It is safe for concurrent use.
type Rule struct {
	// Selector is equal for texts that differ only in spacing, quotes, or the order of their matchers.
	Selector string
	Matchers []*labels.Matcher

	onName          []*labels.Matcher
	plain, patterns []*labels.Matcher // divide Matchers
	samples         atomic.Int64
	lastAt          atomic.Int64
}

// Parse returns the rule of a selector. Its errors are of fault.KindInvalid.
func Parse(selector string) (*Rule, error) {
	if len(selector) > MaxSelectorBytes {
		return nil, fault.Invalid("the selector has more than %d bytes", MaxSelectorBytes)
	}
	return Load(selector)
}

// Load is Parse for a Rule.Selector, which may be longer than what it was parsed from.
func Load(selector string) (*Rule, error) {
	matchers, err := new(pattern.Tally).ParseSelectorAsWritten(parser.NewParser(parser.Options{}), selector)
	if fault.KindOf(err) == fault.KindLimit {
		return nil, fault.Invalid("%v", err)
	} else if err != nil {
		return nil, fault.Invalid(`%.200q is not a selector such as http_requests_total{user_id!=""}: %v`, selector, err)
	}
	if !slices.ContainsFunc(matchers, narrows) {
		return nil, fault.Invalid("%.200s would drop all series, or nearly all: name a metric, a label's value, or a label that only the unwanted series have", selector)
	}
	r := &Rule{Selector: pattern.SelectorText(matchers), Matchers: matchers}
	for _, m := range matchers {
		if m.Name == model.MetricNameLabel {
			r.onName = append(r.onName, m)
		}
		if pattern.IsRegexp(m.Type) {
			r.patterns = append(r.patterns, m)
		} else {
			r.plain = append(r.plain, m)
		}
	}
	return r, nil
}

// narrows reports whether a matcher picks some series out, as job="test" and user_id!="" do. job!="test" only leaves some out,
// and job=~".+" asks for a label that every series has.
func narrows(m *labels.Matcher) bool {
	const arbitrary = "zq_xj_vk7"
	if m.Matches("") {
		return false
	}
	isOnAllSeries := m.Name == model.MetricNameLabel || m.Name == model.JobLabel || m.Name == model.InstanceLabel
	return !isOnAllSeries || pattern.Swells(m) || !m.Matches(arbitrary)
}

// Metrics returns the only metrics that the rule can match, or nil if its selector does not list them.
func (r *Rule) Metrics() []string {
	for _, m := range r.onName {
		switch {
		case m.Type == labels.MatchEqual:
			return []string{m.Value}
		case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			return m.SetMatches()
		}
	}
	return nil
}

// Spares reports whether the rule is sure to match no series of another selector, whose matchers need not be compiled.
// For example, m{env="test"} spares m{env="prod"}.
func (r *Rule) Spares(selector []*labels.Matcher) bool {
	for _, other := range selector {
		contradicts := func(m *labels.Matcher) bool {
			return m.Name == other.Name && !pattern.Swells(m) && !m.Matches(other.Value)
		}
		if other.Type == labels.MatchEqual && slices.ContainsFunc(r.Matchers, contradicts) {
			return true
		}
	}
	return false
}

// Count notes that the rule has discarded some samples.
func (r *Rule) Count(samples int, now time.Time) {
	r.samples.Add(int64(samples))
	r.lastAt.Store(now.UnixMilli())
}

// Tally is what a rule has discarded since the gateways started.
type Tally struct {
	Selector string `json:"selector"`
	Samples  int64  `json:"dropped_samples"`
	LastAt   int64  `json:"last_dropped_ms,omitempty"`
}

// Tally returns this gateway's.
func (r *Rule) Tally() Tally {
	return Tally{Selector: r.Selector, Samples: r.samples.Load(), LastAt: r.lastAt.Load()}
}

// Plus adds another gateway's tally of the same rule.
func (t Tally) Plus(other Tally) Tally {
	t.Samples += other.Samples
	t.LastAt = max(t.LastAt, other.LastAt)
	return t
}
