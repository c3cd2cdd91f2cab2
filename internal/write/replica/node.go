package replica

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// TickEvery is how often the caller must call Tick.
const TickEvery = 250 * time.Millisecond

// LeaseTerm is how long a grant binds the node that gave it. Only Permit.Valid depends on it for safety.
const LeaseTerm = 3 * time.Second

// These periods are measured on Node.awake, so a node that was itself starved or paused accuses no one.
const (
	beatEvery       = 2 * TickEvery
	suspectAfter    = 2500 * time.Millisecond // of silence, until a peer counts as dead
	stuckAfter      = 5 * time.Second         // for a live member to learn of a view
	stallAfter      = 3 * time.Second         // for a Work to make progress, until the node asks to be left out
	unfitFor        = 5 * time.Second         // after a stall, so that a slow disk does not flap
	catchUpGrace    = time.Second             // that writes wait for a restarted member before it is dropped
	rankDelay       = 750 * time.Millisecond  // between the turns of rival proposers
	timeout         = 4 * time.Second         // that a write waits before it is refused
	transferTimeout = 12 * time.Second        // the same, while a member is still taking in a large frame
	keepsUpWithin   = 3 * TickEvery           // that a peer may take over entries without counting as pressed
	replayFor       = 15 * time.Second        // that a learner which gains nothing on its backlog is left out of commits
	prepareFor      = 3 * time.Second         // that a stopping primary leads on while its successor prepares
	copyRetry       = time.Second
	goneAfter       = 10 * time.Second // without a frame from a peer that the map has down, until it gets fewer heartbeats
	goneBeatEvery   = 5 * time.Second
	linger          = 30 * time.Second // after a start, when the map may be too old to delete anything on its word
)

// Env is how a Node acts. Its methods must not block or call the Node.
type Env interface {
	// Now reads a monotonic clock that is above zero.
	Now() time.Duration
	// Send sends a frame, which is valid only during the call.
	Send(f *Frame)
	// Permit publishes the right to read a shard, or with nil withdraws it. Readers must see it before it returns.
	Permit(id cluster.ShardID, p *Permit)
	// Resolve gives the outcome of a Submit, exactly once. If it has committed, every process that has a Permit in epoch or a
	// later one shows it to reads. That may be later than the epoch of its position. cause explains a refusal.
	Resolve(client any, status batch.Status, epoch uint32, cause string)
	// Copy starts to replace a shard with a peer's checkpoint. No Work touches the shard until the caller calls Copied.
	Copy(id cluster.ShardID, from cluster.ID)
	// Refresh says that a peer has a newer map.
	Refresh()
	// Prepare says that this node is about to lead a shard. It is repeated at each Tick while that holds.
	Prepare(id cluster.ShardID)
	// Prepared reports whether the shard's writes could go on at once if this node led it.
	Prepared(id cluster.ShardID) bool
}

// Config configures a Node.
type Config struct {
	ID    cluster.ID
	Env   Env
	Rand  *rand.Rand // must differ at each start
	Found []Found
	Seals map[cluster.ShardID]Seal // of the last clean stop, however long ago; may be nil
	// CatchUpWindow is 0 except in simulations, whose entries are tiny.
	CatchUpWindow uint64
}

