// Package scan is the exact path of one shard: it selects a leaf's series, evaluates each, and
// adds it to its group. It reads what the shard holds while it runs. Callers check that the shard
// may answer, and discard the table after an error.
package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// BatchLen is how many series are worth reading at a time.
const BatchLen = 512

// Cost is what a scan read. Series counts those that had a sample in range.
type Cost struct{ Series, Samples int64 }

func (c *Cost) add(visiting *kernel.Runner) {
	c.Series += visiting.SeriesRead
	c.Samples += visiting.SamplesRead
}

// Into adds to t the result of l on g over one shard. It stops soon after ctx ends.
func Into(ctx context.Context, t *partial.Table, sh *store.Shard, l *leaf.Leaf, g leaf.Grid) (total Cost, err error) {
	var (
		scanner Scanner
		picked  store.Picked
	)
	for sel := Selection(sh, l, g).InSlices(); ; {
		err := sel.Pick(&picked, BatchLen)
		switch {
		case errors.Is(err, store.ErrUnfinished):
		case err != nil || picked.Len() == 0:
			return total, err
		}
		cost, err := scanner.Add(ctx, t, sh, &picked, l, g, nil)
		total = Cost{total.Series + cost.Series, total.Samples + cost.Samples}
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
	sel := sh.Selection(l.Matchers, mint, maxt)
	switch {
	case l.Op.PerSeries() || (l.Op != leaf.Distinct && partial.NeedsSeries(l)):
	case !l.Without:
		return sel.ForOneRead(append(append([]string{}, l.Grouping...), l.Of...))
	case l.Op != leaf.Distinct:
		return sel.Without(l.Grouping)
	}
	return sel.ForOneRead(nil)
}

// A Scanner takes a large scan in turns. It remembers groups from one to the next, so its leaf must not change. The zero
// value is ready, and is for one goroutine.
type Scanner struct {
	Floor int64 // as in kernel.Runner

	groups    grouper
	unsettled []lane.Mask
	series    []store.Series
	// kept is the runner of a long grid, whose scratch is too large to pool and too costly to make for each series.
	kept *kernel.Runner
}

// Add is Into for some series of a Selection. charge, unless it is nil, is asked for the memory that native histograms take
// during the call, which then gives it back.
func (s *Scanner) Add(ctx context.Context, t *partial.Table, sh *store.Shard, p *store.Picked, l *leaf.Leaf, g leaf.Grid, charge func(more int64) error) (cost Cost, err error) {
	program, err := kernel.Compile(l)
	if err != nil || p.Len() == 0 {
		return cost, cmp.Or(err, ctx.Err())
	}
	runner := s.kept
	s.kept = nil
	if runner == nil {
		runner = program.Runner()
	}
	runner.Trim = true
	runner.Floor = s.Floor
	runner.Within(ctx)
	if charge != nil {
		var charged int64
		runner.Charge(func(more int64) error { charged += more; return charge(more) })
		defer func() { _ = charge(-charged) }()
	}

	b := batch{Scanner: s, ctx: ctx, sh: sh, grid: g, runner: runner, tableBytes: t.Bytes()}
	s.groups.begin(t, l, p.From())
	err = b.addStrips(p)
	if err == nil {
		s.series = p.AppendSeries(s.series[:0], s.unsettled)
		err = b.addSeries(s.series)
	}
	if err == nil {
		err = b.addSeries(p.Series)
	}
	s.groups.end()
	if err != nil { // Like a panic, it may leave the runner's scratch in any state.
		return b.cost, err
	}
	if g.N > kernel.MaxRowSteps {
		s.kept = runner
	} else {
		runner.Release()
	}
	return b.cost, nil
}

// batch is one call of Add.
type batch struct {
	*Scanner
	ctx        context.Context
	sh         *store.Shard
	grid       leaf.Grid
	runner     *kernel.Runner
	tableBytes int // at its beginning
	cost       Cost
}

// addStrips sets unsettled to the lanes that must be read as series.
func (b *batch) addStrips(p *store.Picked) error {
	b.unsettled = slices.Grow(b.unsettled[:0], len(p.Strips))[:len(p.Strips)]
	most := max(stepsBetweenChecks/b.grid.N/lane.Count, 1)
	for from := 0; from < len(p.Strips); from += most {
		if err := b.ctx.Err(); err != nil {
			return err
		}
		to := min(from+most, len(p.Strips))
		b.groups.warm(p, from, to)
		err := b.runner.EvalStrips(b.sh, p.Strips[from:to], b.grid, b.unsettled[from:to], func(i int, rows *partial.Rows) {
			b.cost.add(b.runner)
			b.groups.addRows(p.Classes(from+i), rows, func(l int) labels.Labels { return p.Labels(from+i, l) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) addSeries(series []store.Series) error {
	for some := range slices.Chunk(series, max(stepsBetweenChecks/b.grid.N, lane.Count)) {
		if err := b.ctx.Err(); err != nil {
			return err
		}
		err := b.runner.EvalSeries(b.sh, some, b.grid, kernel.Visitor{
			Rows: func(places *[lane.Count]int32, rows *partial.Rows) {
				b.cost.add(b.runner)
				var classes [lane.Count]uint32
				for rest := rows.Mask; rest != 0; rest &= rest - 1 { // All would allocate here.
					classes[rest.First()] = some[places[rest.First()]].Class()
				}
				b.groups.addRows(&classes, rows, func(l int) labels.Labels { return some[places[l]].Labels() })
			},
			Steps: func(i int, steps *partial.Steps) {
				b.cost.add(b.runner)
				b.groups.add(&some[i], steps)
				if !steps.Plain() { // The caller charges for the table only afterwards.
					b.runner.ChargeBesides(int64(b.groups.table.Bytes() - b.tableBytes))
				}
			},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// stepsBetweenChecks is how many values a scan computes before it looks whether it is still wanted.
const stepsBetweenChecks = 1 << 16
