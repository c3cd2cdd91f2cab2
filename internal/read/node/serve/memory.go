package serve

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// errNodeFull means that a read would fit if others were not running.
var errNodeFull = errors.New("the node's memory for queries is in use")

// errTooLarge is inside the error of a query that passes its own limit.
var errTooLarge = errors.New("select fewer series, or use a shorter range or a longer step")

// memory accounts for what reads hold, from their selections to their replies. A read that finds it full gives back what it
// has, and starts again in a place that reads take one at a time, where others cannot stop it. So none is refused, and all
// together hold at most the limit, a quarter for small and summary reads, an eighth for tenants that hold little, a half for
// that place and a quarter for replies.
type memory struct {
	limit  int64        // one query may have half
	shared func() int64 // in the place of limit if the node's series leave less
	used   atomic.Int64
	peak   atomic.Int64 // of used: see TakePeakMemory
	place  *sched.Cores
	unsent *semaphore.Weighted // bytes of large replies that gateways have yet to fetch

	mu       sync.Mutex
	holdings map[tenant.Scope]*holding
}

// A holding is what one tenant's reads hold.
type holding struct {
	owner tenant.Scope
	reads int // guarded by memory.mu
	used  atomic.Int64
}

func newMemory(limit int64) *memory {
	m := &memory{limit: limit, place: sched.New(1), unsent: semaphore.NewWeighted(limit / 4), holdings: map[tenant.Scope]*holding{}}
	m.shared = func() int64 { return m.limit }
	return m
}

// TakePeakMemory returns about the most that reads have held since the last call.
func (s *Service) TakePeakMemory() int64 { return s.memory.peak.Swap(s.memory.used.Load()) }

// allowance is what one query holds. Its workers share it.
type allowance struct {
	memory *memory
	tenant *holding // set by open
	used   atomic.Int64
	urgent bool          // it is reading a summary, which the exact path must not push out
	place  *sched.Worker // set once it has that
}

// open says whose the query is. It comes before any grow.
func (a *allowance) open(owner tenant.Scope) {
	m := a.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.holdings[owner] == nil {
		m.holdings[owner] = &holding{owner: owner}
	}
	a.tenant = m.holdings[owner]
	a.tenant.reads++
}

// grow records n more bytes, and fails if that passes a limit.
func (a *allowance) grow(n int64) error {
	limit := a.memory.shared()
	own := a.used.Add(n)
	all := a.memory.used.Add(n)
	tenants := a.tenant.used.Add(n)
	if most := min(a.memory.limit/2, 2*limit); own > most {
		return fault.Limit("the query needs more than %d MiB on one node; %w", most>>20, errTooLarge)
	}
	if all > a.memory.peak.Load() {
		a.memory.peak.Store(all)
	}
	if free := limit + limit*3/8 - all; tenants <= free { // It holds no more than it leaves.
		return nil
	}
	if a.urgent || own <= limit/256 {
		limit += limit / 4
	}
	if n > 0 && all > limit && a.place == nil {
		return errNodeFull
	}
	return nil
}

// shrink gives back all but keep bytes.
func (a *allowance) shrink(keep int64) {
	change := keep - a.used.Swap(keep)
	a.memory.used.Add(change)
	a.tenant.used.Add(change)
}

func (a *allowance) release() {
	if a.tenant == nil {
		return
	}
	a.shrink(0)
	if a.place != nil {
		a.place.End()
	}
	m := a.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	a.tenant.reads--
	if a.tenant.reads == 0 {
		delete(m.holdings, a.tenant.owner)
	}
}

// awaitPlace waits, without a core, until the node's being full cannot stop the query.
func (q *query) awaitPlace() error {
	q.worker.End()
	q.held.place = q.memory.place.BeginFor(q.owner, q.class)
	q.held.place.Expect(2 * q.worker.Worked())
	return q.held.place.Wait(q.ctx)
}

// holdReply counts a reply until its call ends. It waits for room, so that slow gateways hold up the large reads behind it.
func (m *memory) holdReply(call context.Context, bytes int64) error {
	if bytes <= m.limit/256 {
		return nil
	}
	bytes = min(bytes, m.limit/4)
	err := m.unsent.Acquire(call, bytes)
	if err == nil {
		context.AfterFunc(call, func() { m.unsent.Release(bytes) })
	}
	return err
}
