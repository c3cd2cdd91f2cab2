package replica

import "time"

// A node that runs for moments, or is killed just after each start, would pass for alive and renew its lease for ever,
// without ever getting a write to its disk. So a peer that has been silent, or has restarted, must first be heard for a while.
const (
	lapseAfter = 2*beatEvery + TickEvery // of silence, on Node.awake
	steadyFor  = 200 * time.Millisecond  // after a lapse or a restart, until it counts as heard
	// A restarted peer gets no grant before it has had its time to catch up, so that dropping it takes no wait for a lease.
	grantAfterRestart = catchUpGrace + 2*TickEvery
	provenAfter       = 5 * time.Second // from a restart until it leads again

	// A peer that has started this often within loopWindow is left out of views that can spare it, until it has run for loopRest.
	loopStarts = 3
	loopWindow = time.Minute
	loopRest   = 10 * time.Second
)

// presence follows the frames that come from a peer, on Node.now unless said.
type presence struct {
	lastAt  time.Duration             // of the latest
	lastRun time.Duration             // the same, on Node.awake
	heardAt time.Duration             // from here on it counts as heard
	grantAt time.Duration             // and from here on it gets grants
	began   time.Duration             // its latest restart
	starts  [loopStarts]time.Duration // those that followed a crash
	leaving bool
}

// note takes the arrival of a frame. A peer that has stopped cleanly has held nothing up, so its return needs no trial.
func (n *Node) note(p *presence, restarted, leaving bool) {
	switch {
	case p.lastAt == 0:
	case restarted && p.leaving:
		p.began = n.now
	case restarted:
		p.began = n.now
		p.heardAt = n.now + steadyFor
		p.grantAt = n.now + grantAfterRestart
		copy(p.starts[1:], p.starts[:])
		p.starts[0] = n.now
	case n.awake-p.lastRun > lapseAfter:
		p.heardAt = n.now + steadyFor
		p.grantAt = max(p.grantAt, p.heardAt)
	}
	p.lastAt = n.now
	p.lastRun = n.awake
	p.leaving = leaving
}

// mayGrant reports whether to renew a peer's lease. One that does not hear us could not use it, and we would have to outwait it.
func (n *Node) mayGrant(p *peer) bool {
	return n.now >= p.presence.grantAt && n.awake-p.heardAt < lapseAfter
}

// looping reports whether a peer keeps restarting.
func (n *Node) looping(p *peer) bool {
	starts := &p.presence.starts
	return starts[loopStarts-1] != 0 && starts[0]-starts[loopStarts-1] < loopWindow && n.now-starts[0] < loopRest
}

// settled reports whether a peer has been back for long enough to be given duties that others could do.
func (n *Node) settled(p *peer) bool { return n.now >= p.presence.grantAt && !n.looping(p) }

// proven reports whether a peer has run for long enough to take over shards that are well led. A primary that dies
// costs more than a backup does, since it must first be replaced.
func (n *Node) proven(p *peer) bool {
	return p.presence.began == 0 || n.now-p.presence.began >= provenAfter
}

// comeback follows a peer's copy of a shard through restarts, on Node.awake.
type comeback struct {
	token       uint64 // the latest
	behind      bool   // it has restarted, and has not yet acknowledged all that it missed
	first, last time.Duration
}

func (n *Node) noteToken(c *comeback, token uint64) {
	if token == 0 || token == c.token {
		return
	}
	if c.token != 0 {
		if !n.recent(c) {
			c.first = n.awake
		}
		c.behind = true
		c.last = n.awake
	}
	c.token = token
}

// overdue reports whether a member that has lately restarted has had its time to catch up, which neither another start
// nor another view renews, or has fallen quiet or behind again.
func (n *Node) overdue(l *link) bool {
	c := &l.comeback
	lagging := n.awake-max(l.peer.out.markedAt, l.shard.ledSince) > catchUpGrace
	return n.recent(c) && (n.quiet(l.peer) || lagging || (c.behind && n.awake-max(c.first, l.shard.ledSince) >= catchUpGrace))
}

func (n *Node) recent(c *comeback) bool { return c.last != 0 && n.awake-c.last < loopRest }

// quiet reports whether a peer has missed its heartbeats, although it may not be dead yet.
func (n *Node) quiet(p *peer) bool {
	return n.awake-p.heardAt > 2*beatEvery && n.awake-p.presence.lastRun > 2*beatEvery
}
