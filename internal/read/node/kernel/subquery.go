package kernel

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// noteUnassumed marks the steps of a leaf whose data is not as its split assumed. A gateway that sees it splits the
// query in another way, so it never reaches a user.
const noteUnassumed = "the series is not of the kind that the query was split for"

// maxInnerSteps bounds the steps of a subquery that are held at once.
const maxInnerSteps = 4 * leaf.MaxNestedSteps

// peelSubquery makes c a function over the values of another expression, at the multiples of a step.
func (e *expression) peelSubquery(c *call, sub *parser.SubqueryExpr) (err error) {
	every := sub.Step.Milliseconds()
	if sub.OriginalOffset != 0 || sub.Timestamp != nil || sub.StartOrEnd != 0 || every < 1 || sub.Range.Milliseconds() < 1 ||
		sub.Range.Milliseconds()/every > leaf.MaxNestedSteps {
		return errNotPerSeries
	}
	// The engine too hands its functions a subquery as a range selector.
	c.Args[c.operand] = &parser.MatrixSelector{VectorSelector: &parser.VectorSelector{}, Range: sub.Range}
	e.window = windowOf(c, sub.Range)
	e.every = every
	if e.inner, err = expressionOf(sub.Expr); err == nil && (e.inner.inner != nil || e.window.counter != nil) {
		return errNotPerSeries
	}
	return err
}

func (r *Runner) innerRunner() *Runner {
	if r.inner == nil {
		r.inner = r.program.inner.Runner()
		r.inner.Charge(r.capacity.charge)
	}
	r.inner.Floor = r.Floor
	r.inner.frame.ctx = r.frame.ctx
	return r.inner
}

// stepsAtOnce is how many steps of g share one evaluation of the subquery.
func (p *Program) stepsAtOnce(g leaf.Grid) int {
	if g.N == 1 || g.Step > 2*p.reach { // most inner steps would be in no window
		return 1
	}
	return int((maxInnerSteps*p.every - p.reach) / g.Step)
}

// innerGrid returns the steps of the subquery that are in the windows of g.
func (p *Program) innerGrid(g leaf.Grid) leaf.Grid {
	before := g.Start - p.reach
	return leaf.Between(before-leaf.Mod(before, p.every)+p.every, g.End(), p.every)
}

// evalSubquery is evalWindows for a window over a subquery.
func (r *Runner) evalSubquery(sh *store.Shard, s store.Series, g leaf.Grid) error {
	inner := r.innerRunner()
	n := r.program.stepsAtOnce(g)
	for first := 0; first < g.N; first += n {
		part := g.Slice(first, min(first+n, g.N))
		steps, err := inner.Eval(sh, s, r.program.innerGrid(part))
		if err != nil {
			return err
		}
		r.SamplesRead = r.SamplesRead + inner.SamplesRead
		if err := r.overSteps(sh, s, part, first, steps); err != nil {
			return err
		}
	}
	return nil
}

// overSteps is runWindow over the steps of the subquery.
func (r *Runner) overSteps(sh *store.Shard, s store.Series, g leaf.Grid, first int, steps *partial.Steps) error {
	r.takeSamples(steps)
	err := r.runWindow(sh, s, g, first)
	if steps.Annotated() || slices.ContainsFunc(steps.H, isHistogram) {
		r.steps.Annotate(noteUnassumed, first, first+g.N)
	}
	return err
}

// takeSamples makes a sample of each step that has a value.
func (r *Runner) takeSamples(steps *partial.Steps) {
	r.samples.Reset()
	t, v := r.samples.T, r.samples.V
	for i, x := range steps.V {
		if !partial.IsAbsent(x) {
			t, v = append(t, steps.Grid.At(i)), append(v, x)
		}
	}
	r.samples.T = t
	r.samples.V = v
}
