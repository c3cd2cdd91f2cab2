package serve

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// errNodeFull means that a read would fit if others were not running.
var errNodeFull = errors.New("the node's memory for queries is in use")

// errTooLarge is inside the error of a query that passes its own limit.
var errTooLarge = errors.New("select fewer series, or use a shorter range or a longer step")

// The query that has the place waits up to roomWait for the process to have room. A checkpoint may take that room from it again.
const roomWait, mostRoomWaits = 5 * time.Second, 3

// readMemory accounts for what reads hold, from their selections to their replies. A read that finds it full, or the process,
// gives back what it has, and starts again in a place that reads take one at a time, where other reads cannot stop it.
// All together hold at most the limit, a quarter for small and summary reads, an eighth for tenants that hold little, a half for
// that place and a quarter for replies.
type readMemory struct {
	limit      int64
	queryLimit func() int64 // half of limit, unless the node's series leave less
	running    *memory.Pool
	place      *sched.Cores
	placed     *memory.Pool // what the query in the place has waited for, and does not use yet
	unsent     *memory.Pool // large replies that gateways have yet to fetch

	mu       sync.Mutex
	holdings map[tenant.Scope]*holding
}

// A holding is what one tenant's reads hold.
type holding struct {
	owner tenant.Scope
	reads int // guarded by readMemory.mu
	used  atomic.Int64
}

func newMemory(budget *memory.Budget, limit int64) *readMemory {
	m := &readMemory{
		limit: limit, place: sched.New(1), holdings: map[tenant.Scope]*holding{},
		running: budget.Pool("reads", memory.Limits{Sure: limit / 8}),
		placed:  budget.Pool("reads", memory.Limits{Most: limit, Urgent: true}),
		unsent:  budget.Pool("replies", memory.Existing(limit/4)),
	}
	m.queryLimit = func() int64 { return m.limit / 2 }
	return m
}

// allowance is what one query holds. Its workers share it.
type allowance struct {
	memory  *readMemory
	tenant  *holding // set by open
	used    atomic.Int64
	urgent  bool          // it is reading a summary, which the exact path must not push out
	place   *sched.Worker // set once it has that
	peak    atomic.Int64  // of used
	awaited int64         // see readMemory.placed
	waits   int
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
	m := a.memory
	own := a.used.Add(n)
	all := m.running.Add(n)
	tenants := a.tenant.used.Add(n)
	if a.awaited > 0 {
		m.placed.Set(max(a.awaited-own, 0))
	}
	if most := m.queryLimit(); own > most {
		return fault.Limit("the query needs more than %d MiB on one node; %w", most>>20, errTooLarge)
	}
	if n <= 0 {
		return nil
	}
	a.peak.Store(max(own, a.peak.Load()))
	isSmall := own <= m.limit/256
	hasPlace := a.place != nil
	if !isSmall && m.running.Overdraws(a.urgent || hasPlace) {
		return errNodeFull
	}
	limit := m.limit
	if free := limit + limit*3/8 - all; hasPlace || tenants <= free { // It holds no more than it leaves.
		return nil
	}
	if a.urgent || isSmall {
		limit += limit / 4
	}
	if all > limit {
		return errNodeFull
	}
	return nil
}

type chargeKey struct{}

// WithCharge returns the context for a SummaryReader. See ChargeOf.
func WithCharge(ctx context.Context, charge func(bytes int64) error) context.Context {
	return context.WithValue(ctx, chargeKey{}, charge)
}

// ChargeOf returns the function with which a SummaryReader counts what its tables take while they fill. Several goroutines may
// call it. The reader must stop if it fails, and in any case give all back, since the caller then counts the result.
func ChargeOf(ctx context.Context) func(bytes int64) error {
	if charge, ok := ctx.Value(chargeKey{}).(func(int64) error); ok {
		return charge
	}
	return func(int64) error { return nil }
}

// shrink gives back all but keep bytes.
func (a *allowance) shrink(keep int64) {
	change := keep - a.used.Swap(keep)
	a.memory.running.Add(change)
	a.tenant.used.Add(change)
}

func (a *allowance) release() {
	if a.tenant == nil {
		return
	}
	a.shrink(0)
	if a.place != nil {
		a.memory.placed.Set(0)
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

// awaitPlace waits, without a core, until other reads cannot stop the query. If it has that place already, the process was short.
func (q *query) awaitPlace() error {
	q.worker.End()
	if q.held.place != nil {
		return q.held.awaitRoom(q.ctx)
	}
	q.held.place = q.memory.place.BeginFor(q.owner, q.class)
	q.held.place.Expect(2 * q.worker.Worked())
	return q.held.place.Wait(q.ctx)
}

// awaitRoom waits until the process has twice what the query had reached, and keeps that from other work.
func (a *allowance) awaitRoom(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, roomWait)
	defer cancel()
	m, reached := a.memory, a.peak.Load()
	a.waits++
	m.placed.Set(0)
	a.awaited = 0
	wanted := max(min(2*reached, m.queryLimit()), reached)
	if a.waits > mostRoomWaits || m.placed.Acquire(ctx, wanted) != nil {
		return fault.Refused("a node is short of memory for this query; retry in a few seconds")
	}
	a.awaited = wanted
	return nil
}

// holdReply counts a reply until its call ends. It waits for room, so that slow gateways hold up the large reads behind it.
func (m *readMemory) holdReply(call context.Context, bytes int64) error {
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
