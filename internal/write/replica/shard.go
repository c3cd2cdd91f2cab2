package replica

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// This file has a node's state for one shard, and review, the step that acts on it. An event, such as a new map or a peer's message,
// changes the state and marks the shard with touch. Then review works out what is due: to lead, to follow, to tell the peers, to
// change the read permit, or to propose a view.
//
// A token names one life of a copy. It changes whenever the copy may have lost data, as at every restart. A copy is trusted if the
// view names its present token, or if all other members have confirmed it. Only a trusted copy answers reads or lets writes commit.
// A node is wanted if the map places the shard on it, and a member if the view lists it. A learner is wanted, and not yet a member.

// shard is this node's copy of one shard, and what it knows of the others.
type shard struct {
	id    cluster.ShardID
	links []*link

	view      cluster.View
	wanted    []cluster.ID  // in order of preference as the primary
	member    bool          // of view.InSync
	involved  bool          // a member, or wanted
	adoptedAt time.Duration // Node.awake when we took the view
	ledSince  time.Duration // Node.awake when our present run of epochs as the primary began
	fence     time.Duration // Node.now at which our grants as a member have lapsed, if we are dropped

	log     History
	commit  uint64 // log.base <= commit <= log.last
	ticked  uint64 // commit at the last Tick
	done    uint64 // durable, and applied or deferred; meaningful only if applied
	applied bool   // the store holds a prefix of log, through done
	edition uint64 // counts the changes to log that were not appends

	token    uint64
	trusted  bool   // our log holds all that has committed, and nothing can commit without us while we are a member
	stored   bool   // there may be something on disk
	doubtful bool   // it has lost data, and has not been trusted since
	damaged  bool   // parts of the store are unreadable
	broken   bool   // the whole store is unreadable
	seeded   uint32 // the last epoch in which we have looked in the bucket
	copying  bool
	copied   bool          // the log begins at a copy, even if that was empty
	copyAt   time.Duration // no copy starts before this
	seal     Seal          // of an earlier process, or zero

	// forked says that the shard has gone on without entries that we know to have committed, as it can after several disks have gone
	// back at once. Ours may be their only copy, so it is neither cut, replaced nor deleted.
	forked bool

	pull    pull
	lead    *leadership
	writes  []write
	stalled bool // writes in the log have timed out, and nothing has committed since
	permit  *Permit
	task    Task     // for the next Work, if queued
	overdue *overdue // that counts its late task, or nil

	troubleSince time.Duration // when the primary was last seen in order
	reported     cluster.Position

	queued, inWork, dirty, wishing bool
}

// link is one shard's dealings with one peer.
type link struct {
	shard *shard
	peer  *peer

	member, wanted bool
	near           bool // both ends are members, wanted or dropped, and so tell each other their states
	told, heard    state
	tokenSince     time.Duration
	comeback       comeback
	fence          time.Duration // Node.now at which our grants to it have lapsed, if it is dropped

	feed     feed
	listed   bool // in Node.behind
	awaited  bool // a learner without whose acknowledgement nothing commits
	proposed bool // a view with it may be accepted at any time, so it stays awaited for the rest of the epoch
}

// state is what a node says about its copy. The zero value is silence.
type state struct {
	epoch uint32
	token uint64
	flags Flags
	last  cluster.Position // not kept up while entries flow, so it may be too low
}

func (st state) is(f Flags) bool { return st.flags&f == f }

// current reports whether the peer has spoken in our epoch.
func (l *link) current() bool { return l.heard.token != 0 && l.heard.epoch == l.shard.view.Epoch }

// says reports whether the peer has claimed f in our epoch.
func (l *link) says(f Flags) bool { return l.current() && l.heard.is(f) }

func (n *Node) find(id cluster.ShardID) *shard {
	if int(id) < len(n.byID) {
		return n.byID[id]
	}
	return nil
}

// shard finds a shard or adds it.
func (n *Node) shard(id cluster.ShardID) *shard {
	s := n.find(id)
	if s == nil {
		s = &shard{id: id, token: n.token}
		n.byID = append(n.byID, make([]*shard, max(0, int(id)+1-len(n.byID)))...)
		n.byID[id], n.shards = s, append(n.shards, s)
	}
	return s
}

