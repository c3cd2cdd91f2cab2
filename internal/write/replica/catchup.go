package replica

import (
	"math"
	"slices"
	"time"
)

// A node that returns has a backlog: entries that have committed without it. Its cores, its disk and its links serve all its shards,
// so a shard that rejoined early would have its writes wait behind that backlog, and would soon drop the node again.
//
// So a node with a backlog says that it is Behind, and neither joins a view that can do without it nor is given a shard to lead.
// That holds only while the backlog shrinks. A node that does not gain on the writes would otherwise stay out for ever.

// catchUp follows our own backlog.
type catchUp struct {
	entries  uint64 // that it has
	behind   bool
	least    uint64        // the fewest entries that it has had since a stream last began
	gainedAt time.Duration // on Node.awake
}

// missed counts the entries that have committed without us and that we lack. Those that came after the stream began count only
// until they arrive, since a learner that keeps up always has some in its queue.
func (s *shard) missed() uint64 {
	p := &s.pull
	if s.member || !p.streaming {
		return 0
	}
	applied := s.done
	if !s.applied {
		applied = 0
	}
	unapplied := p.target - min(p.target, applied)
	unreceived := p.committed - min(p.committed, max(p.target, s.log.last.Index))
	return unapplied + unreceived
}

// noteStream follows the start of a stream, which may add to the backlog.
func (n *Node) noteStream(s *shard) {
	if s.missed() > 0 {
		n.catchUp.entries += s.missed()
		n.catchUp.least = math.MaxUint64
		n.catchUp.gainedAt = n.awake
		n.setBehind(true)
	}
}

// measureBacklog runs at each Tick, and after each Work while we are behind.
func (n *Node) measureBacklog() {
	var backlog uint64
	for _, s := range n.shards {
		backlog += s.missed()
	}
	c := &n.catchUp
	c.entries = backlog
	if backlog == 0 || backlog < c.least {
		c.least = backlog
		c.gainedAt = n.awake
	}
	n.setBehind(backlog > 0 && n.awake-c.gainedAt < replayFor)
}

func (n *Node) setBehind(behind bool) {
	if behind != n.catchUp.behind {
		n.catchUp.behind = behind
		n.urgeAll()
	}
}

// replaying reports whether a learner has yet to deal with what it had missed.
func (l *link) replaying() bool {
	return !l.member && l.feed.request != 0 && !l.feed.has(l.feed.target)
}

// gauge notes whether a peer has entries of ours waiting, which a new write would have to wait for.
func (n *Node) gauge(p *peer) {
	out := &p.out
	p.pressed = p.behind || n.awake-out.markedAt > keepsUpWithin || slices.ContainsFunc(p.links, (*link).replaying)
	if out.drained >= out.marked {
		out.marked = out.sent
		out.markedAt = n.awake
	}
}

// worthAwaiting reports whether writes should begin to wait for a learner: they cannot do without it, it keeps up, or it has
// had its time and is simply a little slow.
func (n *Node) worthAwaiting(l *link) bool {
	if !n.spared(l.shard) {
		return true
	}
	p := l.peer
	if p.behind || !n.settled(p) || p.delay.some() || n.hampers(l) {
		return false
	}
	return !p.pressed || n.awake-l.feed.began >= replayFor
}

// isNextToLead reports whether we are about to be a shard's primary: the map prefers us and we have caught up, or the primary has
// fallen quiet or is stopping, and no better backup is there. Writes stop for a lease when a primary dies, which is time to prepare.
func (n *Node) isNextToLead(s *shard) bool {
	if s.view.Primary == n.id || !s.applied {
		return false
	}
	if len(s.wanted) > 0 && s.wanted[0] == n.id && n.catchUp.entries == 0 && (s.trusted || s.pull.streaming) {
		return true
	}
	isGoing := func(l *link) bool { return n.quiet(l.peer) || l.peer.unfit }
	primary := s.linkTo(s.view.Primary)
	if !s.trusted || primary == nil || !isGoing(primary) {
		return false
	}
	return !slices.ContainsFunc(s.links, func(l *link) bool {
		return l.member && l.says(Trusted) && !isGoing(l) && s.prefers(l.peer.id, n.id)
	})
}
