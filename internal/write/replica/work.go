package replica

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// maxEpochs bounds what a History remembers. A follower that is further behind takes a copy.
const maxEpochs = 64

// Entry is one record of a shard's log.
type Entry struct {
	Pos    cluster.Position
	Data   []byte
	Client any // from Submit, if the entry was made here
}

// Task changes one shard. The caller must:
//
//  1. make the log end at After, and bring the store to After, from its checkpoint if it is further on;
//  2. append Entries to the log, durably, and apply them.
//
// The two may overlap in time, as may the tasks of different shards. Finish waits only for the log, if the caller
// marks the task Late or may defer it.
type Task struct {
	Shard   cluster.ShardID
	After   cluster.Position
	Entries []Entry
	Commit  uint64 // an index that is known to have committed, for Found.Commit after a restart
	Drop    bool   // first delete the shard; if there are no Entries, leave it deleted

	// MayDefer says that the store is at After, and that nobody waits for the results, as on a backup. The caller may then
	// finish the task with its entries unapplied, if it applies them before the shard's next read, task or copy.
	// If that fails, it calls Recheck.
	MayDefer bool
	// Missed says that the entries have committed without this node, so no write waits for them.
	Missed bool

	Failed bool // set by the caller: the store's copy is unusable
	// Late is set by the caller if the entries are in the log, but are still being applied. It then calls FinishLate.
	// Meanwhile the shard gets no other task, and the others go on.
	Late bool

	edition uint64
}

// Fetch asks for entries of the log as it is after the tasks. The caller may return any prefix of them, and should
// stop serving the fetches of a Work, which come in order of urgency, after a few megabytes.
type Fetch struct {
	Shard    cluster.ShardID
	From, To uint64

	Entries []Entry // set by the caller
	Gone    bool    // set by the caller: the first entry is trimmed or unreadable

	link    *link
	request uint64
}

// Work is everything that the node wants of its disk at one moment.
type Work struct {
	Tasks   []Task
	Fetches []Fetch

	drains []drain
}

// drain is how much of a peer's stream had come when a Work began.
type drain struct {
	peer          *peer
	stream, bytes uint64
}

// enqueue gives a shard a task in the next Work.
func (n *Node) enqueue(s *shard) {
	if !s.queued {
		s.queued = true
		s.task = Task{Shard: s.id, After: s.log.last}
		n.queued = append(n.queued, s)
	}
	s.stored = true
}

// appendEntry adds an entry to the log and passes it on. It returns the entry's index.
func (n *Node) appendEntry(s *shard, epoch uint32, data []byte, client any) uint64 {
	n.enqueue(s)
	if epoch != s.log.last.Epoch && (s.view.Prior != nil || s.view.Parting) {
		n.touch(s) // joiners and parting twins can have leases
	}
	pos := s.log.Append(epoch)
	s.task.Entries = append(s.task.Entries, Entry{pos, data, client})
	if len(s.log.starts) > maxEpochs {
		s.log.Trim(min(s.commit, s.log.starts[0].Index))
	}
	for _, l := range s.links {
		n.pump(l)
	}
	return pos.Index
}

func (l *link) lagging() bool { return l.feed.request != 0 && l.feed.sent < l.shard.log.last.Index }

func (l *link) unsent() uint64 { return l.shard.log.last.Index - l.feed.sent }

// blocking reports whether commits wait for the peer.
func (l *link) blocking() bool { return l.member || l.awaited }

func (l *link) fetchable() bool {
	inFlight := l.peer.out.inFlight()
	return l.lagging() && !l.shard.heldBack() && (inFlight < l.peer.window || (inFlight < liveWindow && l.blocking()))
}

// heldBack reports whether a shard's next task waits for its last, so that the log on disk stays behind ours.
func (s *shard) heldBack() bool { return s.queued && s.inWork }

// mayDefer is Task.MayDefer of the queued task. A copy that is catching up must show that it can apply its entries.
func (s *shard) mayDefer() bool {
	isBackup := s.lead == nil && s.member && s.trusted
	return isBackup && s.applied && s.done == s.task.After.Index && !s.task.Drop
}

// HasWork reports whether TakeWork would return any.
func (n *Node) HasWork() bool {
	return !n.working && (slices.ContainsFunc(n.queued, func(s *shard) bool { return !s.heldBack() }) || slices.ContainsFunc(n.behind, (*link).fetchable))
}

