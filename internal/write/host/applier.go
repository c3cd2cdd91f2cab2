package host

import (
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/write/replica"
)

const (
	// bytesPerWorker of entries are about 2 ms of applying, which is worth waking a thread and taking a second core from reads.
	bytesPerWorker = 32 << 10
	// checkEvery is the longest that a shard which holds a worker up delays the jobs behind it, or the news of those before it.
	checkEvery = 2 * time.Millisecond
	// spareWorkers beyond the cores stand in for those that wait for a shard's lock.
	spareWorkers = 4
	// overdue is how long a task may wait for a worker before queries give up cores to the workers.
	overdue = 10 * time.Millisecond
)

// applier applies each shard's entries without waiting for any other shard, or for the log.
type applier struct {
	h     *Host
	check *time.Timer // runs inspect
	// These have the turns at opening a shard again, and at entries that have committed without this node.
	reopening, catchingUp chan struct{}

	mu       sync.Mutex
	awaited  jobQueue // tasks, which a write or a peer waits for
	deferred jobQueue // slots with deferred entries
	weight   int64    // of both
	workers  int
	kept     int  // workers for which the scheduler keeps cores
	hasTaken bool // some worker has taken a job since the last check
	isSet    bool // check is
	// The Works are numbered from 1. A task that ends before its Work is logged is finished together with that.
	begun, logged uint64
	finished      []*replica.Task // late ones that the protocol has not heard of
}

// A job is a task, or else the deferred entries of a slot.
type job struct {
	slot   *slot
	task   *replica.Task
	work   uint64
	weight int64
	queued time.Duration
	data   []byte // of the task's first entry
}

// prefetch brings what the job reads first into the cache. The zero job has nothing.
func (j job) prefetch() {
	if j.slot == nil {
		return
	}
	if sh := j.slot.held.Load(); sh != nil {
		sh.Prefetch()
	}
	lane.PrefetchAll(j.data[:min(len(j.data), 512)])
}

// jobQueue is first in, first out.
type jobQueue struct {
	jobs []job
	next int
}

func (q *jobQueue) len() int { return len(q.jobs) - q.next }

func (q *jobQueue) pop() job {
	j := q.jobs[q.next]
	q.jobs[q.next] = job{}
	q.next++
	if 2*q.next >= len(q.jobs) {
		q.jobs = slices.Delete(q.jobs, 0, q.next)
		q.next = 0
	}
	return j
}

func (a *applier) init(h *Host) {
	a.h = h
	a.reopening = make(chan struct{}, opensAtOnce)
	a.catchingUp = make(chan struct{}, runtime.GOMAXPROCS(0)+spareWorkers)
	a.check = time.AfterFunc(time.Hour, a.inspect)
	a.check.Stop()
}

// begin takes the tasks of a Work. Each is Late until it is done, unless its entries are deferred.
func (a *applier) begin(tasks []replica.Task) {
	h, now := a.h, a.h.now()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.begun++
	for i := range tasks {
		h.prefetchTasks(tasks, i)
		t := &tasks[i]
		j := job{slot: h.slots.get(t.Shard), work: a.begun, queued: now, weight: weigh(t.Entries)}
		if due, ok := h.maybeDefer(j.slot, t, now); ok {
			if due > 0 {
				a.pushLocked(&a.deferred, job{slot: j.slot, weight: due})
			}
			continue
		}
		t.Late = true
		j.task = t
		if len(t.Entries) > 0 {
			j.data = t.Entries[0].Data
		}
		switch {
		case slices.ContainsFunc(t.Entries, removes):
			a.setAside(j, h.removing, h.applyTask)
		case t.Missed && goesOnWithout(h.cfg.Control.Map(), t.Shard, h.cfg.ID):
			a.setAside(j, a.catchingUp, h.applyMissed)
		default:
			a.pushLocked(&a.awaited, j)
		}
	}
	a.hireLocked(a.wantedLocked())
}

// prefetchTasks comes before task i is begun. It asks for what later ones will touch, in two stages.
func (h *Host) prefetchTasks(tasks []replica.Task, i int) {
	const ahead = 8
	if i+2*ahead < len(tasks) {
		t := &tasks[i+2*ahead]
		prefetch(h.slots.find(t.Shard))
		prefetch(unsafe.SliceData(t.Entries))
	}
	if i+ahead < len(tasks) && len(tasks[i+ahead].Entries) > 0 {
		data := tasks[i+ahead].Entries[0].Data
		lane.PrefetchAll(data[:min(len(data), 1)])
	}
}

// prefetch takes any pointer, even nil.
func prefetch[T any](p *T) {
	if p != nil {
		lane.PrefetchAll(unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)))
	}
}

// catchUpSoon has a worker apply a slot's deferred entries.
func (a *applier) catchUpSoon(s *slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pushLocked(&a.deferred, job{slot: s, weight: s.deferred.weight.Load()})
	a.hireLocked(a.wantedLocked())
}

func (a *applier) pushLocked(q *jobQueue, j job) {
	q.jobs = append(q.jobs, j)
	a.weight += j.weight
}

