package summary

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
)

// stripsPerHelper is about a millisecond of evaluation. A read that has more asks for another core.
const stripsPerHelper = 1024

// helpers lends cores to the reads that evaluate many series of one part.
type helpers struct {
	cores *sched.Cores
	each  int // strips or retirees
	hired atomic.Int32
}

func (h *helpers) hire() bool {
	if int(h.hired.Add(1)) < h.cores.Free() {
		return true
	}
	h.hired.Add(-1)
	return false
}

// openWork is what one read must evaluate of a part. Helpers take turns at its batches.
type openWork struct {
	tasks    []task
	retirees []int32
	stored   bool // the steps up to the watermarks come from the panes
	wide     bool // it is enough for a helper, or nearly
	batch    int
	next     atomic.Int64
}

// evaluateLocked adds the values of the selected series to the result. If stored is set, it adds only those past their watermarks.
// If they are many, it shares them with helpers, each with a visit and a table of its own, which work under the caller's lock.
func (v *visit) evaluateLocked(stored bool) error {
	open := v.grid
	if stored {
		open = open.Within(v.part.sealed+1, math.MaxInt64)
	}
	if err := v.foldRestingLocked(open); err != nil {
		return err
	}
	work := &openWork{stored: stored, batch: min(v.summary.batch, v.helpers.each)}
	work.tasks = v.openTasksLocked(stored)
	work.retirees = v.openRetireesLocked(stored)
	size := len(work.tasks) + len(work.retirees)
	work.wide = size > v.helpers.each/4
	if size <= v.helpers.each {
		return v.take(work)
	}
	type helper struct {
		visit
		err error
	}
	var (
		crew    []*helper
		running contain.Group
		err     error
	)
	for (len(crew)+1)*v.helpers.each < size && v.helpers.hire() {
		h := &helper{visit: visit{reader: v.reader, ctx: v.ctx, part: v.part, sc: newScratch(v.part.feed), out: partial.New(v.leaf, v.grid)}}
		crew = append(crew, h)
		running.Go(func() {
			defer v.helpers.hired.Add(-1)
			h.err = h.take(work)
		})
	}
	running.Do(func() { err = v.take(work) })
	running.Wait()
	for _, h := range crew {
		err = cmp.Or(err, h.err)
		if err == nil {
			err = v.out.MergeWhile(h.out, v.charge)
		}
		h.uncharge()
		v.sc.read += h.sc.read
		h.sc.release()
	}
	return err
}

// selective reports whether the read selects so few of the part's series that it is quicker to look them up than to pass over all.
func (v *visit) selective() bool { return len(v.filter) > 0 && 4*v.series < int64(v.part.series) }

// openTasksLocked lists the members of the selected groups that have open steps on the read's grid, until the next call.
func (v *visit) openTasksLocked(stored bool) []task {
	ms, sc := &v.part.members, v.sc
	end := v.grid.End()
	filter := members.Filter{Set: ms, Wanted: v.selects}
	sc.tasks = sc.tasks[:0]
	consider := func(m *members.Member) {
		if stored && m.Through >= end {
			return
		}
		t := task{*m, v.grid}
		if len(v.filter) > 0 {
			t.Lanes = filter.LanesIn(m)
		}
		if t.Lanes == 0 {
			return
		}
		if stored {
			t.grid = v.grid.Within(m.Through+1, math.MaxInt64)
		}
		sc.tasks = appendTask(sc.tasks, t)
	}
	if !v.selective() {
		for i := range ms.List {
			consider(&ms.List[i])
		}
		v.examined += len(ms.List)
		return sc.tasks
	}
	sc.stripIDs = v.part.stripsByGroupLocked().Strips(sc.stripIDs, sc.groups)
	sc.picked = ms.AppendPlaces(sc.picked[:0], sc.stripIDs)
	for _, i := range sc.picked {
		consider(&ms.List[i])
	}
	v.examined += len(sc.stripIDs)
	return sc.tasks
}

// openRetireesLocked is openTasksLocked for the retirees. It returns their places.
func (v *visit) openRetireesLocked(stored bool) []int32 {
	list, places := v.part.retired.list, v.sc.picked[:0]
	if len(list) > fewGroups && v.selective() {
		byGroup := v.part.retireesByGroupLocked()
		for _, g := range v.sc.groups {
			places = append(places, byGroup.Of(g)...)
		}
		slices.Sort(places)
		places = slices.Compact(places) // A series that has retired twice is listed twice.
	} else {
		for i := range list {
			places = append(places, int32(i))
		}
	}
	v.examined += len(places)
	v.sc.picked = slices.DeleteFunc(places, func(i int32) bool {
		r, from := &list[i], v.grid.Start
		if stored {
			from = max(from, r.through+1)
		}
		return from > min(r.reaches(v.summary), v.grid.End()) || !v.selects(r.group)
	})
	return v.sc.picked
}

// take evaluates batches of some work until there are none left.
func (v *visit) take(work *openWork) (err error) {
	v.sc.floor = v.floor
	v.sc.keepsEdge = work.wide && !work.stored
	f := folder{part: v.part, sc: v.sc, sink: v, leaf: v.leaf}
	taskBatches := (len(work.tasks) + work.batch - 1) / work.batch
	for err == nil {
		i := int(work.next.Add(1) - 1)
		from := (i - taskBatches) * work.batch
		if from >= len(work.retirees) {
			break
		}
		if i > 0 {
			v.sc.pause()
		}
		if i < taskBatches {
			err = f.foldTasks(work.tasks[i*work.batch : min((i+1)*work.batch, len(work.tasks))])
		} else {
			err = f.foldRetirees(work.retirees[from:min(from+work.batch, len(work.retirees))], v.grid, work.stored)
		}
		err = cmp.Or(err, v.charge(), v.ctx.Err())
	}
	f.flush()
	return err
}