// Node is one process's part in the protocol.
type Node struct {
	id    cluster.ID
	env   Env
	boot  uint64 // names this process to its peers
	token uint64 // the first token of each shard
	noop  []byte // the entry that opens an epoch

	catchUpWindow uint64

	now      time.Duration // as of the current call
	started  time.Duration
	lastTick time.Duration
	awake    time.Duration // time that this process has been running, without its pauses

	m      *cluster.Map
	byID   []*shard // nil where there is none
	shards []*shard // in a fixed order, as are peers, so that a run can be repeated
	byName map[cluster.ID]*peer
	peers  []*peer
	misses cluster.IDs // those that have fallen silent

	givenUp map[cluster.ID]time.Duration // since when the map has had a member written off

	dirty     []*shard // to review before the current call returns
	queued    []*shard // with a task for the next Work
	behind    []*link  // feeds that need entries from the disk
	wishing   bool     // some shard may want a new view
	serial    uint64   // numbers streams and follow requests
	failovers int      // proposals that answered a failure
	replayed  int64    // entries applied in shards whose views we were not in
	waiting   int      // bytes of unresolved writes

	working    bool
	catchUp    catchUp
	workBegan  time.Duration // on now
	workSince  time.Duration // the same, on awake
	pace       pace
	late       lateTasks
	unfitUntil time.Duration
	leaving    bool
}

// New returns a Node that trusts nothing it found.
func New(cfg Config) *Node {
	n := &Node{
		id: cfg.ID, env: cfg.Env, token: cfg.Rand.Uint64()>>20 + 1, boot: cfg.Rand.Uint64() | 1,
		noop: new(batch.Builder).Append(nil), now: cfg.Env.Now(), catchUpWindow: cmp.Or(cfg.CatchUpWindow, catchUpWindow),
		byName: map[cluster.ID]*peer{}, givenUp: map[cluster.ID]time.Duration{},
	}
	n.started = n.now
	n.lastTick = n.now
	for _, f := range cfg.Found {
		s := n.shard(f.Shard)
		s.seal = cfg.Seals[f.Shard]
		s.log, s.commit, s.doubtful, s.broken, s.stored = f.Log, f.Commit, f.Doubtful, f.Broken, true
	}
	return n
}

// SetMap adopts a map. A view older than one already adopted is ignored.
func (n *Node) SetMap(m *cluster.Map) {
	if m == nil || m == n.m {
		return
	}
	for _, p := range n.peers {
		if p.granted != 0 && m.Members[p.id].Displaces(n.m.Members[p.id]) {
			p.formerLease = p.granted + LeaseTerm
			n.touchAll(p)
		}
	}
	n.now = n.env.Now()
	n.m = m
	n.noteWriteOffs()
	large := m.TeamsShareAPrimary()
	for i := range m.Shards {
		id, want := cluster.ShardID(i), &m.Shards[i]
		if n.find(id) != nil || want.Involves(n.id) || want.View.Dropped.Has(n.id) {
			n.adopt(n.shard(id), want, large)
		}
	}
	n.choosePeers()
	n.reviewDirty()
}

// Tick advances the timers.
func (n *Node) Tick() {
	n.now = n.env.Now()
	n.awake += min(n.now-n.lastTick, 2*TickEvery)
	n.lastTick = n.now
	if n.hangs() {
		n.Strained()
	}
	n.pace.expire(n.awake)
	n.surveyLinks()
	n.measureBacklog()
	for _, p := range n.peers {
		if !n.working && len(n.queued) == 0 {
			p.in.taken = p.in.received // entries that were ignored never reach a Work
		}
		n.gauge(p)
		p.urgent = p.urgent || (p.active && n.now-p.lastSent >= n.beatFor(p)-TickEvery/2)
	}
	n.reportDrained()
	for _, s := range n.shards {
		n.expireWrites(s)
		n.announceCommit(s)
		n.touch(s)
	}
	n.reviewDirty()
}

// Damaged says that a shard's files are partly unreadable. It is replaced as soon as another member can do without it.
func (n *Node) Damaged(id cluster.ShardID) {
	if s := n.find(id); s != nil && s.stored && !s.copying {
		n.now = n.env.Now()
		s.damaged = true
		n.touch(s)
		n.reviewDirty()
	}
}

// Strained says that the disk is not keeping up. For a while the node asks to be left out of views that can spare it.
func (n *Node) Strained() { n.unfitUntil = n.awake + unfitFor }

// Leave asks the peers to take this node out of every view that can spare it.
func (n *Node) Leave() {
	n.leaving = true
	n.urgeAll()
}

