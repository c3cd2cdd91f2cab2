package kernel

import (
	"errors"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// Past these lengths of window, block headers settle a step sooner than a store.StripReader does.
const (
	maxReadReach = 2 * 3600_000
	maxEndsReach = 6 * 3600_000
)

// minTrimmed is the fewest steps for which it pays to leave out those before and after a series' samples.
const minTrimmed = 16

// minSpared is the step beyond which a whole block may well lie between the edges of windows.
const minSpared = 10 * 60_000

// shortLife is the longest that a series can have lived, for one read of it all to beat a read for each step.
const shortLife = 12 * 3600_000

// readsTogether reports whether a store.StripReader is the quickest way to the samples that g needs of a series with a long life.
func (r *Runner) readsTogether(g leaf.Grid) bool {
	if r.usesTotals(g) {
		return true
	}
	p := r.program
	reach, gap := int64(maxReadReach), int64(loadCost)
	if p.window.needs != needsAll {
		reach, gap = maxEndsReach, 8*loadCost
	}
	return (p.reach <= reach || !p.prefersStats(g)) && (g.N == 1 || g.Step-p.reach < gap)
}

// Visitor takes the values of the series in a list, in any order. Each series goes to one of its functions, once. The values,
// Runner.SeriesRead and Runner.SamplesRead are valid during the call.
type Visitor struct {
	// Rows takes siblings that have only floats. Lane l is series places[l] of the list. If it is nil, all go to Steps.
	Rows func(places *[lane.Count]int32, rows *partial.Rows)
	// Steps takes series i.
	Steps func(i int, steps *partial.Steps)
}

// EvalEach is Eval for each series, in any order. It is quickest if the series of one scrape are neighbours.
func (r *Runner) EvalEach(sh *store.Shard, series []store.Series, g leaf.Grid, visit func(i int, steps *partial.Steps)) error {
	return r.EvalSeries(sh, series, g, Visitor{Steps: visit})
}

// EvalSeries is EvalEach for a caller that can take up to 16 series at once.
func (r *Runner) EvalSeries(sh *store.Shard, series []store.Series, g leaf.Grid, v Visitor) error {
	b, p := batch{r, sh, series, g, v}, r.program
	switch {
	case p.inner != nil && g.N > 0 && p.stepsAtOnce(g) >= g.N:
		return b.subquery()
	case p.inner != nil || p.window.kernel == nil || !fitsRows(g):
		return b.eachAlone(0, len(series))
	case r.readsTogether(g):
		return b.together(0, len(series))
	}
	short := func(i int) bool {
		mint, maxt := series[i].Bounds()
		return g.N > 1 && uint64(maxt-mint) <= shortLife
	}
	for from, to := 0, 0; from < len(series); from = to {
		for to++; to < len(series) && short(to) == short(from); {
			to++
		}
		eval := b.eachAlone
		if short(from) {
			eval = b.together
		}
		if err := eval(from, to); err != nil {
			return err
		}
	}
	return nil
}

// batch is one call of EvalSeries.
type batch struct {
	*Runner
	sh     *store.Shard
	series []store.Series
	grid   leaf.Grid
	visit  Visitor
}

// reached returns the part of g that samples in [mint, maxt] reach, if r may trim it.
func (r *Runner) reached(g leaf.Grid, mint, maxt int64) leaf.Grid {
	if !r.Trim || g.N < minTrimmed {
		return g
	}
	reach := r.program.reach
	if inner := r.program.inner; inner != nil {
		reach += inner.reach
	}
	return g.Within(mint, min(maxt, g.End())+reach-1)
}

func (b *batch) eachAlone(from, to int) error {
	for i := from; i < to; i++ {
		mint, maxt := b.series[i].Bounds()
		if _, err := b.Eval(b.sh, b.series[i], b.reached(b.grid, mint, maxt)); err != nil {
			return err
		}
		b.visitSteps(i)
	}
	return nil
}

func (b *batch) visitSteps(i int) {
	b.SeriesRead = min(b.SamplesRead, 1)
	b.visit.Steps(i, &b.steps)
}

// together evaluates the series in [from, to) strip by strip, as far as the store can read them so.
func (b *batch) together(from, to int) error {
	list := &b.strips
	b.sh.Strips(list, b.series[:to], from, b.rangeOf(b.grid))
	err := b.byRows()
	for k := 0; k < len(list.Alone) && err == nil; k++ {
		i := int(list.Alone[k])
		err = b.eachAlone(i, i+1)
	}
	return err
}

// byRows evaluates the strips, and leaves alone the lanes that it cannot.
func (b *batch) byRows() error {
	list := &b.strips
	inRows := b.visit.Rows != nil && b.program.InRows()
	return b.eachWindowRows(b.sh, list.Strips, b.grid, func(strip int, g leaf.Grid, m lane.Mask, v []lane.Row) error {
		list.LeaveAlone(strip, m)
		if m == 0 {
			return nil
		}
		if inRows {
			b.visit.Rows(&list.Places[strip], b.finishRows(g, m, v))
			return nil
		}
		b.rows.Reset(g, m, v, "")
		series, samples := b.SeriesRead, b.SamplesRead
		for l := range m.All() {
			b.steps.Resize(g)
			copy(b.steps.V, b.rows.Column(l))
			b.SamplesRead = samples / max(series, 1) // an even share, which keeps the totals
			samples -= b.SamplesRead
			series--
			if err := b.complete(int(list.Places[strip][l])); err != nil {
				return err
			}
		}
		return nil
	})
}

// complete applies the stages to the window function's values, and passes them on.
func (b *batch) complete(i int) (err error) {
	if p := b.program; len(p.stages) > 0 || p.doubtsName() {
		_, err = b.finish(b.sh, &b.series[i])
	}
	if err == nil {
		b.visitSteps(i)
	}
	return err
}

// subquery is for a window over a subquery whose steps can all be held at once.
func (b *batch) subquery() (failed error) {
	inner := b.innerRunner()
	inner.Trim = true
	err := inner.EvalEach(b.sh, b.series, b.program.innerGrid(b.grid), func(i int, steps *partial.Steps) {
		if failed != nil {
			return
		}
		g := b.grid
		if steps.Grid.N > 0 {
			g = b.reached(g, steps.Grid.Start, steps.Grid.End())
		}
		b.steps.Resize(g)
		b.SamplesRead = inner.SamplesRead
		if g.N > 0 {
			failed = b.overSteps(b.sh, b.series[i], g, 0, steps)
		}
		if failed == nil {
			failed = b.complete(i)
		}
	})
	return errors.Join(err, failed)
}
