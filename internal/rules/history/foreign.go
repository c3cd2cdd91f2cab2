package history

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// checkForeign notes as lacking the times at which foreign history has no sample for a series that the unit gives.
// So its readers are filled only where that history is whole.
func (f *filler) checkForeign(ctx context.Context, s Stretch, pace int64) error {
	return f.sweep(ctx, f.grid, s, func(b *batch) error {
		results, _, err := f.evaluate(ctx, b)
		if err != nil {
			return err
		}
		stored, err := f.output.samples(ctx, b, Stretch{From: b.First - pace, To: b.Last() + pace})
		if err != nil {
			return err
		}
		recorded := counterparts{stored: stored, byNames: map[string]map[uint64]promql.Matrix{}}
		for i, res := range results {
			near := Stretch{From: b.At(i) - pace, To: b.At(i) + pace}
			for _, sample := range res {
				if !recorded.has(sample.Metric, near) {
					f.lacking.add(near, b.Step)
					break
				}
			}
		}
		return nil
	})
}

// counterparts finds the stored series that have all the labels of a result. They may have more, such as external ones.
type counterparts struct {
	stored  promql.Matrix
	byNames map[string]map[uint64]promql.Matrix // and then by the hash of those labels
}

func (c counterparts) has(series labels.Labels, within Stretch) bool {
	var names []string
	series.Range(func(l labels.Label) { names = append(names, l.Name) })
	key := strings.Join(names, "\xff")
	if c.byNames[key] == nil {
		c.byNames[key] = map[uint64]promql.Matrix{}
		for _, s := range c.stored {
			hash, _ := s.Metric.HashForLabels(nil, names...)
			c.byNames[key][hash] = append(c.byNames[key][hash], s)
		}
	}
	hash, _ := series.HashForLabels(nil, names...)
	return slices.ContainsFunc(c.byNames[key][hash], func(s promql.Series) bool {
		part := partOf(s, within)
		return len(part.Floats)+len(part.Histograms) > 0
	})
}
