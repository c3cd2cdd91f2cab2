package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/spare"
	"harborline.example/tidemark/internal/store"
)

const (
	// slice is how long a worker runs before it lets others in and asks for help.
	slice = spare.Slice
	// samplesPerBatch is about a slice of work, if samples are assumedInterval apart.
	samplesPerBatch = 40_000
	assumedInterval = 4000
	// seriesOverhead is the fixed cost of a series, in samples.
	seriesOverhead = 100
	// A job with less than shortJob of work left has a full share of the gate, and does not offer its core to other
	// goroutines. A longer one's share falls with its length, by maxHeft at most. So of a dashboard's panels the
	// small ones finish first, and the last no later.
	shortJob = 2 * time.Millisecond
	maxHeft  = 64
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
	alone     bool  // it takes no helpers

	ctx   context.Context
	query *query
	rank  atomic.Pointer[spare.Rank] // set once the job is long
	// wanted ends once no work is left to begin, which sends away the workers that wait for a slot.
	wanted        context.Context
	dismiss       context.CancelFunc
	helpers       sync.WaitGroup
	mu            sync.Mutex
	most, workers int
	used          time.Duration
	unread        []source // shards that no worker has begun
	pending       []piece  // selected series that no worker has begun
	err           error

	// Of the shards begun: how many, how many are still being selected from, and the batches that the others gave.
	begun, selecting, batches int
}

// crew counts the helpers of all jobs that do not queue. With one for each core and job, a burst of large
// summary reads would put every small one behind hundreds of runnable goroutines.
type crew struct{ hired atomic.Int32 }

func (c *crew) hire(cores int) bool {
	if int(c.hired.Add(1)) >= cores {
		c.dismiss()
		return false
	}
	return true
}

func (c *crew) dismiss() { c.hired.Add(-1) }

type piece struct {
	src    *source
	series []store.Series
}

// run does the job and returns the first error. No worker outlives it.
func (q *query) run(j *job, sources []source) error {
	j.ctx, j.query, j.unread, j.workers, j.most = q.ctx, q, sources, 1, q.cfg.Cores
	if j.turn != nil {
		j.most = q.gate.slots
	}
	if j.alone {
		j.most = 1
	}
	j.wanted, j.dismiss = context.WithCancel(q.ctx)
	defer j.dismiss()
	q.waited += j.work(j.newWorker())
	j.helpers.Wait()
	return j.err
}

func (j *job) step(p piece, do work) error {
	if err := j.ctx.Err(); err != nil {
		return err
	}
	if p.series != nil || j.selectFrom == nil {
		return do(p.src, p.series)
	}
	series, err := j.selectFrom(p.src)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.selecting--; err == nil && len(series) > 0 {
		j.pending, j.batches = append(j.pending, piece{p.src, series}), j.batches+j.batchesIn(series)
	}
	return err
}

// take returns the next batch of series or, failing that, a shard with nil series.
func (j *job) take() (piece, bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.doneLocked() {
		j.workers-- // a shard that is still being selected from may bring more work
		return piece{}, false
	}
	if len(j.pending) == 0 {
		src := &j.unread[0]
		if j.unread, j.begun = j.unread[1:], j.begun+1; j.selectFrom != nil {
			j.selecting++
		}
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

// doneLocked reports whether there is no work to begin. If none can come either, it dismisses the waiting workers.
func (j *job) doneLocked() bool {
	done := j.err != nil || len(j.unread)+len(j.pending) == 0
	if j.err != nil || done && j.selecting == 0 {
		j.dismiss()
	}
	return done
}

func (j *job) batchesIn(series []store.Series) int { return (len(series) + j.batch - 1) / j.batch }

// recruit counts a slice, adds workers for what is left, and estimates how many pieces that is.
func (j *job) recruit(spent time.Duration) int {
	width, crew := j.query.cfg.Spare.Width(), &j.query.crew
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.doneLocked() {
		return 0
	}
	pieces := len(j.unread)
	for _, p := range j.pending {
		pieces += j.batchesIn(p.series)
	}
	left := pieces + len(j.unread)*j.batches/max(j.begun-j.selecting, 1)
	if j.used += spent; j.used > longAfter && j.begun > j.selecting && j.rank.Load() == nil {
		j.rank.Store(j.query.rankOf(left))
	}
	for range min(pieces/2, min(j.most, width)-j.workers) {
		if j.turn == nil && !crew.hire(width) {
			break
		}
		j.workers++
		do := j.newWorker()
		j.helpers.Go(func() {
			if j.work(do); j.turn == nil {
				crew.dismiss()
			}
		})
	}
	return left
}

// fail records the first error that is not nil.
func (j *job) fail(src *source, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if src != nil && isShardFault(err) {
		src.failed = err
	}
	if j.err == nil && err != nil {
		j.err = err
		j.dismiss()
	}
}
