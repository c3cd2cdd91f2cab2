package sched

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// pressing is the rank of a job that goes first in its class, and yields to no other process.
const pressing = -1

// A job is the work of some Workers, which have one fair share between them.
type job struct {
	cores *Cores
	class Class
	owner tenant.Scope
	began time.Time
	rank  int // 0, or pressing

	worked, expected atomic.Int64 // nanoseconds so far, and in all

	// These are guarded by the lock of cores.
	part    *tenantQueue  // once it has joined the queue
	workers int           // that are running or waiting
	start   time.Duration // the queue's served when it joined, less what it had worked by then
	left    time.Duration // as counted in the queue
}

// A Worker is one goroutine's part in a job. It must call End when it is done and before it blocks, and may go on afterwards.
// It must hold no lock that other work needs while it waits for a turn.
type Worker struct {
	job         *job
	since       time.Time // the start of this turn; zero after End
	waited      time.Duration
	gaveWay     time.Duration // before this turn
	inTurnSince atomic.Int64  // 1 more than the time from the job's start to since, or 0 between turns
	joined      bool
	// leased is set if its work neither pauses nor says where it blocks, so it loses its core when its turn is over.
	leased bool

	// These are guarded by the lock of cores.
	running bool
	end     time.Duration
	evenAt  time.Duration // the queue's worked at which the others will have matched its last turn
	granted chan struct{}
}

// Begin starts a job of the default tenant or of none, on the caller's goroutine. Its first turn is not queued, so small work takes no lock.
func (c *Cores) Begin(class Class) *Worker {
	now := time.Now()
	return &Worker{job: &job{cores: c, class: class, began: now}, since: now}
}

// Helper returns another worker of the same job, which must begin with Wait.
func (w *Worker) Helper() *Worker { return &Worker{job: w.job} }

// Capacity returns how many more workers of the job would soon have a core, since they would go before those that have it now.
func (w *Worker) Capacity() int {
	j, c := w.job, w.job.cores
	capacity := c.Count() - 1
	c.mu.Lock()
	defer c.mu.Unlock()
	q, size := &c.queues[j.class], time.Duration(j.expected.Load()-j.worked.Load())
	// The job passes a larger one, and any of a tenant that will still have had more of the cores when the job is done.
	passes := func(o *job) bool {
		return o.left >= 2*size || (j.part != nil && o.part.served > j.part.served+size)
	}
	if len(q.waiting) > 0 && !passes(q.first().job) {
		return 0 // Jobs of about one size are cheaper with one core each.
	}
	for _, o := range c.running {
		if o != w && (o.job == j || o.job.class < j.class || (o.job.class == j.class && !passes(o.job))) {
			capacity--
		}
	}
	return capacity
}

// Expect says how much work the job has left. Without it, a job counts as one that may end in any turn.
func (w *Worker) Expect(left time.Duration) { w.job.expected.Store(int64(w.Worked() + left)) }

// Worked returns the time that the job's workers have run, this one's present turn included.
func (w *Worker) Worked() time.Duration { return time.Duration(w.job.worked.Load()) + w.turn() }

// Waited returns how long this worker has waited for turns.
func (w *Worker) Waited() time.Duration { return w.waited }

func (w *Worker) turn() time.Duration {
	if w.since.IsZero() {
		return 0
	}
	return time.Since(w.since)
}

// Due reports whether the worker has used up its turn, or has none.
func (w *Worker) Due() bool { return w.since.IsZero() || w.turn() >= w.job.class.Turn() }

// Pause is Wait if that is due. It costs a look at the clock otherwise.
func (w *Worker) Pause(ctx context.Context) error {
	if !w.Due() {
		return nil
	}
	return w.Wait(ctx)
}

