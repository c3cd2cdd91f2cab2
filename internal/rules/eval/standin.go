package eval

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// Only level.Mended needs this file, looks.go and CountStopped. Without them it would miss pages: see journal/repair.md.

const standInMetric = "up"

func selectsUp(s ruleset.Selector) bool {
	return slices.ContainsFunc(s.Matchers, func(m *labels.Matcher) bool {
		return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual && m.Value == standInMetric
	})
}

// sharing returns the Evaluator for the probes of a selector. The look may be nil.
func (l *look) sharing(e *Evaluator, s ruleset.Selector) *Evaluator {
	if l == nil || !selectsUp(s) {
		return e
	}
	return &Evaluator{Drops: e.Drops, Query: func(ctx context.Context, q Query) (parser.Value, error) { return l.ask(ctx, e, q) }}
}

// standIns returns a selector of `up` for each of some selectors, with its matchers of the target, if that had series at a time.
// Many series exist only while something is wrong. If a backlog has a sender's first, nothing else shows how far that sender has come.
// wasLive remembers the answers, by stand-in. The errors are Transient.
func (e *Evaluator) standIns(ctx context.Context, g *ruleset.Group, selectors []ruleset.Selector, at int64, l *look, wasLive map[string]bool) (found []ruleset.Selector, _ error) {
	for _, s := range selectors {
		up := ruleset.Selector{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, standInMetric)}}
		for _, m := range s.Matchers {
			if m.Name == model.JobLabel || m.Name == model.InstanceLabel {
				up.Matchers = append(up.Matchers, m)
			}
		}
		text := up.String()
		isSame := func(other ruleset.Selector) bool { return other.String() == text }
		if isSame(s) || slices.ContainsFunc(found, isSame) {
			continue
		}
		if _, known := wasLive[text]; !known {
			live, err := l.sharing(e, up).Vector(ctx, Instant(g, fmt.Sprintf("count(%s)", text), at))
			if Transient(err) {
				return nil, probeError(err)
			}
			wasLive[text] = err == nil && len(live) > 0
		}
		if wasLive[text] {
			found = append(found, up)
		}
	}
	return found, nil
}

// watched returns a copy of a rule that also has the stand-ins of its selectors, as of when senders were held up.
func (e *Evaluator) watched(ctx context.Context, r *ruleset.Rule, s Senders, heldAt int64) (*ruleset.Rule, error) {
	if s.Looks == nil {
		return r, nil
	}
	if s.Backlog.wasLive == nil {
		s.Backlog.wasLive = map[string]bool{}
	}
	more, err := e.standIns(ctx, r.Group, s.Index.Unrecorded(r), heldAt, s.Looks.next(s.Now), s.Backlog.wasLive)
	watched := *r
	watched.Selectors = slices.Concat(r.Selectors, more)
	return &watched, err
}
