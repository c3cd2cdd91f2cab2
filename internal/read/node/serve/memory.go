package serve

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/sched"
)

// errNodeFull means that a read would fit if others were not running.
var errNodeFull = errors.New("the node's memory for queries is in use")

// errTooLarge is inside the error of a query that passes its own limit.
var errTooLarge = errors.New("select fewer series, or use a shorter range or a longer step")

// memory accounts for what reads hold, from their selections to their replies. A read that finds it full gives back what it
// has, and starts again in a place that reads take one at a time, where others cannot stop it. So none is refused, and all
// together hold at most the limit, a quarter for small and summary reads, a half for that place and a quarter for replies.
type memory struct {
	limit  int64 // one query may have half
	used   atomic.Int64
	place  *sched.Cores
	unsent *semaphore.Weighted // bytes of large replies that gateways have yet to fetch
}

func newMemory(limit int64) *memory {
	return &memory{limit: limit, place: sched.New(1), unsent: semaphore.NewWeighted(limit / 4)}
}

// allowance is what one query holds. Its workers share it.
type allowance struct {
	memory *memory
	used   atomic.Int64
	urgent bool          // it is reading a summary, which the exact path must not push out
	place  *sched.Worker // set once it has that
}

// grow records n more bytes, and fails if that passes a limit.
func (a *allowance) grow(n int64) error {
	limit := a.memory.limit
	own := a.used.Add(n)
	all := a.memory.used.Add(n)
	if own > limit/2 {
		return fault.Limit("the query needs more than %d MiB on one node; %w", limit>>21, errTooLarge)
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
func (a *allowance) shrink(keep int64) { a.memory.used.Add(keep - a.used.Swap(keep)) }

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
