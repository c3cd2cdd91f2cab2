package kernel

import (
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// maxHeldRows bounds the rows of one strip, at 128 bytes each, that a kernel holds besides those of its steps.
const maxHeldRows = 1 << 15

// InRows reports whether EvalStrips can run p. Otherwise it leaves every lane unsettled.
func (p *Program) InRows() bool {
	callsPrometheus := slices.ContainsFunc(p.stages, func(s stage) bool { return s.float == nil })
	if p.window.kernel == nil || p.inner != nil || callsPrometheus {
		return false
	}
	return !p.doubtsName() || p.doubtFollowsValues()
}

// EvalStrips visits the values of each strip's lanes, at most once for a strip. The rows, r.SeriesRead and r.SamplesRead
// are valid during the visit. It sets unsettled[i] to the lanes that it leaves to EvalEach, such as those with histograms or late samples.
func (r *Runner) EvalStrips(sh *store.Shard, strips []store.Strip, g leaf.Grid, unsettled []lane.Mask, visit func(i int, rows *partial.Rows)) error {
	p := r.program
	if !p.InRows() || !r.readsTogether(g) || !fitsRows(g) {
		for i := range strips {
			unsettled[i] = strips[i].Mask
		}
		return nil
	}
	return r.eachWindowRows(sh, strips, g, func(i int, g leaf.Grid, m lane.Mask, v []lane.Row) error {
		unsettled[i] = strips[i].Mask &^ m
		if m != 0 {
			visit(i, r.finishRows(g, m, v))
		}
		return nil
	})
}

// rowsVisit takes the window function's values for the lanes m of strip i. g is the grid, or with Trim a part of it.
type rowsVisit func(i int, g leaf.Grid, m lane.Mask, v []lane.Row) error

// eachWindowRows visits every strip once.
func (r *Runner) eachWindowRows(sh *store.Shard, strips []store.Strip, g leaf.Grid, visit rowsVisit) error {
	if r.usesTotals(g) {
		return r.eachFromTotals(sh, strips, g, visit)
	}
	kernel, ok := r.program.window.ofRows.(endsKernel)
	if !ok || g.N > maxEndsSteps || r.Floor != 0 {
		return r.eachFromRows(sh, strips, g, visit)
	}
	if err := r.eachFromEnds(sh, strips, g, kernel, visit); err != nil || len(r.atEnds.rest) == 0 {
		return err
	}
	return r.eachFromRows(sh, r.atEnds.rest, g, func(i int, g leaf.Grid, m lane.Mask, v []lane.Row) error {
		return visit(int(r.atEnds.places[i]), g, m, v)
	})
}

func (r *Runner) eachFromRows(sh *store.Shard, strips []store.Strip, g leaf.Grid, visit rowsVisit) error {
	p, in := r.program, &r.reader
	in.Edges = store.Edges{}
	if p.window.spares() && (g.N == 1 || g.Step > minSpared) {
		in.Edges = store.Edges{Start: g.Start, Step: g.Step, Reach: p.reach, N: g.N}
	}
	in.DropsStale = p.window.call != nil
	return sh.EachStrip(in, strips, r.rangeOf(g), func(i int) error {
		reached := g
		if len(in.T) > 0 {
			reached = r.reached(g, in.MinT, in.MaxT)
		} else if r.Trim {
			reached.N = 0
		}
		declined, err := r.evalOpen(reached)
		if err != nil {
			return err
		}
		in.Mask &^= declined
		r.SeriesRead, r.SamplesRead = in.Count()
		return visit(i, reached, in.Mask, r.out)
	})
}

// evalOpen sets r.out to the window function's values for the open strip, but for the lanes that it declines.
func (r *Runner) evalOpen(g leaf.Grid) (declined lane.Mask, err error) {
	w, in := &r.program.window, &r.reader
	r.out = resize(r.out, g.N)
	r.lanes.whole.valid = r.lanes.whole.valid && in.SameTimes
	slidesByLane := w.needs == needsAll && (in.Mask.Len() < minSlidingLanes || len(in.T) > maxHeldRows)
	const fewRows, denseRows = 96, 8 // Up to so many, and so many more for each step, a column is quicker to read whole than to pick from.
	lone := in.IsColumn() && len(in.T) <= fewRows+denseRows*g.N
	switch {
	case g.N == 0 || in.Mask == 0:
		return 0, nil
	case w.ofRows == nil || slidesByLane || lone:
		return r.evalByLane(g)
	}
	if w.counter != nil && len(in.T) > maxHeldRows {
		if rows, err := r.rowsThatMayFall(); err != nil || rows > maxHeldRows { // as under the rate of a gauge
			return in.Mask, err
		}
	}
	err = r.lanes.eval(r.out, in, r.program, g)
	return r.lanes.overflowed(r.out) | r.lanes.cancelled, err
}

func (r *Runner) rowsThatMayFall() (n int32, err error) {
	falls, err := r.reader.Falls()
	for _, fall := range falls {
		n += fall.To - fall.From
	}
	return n, err
}

// evalByLane is evalOpen with the kernel for single series.
func (r *Runner) evalByLane(g leaf.Grid) (declined lane.Mask, err error) {
	f := &r.frame
	r.steps.Resize(g)
	for l := range r.reader.Mask.All() {
		if err := r.reader.Lane(l, &r.samples); err != nil {
			return 0, err
		}
		r.frameSamples(g, 0)
		if len(f.t) == 0 {
			f.fillAbsent()
		} else if !r.program.window.kernel(f) {
			declined |= lane.Only(l)
		}
		if f.err != nil {
			return 0, f.err
		}
		for i, x := range f.out {
			r.out[i][l] = x
		}
	}
	return declined, nil
}

// rangeOf returns the samples that g needs.
func (r *Runner) rangeOf(g leaf.Grid) store.Range {
	p := r.program
	return store.Range{MinT: r.retained(g.Start - p.reach + 1), MaxT: g.End(), From: g.Start, Tail: p.window.tail}
}

// finishRows applies the stages to the window function's values. The program must be InRows.
func (r *Runner) finishRows(g leaf.Grid, m lane.Mask, v []lane.Row) *partial.Rows {
	p := r.program
	for i := range p.stages {
		p.stages[i].applyToRows(v, m)
	}
	r.rows.Reset(g, m, v, p.notCounter)
	return &r.rows
}
