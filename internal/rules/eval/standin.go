package eval

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// standIns returns a selector of `up` for each of some selectors that had no series at a time, with its matchers of the target.
// Many series exist only while something is wrong, and nothing else shows how far their senders have come.
// wasEmpty remembers the answers, by selector. The errors are Transient.
func (e *Evaluator) standIns(ctx context.Context, g *ruleset.Group, selectors []ruleset.Selector, at int64, wasEmpty map[string]bool) (found []ruleset.Selector, _ error) {
	for _, s := range selectors {
		text := s.String()
		if _, known := wasEmpty[text]; !known {
			live, err := e.Vector(ctx, Instant(g, fmt.Sprintf("count(%s)", text), at))
			if Transient(err) {
				return nil, probeError(err)
			}
			wasEmpty[text] = err == nil && len(live) == 0
		}
		if !wasEmpty[text] {
			continue
		}
		up := ruleset.Selector{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")}}
		for _, m := range s.Matchers {
			if m.Name == model.JobLabel || m.Name == model.InstanceLabel {
				up.Matchers = append(up.Matchers, m)
			}
		}
		if !slices.ContainsFunc(found, func(other ruleset.Selector) bool { return other.String() == up.String() }) {
			found = append(found, up)
		}
	}
	return found, nil
}

// watched returns a copy of a rule that also has the stand-ins of its selectors, as of when senders were held up.
func (e *Evaluator) watched(ctx context.Context, r *ruleset.Rule, s Senders, heldAt int64) (*ruleset.Rule, error) {
	if s.Backlog.wasEmpty == nil {
		s.Backlog.wasEmpty = map[string]bool{}
	}
	more, err := e.standIns(ctx, r.Group, s.Index.Unrecorded(r), heldAt, s.Backlog.wasEmpty)
	watched := *r
	watched.Selectors = slices.Concat(r.Selectors, more)
	return &watched, err
}
