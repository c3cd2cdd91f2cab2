package replica

import (
	"slices"
	"time"
)

// If a link's bandwidth is below the rate of writes, its queue of frames grows without end. Frames still arrive, so the peer
// never looks dead, but every commit waits for it. So a peer is left out of the view when its link is seconds behind (clogged)
// and another member's link is not. If all links are behind, as under one large write, dropping a peer would gain nothing.
const (
	// Either end of a link may be the slow one. The sender goes first, since it can compare two links that carry the same entries.
	cloggedOut, cloggedIn = stallAfter, stallAfter + 2*time.Second
	// cloggedRest is for how long such a peer is then given no shard to lead.
	cloggedRest = 30 * time.Second
)

// delay says how long frames are on their way, in each direction. The two nodes' clocks have no common zero. So each is compared
// with its own reading at the last frame whose round trip was short.
type delay struct {
	out, in time.Duration
	// The peer's Sent and Echo at that time, and Node.now.
	sent, echo, at time.Duration

	// On Node.awake: when the present delay was first seen, the last time that there was one, and that it was a clog.
	firstAt, lastAt, cloggedAt time.Duration
	// The first and the last whole frame of the present delay. One large frame is no queue.
	firstWhole, lastWhole time.Duration
	// The first of the whole frames in a row whose round trips took stallAfter, or 0.
	firstStalled time.Duration
}

// measure takes a frame, or the header of one that is arriving.
func (n *Node) measure(p *peer, f *Frame, whole bool) {
	d := &p.delay
	if n.now-f.Echo <= lapseAfter || d.echo == 0 {
		*d = delay{sent: f.Sent, echo: f.Echo, at: n.now, lastAt: d.lastAt, cloggedAt: d.cloggedAt}
		return
	}
	d.out = f.Sent - d.sent - (f.Echo - d.echo)
	d.in = n.now - d.at - (f.Sent - d.sent)
	d.lastAt = n.awake
	if d.firstAt == 0 {
		d.firstAt = n.awake
	}
	if whole {
		d.lastWhole = n.awake
		if d.firstWhole == 0 {
			d.firstWhole = n.awake
		}
		if n.now-f.Echo < stallAfter {
			d.firstStalled = 0
		} else if d.firstStalled == 0 {
			d.firstStalled = n.awake
		}
	}
	if d.clog() || d.distant(0) {
		d.cloggedAt = n.awake
	}
}

func (d *delay) some() bool { return d.out+d.in > lapseAfter }

// clog reports whether the link is far behind. The delay must have lasted a second, because frames also look late for a moment
// when a paused process resumes.
func (d *delay) clog() bool {
	queued := d.in >= cloggedIn && d.lastWhole-d.firstWhole >= stallAfter
	return d.lastAt-d.firstAt >= time.Second && (d.out >= cloggedOut || queued || d.in >= transferTimeout)
}

// distant reports whether round trips stay so long that writes fail, or have long slowed them, however the two directions share that.
func (d *delay) distant(grace time.Duration) bool {
	return (d.firstStalled != 0 && d.lastWhole-d.firstStalled >= stallAfter+grace) || d.lastWhole-d.firstWhole >= slowFor+grace
}

// clogged reports whether a peer's link holds up a shard that another member keeps up with.
func (n *Node) clogged(l *link) bool {
	var grace time.Duration
	if l.shard.lead == nil {
		grace = cloggedIn - cloggedOut
	}
	return (l.peer.delay.clog() || l.peer.delay.distant(grace)) && slices.ContainsFunc(l.shard.links, func(o *link) bool {
		return o != l && o.member && !n.quiet(o.peer) && n.awake-o.peer.delay.lastAt >= cloggedOut
	})
}

// rested reports whether a peer's link has long been clear.
func (n *Node) rested(p *peer) bool {
	return p.delay.cloggedAt == 0 || n.awake-p.delay.cloggedAt >= cloggedRest
}
