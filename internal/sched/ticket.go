package sched

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
)

// A Ticket is an admitted query's. Only the query's goroutine may use it, and must call Done.
type Ticket struct {
	Class     Class
	Cost      time.Duration // a guess at the work on its busiest node: its text's last, or its shape's, or the usual
	owner     tenant.Scope
	displaced bool
	claimed   bool // as classOf says
	demoted   bool // it runs as a fresh query, but is refused only as a rule would be
	lastFile  bool
	a         *Admission
	text      *History
	shape     *atomic.Int64
	worker    *Worker // on the gateway's cores
}

// ErrOverdue is why a flood's query is given up.
var ErrOverdue = fault.Refused("the cluster is too overloaded to finish this query, and rules and established dashboards go first")

// Watch returns a context that ends with ErrOverdue if a flood holds the query up for nearly all of its client's time. Its class may
// have lost most of its pace since it was admitted. Otherwise that context ends with ctx.
func (t Ticket) Watch(ctx context.Context) (_ context.Context, stop func() bool) {
	if t.Class != Fresh || t.displaced || t.demoted {
		return ctx, func() bool { return false }
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, time.AfterFunc(overdue, func() {
		if int64(t.a.now()) < t.a.floodUntil[Fresh].Load() {
			cancel(ErrOverdue)
		}
	}).Stop
}

// queues reports whether the query waits for its turns. Rules and established queries take a core at once unless they are many,
// since they would wait out a flood's refusals.
func (t Ticket) queues() bool {
	return t.Class == Fresh || t.a.open[t.Class].Load() > max(t.a.maxOpen/2, manyPanels)
}

// begin returns when the query may send its reads. That takes microseconds, so it keeps no core.
func (t Ticket) begin(ctx context.Context) error {
	defer t.worker.End()
	if !t.queues() {
		return nil
	}
	if t.Class == Fresh {
		t.worker.Expect(2 * Fresh.Turn()) // It will be back.
	} else {
		t.worker.job.rank = pressing
	}
	return t.worker.Wait(ctx)
}

// Resume is called when a query's replies have come, and returns when it has a core. It goes before those that have not begun.
// No other query gets that core until Rest or Done, or until the turn is over.
func (t Ticket) Resume(ctx context.Context) error {
	if t.worker == nil {
		return nil
	}
	t.worker.End()
	t.worker.job.rank = pressing
	if t.queues() {
		return t.worker.Wait(ctx)
	}
	t.worker.seize()
	return nil
}

// Rest gives up the query's core, before it waits for more replies.
func (t Ticket) Rest() {
	if t.worker != nil {
		t.worker.End()
	}
}

// Done takes the work that the query cost its busiest node, or 0 if that is not known.
func (t Ticket) Done(cost time.Duration) {
	t.Rest()
	t.a.open[t.Class].Add(-1)
	t.count(-1)
	if t.lastFile {
		t.a.onLastFiles.Add(-1)
	}
	if cost > 0 && t.text.cost.Swap(int64(cost)) == 0 {
		t.shape.Store(int64(cost))
		t.a.usualCost.CompareAndSwap(0, int64(cost))
		t.a.usualCost.Add((int64(cost) - t.a.usualCost.Load()) / 16)
	}
}

// count adds the query to the tenant's open work, or with a sign of -1 removes it.
func (t Ticket) count(sign int64) {
	work := sign * int64(t.Cost)
	t.a.openWork.Add(t.owner, work)
	if t.Class == Fresh {
		t.a.openFresh.Add(t.owner, sign)
	}
	if t.claimed {
		t.a.claims.work.Add(t.owner, work)
	}
	if t.demoted {
		t.a.claims.demotedWork.Add(t.owner, work)
		t.a.claims.demoted.Add(sign)
	}
}
