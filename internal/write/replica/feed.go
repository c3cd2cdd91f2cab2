package replica

import "time"

// Bytes of entries that one peer may have been sent and not yet dealt with, over all shards. A feed that meets the
// first limit falls behind, and goes on from the disk. One that nothing waits for keeps to the second, so that on a slow
// link writes and leases do not queue behind it.
const (
	liveWindow    = 64 << 20
	catchUpWindow = 4 << 20
)

// feed is the sending end of a flow of entries. The zero value is none.
type feed struct {
	request uint64
	sent    uint64 // index
	acked   uint64 // index; meaningful only if heard
	heard   bool
	commit  uint64 // as last told

	target uint64        // where our log ended when it began
	began  time.Duration // Node.awake
}

// has reports whether the follower has acknowledged an index.
func (f *feed) has(index uint64) bool { return f.heard && f.acked >= index }

func cost(data []byte) uint64 { return uint64(len(data)) + 64 }

func (n *Node) onFollow(l *link, m *Message) {
	s := l.shard
	if m.Epoch != s.view.Epoch || s.broken || s.copying {
		return // our state tells it so
	}
	l.feed = feed{}
	floor, ok := s.log.maybeFloor(m.Pos)
	switch {
	case !ok:
		l.send(Message{Kind: KindCopy, N: m.N, Pos: s.log.base})
	case floor != m.Pos:
		l.send(Message{Kind: KindCut, N: m.N, Pos: floor})
	default:
		l.feed = feed{request: m.N, sent: m.Pos.Index, target: s.log.last.Index, began: n.awake}
		l.peer.pressed = l.peer.pressed || l.replaying()
		l.send(Message{Kind: KindStream, N: m.N, Pos: s.log.last})
		n.pump(l)
	}
}

// pump sends what the follower lacks if that is still in memory, and otherwise has it fetched.
func (n *Node) pump(l *link) {
	s, f := l.shard, &l.feed
	if f.request == 0 || f.sent == s.log.last.Index {
		return
	}
	if t := &s.task; s.queued && f.sent >= t.After.Index && l.peer.out.inFlight() < liveWindow {
		l.sendEntries(t.Entries[f.sent-t.After.Index:])
	} else if !l.listed {
		l.listed, n.behind = true, append(n.behind, l)
	}
}

func (l *link) sendEntries(entries []Entry) {
	for i := range entries {
		e := &entries[i]
		l.send(Message{Kind: KindEntry, Pos: e.Pos, N: l.shard.commit, Data: e.Data})
		l.feed.sent = e.Pos.Index
		l.feed.commit = min(l.shard.commit, e.Pos.Index)
		l.peer.out.sent += cost(e.Data)
	}
}

func (n *Node) onAck(l *link, index uint64) {
	s, f := l.shard, &l.feed
	if f.request == 0 || index > f.sent {
		return
	}
	f.acked = index
	f.heard = true
	l.comeback.behind = l.comeback.behind && index < f.target
	if s.lead == nil {
		return
	}
	n.advanceCommit(s)
	if !l.member || !l.heard.is(Trusted) {
		n.touch(s)
	}
}

// announceCommit tells followers of a commit that no later entry has carried to them. They need it only to checkpoint,
// so while commits go on it is not worth a frame.
func (n *Node) announceCommit(s *shard) {
	if s.ticked != s.commit {
		s.ticked = s.commit
		return
	}
	for _, l := range s.links {
		if f := &l.feed; f.request != 0 && f.commit < min(s.commit, f.sent) {
			f.commit = min(s.commit, f.sent)
			l.send(Message{Kind: KindCommit, N: f.commit})
		}
	}
}
