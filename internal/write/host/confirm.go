package host

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

// A read that one peer has not confirmed after insistAfter asks all, and then ever less often.
const insistAfter = 5 * time.Millisecond

// arrivals wakes the reads that wait for a frame from a peer.
type arrivals struct{ next atomic.Pointer[chan struct{}] }

func (a *arrivals) wait() <-chan struct{} {
	for {
		if c := a.next.Load(); c != nil {
			return *c
		}
		a.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (a *arrivals) fire() {
	if c := a.next.Swap(nil); c != nil {
		close(*c)
	}
}

// Now reads the clock that Ask and Confirmed go by.
func (h *Host) Now() time.Duration { return h.now() }

// Ask starts to have peers confirm that this node still held some shards after a moment. It does not wait.
func (h *Host) Ask(since time.Duration, ids ...cluster.ShardID) {
	for i, id := range ids {
		if !h.Confirmed(since, id) {
			h.askPeers(since, ids[i:], false)
			return
		}
	}
}

func (h *Host) askPeers(since time.Duration, ids []cluster.ShardID, insist bool) {
	h.step(func(n *replica.Node) {
		for _, id := range ids {
			n.Ask(id, since, insist)
		}
	})
}

// Confirmed reports whether they have. What was read after that moment, under a ticket that EndRead accepts after
// this call, then has every write that was acknowledged before it.
func (h *Host) Confirmed(since time.Duration, id cluster.ShardID) bool {
	for s := h.slots.find(id); s != nil; {
		p := s.permit.Load()
		confirmed := p != nil && p.Confirmed(since)
		if s.permit.Load() == p {
			return confirmed
		}
	}
	return false
}

// Epoch returns the Epoch and the Quorum of a shard's permit, or zeros.
func (h *Host) Epoch(id cluster.ShardID) (epoch uint32, quorum int) {
	if s := h.slots.find(id); s != nil {
		if p := s.permit.Load(); p != nil {
			return p.Epoch, p.Quorum()
		}
	}
	return 0, 0
}

// Await follows Ask, and waits until each of the shards is Confirmed or has lost its lease.
func (h *Host) Await(ctx context.Context, since time.Duration, ids ...cluster.ShardID) {
	timeout := insistAfter
	late := time.NewTimer(timeout)
	defer late.Stop()
	for len(ids) > 0 {
		arrived := h.arrivals.wait()
		if !h.MayRead(ids[0]) || h.Confirmed(since, ids[0]) {
			ids = ids[1:]
			continue
		}
		select {
		case <-arrived:
		case <-late.C:
			h.askPeers(since, ids, true)
			timeout = min(2*timeout, replica.TickEvery)
			late.Reset(timeout)
		case <-ctx.Done():
			return
		}
	}
}
