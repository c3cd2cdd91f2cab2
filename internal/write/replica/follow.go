package replica

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// pull is the receiving end of a flow of entries. The zero value is none.
type pull struct {
	from      *link
	request   uint64
	streaming bool   // our log is a prefix of the source's
	target    uint64 // where the source's log ended when it agreed
	committed uint64 // how far the source's log had committed when it sent the latest entry
	needsCopy bool
}

// source returns the link to take entries from, or nil.
func (n *Node) source(s *shard) *link {
	if s.lead != nil {
		return s.lead.longer
	}
	// A log that is ahead of the map must not be brought in line with a peer that has been left behind too.
	if !s.involved || s.copying || (!s.member && n.unfit()) || s.log.last.Epoch > s.view.Epoch || s.forked {
		return nil
	}
	primary := s.linkTo(s.view.Primary)
	if primary != nil && primary.says(Serving) && n.alive(primary.peer) {
		return primary
	}
	// If the primary has restarted, nothing more can commit in this epoch, and any trusted member will do.
	if s.trusted || !s.member || (s.view.Primary != n.id && !primary.deposed()) {
		return nil
	}
	i := slices.IndexFunc(s.links, func(l *link) bool { return l.member && l.says(Trusted) && n.alive(l.peer) })
	if i < 0 {
		return nil
	}
	return s.links[i]
}

// deposed reports whether the peer is no longer the copy that the view names.
func (l *link) deposed() bool {
	return l != nil && l.current() && l.heard.token != l.shard.view.Token(l.peer.id)
}

// follow asks the right source for entries, or for a copy.
func (n *Node) follow(s *shard) {
	from := n.source(s)
	if from != s.pull.from {
		s.pull = pull{from: from}
	}
	switch {
	case n.unseeded(s) && !s.copying:
		n.startCopy(s, FromBucket)
	case from == nil:
	case s.pull.needsCopy || (!s.trusted && (s.broken || s.damaged)):
		n.startCopy(s, from.peer.id)
	case s.pull.request == 0:
		s.pull.request = n.next()
		from.send(Message{Kind: KindFollow, N: s.pull.request, Epoch: s.view.Epoch, Pos: s.log.last})
	}
}

func (n *Node) startCopy(s *shard, from cluster.ID) {
	if s.queued || s.inWork || n.awake < s.copyAt {
		return
	}
	n.distrust(s)
	s.copying = true
	s.stored = true
	n.publishPermit(s)
	n.tell(s)
	n.env.Copy(s.id, from)
}

// Copied ends what Env.Copy began. If ok, the store now holds the shard at pos and its log is empty.
func (n *Node) Copied(id cluster.ShardID, pos cluster.Position, ok bool) {
	s := n.byID[id]
	n.now, s.copying, s.copyAt = n.env.Now(), false, n.awake+copyRetry
	if ok && pos.Compare(s.log.last) > 0 { // If the log has moved on again, a pause would only make the next copy longer.
		s.copyAt = n.awake
	}
	if ok {
		// A checkpoint may be older than the log that it replaces.
		s.doubtful = s.doubtful || s.broken || pos.Compare(s.log.last) < 0
		n.replaceLog(s, pos)
		s.copied = true
	}
	n.touch(s)
	n.reviewDirty()
}

func (n *Node) onAnswer(l *link, m *Message) {
	s := l.shard
	if s.pull.from != l || s.pull.request != m.N {
		return
	}
	n.touch(s)
	switch {
	case m.Kind == KindStream && s.beginsWithCopy(m.Pos):
		s.pull.needsCopy = true
	case m.Kind == KindStream:
		s.pull.streaming = true
		s.pull.target = m.Pos.Index
		n.noteStream(s)
		if s.applied {
			l.send(Message{Kind: KindAck, N: s.done})
		} else {
			n.enqueue(s)
		}
	case s.lead != nil:
		s.lead.longer, s.lead.serving = nil, true // that log is no extension of ours, which is as good
	case m.Kind == KindCut && n.cut(s, m.Pos):
		s.pull.request = 0
	case !s.trusted && s.precious() && ((m.Kind == KindCut && s.lacks(m.Pos)) || (m.Kind == KindCopy && s.contradicts(m.Pos))):
		s.forked = true
	default:
		s.pull.streaming = false
		s.pull.needsCopy = true
	}
}

// fewEntries are not worth a checkpoint and a copy. A shard that has hardly been written has no more.
const fewEntries = 16

// beginsWithCopy reports whether a new holder takes a checkpoint, although it could follow a log that ends at a position.
// Its room was counted for the shard's files, and the log is several times as large.
func (s *shard) beginsWithCopy(end cluster.Position) bool {
	return !s.member && !s.copied && s.log.last.Index == 0 && end.Index > fewEntries
}

// cut removes the entries that cannot be in a log whose floor for our last position is hint.
func (n *Node) cut(s *shard, hint cluster.Position) bool {
	keep, _ := s.log.maybeFloor(hint)
	if s.lacks(hint) || keep == s.log.last {
		return false
	}
	n.enqueue(s)
	if t := &s.task; keep.Index < t.After.Index {
		t.After = keep
		t.Entries = nil
	} else {
		t.Entries = t.Entries[:keep.Index-t.After.Index]
	}
	s.log.Cut(keep.Index)
	s.edition++
	s.applied = false
	for _, l := range s.links {
		l.feed = feed{}
	}
	return true
}

func (n *Node) onEntry(l *link, m *Message) {
	s := l.shard
	if s.pull.from != l || !s.pull.streaming || m.Pos.Index != s.log.last.Index+1 {
		return
	}
	if m.Pos.Epoch > s.view.Epoch { // we have been left behind, and would follow it with an entry of an earlier epoch
		return
	}
	s.commit = max(s.commit, min(m.N, m.Pos.Index))
	s.pull.committed = m.N
	n.appendEntry(s, m.Pos.Epoch, m.Data, nil)
	if s.lead != nil {
		n.touch(s)
	}
}

func (n *Node) onCommit(l *link, index uint64) {
	if s := l.shard; s.pull.from == l && s.pull.streaming {
		s.commit = max(s.commit, min(index, s.log.last.Index))
	}
}
