// Package scan is the exact path of one shard: it selects a leaf's series, evaluates each, and
// adds it to its group. It reads what the shard holds while it runs. Callers check that the shard
// may answer, and discard the table after an error.
package scan

import (
	"context"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/kernel"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// Cost is what a scan read. Series counts those that had a sample in range.
type Cost struct{ Series, Samples int64 }

// scanner holds the buffers of one scan.
type scanner struct {
	series  []store.Series
	builder labels.ScratchBuilder
	group   labels.Labels // in builder's memory
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// Into adds to t the result of l on g over one shard. It stops soon after ctx ends.
func Into(ctx context.Context, t *partial.Table, sh *store.Shard, l *leaf.Leaf, g leaf.Grid) (cost Cost, err error) {
	program, err := kernel.Compile(l)
	if err != nil || g.N == 0 {
		return cost, err
	}
	sc := scanners.Get().(*scanner)
	defer sc.release()
	if sc.series, err = sh.Select(sc.series, l.Matchers, g.Start-l.Reach+1, g.End()); err != nil {
		return cost, err
	}
	runner := program.Runner()
	defer runner.Release()
	needsLabels := l.Op == leaf.None || l.Without || len(l.Grouping) > 0 || partial.NeedsSeries(l)
	for _, s := range sc.series {
		if err := ctx.Err(); err != nil {
			return cost, err
		}
		steps, err := runner.Eval(sh, s, g)
		if err != nil {
			return cost, err
		}
		cost.Series += min(runner.SamplesRead, 1)
		cost.Samples += runner.SamplesRead
		if steps.Empty() {
			continue
		}
		var stored labels.Labels
		if needsLabels {
			stored = sh.Labels(s)
		}
		t.Add(sc.groupOf(t, l, stored), stored, steps)
	}
	return cost, nil
}

// groupOf is t.Group(l.GroupLabels(stored)), but allocates labels only for a new group.
func (sc *scanner) groupOf(t *partial.Table, l *leaf.Leaf, stored labels.Labels) int {
	if l.Op == leaf.None || stored.IsEmpty() {
		return t.Group(l.SeriesLabels(stored))
	}
	sc.builder.Reset()
	if l.Without {
		stored.Range(func(lb labels.Label) {
			if l.GroupsBy(lb.Name) {
				sc.builder.Add(lb.Name, lb.Value)
			}
		})
	} else {
		for _, name := range l.Grouping {
			if value := stored.Get(name); value != "" && l.GroupsBy(name) {
				sc.builder.Add(name, value)
			}
		}
	}
	sc.builder.Overwrite(&sc.group)
	if i, ok := t.Find(sc.group); ok {
		return i
	}
	return t.Group(sc.group.Copy())
}

func (sc *scanner) release() {
	clear(sc.series)
	sc.series = sc.series[:0]
	sc.builder.Reset()
	scanners.Put(sc)
}
