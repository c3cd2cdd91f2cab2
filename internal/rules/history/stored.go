package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// output reads the stored series that a unit may have written. They may have further labels, such as a Prometheus' external ones.
type output struct {
	unit      *unit
	selector  ruleset.Selector
	namesakes []*ruleset.Rule // the other loaded rules that may write such series

	everyReplica bool // as in eval.Query
}

func outputOf(u *unit, index ruleset.Index) output {
	o := output{unit: u, selector: u.rules[0].Output()}
	o.selector.Matchers = slices.DeleteFunc(o.selector.Matchers, func(m *labels.Matcher) bool {
		return m.Name != model.MetricNameLabel && (!u.rules[0].Alerting || m.Name != labels.AlertName)
	})
	own := map[*ruleset.Rule]bool{}
	for _, r := range u.rules {
		own[r] = true
	}
	writers := index.Writers(o.selector.Matchers[0].Value, o.selector.Matchers)
	o.namesakes = slices.DeleteFunc(writers, func(r *ruleset.Rule) bool { return own[r] })
	return o
}

func (o output) query(ctx context.Context, b *batch, q eval.Query) (found promql.Matrix, _ error) {
	q.EveryReplica = o.everyReplica
	result, err := b.Query(ctx, q)
	if err != nil {
		return nil, err
	}
	for _, s := range result.(promql.Matrix) {
		// A series that no loaded rule may own can be from an earlier form of ours, with other labels.
		if o.unit.mayOwn(s.Metric) || len(o.namesakeGrids(s.Metric)) == 0 {
			found = append(found, s)
		}
	}
	return found, nil
}

func (u *unit) mayOwn(series labels.Labels) bool {
	return slices.ContainsFunc(u.rules, func(r *ruleset.Rule) bool { return r.MayOwn(series) })
}

// samples returns those within a stretch, without stale markers.
func (o output) samples(ctx context.Context, b *batch, s Stretch) (promql.Matrix, error) {
	end := s.To + displacement
	stored, err := o.query(ctx, b, eval.Instant(o.unit.group, fmt.Sprintf("%s[%dms]", o.selector, end-s.From+1), end))
	for i, series := range stored {
		restored, times := putBack(series, append(o.namesakeGrids(series.Metric), o.unit.grid))
		stored[i] = partOf(restored, s)
		for _, at := range times {
			o.unit.noteDisplaced(at)
		}
	}
	return slices.DeleteFunc(stored, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 }), err
}

// shown returns what an instant query gives at each time of a batch: the series that have not ended.
func (o output) shown(ctx context.Context, b *batch) (promql.Matrix, error) {
	return o.query(ctx, b, eval.Query{Group: o.unit.group.Key, Text: o.selector.String(), Start: b.First, End: b.Last(), Step: b.Step})
}

// grids is the times of some groups.
type grids []schedule.Grid

func (list grids) has(t int64) bool {
	return slices.ContainsFunc(list, func(g schedule.Grid) bool { return g.Latest(t) == t })
}

// namesakeGrids returns the times at which other loaded rules may write a series.
func (o output) namesakeGrids(series labels.Labels) (list grids) {
	for _, r := range o.namesakes {
		if grid := gridOf(r.Group); !slices.Contains(list, grid) && r.MayOwn(series) {
			list = append(list, grid)
		}
	}
	return list
}

// samplesOf returns the floats and histograms of a series in order.
func samplesOf(s promql.Series) []promql.Sample {
	samples := make([]promql.Sample, 0, len(s.Floats)+len(s.Histograms))
	for _, p := range s.Floats {
		samples = append(samples, promql.Sample{Metric: s.Metric, T: p.T, F: p.F})
	}
	for _, p := range s.Histograms {
		samples = append(samples, promql.Sample{Metric: s.Metric, T: p.T, H: p.H})
	}
	slices.SortFunc(samples, func(a, b promql.Sample) int { return cmp.Compare(a.T, b.T) })
	return samples
}

func appendSample(series *promql.Series, s promql.Sample) {
	if s.H != nil {
		series.Histograms = append(series.Histograms, promql.HPoint{T: s.T, H: s.H})
	} else {
		series.Floats = append(series.Floats, promql.FPoint{T: s.T, F: s.F})
	}
}

// partOf shares the series' memory.
func partOf(series promql.Series, s Stretch) promql.Series {
	series.Floats = pointsWithin(series.Floats, s, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
	series.Histograms = pointsWithin(series.Histograms, s, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) })
	return series
}

func pointsWithin[P any](points []P, s Stretch, compare func(P, int64) int) []P {
	from, _ := slices.BinarySearchFunc(points, s.From, compare)
	to, _ := slices.BinarySearchFunc(points, s.To+1, compare)
	return points[from:to]
}
