package replica

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A clock can stand still, or run slow, with nothing on its machine to show it. So a lease only says that a read is worth
// starting. Its answer waits for grants on frames that were sent after it began, which no clock can make stale: each
// grantor still counted us as a member then, and nothing commits without us until one of them has ceased to.

// Confirmed reports whether enough peers have granted leases on frames sent after a reading of Env.Now. It is checked as Valid is.
func (p *Permit) Confirmed(since time.Duration) bool { return p.Valid(since + leaseHeld) }

// Quorum is how many members confirm each other by having permits of this Epoch after a read began. Each would then give the
// others a grant. It is 0 if Epoch is.
func (p *Permit) Quorum() int {
	switch {
	case p.Epoch == 0:
		return 0
	case p.sole:
		return 1
	}
	return p.need + 1
}

// asking follows our requests to a peer for a grant at once.
type asking struct {
	due   bool          // with the next frame
	sent  time.Duration // the latest
	again bool          // another is due when that one is answered, so that many reads share it
}

// Ask seeks to have a shard's permit Confirmed since a moment. It asks as few peers as will do, those that answered
// last. When that is late, call it again with insist, which asks all.
func (n *Node) Ask(id cluster.ShardID, since time.Duration, insist bool) {
	s := n.find(id)
	if s == nil || s.permit == nil {
		return
	}
	peers := make([]*peer, 0, 8)
	for _, l := range s.links {
		if n.grants(l) {
			peers = append(peers, l.peer)
		}
	}
	if !insist {
		slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(b.lease.asked(), a.lease.asked()) })
		peers = peers[:min(len(peers), s.permit.need)]
	}
	for _, p := range peers {
		switch a := &p.asking; {
		case p.lease.asked() > since:
		case insist || a.sent == 0 || a.sent <= p.lease.asked():
			a.due = true
			p.urgent = true
		case a.sent <= since:
			a.again = true
		}
	}
}

// askAgain follows the renewal of a peer's lease.
func (p *peer) askAgain() {
	if a := &p.asking; a.again && a.sent <= p.lease.asked() {
		a.due = true
		p.urgent = true
	}
}
