package kernel

import (
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// InRows reports whether EvalStrips can run p. Otherwise it leaves every lane unsettled.
func (p *Program) InRows() bool {
	callsPrometheus := slices.ContainsFunc(p.stages, func(s stage) bool { return s.float == nil })
	if p.window.ofRows == nil || p.inner != nil || callsPrometheus {
		return false
	}
	return !p.doubtsName() || p.doubtFollowsValues()
}

// EvalStrips visits the values of each strip's lanes, at most once for a strip. The rows, r.SeriesRead and r.SamplesRead
// are valid during the visit. It sets unsettled[i] to the lanes that it leaves to EvalEach, such as those with histograms or late samples.
func (r *Runner) EvalStrips(sh *store.Shard, strips []store.Strip, g leaf.Grid, unsettled []lane.Mask, visit func(i int, rows *partial.Rows)) error {
	p := r.program
	if !p.InRows() || !p.readsTogether(g) || g.N == 0 {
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
	kernel, ok := r.program.window.ofRows.(endsKernel)
	if !ok || g.N > maxEndsSteps {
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
	return r.eachStrip(sh, strips, g, func(i int) error {
		in := &r.reader
		reached := g
		if len(in.T) > 0 {
			reached = r.reached(g, in.MinT, in.MaxT)
		} else if r.Trim {
			reached.N = 0
		}
		r.out = resize(r.out, reached.N)
		if err := r.lanes.eval(r.out, in, r.program, reached); err != nil {
			return err
		}
		r.SeriesRead, r.SamplesRead = in.Count()
		return visit(i, reached, in.Mask, r.out)
	})
}

// rangeOf returns the samples that g needs.
func (p *Program) rangeOf(g leaf.Grid) store.Range {
	return store.Range{MinT: g.Start - p.reach + 1, MaxT: g.End(), From: g.Start, Tail: p.window.tail}
}

// eachStrip opens each strip in r.reader, with what the window function needs of it.
func (r *Runner) eachStrip(sh *store.Shard, strips []store.Strip, g leaf.Grid, visit func(i int) error) error {
	p := r.program
	r.reader.Edges = store.Edges{}
	if p.window.spares() && (g.N == 1 || g.Step > minSpared) {
		r.reader.Edges = store.Edges{Start: g.Start, Step: g.Step, Reach: p.reach, N: g.N}
	}
	r.reader.DropsStale = p.window.call != nil
	r.reader.WantFalls = p.window.counter != nil
	return sh.EachStrip(&r.reader, strips, p.rangeOf(g), visit)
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
