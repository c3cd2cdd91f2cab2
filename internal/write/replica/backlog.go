package replica

import "slices"

// Heartbeats share a stream with entries, so on a slow link they wait behind them. A peer is not dead for that.

// Arriving takes the header of a frame whose bytes are still coming. It bears on who counts as alive, and on nothing that keeps an
// answer right.
func (n *Node) Arriving(f *Frame) {
	p := n.byName[f.From]
	if p == nil || f.Cluster != n.m.Cluster || f.To != n.id || f.Boot != p.boot || f.ToBoot != n.boot || f.Stream != p.in.want {
		return
	}
	n.now = n.env.Now()
	n.note(&p.presence, false, p.presence.leaving)
	p.in.progress++
	n.hear(p, f)
	n.measure(p, f, false)
	n.reviewDirty()
}

// hear notes for how long a peer had not heard from us when it sent a frame. That is measured on its clock, since the frame may
// have been long on its way.
func (n *Node) hear(p *peer, f *Frame) {
	if f.Echo > n.now || n.now < p.presence.heardAt {
		return
	}
	if f.Progress > p.out.progress && f.Want == p.out.stream {
		p.out.progress = f.Progress
		p.out.progressAt = n.awake
		p.hearsAt = f.Sent
	}
	if f.Echo > p.echoed {
		p.echoed = f.Echo
		p.hearsAt = f.Sent
	}
	was := n.alive(p)
	if p.hearsAt != 0 && f.Sent >= p.hearsAt {
		p.heardAt = max(p.heardAt, n.awake-(f.Sent-p.hearsAt))
	}
	if !was && n.alive(p) {
		n.touchAll(p)
	}
}

// transferring reports whether a shard's members are all alive, and one is still taking in a large frame of ours.
func (n *Node) transferring(s *shard) bool {
	return !slices.ContainsFunc(s.links, func(l *link) bool { return l.member && n.unresponsive(l) }) &&
		slices.ContainsFunc(s.links, func(l *link) bool {
			return l.blocking() && l.peer.out.progress > 0 && n.awake-l.peer.out.progressAt < suspectAfter
		})
}
