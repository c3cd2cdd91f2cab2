package replica

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// This file is the primary's part. In a new epoch the primary first takes over any extra entries that another member has. Once
// every member is ready, it writes an empty entry, which opens the epoch. Only then does it log writes.
//
// An entry commits when every member has it, and not only a majority. For example, if the primary has applied index 12 and its
// two backups have acknowledged 12 and 10, the commit index is 10.

// maxWaiting bounds the bytes of unresolved writes on a node.
const maxWaiting = 128 << 20

// leadership is the primary's progress through one epoch: it adopts the longest log, serves followers, and opens.
type leadership struct {
	longer  *link  // the member whose extra entries are being adopted
	serving bool   // the log is final, apart from this epoch's entries
	floor   uint64 // the end of the log at that point
	opening uint64 // the index of this epoch's first entry, once written
	redone  uint64 // the end of the log after Redo
}

// write is an unresolved Submit. Those in the log come before those that are not.
type write struct {
	client any
	data   []byte
	index  uint64 // 0 until it is in the log
	at     time.Duration
}

// Submit offers an entry for a shard's log. It keeps data. client comes back in Entry.Client and in Env.Resolve.
func (n *Node) Submit(id cluster.ShardID, data []byte, client any) {
	s := n.find(id)
	switch {
	case s == nil || s.lead == nil:
		n.env.Resolve(client, batch.NotPrimary, 0, "")
	case n.waiting > maxWaiting:
		n.env.Resolve(client, batch.Refused, 0, "the node is behind with its writes; retry shortly")
	case s.stalled:
		n.env.Resolve(client, batch.Refused, 0, causeStalled)
	default:
		n.waiting += int(cost(data))
		s.writes = append(s.writes, write{client: client, data: data, at: n.awake})
		n.logWrites(s)
	}
}

const causeStalled = "a shard is waiting for one of its replicas; retry shortly"

// logWrites appends the writes that are not in the log yet, if the epoch is open and has enough copies, and the view
// would stop empty logs from recovering.
func (n *Node) logWrites(s *shard) {
	if s.lead.opening == 0 || s.view.Fresh || s.view.Redoing() || len(s.view.InSync) < min(2, n.m.Copies) {
		return
	}
	first := len(s.writes)
	for first > 0 && s.writes[first-1].index == 0 {
		first--
	}
	for i := first; i < len(s.writes); i++ {
		w := &s.writes[i]
		w.index = n.appendEntry(s, s.view.Epoch, w.data, w.client)
	}
}

// resolve ends the first count writes of a shard.
func (n *Node) resolve(s *shard, count int, status batch.Status, cause string) {
	for _, w := range s.writes[:count] {
		n.waiting -= int(cost(w.data))
		n.env.Resolve(w.client, status, s.commitEpoch(), cause)
	}
	s.writes = slices.Delete(s.writes, 0, count)
}

// commitEpoch returns the first epoch in which every process with a permit has the entries that commit now. That is usually the
// present epoch. But a restarted member can be trusted again with no new view, while its former process still runs elsewhere and
// passes for a member. That process lacks the entries, so the answer is then the next epoch.
func (s *shard) commitEpoch() uint32 {
	if slices.ContainsFunc(s.links, func(l *link) bool { return l.member && l.deposed() }) {
		return s.view.Epoch + 1
	}
	return s.view.Epoch
}

func (n *Node) abandonWrites(s *shard) {
	s.stalled = false
	n.resolve(s, len(s.writes), batch.NotPrimary, "")
}

// expireWrites refuses writes that have waited too long. If they are in the log, the shard takes no more until
// something commits, so that retries neither grow the log nor use up the room of healthy shards.
func (n *Node) expireWrites(s *shard) {
	count, limit := 0, timeout
	if len(s.writes) > 0 && n.transferring(s) { // a retry would only send it all again
		limit = transferTimeout
	}
	for count < len(s.writes) && n.awake-s.writes[count].at >= limit {
		s.stalled = s.stalled || s.writes[count].index != 0
		count++
	}
	n.resolve(s, count, batch.Refused, causeStalled)
}

func (n *Node) reviewLead(s *shard) {
	lead := s.lead
	if !lead.serving {
		n.adoptLongest(s)
	}
	if !lead.serving {
		return
	}
	if lead.opening == 0 {
		lead.floor = s.log.last.Index
		if n.ready(s) && !slices.ContainsFunc(s.links, func(l *link) bool { return l.member && !l.says(Ready) }) {
			lead.opening = n.appendEntry(s, s.view.Epoch, n.noop, nil)
			n.logWrites(s)
		}
	}
	for _, l := range s.links {
		// A learner is awaited once it has been sent everything, so that the commit index cannot run away from it.
		fed := l.feed.heard && (l.awaited || l.feed.sent == s.log.last.Index)
		l.awaited = l.proposed || (fed && !l.member && l.wanted && n.alive(l.peer) && !l.peer.unfit && n.worthAwaiting(l) && n.mayGrow(s))
	}
	n.advanceCommit(s)
}

// adoptLongest takes over the entries that another member got from the last primary and we did not. They have not
// committed, but that member has applied them, and dropping them would make it reload the shard.
func (n *Node) adoptLongest(s *shard) {
	lead := s.lead
	if l := lead.longer; l != nil {
		if (s.pull.streaming && s.log.last.Index >= s.pull.target) || !n.offers(l) {
			lead.longer = nil
			lead.serving = true
		}
		return
	}
	best := s.log.last
	for _, l := range s.links {
		if l.member && !l.current() && !n.unresponsive(l) {
			lead.longer = nil
			return
		}
		if l.member && n.offers(l) && l.heard.last.Index > best.Index && l.heard.last.Epoch >= best.Epoch {
			best = l.heard.last
			lead.longer = l
		}
	}
	lead.serving = lead.longer == nil
}

// offers reports whether a peer could send us its log now.
func (n *Node) offers(l *link) bool {
	return l.current() && !l.heard.is(Unusable) && n.alive(l.peer) && !l.peer.unfit
}

// advanceCommit commits what every member and every awaited learner has, if that includes the epoch's first entry.
// A member that is not trusted yet has no say: it may have forgotten a later view, which has dropped us.
func (n *Node) advanceCommit(s *shard) {
	if s.lead.opening == 0 || !s.applied {
		return
	}
	index := s.done
	for _, l := range s.links {
		if (l.member && !l.says(Trusted|Ready)) || (l.blocking() && !l.feed.heard) {
			return
		}
		if l.blocking() {
			index = min(index, l.feed.acked)
		}
	}
	if index < s.lead.opening || index <= s.commit {
		return
	}
	if s.commit < s.lead.opening && (len(s.view.Dropped) > 0 || s.baseless()) {
		n.touch(s) // the next view can forget the dropped members, and name a commit
	}
	s.commit = index
	s.stalled = false
	count := 0
	for count < len(s.writes) && s.writes[count].index != 0 && s.writes[count].index <= index {
		count++
	}
	n.resolve(s, count, batch.Committed, "")
}
