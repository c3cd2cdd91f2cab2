package head

import (
	"slices"

	"harborline.example/tidemark/internal/store/block"
)

// Extend is Insert for n floats that ascend from after the sample that was inserted last, up to the time last. The series must have
// no sample between those two times. The caller fills in what Extend returns.
func (e *Extra) Extend(n int, last int64) (times []int64, values []float64) {
	if n == 0 {
		return nil, nil
	}
	run := &e.late[len(e.late)-1]
	if run.T[len(run.T)-1] != e.last || len(run.H) > 0 {
		e.joinRuns()
		e.late = append(e.late, block.Samples{})
		run = &e.late[len(e.late)-1]
	}
	if !e.Vacant(last) {
		e.until = last
	}
	e.last = last
	had := len(run.T)
	run.T = slices.Grow(run.T, n)[:had+n]
	run.V = slices.Grow(run.V, n)[:had+n]
	return run.T[had:], run.V[had:]
}

// joinRuns joins the last runs of like length, so that they stay few and each sample moves a few times only.
func (e *Extra) joinRuns() {
	for n := len(e.late); n > 1 && len(e.late[n-2].T) < 2*len(e.late[n-1].T); n-- {
		var joined block.Samples // which drops the scratch of merging
		e.late[n-2].Take(&e.late[n-1])
		joined.T = e.late[n-2].T
		joined.V = e.late[n-2].V
		joined.H = e.late[n-2].H
		e.late[n-2], e.late = joined, slices.Delete(e.late, n-1, n)
	}
}
