package serve

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

// seriesAtOnce bounds a batch of work that takes no turns within it.
const seriesAtOnce = 192

// errEnough ends a job early, and is no failure.
var errEnough = errors.New("the read has all that it needs")

// work does part of a read. picked is empty if the job does not select.
type work func(ctx context.Context, src *source, picked *store.Picked) error

// A selection gives out a shard's series, a few at a time.
type selection interface {
	// Pick gives up to so many series, and none at the end. It may return store.ErrUnfinished.
	Pick(p *store.Picked, most int) error
	Left() int    // about how many are still to come
	Bytes() int64 // that it holds
}

// bySeries is a selection that gives no strips.
type bySeries struct{ *store.Selection }

func (s bySeries) Pick(p *store.Picked, most int) error {
	return s.PickSeries(p, min(most, seriesAtOnce))
}

// job is one read over some shards. It starts on the caller's goroutine, and after a turn takes helpers.
type job struct {
	// selectFrom opens a shard's series. If it is nil, work is called once for each shard.
	selectFrom func(*source) selection
	steps      int // that a series gives
	// scratch is the bytes that each worker takes whatever it finds. They are charged before it starts.
	scratch int64
	// newWorker is called for each worker, never for two at once.
	newWorker func() work
	alone     bool // it takes no helpers
	unlocked  bool // its work holds no lock when it asks its context, and so may wait for a turn there
	// afterRead, if set, is called by collect with the shards that it has read.
	afterRead func([]source)

	query   *query
	helpers sync.WaitGroup

	mu      sync.Mutex
	workers int
	unread  []source      // shards that no worker has begun
	open    []*cursor     // those that may have more series
	begun   int           // shards
	done    int           // series, or shards if the job does not select
	before  time.Duration // the query's work that was not on those
	err     error
}

// A cursor is a shard's open selection.
type cursor struct {
	src   *source
	left  int // guarded by the job's lock, as is users
	users int

	mu    sync.Mutex
	sel   selection
	bytes int64 // charged
}

// run does the job and returns the first error. No worker outlives it.
func (q *query) run(j *job, sources []source) error {
	j.query, j.unread, j.workers, j.before = q, sources, 1, q.worker.Worked()
	defer func() { _ = q.held.grow(-int64(j.workers) * j.scratch) }() // Giving back cannot fail the query.
	if err := q.held.grow(j.scratch); err != nil {
		return err
	}
	j.work(q.worker, j.newWorker())
	j.mu.Lock()
	helped := j.workers > 1
	j.mu.Unlock()
	if helped {
		q.worker.End()
		j.helpers.Wait()
	}
	if errors.Is(j.err, errEnough) {
		return nil
	}
	return j.err
}

// work is one worker's part of the job. A panic fails the job.
func (j *job) work(w *sched.Worker, do work) {
	j.fail(nil, j.query.guard.Run(j.query.cfg.Logger, func() { j.workOn(w, do) }))
}

func (j *job) workOn(w *sched.Worker, do work) {
	ctx := &paced{Context: sched.WithWorker(j.query.ctx, w), job: j, worker: w}
	picked := new(store.Picked)
	for j.hasWork() {
		j.fail(nil, ctx.Err())
		c := j.take()
		if c == nil {
			return
		}
		var err error
		switch {
		case j.selectFrom != nil:
			if err = j.next(c, picked); err == nil && picked.Len() > 0 {
				err = do(ctx, c.src, picked)
			}
		case j.unlocked:
			err = do(ctx, c.src, picked)
		default:
			err = do(ctx.Context, c.src, picked)
		}
		j.fail(c.src, err)
	}
}

// paced is one worker's context, which waits for the next turn whenever it is asked for its error and one is due. So it is
// only for code that asks often, on that goroutine and with no lock held.
type paced struct {
	context.Context
	job    *job
	worker *sched.Worker
}

