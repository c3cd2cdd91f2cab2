package route_test

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// ticketed are nodes that give and check tickets. Calls are held up on their way to a node.
type ticketed struct {
	*routetest.Cluster
	ticketDelay, frameDelay time.Duration

	tickets    atomic.Int64
	lastStored atomic.Int64 // when a frame of samples was last taken, in nanoseconds
}

func (c *ticketed) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	if m == batch.TicketMethod {
		c.tickets.Add(1)
		time.AfterFunc(c.ticketDelay, func() { done(binary.AppendUvarint(nil, uint64(time.Now().UnixNano())), nil) })
		return func() {}
	}
	req = slices.Clone(req)
	var frame batch.Frame
	if frame.Decode(req) != nil || len(frame) == 0 || batch.IsNews(frame[0].Data) {
		return c.Cluster.Start(node, m, req, offered, done)
	}
	time.AfterFunc(c.frameDelay, func() {
		ticket := int64(frame[0].Ticket)
		if ticket != 0 && time.Since(time.Unix(0, ticket)) > batch.TicketTerm {
			done(slices.Repeat(batch.Reply{{Status: batch.Refused, Cause: batch.TicketExpired}}, len(frame)).Append(nil), nil)
			return
		}
		c.lastStored.Store(time.Now().UnixNano())
		c.Cluster.Start(node, m, req, offered, done)
	})
	return func() {}
}

// writeUnder writes 100 series, and waits for the calls that are left behind. confirm may be nil.
func (c *ticketed) writeUnder(t *testing.T, confirm func(context.Context) error) error {
	w := route.New(route.Config{Source: c.Cluster, Pool: c})
	defer w.Close()
	req, err := w.Begin(t.Context(), 1000)
	require.NoError(t, err)
	from := route.Origin{History: true}
	if confirm != nil {
		from.Lease = &route.Lease{Confirm: confirm}
	}
	req.From(from)
	err = fill(w, req, 1, span(0, 100))
	time.Sleep(time.Minute)
	return err
}

// The lease ends as soon after its first confirmation as it may.
func TestNoWriteOutlastsItsLeaseWhereverItStalls(t *testing.T) {
	delays := []time.Duration{0, time.Second, 2900 * time.Millisecond, 3400 * time.Millisecond, 5 * time.Second, 8 * time.Second, 20 * time.Second}
	for _, inConfirm := range delays {
		for _, beforeTicket := range delays {
			for _, afterTicket := range delays {
				bubble.Test(t, func(t *testing.T) {
					c := &ticketed{Cluster: routetest.New(3), ticketDelay: beforeTicket, frameDelay: afterTicket}
					began := time.Now()
					err := c.writeUnder(t, func(context.Context) error {
						if time.Since(began) > 0 {
							return errors.New("the load has lost its lease")
						}
						time.Sleep(inConfirm)
						return nil
					})
					require.Less(t, c.lastStored.Load(), began.Add(route.LeaseMargin).UnixNano(), "%v, %v, %v", inConfirm, beforeTicket, afterTicket)
					if inConfirm+beforeTicket <= 2*time.Second && afterTicket < batch.TicketTerm {
						require.NoError(t, err)
					}
					if err == nil {
						requireStored(t, c.Samples(), 1, span(0, 100))
					} else {
						require.Equal(t, fault.KindRefused, fault.KindOf(err))
					}
				})
			}
		}
	}
}

func TestASlowWriteOfALoadThatKeepsItsLeaseIsStored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &ticketed{Cluster: routetest.New(3), ticketDelay: 9 * time.Second, frameDelay: 2 * time.Second}
		require.NoError(t, c.writeUnder(t, func(context.Context) error { return nil }))
		requireStored(t, c.Samples(), 1, span(0, 100))
	})
}

func TestALoadIsToldOfAFrameThatWasTooSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &ticketed{Cluster: routetest.New(3), frameDelay: 4 * time.Second}
		require.EqualError(t, c.writeUnder(t, func(context.Context) error { return nil }), route.ErrSlowLoad.Error())
		require.Empty(t, c.Samples())
	})
}

func TestAWriteWithNoLeaseTakesNoTicket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &ticketed{Cluster: routetest.New(3), frameDelay: 8 * time.Second}
		require.NoError(t, c.writeUnder(t, nil))
		require.Zero(t, c.tickets.Load())
	})
}
