package eval

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// EndStrays returns stale markers for the samples that an earlier evaluation of a task's times has stored, and that out lacks.
// No State names their series, so nothing else would end them. Each marker comes a millisecond after its sample.
//
// before is the rule's series at the time before the task, or nil if they are not known. The errors are Transient.
func (e *Evaluator) EndStrays(ctx context.Context, task Task, index ruleset.Index, before SeriesSet, out Output) (markers Output, _ error) {
	g := task.Rule.Group
	previous := task.Span.At(-1) - g.Offset
	own := timesOf(out)
	for _, selector := range outputSelectors(task.Rule) {
		text := fmt.Sprintf("last_over_time(%s[1ms])", selector)
		value, err := e.Query(ctx, Query{Group: g.Key, Text: text, Start: previous, End: task.Span.Last() - g.Offset, Step: task.Span.Step})
		if Transient(err) {
			return Output{}, err
		}
		stored, _ := value.(promql.Matrix)
		for _, s := range stored {
			hash, times := s.Metric.Hash(), sampleTimes(s)
			if _, known := before[hash]; before != nil && !known && slices.Contains(times, previous) {
				continue // A sender happens to use the group's times.
			}
			strays := slices.DeleteFunc(times, func(at int64) bool { return at == previous || own[sampleID{hash, at}] })
			if len(strays) == 0 || !isOnlyWriter(task.Rule, index, s.Metric, strays[0]) {
				continue
			}
			for _, at := range strays {
				markers.MarkStale(s.Metric, at+1)
			}
		}
	}
	return markers, nil
}

// outputSelectors select what a rule writes, and perhaps more.
func outputSelectors(r *ruleset.Rule) []ruleset.Selector {
	equal := func(name, value string) *labels.Matcher { return labels.MustNewMatcher(labels.MatchEqual, name, value) }
	if r.Alerting {
		return []ruleset.Selector{
			{Matchers: []*labels.Matcher{equal("__name__", ruleset.AlertsMetric), equal(labels.AlertName, r.Name)}},
			{Matchers: []*labels.Matcher{equal("__name__", ruleset.ForStateMetric), equal(labels.AlertName, r.Name)}},
		}
	}
	matchers := []*labels.Matcher{equal("__name__", r.Name)}
	r.Labels.Range(func(l labels.Label) { matchers = append(matchers, equal(l.Name, l.Value)) })
	return []ruleset.Selector{{Matchers: matchers}}
}

// isOnlyWriter reports whether r can have written a series at some time, and no other rule can.
func isOnlyWriter(r *ruleset.Rule, index ruleset.Index, series labels.Labels, at int64) bool {
	return r.MayWrite(series) && !slices.ContainsFunc(index.Writers(series.Get("__name__"), nil), func(other *ruleset.Rule) bool {
		return other != r && mayHaveWritten(other, series, at)
	})
}

// mayHaveWritten reports whether a sample of a metric that r writes has r's labels, and one of its times.
func mayHaveWritten(r *ruleset.Rule, series labels.Labels, at int64) bool {
	if r.Alerting && r.Name != series.Get(labels.AlertName) {
		return false
	}
	return isSampleTime(r.Group, at) && r.MayWrite(series)
}

// isSampleTime reports whether a group dates samples at a time.
func isSampleTime(g *ruleset.Group, at int64) bool {
	at += g.Offset
	return g.Grid.Latest(at) == at
}

type sampleID struct {
	series uint64
	at     int64
}

func timesOf(out Output) map[sampleID]bool {
	times := map[sampleID]bool{}
	for _, s := range out.Samples {
		hash := s.Metric.Hash()
		for _, at := range sampleTimes(s) {
			times[sampleID{hash, at}] = true
		}
	}
	return times
}

func sampleTimes(s promql.Series) (times []int64) {
	for _, p := range s.Floats {
		times = append(times, p.T)
	}
	for _, p := range s.Histograms {
		times = append(times, p.T)
	}
	return times
}