func (a *applier) waitingLocked() int { return a.awaited.len() + a.deferred.len() }

// wantedLocked returns how many workers the waiting jobs are worth.
func (a *applier) wantedLocked() int {
	return min(1+int(a.weight/bytesPerWorker), runtime.GOMAXPROCS(0))
}

// hireLocked starts workers until there are so many, or one for each waiting job.
func (a *applier) hireLocked(wanted int) {
	for range min(wanted-a.workers, a.waitingLocked()) {
		a.workers++
		a.h.running.Go(a.work)
	}
	a.setCheckLocked()
}

func (a *applier) setCheckLocked() {
	if !a.isSet && a.workers > 0 {
		a.isSet = true
		a.check.Reset(checkEvery)
	}
}

// inspect runs while there are workers. If none has taken a job since the last time, each waits for a lock or has a long
// task, and their number doubles.
func (a *applier) inspect() {
	a.mu.Lock()
	a.isSet = false
	wanted := a.wantedLocked()
	if !a.hasTaken && a.waitingLocked() > 0 {
		wanted = max(wanted, min(2*a.workers, runtime.GOMAXPROCS(0)+spareWorkers))
	}
	a.hasTaken = false
	if a.workers > 0 { // They keep Host.running above zero.
		a.hireLocked(wanted)
	}
	if q := &a.awaited; q.len() > 0 && a.h.now()-q.jobs[q.next].queued > overdue {
		a.keepCoresLocked(a.workers)
	}
	a.mu.Unlock()
	a.report()
}

func (a *applier) keepCoresLocked(workers int) {
	if workers != a.kept {
		a.kept = workers
		a.h.cfg.Cores.KeepForWrites(workers)
	}
}

func (a *applier) work() {
	var done job
	for hasDoneTasks := false; ; {
		j, next, ok := a.exchange(done)
		if j.task == nil && hasDoneTasks { // No awaited job is left to share the frames that this may send.
			a.report()
		}
		hasDoneTasks = j.task != nil
		if !ok {
			return
		}
		next.prefetch()
		done = j
		switch {
		case j.task == nil:
			a.h.catchUp(j.slot)
		case mustReopen(j):
			a.setAside(j, a.reopening, a.h.applyTask)
			done = job{}
		default:
			a.applyAwaited(j)
		}
	}
}

func (a *applier) applyAwaited(j job) {
	h, began := a.h, a.h.now()
	sh := j.slot.held.Load()
	if sh == nil {
		h.applyTask(j.task)
		return
	}
	waited := sh.WriterWaited()
	h.applyTask(j.task)
	h.noteTask(j.task, h.now()-j.queued, began-j.queued, sh.WriterWaited()-waited)
}

// exchange gives a worker a job for the one that it has done, and the one that is likely to follow. If it returns false, the worker must end.
func (a *applier) exchange(done job) (j, next job, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.endLocked(done)
	q := &a.awaited
	if q.len() == 0 {
		q = &a.deferred
	}
	if q.len() == 0 || a.h.ctx.Err() != nil {
		a.workers--
		a.keepCoresLocked(min(a.kept, a.workers))
		if a.workers == 0 && a.isSet && a.check.Stop() {
			a.isSet = false
		}
		return job{}, job{}, false
	}
	j = q.pop()
	a.weight -= j.weight
	a.hasTaken = true
	if q.len() > 0 {
		next = q.jobs[q.next]
	}
	return j, next, true
}

func (a *applier) endLocked(j job) {
	switch {
	case j.task == nil:
	case j.work > a.logged:
		j.task.Late = false
	default:
		a.finished = append(a.finished, j.task)
	}
}

// noteLogged comes just before Finish, in the same step. The tasks that are Late then stay so.
func (a *applier) noteLogged() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.logged = a.begun
}

// report tells the protocol of the late tasks that are done.
func (a *applier) report() {
	a.mu.Lock()
	tasks := a.finished
	a.finished = nil
	a.mu.Unlock()
	if len(tasks) > 0 {
		a.h.step(func(n *replica.Node) { n.FinishLate(tasks...) })
	}
}

// removes reports whether an entry deletes samples or clears a moved metric away. One that was not prepared rewrites its shard's files.
func removes(e replica.Entry) bool { return batch.Removes(e.Data) || batch.IsSlowStep(e.Data) }

// mustReopen reports whether a job's shard has applied entries that were cut off, as hundreds can after a failover.
func mustReopen(j job) bool {
	sh := j.slot.held.Load()
	return sh != nil && sh.Position().Index > j.task.After.Index
}

// setAside gives a task that waits for the disk or for spare cores a goroutine of its own, which takes one of some turns.
func (a *applier) setAside(j job, turns chan struct{}, apply func(*replica.Task)) {
	a.h.running.Go(func() {
		turns <- struct{}{}
		apply(j.task)
		<-turns
		a.mu.Lock()
		a.endLocked(j)
		a.mu.Unlock()
		a.report()
	})
}
