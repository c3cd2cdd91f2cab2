package summary

import (
	"cmp"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/yield"
)

// membersPerHelper is a few milliseconds of evaluation. A read that has more asks for another core.
const membersPerHelper = 4096

// helpers lends cores to the reads that evaluate many members of one part.
type helpers struct {
	cores *sched.Cores
	each  int // members
	hired atomic.Int32
}

func (h *helpers) hire() bool {
	if int(h.hired.Add(1)) < h.cores.Free() {
		return true
	}
	h.hired.Add(-1)
	return false
}

// spreadLocked calls do for runs of the picked members, given as a range of v.sc.picked. If they are many, it shares the
// runs with helpers, each with a visit and a table of its own, which work under the caller's lock.
func (v *visit) spreadLocked(do func(w *visit, i, j int) error) error {
	n, size := len(v.sc.picked), min(pulseRun, v.helpers.each)
	if n == 0 {
		return nil
	}
	if n <= size {
		return cmp.Or(do(v, 0, n), v.ctx.Err())
	}
	var next atomic.Int64
	work := func(w *visit) (err error) {
		var c yield.Clock
		for i := int(next.Add(1)-1) * size; i < n && err == nil; i = int(next.Add(1)-1) * size {
			if err = do(w, i, min(i+size, n)); err == nil {
				err = v.ctx.Err()
			}
			c.Tick()
		}
		return err
	}
	var crew []*helper
	var running sync.WaitGroup
	for (len(crew)+1)*v.helpers.each < n && v.helpers.hire() {
		h := &helper{visit: visit{reader: v.reader, ctx: v.ctx, part: v.part, sc: newScratch(v.part), out: partial.New(v.leaf, v.grid)}}
		crew = append(crew, h)
		running.Go(func() {
			defer v.helpers.hired.Add(-1)
			h.err = work(&h.visit)
		})
	}
	err := work(v)
	running.Wait()
	for _, h := range crew {
		v.out.Merge(h.out)
		v.sc.read, err = v.sc.read+h.sc.read, cmp.Or(err, h.err)
		h.sc.release()
	}
	return err
}

type helper struct {
	visit
	err error
}
