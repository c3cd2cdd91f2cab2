package replica

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// peer is what one node shares with another across all shards: an ordered stream each way, liveness and leases.
type peer struct {
	id     cluster.ID
	boot   uint64
	links  []*link
	active bool // we share a shard, and so exchange heartbeats
	unfit  bool
	// pressed says that it is working off a backlog, so that it would be slow to acknowledge anything new.
	pressed bool
	behind  bool // it says so itself
	pace    time.Duration
	slow    bool

	in  inbound
	out outbound
	// window is how many bytes of entries that no commit waits for it may have been sent, and not have dealt with.
	window uint64

	urgent   bool // send a frame even if there are no messages
	lastSent time.Duration
	presence presence
	echo     time.Duration // its latest Sent, on its clock
	grant    time.Duration // the latest on which we have granted a lease
	granted  time.Duration // when that arrived; no lease that we gave it outlives this by LeaseTerm
	echoed   time.Duration // our latest Sent that it has echoed
	hearsAt  time.Duration // the Sent of its first frame to show that, or other news of us
	heardAt  time.Duration // Node.awake when there was last a path in both directions
	onTrial  bool          // it has lately heard us without granting a lease
	// formerLease is the Node.now at which our grants to its last address have lapsed. A process may still be running there.
	formerLease time.Duration
	lease       lease // that it gave us
	delay       delay
	rough       roughness
	asking      asking
}

type inbound struct {
	want              uint64
	open              bool
	next              uint64
	received, drained uint64 // bytes of entries
	taken             uint64 // what received was when the last finished Work began
	progress          uint64 // counts the calls of Arriving
}

type outbound struct {
	stream        uint64 // 0 until the peer asks for one
	first         bool
	seq           uint64 // never restarts, so two beginnings of one stream cannot be confused
	sent, drained uint64 // bytes of entries
	marked        uint64 // what sent was at markedAt, on Node.awake; renewed once that much has drained
	markedAt      time.Duration
	progress      uint64 // the peer's latest Progress, which came at progressAt
	progressAt    time.Duration
	messages      []Message
}

func (o *outbound) inFlight() uint64 { return o.sent - min(o.sent, o.drained) }

func (n *Node) peer(id cluster.ID) *peer {
	p := n.byName[id]
	if p == nil {
		p = &peer{id: id, window: n.catchUpWindow, in: inbound{want: n.next()}}
		n.byName[id], n.peers = p, append(n.peers, p)
	}
	return p
}

// choosePeers starts and stops heartbeats after a change of map.
func (n *Node) choosePeers() {
	for _, p := range n.peers {
		was := p.active
		p.active = false
		for _, l := range p.links {
			p.active = p.active || l.near
		}
		if p.active && !was {
			p.heardAt = n.awake
			p.urgent = true
		}
	}
}

func (n *Node) alive(p *peer) bool { return n.awake-p.heardAt < suspectAfter }

// beatFor returns the time between heartbeats to a peer. Each to one that has gone is a dial, and when it returns it
// speaks first.
func (n *Node) beatFor(p *peer) time.Duration {
	if p.onTrial && n.now-p.presence.lastAt < suspectAfter {
		return TickEvery
	}
	if n.now-max(p.presence.lastAt, n.started) >= goneAfter && n.m != nil && !n.m.Live(p.id) {
		return goneBeatEvery
	}
	return beatEvery
}

// send queues a message. Without a stream it is dropped, since opening one restates everything.
func (l *link) send(m Message) {
	if out := &l.peer.out; out.stream != 0 {
		m.Shard = l.shard.id
		out.messages = append(out.messages, m)
	}
}

// Flush sends one frame to each peer for which there is news.
func (n *Node) Flush() {
	for _, p := range n.peers {
		if !p.urgent && len(p.out.messages) == 0 {
			continue
		}
		p.out.seq++
		p.lastSent = n.env.Now()
		n.env.Send(&Frame{
			Cluster: n.m.Cluster, From: n.id, To: p.id, Boot: n.boot, ToBoot: p.boot,
			Stream: p.out.stream, Seq: p.out.seq, First: p.out.first, Want: p.in.want, Drained: p.in.drained, Progress: p.in.progress,
			Sent: p.lastSent, Echo: p.echo, Grant: p.grant, Unfit: n.unfit(), Leaving: n.leaving, Behind: n.catchUp.behind,
			Asks: p.asking.due, Pace: n.pace.usual, Slow: n.pace.slow, Late: n.comesLate(p), Misses: n.misses, Messages: p.out.messages,
		})
		clear(p.out.messages)
		if p.asking.due {
			p.asking = asking{sent: p.lastSent}
		}
		p.urgent = false
		p.out.first = false
		p.out.messages = p.out.messages[:0]
	}
}

