package route

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
)

// A load with no replica's name chooses its stream under a lease. A write that lands after the lease has passed to another load
// can put two replicas' scrapes in one stream. So each frame of such a load has a ticket that ends before the lease does, and
// the primary refuses a frame that has been held up, for example in a paused gateway.

const (
	// LeaseMargin is the least time for which a lease lasts once it has been confirmed.
	LeaseMargin = 7500 * time.Millisecond
	// confirmationTerm is for how long after a confirmation a new ticket still ends before the lease. The rest allows for the clocks.
	confirmationTerm = LeaseMargin - batch.TicketTerm - time.Second
)

// ErrSlowLoad refuses a load's write whose ticket has run out. On a slow link, a smaller write may arrive in time.
var ErrSlowLoad = errors.New("the load's write took too long to reach a node")

// Lease is a load's lease, as one write knows it.
type Lease struct {
	// Confirm returns nil only if the lease lasts for LeaseMargin. It must be safe for concurrent use.
	Confirm func(context.Context) error

	confirmed atomic.Pointer[time.Time] // when the last successful Confirm began
}

// check returns nil only if the lease outlasts every ticket that has been given so far.
func (l *Lease) check(ctx context.Context) error {
	now := time.Now()
	last := l.confirmed.Load()
	if last != nil && elapsed(*last, now) < confirmationTerm {
		return nil
	}
	if err := l.Confirm(ctx); err != nil {
		return err
	}
	l.confirmed.Store(&now)
	return nil
}

// exchangeLeased gives the request a round of its own, so that no other sender waits for tickets or is refused with the load.
func (r *Request) exchangeLeased() error {
	ctx, cancel := context.WithDeadline(r.w.ctx, r.deadline)
	defer cancel()
	if err := r.lease.check(ctx); err != nil { // Confirming now leaves the frames all of their tickets' time.
		return fault.Refused("%v", err)
	}
	return r.exchangeAlone()
}

// startLeased starts a call of a load's round. The call may outlive the round, and so has a copy of the entries.
func (d *delivery) startLeased(c *call) (cancel func()) {
	var frame batch.Frame
	for _, id := range c.shards {
		p := d.round.parcel(id)
		frame = append(frame, batch.Entry{Shard: id, Data: slices.Clone(p.entry), Fence: p.fence})
		d.metrics.frameBytes.Add(float64(len(p.entry)))
	}
	d.metrics.frames.Inc()
	ctx, cancel := context.WithCancel(d.ctx)
	go func() {
		reply, err := d.callLeased(ctx, c, frame)
		d.arrive(c, reply, err)
	}()
	return cancel
}

// callLeased takes the ticket before it checks the lease. In the other order, a pause between the two would go unnoticed.
func (d *delivery) callLeased(ctx context.Context, c *call, frame batch.Frame) ([]byte, error) {
	ticket, err := d.callNode(ctx, c.to, batch.TicketMethod, nil)
	if err != nil {
		return nil, err
	}
	if err := d.lease.check(ctx); err != nil {
		return nil, err
	}
	for i := range frame {
		frame[i].Ticket, _ = binary.Uvarint(ticket)
	}
	return d.callNode(ctx, c.to, batch.WriteMethod, frame)
}

// refuseSlowLoad ends a load's round, which has one request.
func (r *writeBatch) refuseSlowLoad() {
	r.finish(0, fault.Refused("%w", ErrSlowLoad))
	r.dropAll()
}
