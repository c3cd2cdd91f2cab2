package kernel

import (
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// EvalEach is Eval for each series in turn. The steps, r.Newest and r.SamplesRead are valid during the visit. It is
// quickest if the series of one scrape are neighbours, and if there are a few dozen or more.
func (r *Runner) EvalEach(sh *store.Shard, series []store.Series, g leaf.Grid, visit func(i int, steps *partial.Steps)) error {
	for i, s := range series {
		steps, err := r.Eval(sh, s, g)
		if err != nil {
			return err
		}
		visit(i, steps)
	}
	return nil
}

// EvalInto is EvalEach into a buffer. Series i gets the g.N values from out[i*g.N] on, and its r.Newest in newest[i]
// unless that list is nil. odd is called too for a series whose steps are not Plain. r.SamplesRead is the total.
func (r *Runner) EvalInto(sh *store.Shard, series []store.Series, g leaf.Grid, out []float64, newest []int64, odd func(i int, steps *partial.Steps)) error {
	var read int64
	err := r.EvalEach(sh, series, g, func(i int, steps *partial.Steps) {
		if copy(out[i*g.N:], steps.V); newest != nil {
			newest[i] = r.Newest
		}
		if read += r.SamplesRead; !steps.Plain() {
			odd(i, steps)
		}
	})
	r.SamplesRead = read
	return err
}