// Receive takes a frame. The Node keeps the Data of its entries, but not the frame.
func (n *Node) Receive(f *Frame) {
	if n.m == nil || f.Cluster != n.m.Cluster || f.To != n.id || f.From == n.id {
		return
	}
	n.now = n.env.Now()
	p := n.peer(f.From)
	n.greet(p, f)
	if !n.inOrder(p, f) {
		n.reviewDirty()
		return
	}
	if f.First {
		n.forget(p)
	}
	if f.Want == p.out.stream {
		p.out.drained = f.Drained
	}
	if f.Unfit != p.unfit {
		n.touchAll(p)
	}
	p.unfit = f.Unfit
	p.behind = f.Behind
	p.pace = f.Pace
	p.slow = f.Slow
	n.hear(p, f)
	n.measure(p, f, true)
	n.feel(p, f)
	for i := range f.Messages {
		n.Warm(i, len(f.Messages), func(k int) cluster.ShardID { return f.Messages[k].Shard })
		n.dispatch(p, &f.Messages[i])
	}
	if p.pressed || p.behind {
		n.gauge(p)
		if !p.pressed { // so it can join without waiting for a tick
			n.touchAll(p)
		}
	}
	n.reviewDirty()
	p.onTrial = f.Grant != f.Echo
	if f.Grant <= n.now {
		p.lease.renew(f.Grant) // only now that the permits reflect what the frame revoked
		p.askAgain()
	}
}

func (n *Node) touchAll(p *peer) {
	for _, l := range p.links {
		n.touch(l.shard)
	}
}

// greet handles what a frame means even when it is out of order.
func (n *Node) greet(p *peer, f *Frame) {
	n.note(&p.presence, f.Boot != p.boot, f.Leaving)
	if f.Boot != p.boot {
		p.boot = f.Boot
		p.echo = 0
		p.grant = 0
		p.out.stream = 0
		p.out.messages = nil
		p.hearsAt = 0
		p.delay.echo = 0
		n.reopen(p)
		n.forget(p)
	}
	p.echo = max(p.echo, f.Sent)
	if f.Sent > p.grant && n.mayGrant(p) {
		p.urgent = p.urgent || f.Asks || p.grant == 0 || n.now-p.granted > lapseAfter // it has no lease, or soon will not
		p.grant = f.Sent
		p.granted = n.now
	}
	if f.ToBoot != n.boot {
		p.urgent = true
	} else if f.Want > p.out.stream {
		p.out = outbound{stream: f.Want, first: true, seq: p.out.seq, markedAt: n.awake}
		p.urgent = true
		for _, l := range p.links {
			l.told = state{}
			n.hangUp(l)
		}
	}
}

// inOrder reports whether f is the next frame of the stream, and asks for a new stream if one was missed.
func (n *Node) inOrder(p *peer, f *Frame) bool {
	in := &p.in
	switch {
	case f.ToBoot != n.boot || f.Stream != in.want || (in.open && f.Seq < in.next):
		return false
	case !in.open && f.First, in.open && !f.First && f.Seq == in.next:
		in.open = true
		in.next = f.Seq + 1
		return true
	}
	n.reopen(p)
	return false
}

func (n *Node) reopen(p *peer) { p.in, p.urgent = inbound{want: n.next()}, true }

// forget drops all that a peer has said, its acknowledgements included.
func (n *Node) forget(p *peer) {
	for _, l := range p.links {
		l.heard = state{}
		n.hangUp(l)
	}
}

// hangUp ends the flow of entries over a link, whichever way it went.
func (n *Node) hangUp(l *link) {
	l.feed = feed{}
	if s := l.shard; s.pull.from == l {
		s.pull = pull{}
	}
	n.touch(l.shard)
}

func (n *Node) dispatch(p *peer, m *Message) {
	if int(m.Shard) >= len(n.m.Shards) {
		return
	}
	l := n.shard(m.Shard).link(p)
	switch m.Kind {
	case KindState:
		n.onState(l, state{epoch: m.Epoch, token: m.N, flags: m.Flags, last: m.Pos})
	case KindFollow:
		n.onFollow(l, m)
	case KindStream, KindCut, KindCopy:
		n.onAnswer(l, m)
	case KindEntry:
		p.in.received += cost(m.Data)
		n.onEntry(l, m)
	case KindAck:
		n.onAck(l, m.N)
	case KindCommit:
		n.onCommit(l, m.N)
	}
}
