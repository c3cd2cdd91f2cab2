package replica

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// When only the link between two members fails, either can drop the other, and the first to propose wins. Suppose that A loses
// packets on all its links, and its link to B fails while C still hears both. If A dropped B, every read and write would have to
// cross A's bad link to C. So A yields: it asks to be dropped itself, and waits for that. A node does so when its links to all
// the members that would stay are rough, which means that frames on them have lately come late.
//
// Either view is safe, so a wrong guess costs only time.
const (
	lateBy   = 150 * time.Millisecond // more than the frame before it took; TCP repeats a packet after 200 ms
	roughFor = 30 * time.Second       // after a late frame
	yieldFor = 5 * time.Second        // for the others to hear of it and propose
)

// roughness follows how evenly a link carries frames. Its moments are on Node.awake.
type roughness struct {
	transit   time.Duration // of the latest frame, plus the difference between the two clocks
	lateUntil time.Duration
	outward   bool        // the peer says that our frames come late
	misses    cluster.IDs // the nodes that it does not hear
	soundAt   time.Duration
}

// feel notes whether a whole frame came late. A frame that waited while this process was paused says nothing about the link.
func (n *Node) feel(p *peer, f *Frame) {
	r, transit := &p.rough, n.now-f.Sent
	if !f.First && transit-r.transit >= lateBy && n.now-n.lastTick < TickEvery+lateBy {
		r.lateUntil = n.awake + roughFor
	}
	r.transit = transit
	r.outward = f.Late
	r.misses = f.Misses
}

func (n *Node) comesLate(p *peer) bool { return n.awake < p.rough.lateUntil }

// sound reports whether nothing about a peer's link is a reason to drop it.
func (n *Node) sound(p *peer) bool { return n.alive(p) && !p.delay.clog() && !p.delay.distant(0) }

// surveyLinks runs at each Tick. A peer is missed well before it counts as dead, so that no one yields to a node that has died.
func (n *Node) surveyLinks() {
	n.misses = nil
	for _, p := range n.peers {
		if n.sound(p) {
			p.rough.soundAt = n.awake
		}
		if p.active && n.awake-p.heardAt > lapseAfter {
			n.misses = append(n.misses, p.id)
		}
	}
}

// reachesAll reports whether a peer hears every member, as it must to lead them.
func (l *link) reachesAll() bool { return !slices.ContainsFunc(l.peer.rough.misses, l.shard.view.Has) }

// yielding reports whether we ask to be left out of a shard's view.
func (n *Node) yielding(s *shard) bool { return s.member && slices.ContainsFunc(s.links, n.yields) }

// yielded reports whether a peer has asked for that, and those who would stay are all there.
func (n *Node) yielded(l *link) bool { return l.says(Yields) && !n.anyQuiet(l.shard, l) }

// yields reports whether we should go, and not a member whose link to us has failed: another member
// still hears it, and our links to all the others are rough.
func (n *Node) yields(l *link) bool {
	s := l.shard
	needed := l.member && (s.view.Primary == n.id || s.view.Primary == l.peer.id)
	if !needed || n.sound(l.peer) || l.peer.unfit || n.awake-max(l.peer.rough.soundAt, s.adoptedAt) >= yieldFor {
		return false
	}
	heard := false
	for _, o := range s.links {
		if o == l || !o.member || !n.alive(o.peer) {
			continue
		}
		if !n.comesLate(o.peer) && !o.peer.rough.outward {
			return false
		}
		heard = heard || !o.peer.rough.misses.Has(l.peer.id)
	}
	return heard
}
