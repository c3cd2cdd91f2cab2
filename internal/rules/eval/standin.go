package eval

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// standIns returns a selector of `up` for each of some selectors, with its matchers of the target, if that had series at a time.
// Many series exist only while something is wrong. If a backlog has a sender's first, nothing else shows how far that sender has come.
// wasLive remembers the answers, by stand-in. The errors are Transient.
func (e *Evaluator) standIns(ctx context.Context, g *ruleset.Group, selectors []ruleset.Selector, at int64, wasLive map[string]bool) (found []ruleset.Selector, _ error) {
	for _, s := range selectors {
		up := ruleset.Selector{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")}}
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
			live, err := e.Vector(ctx, Instant(g, fmt.Sprintf("count(%s)", text), at))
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
	if s.Backlog.wasLive == nil {
		s.Backlog.wasLive = map[string]bool{}
	}
	more, err := e.standIns(ctx, r.Group, s.Index.Unrecorded(r), heldAt, s.Backlog.wasLive)
	watched := *r
	watched.Selectors = slices.Concat(r.Selectors, more)
	return &watched, err
}
