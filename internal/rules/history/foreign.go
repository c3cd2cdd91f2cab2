package history

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// checkForeign notes as lacking the times at which foreign history has no sample for a series that the unit gives.
// So its readers are filled only where that history is whole.
func (f *filler) checkForeign(ctx context.Context, s Stretch, pace int64) error {
	given := map[uint64]bool{}
	wider := map[uint64]stretches{} // where a stored series has a result's labels and more
	more := map[uint64][]string{}   // the names of those
	err := f.sweep(ctx, f.grid, s, func(b *batch) error {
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
			for hash := range res {
				given[hash] = true
			}
			for _, sample := range res {
				found := recorded.within(sample.Metric, near)
				if len(found) == 0 {
					f.lacking.add(near, b.Step)
					break
				}
				for _, series := range found {
					if series.Len() > sample.Metric.Len() {
						hash := series.Hash()
						times := wider[hash]
						times.add(near, b.Step)
						wider[hash] = times
						more[hash] = appendFurther(more[hash], series, sample.Metric)
					}
				}
			}
		}
		return nil
	})
	// A series that the unit gives too only has a label that is optional.
	maps.DeleteFunc(wider, func(hash uint64, _ stretches) bool { return given[hash] })
	for hash := range wider {
		f.labelled.addNames(more[hash]...)
	}
	further := slices.Concat(slices.Collect(maps.Values(wider))...)
	slices.SortFunc(further, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
	for _, times := range further {
		f.labelled.further.add(times, f.grid.Interval)
	}
	return err
}

// appendFurther adds the names of the labels that a stored series has and a result lacks, unless they are listed.
func appendFurther(names []string, stored, result labels.Labels) []string {
	stored.Range(func(l labels.Label) {
		if !result.Has(l.Name) && !slices.Contains(names, l.Name) {
			names = append(names, l.Name)
		}
	})
	return names
}

// counterparts finds the stored series that have all the labels of a result. They may have more, such as external ones.
type counterparts struct {
	stored  promql.Matrix
	byNames map[string]map[uint64]promql.Matrix // and then by the hash of those labels
}

func (c counterparts) within(series labels.Labels, times Stretch) (found []labels.Labels) {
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
	for _, s := range c.byNames[key][hash] {
		if part := partOf(s, times); len(part.Floats)+len(part.Histograms) > 0 {
			found = append(found, s.Metric)
		}
	}
	return found
}
