package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// A backfill must not add to history that exists. A Prometheus, or a group of another name, has recorded at other times than this
// rule would, so the store would see no conflict, and the second set of samples would double sum_over_time. So a backfill writes
// a sample only if its series has none in that interval.

// slot is one series' place in one evaluation: the interval that ends at a time.
type slot struct {
	series uint64 // the hash of its labels, without the metric's name
	end    int64
}

// filledSlots are the slots that have a stored sample.
type filledSlots map[slot]bool

func findFilledSlots(ctx context.Context, e *eval.Evaluator, task eval.Task) (filledSlots, error) {
	g, span := task.Rule.Group, task.Span
	text := fmt.Sprintf("present_over_time(%s[%dms])", outputOf(task.Rule), span.Step)
	value, err := e.Query(ctx, eval.Query{Group: g.Key, Text: text, Start: span.First - g.Offset, End: span.Last() - g.Offset, Step: span.Step})
	if err != nil {
		return nil, err
	}
	filled := filledSlots{}
	for _, s := range value.(promql.Matrix) {
		hash, _ := s.Metric.HashWithoutLabels(nil)
		for _, p := range s.Floats {
			filled[slot{hash, p.T}] = true
		}
	}
	return filled, nil
}

// outputOf selects the series that a recording rule may write.
func outputOf(rule *ruleset.Rule) ruleset.Selector {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, rule.Name)}
	rule.Labels.Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return ruleset.Selector{Matchers: matchers}
}

// missing returns the samples whose slots are empty. It reuses their memory.
func (filled filledSlots) missing(computed []promql.Series) (kept []promql.Series) {
	for _, s := range computed {
		hash, _ := s.Metric.HashWithoutLabels(nil)
		s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return filled[slot{hash, p.T}] })
		s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return filled[slot{hash, p.T}] })
		if len(s.Floats)+len(s.Histograms) > 0 {
			kept = append(kept, s)
		}
	}
	return kept
}
