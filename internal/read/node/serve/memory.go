package serve

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/budget"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// errNodeFull means that a read would fit if others were not running.
var errNodeFull = errors.New("the node's memory for queries is in use")

// errTooLarge is inside the error of a query that passes its own limit.
var errTooLarge = errors.New("select fewer series, or use a shorter range or a longer step")

// memory accounts for what reads hold, from their selections to their replies. A read that finds the memory full gives back
// what it has and queues for place. Reads hold place one at a time, and may then overdraw the pool, so none is refused
// because of others. In all, reads hold at most the limit, plus a quarter for small and summary reads, a half for the
// overdraft and a quarter for unsent replies.
type memory struct {
	limit   int64 // one query may have half
	running *budget.Pool
	unsent  *budget.Pool // large replies that gateways have yet to fetch
	place   *sched.Cores
}

func newMemory(limit int64) *memory {
	running := budget.New(nil, budget.Limits{Shared: limit, Reserve: limit / 4, Small: limit / 256, Overdraft: limit / 2})
	return &memory{limit: limit, running: running, unsent: budget.New(nil, budget.Limits{Shared: limit / 4}), place: sched.New(1)}
}

// allowance is what one query holds. Its workers share it.
type allowance struct {
	memory *memory
	used   atomic.Int64  // with any growth that has failed
	urgent bool          // it is reading a summary, which the exact path must not push out
	place  *sched.Worker // set once the query has queued for memory.place

	mu   sync.Mutex
	hold budget.Hold
}

// grow records n more bytes, and fails if that passes a limit.
func (a *allowance) grow(n int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.used.Add(n)
	if limit := a.memory.limit / 2; own > limit {
		return fault.Limit("the query needs more than %d MiB on one node; %w", limit>>20, errTooLarge)
	}
	a.hold.Urgent = a.urgent
	a.hold.Overdraws = a.place != nil
	if !a.memory.running.Resize(&a.hold, max(own, 0)) && n > 0 {
		return errNodeFull
	}
	return nil
}

// shrink gives back all but keep bytes. The workers must have ended.
func (a *allowance) shrink(keep int64) { _ = a.grow(keep - a.used.Load()) }

func (a *allowance) release() {
	a.shrink(0)
	if a.place != nil {
		a.place.End()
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
func (m *memory) holdReply(call context.Context, owner tenant.Scope, bytes int64) error {
	if bytes <= m.limit/256 {
		return nil
	}
	hold := new(budget.Hold)
	err := m.unsent.Await(call, hold, owner, min(bytes, m.limit/4))
	if err == nil {
		context.AfterFunc(call, func() { m.unsent.Release(hold) })
	}
	return err
}
