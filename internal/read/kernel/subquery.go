package kernel

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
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
	e.window, e.every = windowOf(c, sub.Range), every
	if e.inner, err = expressionOf(sub.Expr); err == nil && (e.inner.inner != nil || e.window.counter != nil) {
		return errNotPerSeries
	}
	return err
}

// evalSubquery is evalWindows for a window over a subquery.
func (r *Runner) evalSubquery(sh *store.Shard, s store.Series, g leaf.Grid) error {
	p := r.program
	if r.inner == nil {
		r.inner = p.inner.Runner()
	}
	r.inner.frame.ctx = r.frame.ctx
	n := 1
	if g.N > 1 && g.Step <= 2*p.reach { // else most inner steps would be in no window
		n = int((maxInnerSteps*p.every - p.reach) / g.Step)
	}
	for first := 0; first < g.N; first += n {
		part := g.Slice(first, min(first+n, g.N))
		before := part.Start - p.reach
		steps, err := r.inner.Eval(sh, s, leaf.Between(before-leaf.Mod(before, p.every)+p.every, part.End(), p.every))
		if err != nil {
			return err
		}
		r.Newest, r.SamplesRead = min(r.Newest, r.inner.Newest), r.SamplesRead+r.inner.SamplesRead
		r.takeSamples(steps)
		if err := r.runWindow(sh, s, part, first); err != nil {
			return err
		}
		if steps.Annotated() || slices.ContainsFunc(steps.H, isHistogram) {
			r.steps.Annotate(noteUnassumed, first, first+part.N)
		}
	}
	return nil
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
	r.samples.T, r.samples.V = t, v
}
