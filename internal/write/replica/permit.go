package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A replica that is cut off may be dropped without knowing it, and would then answer reads that lack new writes. So it reads only
// under leases from other members. A lease is the grantor's promise to let nothing commit without the holder for LeaseTerm,
// unless the holder learns first that it is out. A view of three or four needs one lease, and a view of five needs two.
// The Node publishes a Permit that points to a shard's leases, so that readers on other goroutines can check them with no lock.

// leaseHeld is how long the holder relies on a grant: less than LeaseTerm, since its clock may run slower.
const leaseHeld = LeaseTerm * 95 / 100

// lease is the end of the latest grant from one peer. One grant covers many shards, so idle shards cost nothing.
type lease struct{ until atomic.Int64 }

// renew extends the lease. Its term counts from when we sent the frame that the peer granted it on, so no two clocks are compared.
func (l *lease) renew(asked time.Duration) {
	if asked > 0 && int64(asked+leaseHeld) > l.until.Load() {
		l.until.Store(int64(asked + leaseHeld))
	}
}

// asked returns when we sent the frame on which the latest grant was given.
func (l *lease) asked() time.Duration { return time.Duration(l.until.Load()) - leaseHeld }

// grants reports whether the peer's grants cover the shard.
func (n *Node) grants(l *link) bool { return n.sharesLeases(l) && l.heard.is(Vouches) }

// Permit is the right to read a shard while enough of its leases last. It is immutable and safe for concurrent use.
//
// A reader loads the shard's permit, reads, and then checks that the permit is Confirmed and still the published one, in
// that order: a lease may be renewed for other shards just after this one's permit was replaced. If it was replaced, the
// check may be made again on a successor with the same Ticket.
type Permit struct {
	Ticket uint64 // changes whenever the shard has been unreadable in between
	// Epoch is the view's epoch. The store has all that commits in that epoch or before, whatever the leases say. Epoch is 0 until
	// the view has opened, since a controller may have lost the view. It is also 0 while the view's twins grant each other no leases.
	Epoch uint32

	sole   bool // the view has no other member, and cannot change without this node
	need   int  // how many of the leases must be running
	leases []*lease
}

// Valid reports whether the permit holds at a reading of Env.Now.
func (p *Permit) Valid(now time.Duration) bool {
	held := 0
	for _, l := range p.leases {
		if int64(now) < l.until.Load() {
			held++
			if held == p.need {
				return true
			}
		}
	}
	return p.sole
}

// publishPermit brings a shard's permit up to date.
func (n *Node) publishPermit(s *shard) {
	old := s.permit
	if !s.trusted || !s.applied {
		if old != nil {
			s.permit = nil
			n.env.Permit(s.id, nil)
		}
		return
	}
	leases, sole := make([]*lease, 0, 4), true
	for _, l := range s.links {
		sole = sole && !l.member && !l.proposed
		if n.grants(l) {
			leases = append(leases, &l.peer.lease)
		}
	}
	if s.view.Redoing() { // The permit is never valid, but it lets peers copy the shard.
		leases, sole = nil, false
	}
	need := cluster.Minority(len(s.view.InSync))
	if !s.opened() { // joiners grant nothing yet, and add nothing to the slack
		need = min(need, cluster.Minority(len(s.view.PriorMembers())))
	}
	var epoch uint32
	if s.opened() && !s.twinsAreApart() {
		epoch = s.view.Epoch
	}
	if old != nil && old.Epoch == epoch && old.sole == sole && old.need == need && slices.Equal(old.leases, leases) {
		return
	}
	s.permit = &Permit{Epoch: epoch, sole: sole, need: need, leases: slices.Clone(leases)}
	if old != nil {
		s.permit.Ticket = old.Ticket
	} else {
		s.permit.Ticket = n.next()
	}
	n.env.Permit(s.id, s.permit)
}