func (s *shard) link(p *peer) *link {
	for _, l := range s.links {
		if l.peer == p {
			return l
		}
	}
	l := &link{shard: s, peer: p}
	s.links, p.links = append(s.links, l), append(p.links, l)
	return l
}

// linkTo returns the link to a node, or nil.
func (s *shard) linkTo(id cluster.ID) *link {
	for _, l := range s.links {
		if l.peer.id == id {
			return l
		}
	}
	return nil
}

// adopt takes a shard's entry from a new map.
func (n *Node) adopt(s *shard, want *cluster.Shard, large bool) {
	wanted := slices.Concat(cluster.Preference(want.Replicas, large), want.Holders()[len(want.Replicas):])
	if want.View.Epoch == s.view.Epoch {
		s.view.RaiseBase(want.View.Base)
	}
	if want.View.Epoch < s.view.Epoch || (want.View.Epoch == s.view.Epoch && slices.Equal(wanted, s.wanted)) {
		return
	}
	if want.View.Epoch > s.view.Epoch || s.view.Epoch == 0 {
		n.enter(s, want.View)
	}
	s.wanted = wanted
	s.involved = want.Involves(n.id)
	near := s.involved || s.view.Dropped.Has(n.id)
	if near {
		for _, id := range slices.Concat(s.wanted, s.view.InSync, s.view.Dropped) {
			if id != n.id {
				s.link(n.peer(id))
			}
		}
	}
	for _, l := range s.links {
		l.member, l.wanted = s.view.Has(l.peer.id), slices.Contains(s.wanted, l.peer.id)
		l.near = near && (l.member || l.wanted || s.view.Dropped.Has(l.peer.id))
	}
	n.touch(s)
}

// enter begins an epoch. From here on nothing is taken from an older primary. For each newly dropped member it sets a fence,
// the time at which the last lease that we gave that member has lapsed.
func (n *Node) enter(s *shard, v cluster.View) {
	for _, id := range v.Dropped {
		switch {
		case s.view.Dropped.Has(id):
		case id == n.id:
			s.fence = n.now + LeaseTerm
		default: // Our former process may have granted a lease just before we started.
			l := s.link(n.peer(id))
			l.fence = max(n.started, l.peer.granted) + LeaseTerm
		}
	}
	if s.lead == nil {
		s.ledSince = n.awake
	}
	s.view, s.member = v, v.Has(n.id)
	s.adoptedAt = n.awake
	s.troubleSince = n.awake
	s.trusted = v.Token(n.id) == s.token
	s.forked = !s.trusted && (s.forked || (s.precious() && s.contradicts(v.Base)))
	s.doubtful = s.doubtful || (v.Epoch > 0 && !s.reachesBase()) // It stays so while it catches up.
	s.lead = nil
	for _, l := range s.links {
		l.awaited = false
		l.proposed = false
		n.hangUp(l)
	}
	if s.trusted && v.Primary == n.id {
		s.lead = &leadership{}
	} else {
		n.abandonWrites(s)
	}
}

// distrust takes a new token, because our copy may no longer be whole. We stop leading, and must catch up to be trusted again.
func (n *Node) distrust(s *shard) {
	s.token++
	s.trusted = false
	s.lead = nil
	for _, l := range s.links {
		l.awaited = false
		n.hangUp(l)
	}
	n.abandonWrites(s)
}

func (n *Node) onState(l *link, st state) {
	if st.token != l.heard.token {
		l.tokenSince = n.awake
		n.noteToken(&l.comeback, st.token)
	}
	// The first state of a stream, or of our epoch, comes before any request in it, so it ends nothing that is current.
	if st.token != l.heard.token || st.epoch != l.heard.epoch {
		n.hangUp(l)
	}
	if st.is(Yields) {
		l.peer.delay.cloggedAt = n.awake
	}
	l.heard = st
	n.touch(l.shard)
}

// review does whatever a shard's situation calls for. It may be called at any time, and does nothing twice.
func (n *Node) review(s *shard) {
	if n.m == nil {
		return
	}
	if s.damaged && s.trusted && slices.ContainsFunc(s.links, func(l *link) bool { return l.member && l.says(Trusted) && n.offers(l) }) {
		n.distrust(s)
	}
	n.confirm(s)
	if s.trusted && !s.applied && !s.inWork {
		n.enqueue(s)
	}
	if s.lead != nil {
		n.reviewLead(s)
	}
	if n.isNextToLead(s) {
		n.env.Prepare(s.id)
	}
	n.tell(s) // before any request, so that the source knows our epoch and token
	n.follow(s)
	n.publishPermit(s)

	if n.outdated(s) {
		s.wishing = false
		n.env.Refresh()
		return
	}
	_, s.wishing = n.wish(s)
	n.wishing = n.wishing || s.wishing
}

