package sched

import (
	"context"
	"slices"
	"time"
)

// Block runs wait, which waits for a lock or for a write. Meanwhile the worker holds no turn, and the time is not its work.
// Otherwise the reads of one busy shard would hold every turn, and a node with idle cores would report a backlog.
//
// The worker then goes on with its turn at once, since it may now hold the lock. Others wait until fewer run than there are cores.
func (w *Worker) Block(wait func()) {
	if w.since.IsZero() {
		wait()
		return
	}
	began := time.Now()
	w.stepOut()
	wait()
	blocked := time.Since(began)
	w.since = w.since.Add(blocked)
	w.waited += blocked
	w.stepIn()
}

func (w *Worker) stepOut() {
	if !w.joined { // A first turn is not queued, and keeps nobody from a core.
		return
	}
	c := w.job.cores
	cores := c.count()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running = slices.DeleteFunc(c.running, func(o *Worker) bool { return o == w })
	c.dispatchLocked(cores)
}

func (w *Worker) stepIn() {
	if !w.joined {
		return
	}
	c := w.job.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	w.inTurnSince.Store(int64(w.since.Sub(w.job.began)) + 1)
	c.running = append(c.running, w)
}

type workerKey struct{}

// WithWorker returns a context that tells Block of the worker.
func WithWorker(ctx context.Context, w *Worker) context.Context {
	return context.WithValue(ctx, workerKey{}, w)
}

// Block is Worker.Block for the context's worker, on that worker's goroutine. If the context has none, Block only runs wait.
func Block(ctx context.Context, wait func()) {
	w, ok := ctx.Value(workerKey{}).(*Worker)
	if !ok {
		wait()
		return
	}
	w.Block(wait)
}
