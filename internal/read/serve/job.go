package serve

import (
	"context"
	"runtime"
	"sync"
	"time"

	"harborline.example/tidemark/internal/store"
)

const (
	// slice is how long a worker runs before it lets others in and asks for help.
	slice = 500 * time.Microsecond
	// samplesPerBatch is about a slice of work, if samples are assumedInterval apart.
	samplesPerBatch = 40_000
	assumedInterval = 4000
	// seriesOverhead is the fixed cost of a series, in samples.
	seriesOverhead = 100
)

// batchSize returns how many series make about a slice of work, when each is read over [mint, maxt] for some steps.
func batchSize(mint, maxt int64, steps int) int {
	perSeries := seriesOverhead + float64(steps) + max(float64(maxt)-float64(mint), 0)/assumedInterval
	return max(int(samplesPerBatch/perSeries), 1)
}

// work does part of a read. series is nil if the job does not select.
type work func(src *source, series []store.Series) error

// job is one read over some shards. It starts on the caller's goroutine and
// adds workers only once it has run for a slice.
type job struct {
	// selectFrom lists a shard's series, which are then worked on batch at a time.
	// If it is nil, work is called once for each shard.
	selectFrom func(*source) ([]store.Series, error)
	batch      int
	// newWorker is called for each worker, never for two at once.
	newWorker func() work
	turn      *turn // nil if the job does not queue

	ctx     context.Context
	helpers sync.WaitGroup
	mu      sync.Mutex
	spare   int      // workers that may still be added
	unread  []source // shards that no worker has begun
	pending []piece  // selected series that no worker has begun
	err     error
}

type piece struct {
	src    *source
	series []store.Series
}

// run does the job and returns the first error. No worker outlives it.
func (q *query) run(j *job, sources []source) error {
	j.ctx, j.unread, j.spare = q.ctx, sources, q.cfg.Cores-1
	if j.turn != nil {
		j.spare = q.gate.slots - 1
	}
	j.work(j.newWorker())
	j.helpers.Wait()
	return j.err
}

func (j *job) work(do work) {
	if j.turn != nil {
		if err := j.turn.acquire(j.ctx); err != nil {
			j.fail(nil, err)
			return
		}
	}
	began := time.Now()
	for p, ok := j.take(); ok; p, ok = j.take() {
		if err := j.step(p, do); err != nil {
			j.fail(p.src, err)
		}
		spent := time.Since(began)
		if spent < slice {
			continue
		}
		if !j.recruit() {
			break
		}
		runtime.Gosched() // ingest and summary reads do not queue, but they do need a core
		if j.turn != nil {
			if err := j.turn.yield(j.ctx, spent); err != nil {
				j.fail(nil, err)
				return
			}
		}
		began = time.Now()
	}
	if j.turn != nil {
		j.turn.release(time.Since(began))
	}
}

func (j *job) step(p piece, do work) error {
	if err := j.ctx.Err(); err != nil {
		return err
	}
	if p.series != nil || j.selectFrom == nil {
		return do(p.src, p.series)
	}
	series, err := j.selectFrom(p.src)
	if err == nil && len(series) > 0 {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.pending = append(j.pending, piece{p.src, series})
	}
	return err
}

// take returns the next batch of series or, failing that, a shard with nil series.
func (j *job) take() (piece, bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.doneLocked() {
		j.spare++ // a shard that is still being selected from may bring more work
		return piece{}, false
	}
	if len(j.pending) == 0 {
		src := &j.unread[0]
		j.unread = j.unread[1:]
		return piece{src: src}, true
	}
	last := &j.pending[len(j.pending)-1]
	p := *last
	if len(p.series) <= j.batch {
		j.pending = j.pending[:len(j.pending)-1]
	} else {
		p.series, last.series = p.series[:j.batch], p.series[j.batch:]
	}
	return p, true
}

func (j *job) doneLocked() bool { return j.err != nil || len(j.unread)+len(j.pending) == 0 }

// recruit adds workers for what is left, and reports whether anything is.
func (j *job) recruit() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.doneLocked() {
		return false
	}
	pieces := len(j.unread)
	for _, p := range j.pending {
		pieces += (len(p.series) + j.batch - 1) / j.batch
	}
	for range min(pieces/2, j.spare) {
		j.spare--
		do := j.newWorker()
		j.helpers.Go(func() { j.work(do) })
	}
	return true
}

func (j *job) fail(src *source, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if src != nil && isShardFault(err) {
		src.failed = err
	}
	if j.err == nil {
		j.err = err
	}
}
