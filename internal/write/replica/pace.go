package replica

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A disk that is slow but never stalls slows every write. Its node is left out, but only beside two members that are far
// quicker with the same entries: in a cluster that is overloaded, dropping one would gain nothing.
const (
	// A write waits for the Work in hand and then for its own. With Works quicker than slowPace it still ends within a tick, so
	// no comparison is worth a copy. A node is no longer slow at half of that.
	slowPace = cluster.WriteTick / 2
	slowFor  = 20 * time.Second
	outpace  = 4
	// A few Works in a row that take half of stallAfter are too many.
	longRun = 3
	// paceLasts is how long a disk that has had nothing to do is judged by its past.
	paceLasts = 30 * time.Second
)

// pace follows how long Works take, on Node.awake.
type pace struct {
	usual time.Duration // a moving average
	since time.Duration // for which it has been too much, or 0
	at    time.Duration // of the last Work
	long  int           // how many of the latest took half of stallAfter
	slow  bool
}

func (p *pace) note(took, now time.Duration) {
	p.usual = p.usual + (min(took, stallAfter)-p.usual)/8
	p.at = now
	p.long++
	if took < stallAfter/2 {
		p.long = 0
	}
	switch {
	case p.usual < slowPace/2, p.usual < slowPace && !p.slow:
		p.since = 0
		p.slow = false
	case p.long >= longRun, p.since != 0 && now-p.since >= slowFor:
		p.slow = true
	case p.since == 0:
		p.since = now
	}
}

func (p *pace) expire(now time.Duration) {
	if now-p.at >= paceLasts {
		*p = pace{}
	}
}

// sluggish reports whether a shard's writes are better off without a peer's disk.
func (n *Node) sluggish(l *link) bool {
	p := l.peer
	return p.slow && outpace*n.pace.usual <= p.pace && slices.ContainsFunc(l.shard.links, func(o *link) bool { return o != l && n.outpaces(o, p.pace) })
}

// outpaced reports whether that is so of our own.
func (n *Node) outpaced(s *shard) bool {
	return n.pace.slow && !slices.ContainsFunc(s.links, func(l *link) bool { return l.member && !n.outpaces(l, n.pace.usual) })
}

func (n *Node) outpaces(l *link, pace time.Duration) bool {
	return n.whole(l) && !n.quiet(l.peer) && !l.peer.unfit && outpace*l.peer.pace <= pace
}
