package eval

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// sentSamples returns the time of the latest sample of each series that a sender, and no rule, has written. They are those of
// a selector that are live at some time, by the hash of their labels. A rule's samples are known by their times alone,
// since an edit may have changed its labels.
func (e *Evaluator) sentSamples(ctx context.Context, g *ruleset.Group, index ruleset.Index, s ruleset.Selector, at int64) (map[uint64]int64, error) {
	metrics, err := e.Vector(ctx, Instant(g, fmt.Sprintf("count by (__name__) (%s)", s), at))
	if err != nil {
		return nil, err
	}
	sent := map[uint64]int64{}
	for _, m := range metrics {
		name := m.Metric.Get(model.MetricNameLabel)
		named := ruleset.Selector{Matchers: append(slices.Clone(s.Matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name))}
		latest, err := e.Vector(ctx, Instant(g, fmt.Sprintf("timestamp(%s)", named), at))
		if err != nil {
			return nil, err
		}
		recorders := index.Recorders(name, s.Matchers)
		for _, sample := range latest {
			series := labels.NewBuilder(sample.Metric).Set(model.MetricNameLabel, name).Labels()
			sampledAt := int64(math.Round(sample.F * 1000))
			if !slices.ContainsFunc(recorders, func(g *ruleset.Group) bool { return isSampleTime(g, sampledAt) }) {
				sent[series.Hash()] = sampledAt
			}
		}
	}
	return sent, nil
}

// recordedSelectors returns the selectors of a rule that Index.Unrecorded leaves out. Senders may write their metrics too.
func recordedSelectors(r *ruleset.Rule, unrecorded []ruleset.Selector) []ruleset.Selector {
	return slices.DeleteFunc(slices.Clone(r.Selectors), func(s ruleset.Selector) bool {
		return slices.ContainsFunc(unrecorded, func(other ruleset.Selector) bool { return slices.Equal(s.Matchers, other.Matchers) })
	})
}

// checkShared is the check of the selectors that rules write. It fails if more than a share of the series of their senders is silent.
func (p senderProbe) checkShared(ctx context.Context, share float64) error {
	for _, s := range p.recorded {
		sent, err := p.sentSamples(ctx, p.group, p.Index, s, p.before)
		if err != nil {
			return probeError(err)
		}
		if len(sent) == 0 {
			continue
		}
		silent, err := p.Vector(ctx, Instant(p.group, ruleset.WithoutByName(p.silent(s)), p.present))
		if err != nil {
			return probeError(err)
		}
		count := 0
		for _, series := range silent {
			if _, ok := sent[series.Metric.Hash()]; ok {
				count++
			}
		}
		if float64(count) > share*float64(len(sent)) {
			return errWaitingFor(s)
		}
	}
	return nil
}
