package memory

import (
	"container/list"
	"context"
	"math"
	"sync/atomic"
	"time"
)

// Limits describe a Pool.
type Limits struct {
	// Most bounds Acquire and TryAcquire.
	Most int64
	// Sure is what the pool gets however full the process is, so that one kind of work cannot stop another.
	Sure int64
	// Urgent pools hold small requests. They go on for a while after the others have stopped, and pass those that wait.
	Urgent bool
}

// Existing is the Limits of a pool for memory that has been allocated already, such as an answer on its way to a client.
// To make that wait for the process would free nothing.
func Existing(most int64) Limits { return Limits{Most: most, Sure: most} }

// Insistent is the Limits of a pool whose work cannot be refused, such as a checkpoint. See Insist.
func Insistent() Limits { return Limits{Most: math.MaxInt64 / 2, Urgent: true} }

// A Pool counts the memory of one kind of work. It is safe for concurrent use.
type Pool struct {
	Limits
	name   string
	budget *Budget
	used   atomic.Int64

	waiting atomic.Int32 // the length of queue
	queue   list.List    // of *waiter, the oldest first; guarded by budget.mu
}

// Pool adds a pool. The name labels its metrics.
func (b *Budget) Pool(name string, limits Limits) *Pool {
	b = b.orUnbounded()
	p := &Pool{Limits: limits, name: name, budget: b}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pools = append(b.pools, p)
	return p
}

// Used returns the bytes that the pool holds.
func (p *Pool) Used() int64 { return p.used.Load() }

// IsAwaited reports whether some request waits in Acquire.
func (p *Pool) IsAwaited() bool { return p.waiting.Load() > 0 }

// Add counts bytes whether they fit or not, or gives them back if negative. It returns what the pool holds then.
// Work that learns its size as it goes calls Add and then Overdraws.
func (p *Pool) Add(bytes int64) int64 {
	used := p.used.Add(bytes)
	p.changed(bytes)
	return used
}

// Set is Add for an owner that measures its total.
func (p *Pool) Set(bytes int64) { p.changed(bytes - p.used.Swap(bytes)) }

// Release gives back bytes.
func (p *Pool) Release(bytes int64) { p.Add(-bytes) }

func (p *Pool) changed(bytes int64) {
	p.budget.work.Add(bytes)
	if bytes > 0 {
		p.budget.grew()
	} else if bytes < 0 && (p.waiting.Load() > 0 || p.budget.isAwaited.Load()) {
		p.budget.wake()
	}
}

// Overdraws reports whether the pool holds memory that the process lacks. The caller should then give up what it has.
func (p *Pool) Overdraws(isUrgent bool) bool { return !p.processHas(0, isUrgent) }

// ProcessFree returns the bytes that the process has left for work, whatever the pool's own limits.
func (p *Pool) ProcessFree(isUrgent bool) int64 { return p.budget.free(isUrgent) }

func (p *Pool) processHas(bytes int64, isUrgent bool) bool {
	if p.used.Load()+bytes <= p.Sure || bytes <= p.budget.free(isUrgent) {
		return true
	}
	p.budget.denials.Add(1)
	p.budget.signalShort()
	return false
}

// TryAcquire takes bytes if they fit in the pool and in the process, and no earlier request waits for the pool.
func (p *Pool) TryAcquire(bytes int64) bool {
	p.budget.mu.Lock()
	defer p.budget.mu.Unlock()
	return p.queue.Len() == 0 && p.tryLocked(bytes)
}

func (p *Pool) tryLocked(bytes int64) bool {
	if p.used.Load()+bytes > p.Most || !p.processHas(bytes, p.Urgent) {
		return false
	}
	p.Add(max(bytes, 0))
	return true
}

// Insist takes bytes in any case. If the process lacks them, other work first has some time to make way.
func (p *Pool) Insist(ctx context.Context, bytes int64, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if p.Acquire(ctx, bytes) != nil {
		p.Add(bytes)
	}
}