func (p *paced) Err() error {
	if p.worker.Due() {
		rpc.Busy()
		p.job.recruit(p.worker)
		_ = p.worker.Wait(p.Context) // It fails only with the context.
	}
	return p.Context.Err()
}

// batch returns how many series to work on at a time. Their results are charged only afterwards, so they must be a small part of the memory.
func (j *job) batch() int {
	return int(min(max(j.query.memory.limit/256/int64(max(j.steps, 1)*bytesPerStep), 1), scan.BatchLen))
}

func (j *job) hasWork() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.err == nil && len(j.unread)+len(j.open) > 0
}

// take returns the shard to work on, or nil. It begins another only if all the open ones are being selected from.
func (j *job) take() *cursor {
	j.mu.Lock()
	defer j.mu.Unlock()
	var best *cursor
	for _, c := range j.open {
		if best == nil || c.users < best.users {
			best = c
		}
	}
	switch {
	case j.err != nil || (best == nil && len(j.unread) == 0):
		return nil
	case len(j.unread) > 0 && (best == nil || best.users > 0):
		best = &cursor{src: &j.unread[0]}
		j.unread = j.unread[1:]
		j.begun = j.begun + 1
		if j.selectFrom == nil {
			j.done++
		} else {
			j.open = append(j.open, best)
		}
	}
	best.users++
	return best
}

// next takes a batch from a cursor, and closes that at its end.
func (j *job) next(c *cursor, p *store.Picked) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var opened time.Time
	if c.sel == nil {
		opened, c.sel = time.Now(), j.selectFrom(c.src)
	}
	err := c.sel.Pick(p, j.batch())
	bytes, ended := c.sel.Bytes(), p.Len() == 0
	if errors.Is(err, store.ErrUnfinished) {
		err, ended = nil, false
	} else if ended {
		bytes = 0
	}
	if err == nil {
		err = j.query.held.grow(bytes - c.bytes)
		c.bytes = bytes
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if !opened.IsZero() {
		j.before += time.Since(opened) // That does not grow with the series to come.
	}
	j.done, c.left, c.users = j.done+p.Len(), c.sel.Left(), c.users-1
	if ended {
		j.open = slices.DeleteFunc(j.open, func(o *cursor) bool { return o == c })
	}
	return err
}

// recruit tells the scheduler how much work is left, and adds a helper for each two turns of it, as far as there is room.
func (j *job) recruit(w *sched.Worker) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.done == 0 {
		return
	}
	toCome := 0
	for _, c := range j.open {
		toCome += c.left
	}
	toCome += (j.done + toCome) * len(j.unread) / j.begun
	left := time.Duration(float64(max(w.Worked()-j.before, 0)) * float64(toCome) / float64(j.done))
	w.Expect(left)
	if j.alone {
		return
	}
	wanted := min(j.query.cfg.Cores.Count(), int(left/j.query.class.Turn()/2)+1) - j.workers
	if wanted <= 0 {
		return
	}
	for range min(wanted, w.Capacity()) {
		if !j.chargeHelper() {
			return
		}
		j.workers++
		helper := w.Helper()
		do := j.newWorker()
		j.helpers.Go(func() {
			defer helper.End()
			j.work(helper, do)
		})
	}
}

// chargeHelper takes the scratch of one more worker, unless the workers would then have over a quarter of the query's memory.
func (j *job) chargeHelper() bool {
	held := &j.query.held
	if int64(j.workers+1)*j.scratch > held.memory.limit/8 {
		return false
	}
	if held.grow(j.scratch) == nil {
		return true
	}
	_ = held.grow(-j.scratch) // The job goes on with the workers that it has.
	return false
}

// fail records the first error that is not nil.
func (j *job) fail(src *source, err error) {
	if err == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if src != nil && isShardFault(err) {
		src.failed = err
	}
	if j.err == nil || errors.Is(j.err, errEnough) {
		j.err = err
	}
}
