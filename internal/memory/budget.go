// Package memory is a process' one budget of memory: a tree with the Budget at its root, a Pool for each kind of work and a Cache
// for each kind of thing that is only kept. The limits of the pools may add up to more than the process has, because of one rule:
//
// Beyond a small part that it is sure of, a pool gets only what the live heap leaves, and caches give way first.
//
// So memory that nobody has counted, such as a query's parse tree, makes new work wait or fail, and does not get the process killed.
// A nil Budget has no bound, and its pools keep only their own limits. journal/one-budget.md has the reasons.
package memory

import (
	"math"
	"sync"
	"sync/atomic"
)

const (
	// Work is admitted up to workPercent of --memory, and urgent work up to urgentPercent. The collector needs the rest.
	workPercent, urgentPercent = 78, 84
	// The runtime keeps the heap with its garbage under 90%. Beyond overrunPercent the collector is losing, and all work stops at once.
	overrunPercent = 92
	// Caches stop at cachePercent, so that work rarely has to wait for them to shrink.
	cachePercent = 70
	// An idle process has a heap of up to 40 MiB. With a smaller bound than leastBytes, it would refuse work for ever.
	leastBytes = 128 << 20
)

// A Budget is safe for concurrent use.
type Budget struct {
	percent int64 // bytes

	work   atomic.Int64 // the sum of the pools
	cached atomic.Int64 // the sum of the caches
	peak   atomic.Int64 // of both together, since the last collection

	// These are from the last collection.
	collections atomic.Uint64
	live        atomic.Int64
	// unreleased is the live heap less what was counted when the collection ended. It includes a query that was marked and then ended.
	unreleased atomic.Int64
	// uncounted is the live heap less the most that was counted since the collection before. It leaves that query out.
	uncounted atomic.Int64

	isOverrun atomic.Bool // see overrunPercent

	isAwaited atomic.Bool   // some request lacks only the process' room
	wanted    atomic.Int64  // by those requests
	denials   atomic.Int64  // for lack of the process' room
	short     chan struct{} // tells Watch that caches must shrink, or that work is held back

	mu      sync.Mutex
	waiters uint64 // that have ever queued
	pools   []*Pool
	caches  []*Cache
}

// New returns the budget of a process with a --memory of so many bytes. It knows of the heap only while Watch runs.
func New(bytes int64) *Budget {
	return &Budget{percent: max(bytes, leastBytes) / 100, short: make(chan struct{}, 1)}
}

func (b *Budget) orUnbounded() *Budget {
	if b == nil {
		return New(math.MaxInt64 / 2)
	}
	return b
}

// free returns the bytes that work may still take. Caches count as free, since they shrink.
func (b *Budget) free(isUrgent bool) int64 {
	if b.isOverrun.Load() {
		return -1
	}
	free := workPercent*b.percent - b.wanted.Load()
	if isUrgent {
		free = urgentPercent * b.percent
	}
	return free - b.work.Load() - b.unreleased.Load()
}

// freeForCaches is negative if they must shrink.
func (b *Budget) freeForCaches() int64 {
	return cachePercent*b.percent - b.work.Load() - b.wanted.Load() - b.uncounted.Load() - b.cached.Load()
}

// grew follows a rise of a pool or a cache.
func (b *Budget) grew() {
	cached := b.cached.Load()
	if counted := b.work.Load() + cached; counted > b.peak.Load() {
		b.peak.Store(counted)
	}
	if cached > 0 && b.freeForCaches() < -b.percent {
		b.signalShort()
	}
}

func (b *Budget) signalShort() {
	select {
	case b.short <- struct{}{}:
	default:
	}
}

// Collected takes the memory that a garbage collection has found in use.
func (b *Budget) Collected(live int64) {
	counted := b.work.Load() + b.cached.Load()
	peak := max(b.peak.Swap(counted), counted)
	b.live.Store(live)
	b.unreleased.Store(max(live-counted, 0))
	b.uncounted.Store(max(live-peak, 0))
	b.collections.Add(1)
	b.trimCaches()
	b.wake()
}

// Occupied takes the memory that the process has in use now, garbage included. A collection can take seconds on busy cores, and
// a burst can allocate a gigabyte before it ends.
func (b *Budget) Occupied(bytes int64) {
	isOverrun := bytes > overrunPercent*b.percent
	if b.isOverrun.Swap(isOverrun) && !isOverrun {
		b.wake()
	}
}

// Uncounted returns the bytes that the last collection found in no pool and no cache, and the number of that collection.
func (b *Budget) Uncounted() (bytes int64, collection uint64) {
	if b == nil {
		return 0, 0
	}
	return b.uncounted.Load(), b.collections.Load()
}
