// Package scan is the exact path of one shard: it selects a leaf's series, evaluates each, and
// adds it to its group. It reads what the shard holds while it runs. Callers check that the shard
// may answer, and discard the table after an error.
package scan

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// batchLen is how many series Into takes at a time.
const batchLen = 256

// Cost is what a scan read. Series counts those that had a sample in range.
type Cost struct{ Series, Samples int64 }

func (c *Cost) add(visiting *kernel.Runner) {
	c.Series += visiting.SeriesRead
	c.Samples += visiting.SamplesRead
}

// Into adds to t the result of l on g over one shard. It stops soon after ctx ends.
func Into(ctx context.Context, t *partial.Table, sh *store.Shard, l *leaf.Leaf, g leaf.Grid) (total Cost, err error) {
	var series []store.Series
	for sel := Selection(sh, l, g); ; {
		if series, err = sel.NextWith(series[:0], batchLen, ctx.Err); err != nil || len(series) == 0 {
			return total, err
		}
		cost, err := Series(ctx, t, sh, series, l, g, nil)
		total = (Cost{total.Series + cost.Series, total.Samples + cost.Samples})
		if err != nil {
			return total, err
		}
	}
}

// Selection returns the series that l may read on g. They may lack the labels that l does not need.
func Selection(sh *store.Shard, l *leaf.Leaf, g leaf.Grid) *store.Selection {
	mint, maxt := g.Start-l.Reach+1, g.End()
	if g.N == 0 {
		mint, maxt = 1, 0
	}
	var names []string
	if !l.Op.PerSeries() && !l.Without && (l.Op == leaf.Distinct || !partial.NeedsSeries(l)) {
		names = append(append([]string{}, l.Grouping...), l.Of...)
	}
	return sh.Selection(l.Matchers, mint, maxt).ForOneRead(names)
}

// Series is Into for some series of one Selection, so that a caller can take a large scan in turns. charge, unless it is nil, is
// asked for the memory that native histograms take during the call, which then gives it back.
func Series(ctx context.Context, t *partial.Table, sh *store.Shard, series []store.Series, l *leaf.Leaf, g leaf.Grid, charge func(more int64) error) (cost Cost, err error) {
	program, err := kernel.Compile(l)
	if err != nil || len(series) == 0 {
		return cost, err
	}
	runner := program.Runner()
	runner.Trim = true
	runner.Within(ctx)
	if charge != nil {
		var charged int64
		runner.Charge(func(more int64) error { charged += more; return charge(more) })
		defer func() { _ = charge(-charged) }()
	}

	var groups grouper
	before := t.Bytes()
	for some := range slices.Chunk(series, max(stepsBetweenChecks/g.N, lane.Count)) {
		if err := ctx.Err(); err != nil {
			return cost, err
		}
		err := runner.EvalSeries(sh, some, g, kernel.Visitor{
			Rows: func(places *[lane.Count]int32, rows *partial.Rows) {
				cost.add(runner)
				groups.addRows(t, l, some, places, rows)
			},
			Steps: func(i int, steps *partial.Steps) {
				cost.add(runner)
				groups.add(t, l, &some[i], steps)
				if !steps.Plain() { // The caller charges for the table only afterwards.
					runner.ChargeBesides(int64(t.Bytes() - before))
				}
			},
		})
		if err != nil {
			return cost, err
		}
	}
	runner.Release() // Not after a panic, which may leave its scratch in any state.
	return cost, nil
}

// stepsBetweenChecks is how many values a scan computes before it looks whether it is still wanted.
const stepsBetweenChecks = 1 << 16

// grouper finds the groups of series.
type grouper struct {
	builder labels.ScratchBuilder
	group   labels.Labels // in builder's memory
	stored  [lane.Count]labels.Labels
	recent  [256]struct {
		class uint32
		group int32
	}
}

func (g *grouper) add(t *partial.Table, l *leaf.Leaf, s *store.Series, steps *partial.Steps) {
	class := s.Class()
	stored := s.Labels()
	known := &g.recent[class*0x9e3779b1>>24]
	if class == 0 || known.class != class {
		if l.DropName {
			t.NoteKind(partial.KindOf(stored))
		}
		if steps.Empty() {
			return
		}
		known.class, known.group = class, int32(g.find(t, l, stored))
	}
	t.Add(int(known.group), stored, steps)
}

// addRows is add for some lanes. Lane i is series[places[i]].
func (g *grouper) addRows(t *partial.Table, l *leaf.Leaf, series []store.Series, places *[lane.Count]int32, rows *partial.Rows) {
	var groups [lane.Count]int32
	for i := range rows.Mask.All() {
		s := &series[places[i]]
		class := s.Class()
		g.stored[i] = s.Labels()
		known := &g.recent[class*0x9e3779b1>>24]
		if class == 0 || known.class != class {
			if l.DropName {
				t.NoteKind(partial.KindOf(s.Labels()))
			}
			if rows.Empty(i) {
				groups[i] = -1
				continue
			}
			known.class, known.group = class, int32(g.find(t, l, s.Labels()))
		}
		groups[i] = known.group
	}
	t.AddRows(&groups, &g.stored, rows)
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