// urgeAll has the next Flush send a frame to every peer that shares a shard.
func (n *Node) urgeAll() {
	for _, p := range n.peers {
		p.urgent = p.urgent || p.active
	}
}

// HandedOver reports whether nothing is left for Leave to achieve.
func (n *Node) HandedOver() bool {
	return !slices.ContainsFunc(n.shards, func(s *shard) bool {
		helped := slices.ContainsFunc(s.links, func(l *link) bool { return n.whole(l) && !l.peer.unfit })
		return helped && (s.view.Dropped.Has(n.id) || (s.member && n.spared(s, n.id)))
	})
}

// Leads reports whether this node takes writes for a shard.
func (n *Node) Leads(id cluster.ShardID) bool {
	s := n.find(id)
	return s != nil && s.lead != nil && s.lead.opening != 0 && !s.view.Fresh && !s.view.Redoing()
}

// Hears reports whether a peer is alive.
func (n *Node) Hears(id cluster.ID) bool {
	p := n.byName[id]
	return p != nil && n.alive(p)
}

// Committed reports whether a position of a shard has committed, so that no Task will ever go back before it. If not,
// possible says whether it still may.
func (n *Node) Committed(id cluster.ShardID, pos cluster.Position) (done, possible bool) {
	s := n.find(id)
	possible = s != nil && s.log.Contains(pos)
	// Entries that were cut can come back and commit while the task that undoes them is still waiting.
	return possible && s.applied && pos.Index <= min(s.commit, s.done), possible
}

// CommitIndex returns how far the entries that a shard's store has applied are known to have committed.
func (n *Node) CommitIndex(id cluster.ShardID) uint64 {
	s := n.find(id)
	if s == nil || !s.applied {
		return 0
	}
	return min(s.commit, s.done)
}

// Commits returns what has committed in each shard that this node leads.
func (n *Node) Commits() map[cluster.ShardID]cluster.Position {
	commits := map[cluster.ShardID]cluster.Position{}
	for _, s := range n.shards {
		if s.lead != nil {
			commits[s.id] = s.log.At(s.commit)
		}
	}
	return commits
}

// ShardCounts counts the shards that this node is meant to hold, and the views that it has proposed because a member failed.
type ShardCounts struct {
	Leading, Backing, CatchingUp, WaitingBytes, Failovers int

	Stranded int // restarted, in shards that wait for a better disk
	Lacking  int // those of them that have no silent member to wait for
	Forked   int // with committed entries that their shards have gone on without
	Outpaced int // that it is left out of, since its disk is slow
}

// Replayed counts the entries that this node has applied in order to join views.
func (n *Node) Replayed() int64 { return n.replayed }

// Census takes one.
func (n *Node) Census() ShardCounts {
	c := ShardCounts{WaitingBytes: n.waiting, Failovers: n.failovers}
	for _, s := range n.shards {
		switch {
		case s.lead != nil:
			c.Leading++
		case s.trusted:
			c.Backing++
		case s.involved:
			c.CatchingUp++
			if n.outpaced(s) {
				c.Outpaced++
			}
		}
		if s.forked {
			c.Forked++
		} else if n.stranded(s) {
			c.Stranded++
			if !n.missesAMember(s) {
				c.Lacking++
			}
		}
	}
	return c
}

func (n *Node) unfit() bool { return n.leaving || n.awake < n.unfitUntil }

func (n *Node) next() uint64 {
	n.serial++
	return n.serial
}

func (n *Node) touch(s *shard) {
	if !s.dirty {
		s.dirty, n.dirty = true, append(n.dirty, s)
	}
}

func (n *Node) reviewDirty() {
	for i := 0; i < len(n.dirty); i++ { // a review may add to the list
		s := n.dirty[i]
		s.dirty = false
		n.review(s)
	}
	n.dirty = n.dirty[:0]
}
