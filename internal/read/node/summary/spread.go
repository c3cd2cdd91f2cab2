package summary

import (
	"cmp"
	"sync/atomic"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
)

// membersPerHelper is about a millisecond of evaluation. A read that has more asks for another core.
const membersPerHelper = 8192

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

// spreadLocked adds some members' values on g to the result. If they are many, it shares them with helpers, each with a visit
// and a table of its own, which work under the caller's lock.
func (v *visit) spreadLocked(members []int32, g leaf.Grid, keep bool) error {
	n, size := len(members), min(v.summary.batch, v.helpers.each)
	if n == 0 || g.N == 0 {
		return nil
	}
	wish := wish{keep: keep}
	var next atomic.Int64
	work := func(w *visit) (err error) {
		f := w.folder(wish)
		for i := int(next.Add(1)-1) * size; i < n && err == nil; i = int(next.Add(1)-1) * size {
			if i > 0 {
				w.sc.pause()
			}
			err = cmp.Or(f.fold(members[i:min(i+size, n)], g), v.ctx.Err())
		}
		return err
	}
	var crew []*helper
	var running contain.Group
	for (len(crew)+1)*v.helpers.each < n && v.helpers.hire() {
		h := &helper{visit: visit{reader: v.reader, ctx: v.ctx, part: v.part, sc: newScratch(v.part.feed), out: partial.New(v.leaf, v.grid)}}
		crew = append(crew, h)
		running.Go(func() {
			defer v.helpers.hired.Add(-1)
			h.err = work(&h.visit)
		})
	}
	var err error
	running.Do(func() { err = work(v) })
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