// TakeWork returns the next Work, or nil if there is none or the last one is not finished.
func (n *Node) TakeWork() *Work {
	if !n.HasWork() {
		return nil
	}
	n.working, n.workSince, n.workBegan = true, n.awake, n.env.Now()
	w := &Work{Tasks: make([]Task, 0, len(n.queued))}
	for i, s := range n.queued {
		if i+warmAhead < len(n.queued) {
			prefetch(n.queued[i+warmAhead])
		}
		if !s.heldBack() {
			s.task.Commit = s.commit
			s.task.edition = s.edition
			s.task.MayDefer = s.mayDefer()
			s.task.Missed = !s.member && len(s.task.Entries) > 0 && s.commit >= s.log.last.Index
			w.Tasks = append(w.Tasks, s.task)
			s.task = Task{}
			s.queued = false
			s.inWork = true
		}
	}
	n.queued = slices.DeleteFunc(n.queued, func(s *shard) bool { return !s.queued })
	n.behind = slices.DeleteFunc(n.behind, func(l *link) bool {
		l.listed = l.lagging()
		return !l.listed
	})
	// The furthest behind go first. A shard that got nothing would hear of no commit, and its copy could not shorten the learner's log.
	slices.SortStableFunc(n.behind, func(a, b *link) int { return cmp.Compare(b.unsent(), a.unsent()) })
	for _, blocking := range [...]bool{true, false} {
		for _, l := range n.behind {
			s := l.shard
			if l.blocking() == blocking && l.fetchable() {
				w.Fetches = append(w.Fetches, Fetch{Shard: s.id, From: l.feed.sent + 1, To: s.log.last.Index, link: l, request: l.feed.request})
			}
		}
	}
	for _, p := range n.peers {
		if p.in.received != p.in.taken {
			w.drains = append(w.drains, drain{p, p.in.want, p.in.received})
		}
	}
	return w
}

// Finish says that a Work is done: what it appended is durable, and readers of the store see the tasks that are not Late.
func (n *Node) Finish(w *Work) {
	n.now = n.env.Now()
	n.working = false
	var late *overdue
	for i := range w.Tasks {
		n.Warm(i, len(w.Tasks), func(k int) cluster.ShardID { return w.Tasks[k].Shard })
		if t := &w.Tasks[i]; t.Late {
			late = n.noteLate(t, late)
		} else {
			n.finishTask(t)
		}
	}
	for _, d := range w.drains {
		if in := &d.peer.in; in.want == d.stream {
			in.taken = d.bytes
		}
	}
	n.reportDrained()
	if len(w.Tasks) > 0 {
		n.pace.note(n.now-n.workBegan, n.awake)
	}
	for i := range w.Fetches {
		n.finishFetch(&w.Fetches[i])
	}
	if n.catchUp.behind {
		n.measureBacklog()
	}
	n.reviewDirty()
}

// Recheck gives a shard a task, so that the caller can report as Failed that deferred entries did not apply.
func (n *Node) Recheck(id cluster.ShardID) {
	if s := n.find(id); s != nil && s.applied && !s.copying {
		n.enqueue(s)
	}
}

func (n *Node) finishTask(t *Task) {
	s := n.byID[t.Shard]
	s.inWork = false
	if !s.trusted || !s.applied || t.Failed {
		n.touch(s)
	}
	if t.Failed {
		n.breakShard(s)
		return
	}
	if t.edition != s.edition || (t.Drop && len(t.Entries) == 0) {
		return
	}
	s.applied = true
	s.done = t.After.Index + uint64(len(t.Entries))
	if !s.member && (n.catchUp.behind || !n.outpaced(s)) { // a slow disk gets no nearer to joining
		n.replayed += int64(len(t.Entries))
	}
	if s.pull.streaming {
		s.pull.from.send(Message{Kind: KindAck, N: s.done})
	}
	if s.lead != nil {
		n.advanceCommit(s)
	}
}

// breakShard forgets the log of a shard that has no task in progress, so that it waits for a copy.
func (n *Node) breakShard(s *shard) {
	n.replaceLog(s, cluster.Position{})
	s.broken = true
	s.queued = false
	s.task = Task{}
	n.queued = slices.DeleteFunc(n.queued, func(q *shard) bool { return q == s })
}

func (n *Node) finishFetch(f *Fetch) {
	l := f.link
	if l.feed.request != f.request || l.feed.sent+1 != f.From {
		return
	}
	if f.Gone {
		l.feed = feed{}
		l.send(Message{Kind: KindCopy, N: f.request})
		return
	}
	l.sendEntries(f.Entries)
	n.pump(l)
}