// Wait ends the worker's turn, and returns when it has the next and all else that was ready has run. It fails only if it
// has to queue and ctx ends, and has then called End.
func (w *Worker) Wait(ctx context.Context) error {
	c, worked, asked := w.job.cores, w.turn(), time.Now()
	w.job.worked.Add(int64(worked))
	w.since = asked
	if w.granted == nil {
		w.granted = make(chan struct{}, 1)
	}
	cores := c.count()
	w.endTurn()
	c.mu.Lock()
	w.settleLocked(worked, true, cores)
	c.enqueueLocked(w)
	c.dispatchLocked(cores)
	behind := c.behindLocked()
	c.mu.Unlock()
	if len(w.granted) > 0 {
		<-w.granted
	} else {
		select {
		case <-w.granted:
		case <-ctx.Done():
			w.since, w.waited = time.Time{}, w.waited+time.Since(asked)
			w.leave(0, true)
			return ctx.Err()
		}
	}
	granted := time.Now()
	// Giving way costs as much as a tiny job, so those that have yet to work do it once in a turn for each core.
	if now := int64(granted.Sub(c.epoch)); c.yield != nil && (worked >= w.job.class.Turn() || now-c.yielded.Load() >= int64(w.job.class.Turn())/int64(cores)) {
		c.yielded.Store(now)
		c.yield(w.job.rank != pressing && (behind || w.job.class >= WarmUp || w.job.worked.Load() >= int64(w.job.class.Turn())))
	}
	w.since = time.Now()
	w.inTurnSince.Store(int64(w.since.Sub(w.job.began)) + 1)
	w.gaveWay = w.since.Sub(granted)
	w.waited += w.since.Sub(asked)
	if w.job.class < Queries {
		c.queryWaits.Observe(w.since.Sub(asked))
	}
	return nil
}

// seize begins a turn at once, even if every core is taken. Others then wait until fewer workers run than there are cores.
func (w *Worker) seize() {
	c := w.job.cores
	cores := c.count()
	c.mu.Lock()
	defer c.mu.Unlock()
	w.settleLocked(0, true, cores)
	c.clock = max(c.clock, c.queues[w.job.class].share) // as for any turn, so that an idle class earns no claim meanwhile
	c.running = append(c.running, w)
	w.running = true
	w.since = time.Now()
	w.inTurnSince.Store(int64(w.since.Sub(w.job.began)) + 1)
}

// endTurn comes before the wait for the lock of cores. If that wait counted as an overrun, each worker in it would let another
// begin, which would then wait too, until thousands did and every dispatch walked them all.
func (w *Worker) endTurn() { w.inTurnSince.Store(0) }

// turnAt returns how long a running worker has been in its turn. Any goroutine may call it.
func (w *Worker) turnAt(now time.Time) time.Duration {
	began := w.inTurnSince.Load()
	if began == 0 {
		return 0
	}
	return now.Sub(w.job.began) - time.Duration(began-1)
}

// End gives up the worker's core.
func (w *Worker) End() {
	worked := w.turn()
	w.job.worked.Add(int64(worked))
	w.since = (time.Time{})
	if w.joined {
		w.leave(worked, false)
	}
}

func (w *Worker) leave(worked time.Duration, queued bool) {
	c := w.job.cores
	cores := c.count()
	w.endTurn()
	c.mu.Lock()
	defer c.mu.Unlock()
	if queued && w.running {
		<-w.granted
	} else if queued {
		c.queues[w.job.class].remove(w)
	}
	w.settleLocked(worked, false, cores)
	c.dispatchLocked(cores)
}

// settleLocked counts a turn that has ended, frees its core, and has the worker join or leave its queue's jobs.
// Every turn counts as a whole one at least, both here and in what is left, since it also costs its messages.
func (w *Worker) settleLocked(worked time.Duration, stays bool, cores int) {
	j, c := w.job, w.job.cores
	q, all := &c.queues[j.class], time.Duration(j.worked.Load())
	q.note(time.Now(), cores)
	if w.running {
		c.chargeLocked(w, max(worked, j.class.Turn()))
		c.running, w.running = slices.DeleteFunc(c.running, func(o *Worker) bool { return o == w }), false
		if c.patientLocked(w) {
			c.restLocked(w, worked)
		}
	}
	switch {
	case stays && !w.joined:
		j.workers++
		if j.workers == 1 {
			q.jobs = q.jobs + 1
			q.join(j)
			j.start = q.served - all
		}
	case !stays:
		j.workers--
		if j.workers == 0 {
			q.jobs--
			q.leave(j)
		}
	}
	left := max(time.Duration(j.expected.Load())-all, j.class.Turn())
	w.joined = stays
	w.end = j.start + all + left
	if j.workers == 0 {
		left = 0
	}
	q.left += left - j.left
	j.left = left
}
