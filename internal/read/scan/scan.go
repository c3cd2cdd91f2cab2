// Package scan is the exact path of one shard: it selects a leaf's series, evaluates each, and
// adds it to its group. It reads what the shard holds while it runs. Callers check that the shard
// may answer, and discard the table after an error.
package scan

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/kernel"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// prefetchFrom is the range in milliseconds from which series come in the files' order, and not in that of memory.
const prefetchFrom = 10 * 60_000

// Cost is what a scan read. Series counts those that had a sample in range.
type Cost struct{ Series, Samples int64 }

// Into adds to t the result of l on g over one shard. It stops soon after ctx ends.
func Into(ctx context.Context, t *partial.Table, sh *store.Shard, l *leaf.Leaf, g leaf.Grid) (Cost, error) {
	series, err := Select(nil, sh, l, g)
	if err != nil {
		return Cost{}, err
	}
	return Series(ctx, t, sh, series, l, g)
}

// Select appends the series that l may read on g.
func Select(dst []store.Series, sh *store.Shard, l *leaf.Leaf, g leaf.Grid) ([]store.Series, error) {
	if g.N == 0 {
		return dst, nil
	}
	return sh.Select(dst, l.Matchers, g.Start-l.Reach+1, g.End())
}

// Series is Into for some of the selected series, so that a caller can take a large scan in turns.
func Series(ctx context.Context, t *partial.Table, sh *store.Shard, series []store.Series, l *leaf.Leaf, g leaf.Grid) (cost Cost, err error) {
	program, err := kernel.Compile(l)
	if err != nil || len(series) == 0 {
		return cost, err
	}
	var groups grouper
	runner := program.Runner()
	defer runner.Release()
	needsLabels := l.Op.PerSeries() || l.Without || len(l.Grouping) > 0 || partial.NeedsSeries(l)
	for i, s := range series {
		if err := ctx.Err(); err != nil {
			return cost, err
		}
		if i%store.PrefetchLen == 0 && g.End()-g.Start > prefetchFrom {
			sh.Prefetch(series[i:min(i+store.PrefetchLen, len(series))])
		}
		steps, err := runner.Eval(sh, s, g)
		if err != nil {
			return cost, err
		}
		cost.Series += min(runner.SamplesRead, 1)
		cost.Samples += runner.SamplesRead
		if l.DropName {
			t.NoteKind(partial.KindOf(sh.Labels(s)))
		}
		if steps.Empty() {
			continue
		}
		var stored labels.Labels
		if needsLabels {
			stored = sh.Labels(s)
		}
		t.Add(groups.find(t, l, stored), stored, steps)
	}
	return cost, nil
}

// grouper finds the groups of series.
type grouper struct {
	builder labels.ScratchBuilder
	group   labels.Labels // in builder's memory
}

// find is t.Group(l.GroupLabels(stored)), but allocates labels only for a new group.
func (g *grouper) find(t *partial.Table, l *leaf.Leaf, stored labels.Labels) int {
	if l.Op.PerSeries() || stored.IsEmpty() {
		return t.Group(l.SeriesLabels(stored))
	}
	g.builder.Reset()
	if l.Without {
		stored.Range(func(lb labels.Label) {
			if l.GroupsBy(lb.Name) {
				g.builder.Add(lb.Name, lb.Value)
			}
		})
	} else {
		for _, name := range l.Grouping {
			if value := stored.Get(name); value != "" && l.GroupsBy(name) {
				g.builder.Add(name, value)
			}
		}
	}
	g.builder.Overwrite(&g.group)
	if i, ok := t.Find(g.group); ok {
		return i
	}
	return t.Group(g.group.Copy())
}
