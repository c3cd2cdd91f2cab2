package gather

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// A node does not send a large reply at once. It sends an offer, which is the reply's size, and holds the reply until the
// gateway fetches it. So a query whose replies cannot fit in memory fails before they cross the network. This file charges
// the query for offers, without counting a call and its hedge twice, and decides when to fetch.

// longestHold bounds how long a reply is left at its node, where it takes room for which the others' reads may be waiting.
const longestHold = time.Second

// offers is a round's account of the large replies that nodes have announced.
type offers struct {
	charge   func(bytes int) error // nil if the round has no budget
	capacity int
	reserved int
	transfer sched.Transfer
	fetched  int // bytes, whether or not they have arrived
}

// offered runs on the connection's reader.
func (r *readRound) offered(c *call, o rpc.Offer) {
	c.peer.record(true, r.g.now())
	c.offer.Store(&o)
	pulse.Wake(r.inbox.ready)
}

// fetchOffers charges for the announced replies, so that a query which cannot hold them ends before they have moved.
// While it looks as if they will not fit, they wait at their nodes for the other sizes. So a guess may delay a query,
// but only the true sum refuses one. Calls that have been hedged bring the same as their hedges, so the larger sum counts.
func (r *readRound) fetchOffers() error {
	var bytes, known, unknown int
	for _, c := range r.flying {
		switch o := c.offer.Load(); {
		case c.overdue || c.wasteful() || (r.hedged && c.overtaken()):
		case o == nil:
			unknown++
		default:
			bytes, known = bytes+o.Size, known+1
		}
	}
	if err := r.offers.reserve(max(bytes, r.overdueBytes())); err != nil {
		return err
	}
	whole := bytes / max(known, 1) * (known + unknown)
	if r.offers.charge != nil && unknown > 0 && whole > r.offers.capacity && r.g.now()-r.began < longestHold {
		return nil
	}
	for _, c := range r.flying {
		if o := c.offer.Load(); o != nil && !c.fetched && !c.wasteful() {
			c.fetched, r.offers.fetched = true, r.offers.fetched+o.Size
			o.Fetch(r.offers.transfer.Add(o.Size, whole))
		}
	}
	return nil
}

// overdueBytes sums the offers of calls that have been hedged, with no shard's data twice.
func (r *readRound) overdueBytes() (bytes int) {
	var late, counted []*call
	for _, c := range r.flying {
		if c.overdue && c.offer.Load() != nil && !c.wasteful() && !c.overtaken() {
			late = append(late, c)
		}
	}
	slices.SortFunc(late, func(a, b *call) int { return b.offer.Load().Size - a.offer.Load().Size })
	for _, c := range late {
		if !slices.ContainsFunc(counted, c.overlaps) {
			counted, bytes = append(counted, c), bytes+c.offer.Load().Size
		}
	}
	return bytes
}

// overtaken reports whether another call has brought some of c's data, which has been charged for.
func (c *call) overtaken() bool {
	return c.asksFor(func(j *job, shard int) bool { return j.state[shard] == answered })
}

func (c *call) overlaps(other *call) bool {
	return c.asksFor(func(j *job, shard int) bool {
		return slices.ContainsFunc(other.items, func(it item) bool { return it.job == j && slices.Contains(it.shards, shard) })
	})
}

func (c *call) asksFor(some func(j *job, shard int) bool) bool {
	return slices.ContainsFunc(c.items, func(it item) bool {
		return slices.ContainsFunc(it.shards, func(i int) bool { return some(it.job, i) })
	})
}

// wasteful reports whether some of c's reply is from a source that has been given up.
func (c *call) wasteful() bool {
	return slices.ContainsFunc(c.items, func(it item) bool { return it.job.givenUp })
}

// dropWasteful ends such calls once their replies prove large, since the query may have no room for two readings of a leaf.
// Their other reads are asked for again. It reports whether it ended any.
func (r *readRound) dropWasteful() bool {
	had := len(r.flying)
	r.flying = slices.DeleteFunc(r.flying, func(c *call) bool {
		c.dropped = c.offer.Load() != nil && c.wasteful()
		if !c.dropped {
			return false
		}
		for _, it := range c.items {
			for _, i := range it.shards {
				delete(it.job.tried, attempt{i, c.peer})
				it.job.release(c, i)
			}
		}
		c.end()
		if c.fetched {
			r.offers.transfer.Arrived(c.offer.Load().Size)
		}
		return true
	})
	return len(r.flying) < had
}

// reserve sets what is charged for replies that have not arrived.
func (o *offers) reserve(bytes int) error {
	more := bytes - o.reserved
	if more == 0 || o.charge == nil {
		return nil
	}
	o.reserved = bytes
	err := o.charge(more)
	if more > 0 {
		return err
	}
	return nil
}

// arrived returns a reply's reservation, because whoever accepts it charges for what it keeps.
func (o *offers) arrived(c *call) {
	offer := c.offer.Load()
	if c.fetched {
		o.transfer.Arrived(offer.Size)
	}
	if offer != nil {
		_ = o.reserve(max(o.reserved-offer.Size, 0)) // Giving back cannot fail.
	}
}

// end gives back all that the round has on the link and in its query's account.
func (o *offers) end() {
	o.transfer.End()
	_ = o.reserve(0) // Giving back cannot fail.
}