// outdated reports whether there is evidence of an epoch that our map lacks.
func (n *Node) outdated(s *shard) bool {
	return s.log.last.Epoch > s.view.Epoch || slices.ContainsFunc(s.links, func(l *link) bool {
		return s.involved && max(l.heard.epoch, l.heard.last.Epoch) > s.view.Epoch && l.near && n.alive(l.peer)
	})
}

// confirm trusts our restarted copy without the controller. We must have caught up, and all other members must have said,
// since we started, that the epoch is current: a later view would have kept one of them. A single other member would not do,
// because a later view could have dropped it and kept us, and an old disk could have made us forget that view.
func (n *Node) confirm(s *shard) {
	if s.trusted || !s.member || len(s.view.InSync) < 3 || !s.pull.streaming || !s.applied || s.done < s.pull.target {
		return
	}
	s.trusted = !slices.ContainsFunc(s.links, func(l *link) bool { return l.member && !l.says(Trusted|Ready) })
}

// ready reports whether no dropped member, nor a member's former process, can still be reading under a grant of ours. On a
// dropped member itself, it reports whether its own grants have lapsed.
func (n *Node) ready(s *shard) bool {
	ready := !s.view.Dropped.Has(n.id) || n.now >= s.fence
	for _, id := range s.view.Dropped {
		if l := s.linkTo(id); l != nil && l.current() {
			l.fence = 0 // it knows that it is out
		} else if l != nil && n.now < l.fence {
			ready = false
		}
	}
	return ready && !slices.ContainsFunc(s.links, func(l *link) bool {
		return n.now < l.peer.formerLease && (l.member || s.view.Dropped.Has(l.peer.id))
	})
}

// tell sends our state to each peer for which it has changed.
func (n *Node) tell(s *shard) {
	if s.trusted {
		s.doubtful = false
	}
	if !s.pull.streaming && (s.lead == nil || !s.lead.serving) {
		s.reported = s.log.last
	}
	flags := flag(Trusted, s.trusted) | flag(Ready, n.ready(s)) | flag(Serving, s.lead != nil && s.lead.serving) |
		flag(Intact, s.intact()) | flag(Unusable, s.broken || s.copying) | flag(Yields, n.yielding(s)) |
		flag(Unprepared, s.lead == nil && !n.env.Prepared(s.id))
	for _, l := range s.links {
		st := state{s.view.Epoch, s.token, flags | flag(Vouches, n.vouches(l)), s.reported}
		if !l.near {
			st = state{}
		}
		if st != l.told {
			l.told = st
			l.send(Message{Kind: KindState, Epoch: st.epoch, N: st.token, Flags: st.flags, Pos: st.last})
		}
	}
}

// vouches reports whether our grants to a peer cover the shard.
func (n *Node) vouches(l *link) bool { return l.shard.trusted && n.sharesLeases(l) }

// sharesLeases reports whether we may give a peer leases, and count the leases that it gives. Twins share none. Nor do joiners until
// the view has opened: a controller may have lost that view, and the shard may have gone on without their knowledge.
// Giving and counting must follow the same rule, or a member could mix the rules of two views. See zones.go.
func (n *Node) sharesLeases(l *link) bool {
	s, prior := l.shard, l.shard.view.PriorMembers()
	return l.member && !s.apart(n.id, l.peer.id) && (s.opened() || (slices.Contains(prior, n.id) && slices.Contains(prior, l.peer.id)))
}

func flag(f Flags, on bool) Flags {
	if on {
		return f
	}
	return 0
}

// replaceLog starts the log afresh, after a committed position.
func (n *Node) replaceLog(s *shard, pos cluster.Position) {
	n.distrust(s)
	s.log, s.commit, s.applied = HistoryAt(pos), pos.Index, false
	s.damaged = false
	s.broken = false
	s.forked = false
	s.copied = false
	s.edition++
}
