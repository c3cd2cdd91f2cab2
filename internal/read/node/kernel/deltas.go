package kernel

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/delta"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// A program whose window function takes a counter has a twin for series of deltas (see package delta). Each exported method
// of Runner that takes series or strips hands those to the twin.

// twinForDeltas returns nil if e reads deltas like any other samples.
func (e *expression) twinForDeltas() *expression {
	if e.window.call == nil || e.inner != nil {
		return nil
	}
	c := *e.window.call
	c.run = delta.Function(c.Func.Name)
	twin := *e
	switch c.Func.Name {
	case "increase":
		twin.window = sumWindow()
	case "rate", "irate":
		twin.window = sumWindow()
		c.run = delta.Function("increase")
		perSecond, _ := binaryStage(&parser.BinaryExpr{Op: parser.DIV}, e.window.length.Seconds(), false)
		twin.stages = slices.Concat([]stage{perSecond}, e.stages)
	case "resets":
		twin.window = window{kernel: resetsOfDeltas}
	default:
		return nil
	}
	twin.window.call = &c
	twin.window.length = e.window.length
	twin.window.wantsCounterName = e.window.wantsCounterName
	return &twin
}

func resetsOfDeltas(f *frame) bool {
	f.prepare()
	return f.eachWindow(1, func(_, _ int32) float64 { return 0 })
}

// use makes r run p, and returns the program that it had.
func (r *Runner) use(p *Program) *Program {
	had := r.program
	r.program = p
	return had
}

// of returns p or its twin.
func (p *Program) of(holdsDeltas bool) *Program {
	if !holdsDeltas || p.twin == nil {
		return p
	}
	twin := *p
	twin.expression = p.twin
	return &twin
}

// eachRun visits the longest runs [from, to) below n on which is agrees.
func eachRun(from, n int, is func(i int) bool, visit func(from, to int, is bool) error) error {
	for to := from; from < n; from = to {
		first := is(from)
		for to++; to < n && is(to) == first; {
			to++
		}
		if err := visit(from, to, first); err != nil {
			return err
		}
	}
	return nil
}

// evalStripsWithDeltas is EvalStrips where deltas[i] is the lanes of strip i that hold deltas. It leaves a strip with both
// kinds of series unsettled.
func (r *Runner) evalStripsWithDeltas(sh *store.Shard, strips []store.Strip, deltas []lane.Mask, g leaf.Grid, unsettled []lane.Mask, visit func(int, *partial.Rows)) error {
	isMixed := func(i int) bool { return deltas[i] != 0 && deltas[i] != strips[i].Mask }
	evalRun := func(from, to int, holdsDeltas bool) error {
		defer r.use(r.use(r.program.of(holdsDeltas)))
		return r.evalStrips(sh, strips[from:to], g, unsettled[from:to], func(i int, rows *partial.Rows) { visit(from+i, rows) })
	}
	return eachRun(0, len(strips), isMixed, func(from, to int, mixed bool) error {
		if !mixed {
			return eachRun(from, to, func(i int) bool { return deltas[i] != 0 }, evalRun)
		}
		leaveUnsettled(strips[from:to], unsettled[from:to])
		return nil
	})
}
