package replica

import (
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// This file decides which view a node proposes next: the primary drops and adds members (upkeep), and a backup replaces a failed
// primary (takeOver). Begin with wish, which picks the change, and propose, which builds the view.
//
// A view has opened once its primary has logged the epoch's first entry, and has committed once every member has that entry.
// Until then a dropped member is unfenced: it may not know that it is out, and may still answer reads under its leases. So only a
// few members may be unfenced at once. In a view of five, a read needs leases from two peers. If two members are dropped, each needs
// a lease from a member that stays, and the new view waits until that lease has lapsed. Three could renew each other's leases for ever.

// HasProposals reports whether Proposals may return any.
func (n *Node) HasProposals() bool { return n.wishing }

// Proposals returns the views that this node wants now. A proposal is safe however late it reaches the controller. It
// is made again until the map changes, so the caller need not remember those that failed.
func (n *Node) Proposals() []cluster.Proposal {
	n.now = n.env.Now()
	n.wishing = false
	var out []cluster.Proposal
	for _, s := range n.shards {
		if !s.wishing {
			continue
		}
		c, ok := n.wish(s)
		s.wishing = ok
		if ok {
			n.wishing = true
			if c.fault {
				n.failovers++
			}
			p := cluster.Proposal{Shard: s.id, View: n.propose(s, c)}
			if !s.trusted {
				p.Resumes = new(s.log.last)
			}
			out = append(out, p)
		}
	}
	return out
}

// change is how the next view differs from this one. Every change also names the token of each member that is whole.
type change struct {
	primary cluster.ID
	drop    cluster.IDs
	fault   bool // it answers a failure, and not a change of the map
}

// wish returns the change that this node should propose, if any.
func (n *Node) wish(s *shard) (change, bool) {
	switch {
	case s.broken || s.copying:
		return change{}, false
	case s.view.Epoch == 0:
		return change{primary: n.id}, n.mayFound(s)
	case s.lead != nil:
		return n.upkeep(s)
	case s.trusted:
		return n.takeOver(s)
	}
	return change{primary: n.id, fault: true}, s.member && n.mayRecover(s)
}

// propose builds the view for a change. The controller may accept it at any later time, so from now on commits wait for its joiners.
func (n *Node) propose(s *shard, c change) cluster.View {
	v := cluster.View{Epoch: s.view.Epoch + 1, Primary: c.primary, Base: s.view.Base, Resumed: s.resumed()}
	if committed := s.log.At(s.commit); committed.Compare(v.Base) > 0 {
		v.Base = committed
	}
	if s.view.GivesUp() { // Ours is the best log. With a lower base, two shorter logs would pass for intact.
		v.Base = s.log.last
	}
	v.Fresh = (s.view.Epoch == 0 || s.view.Fresh) && v.Base == cluster.Position{}
	v.LastFresh = s.view.LastFresh
	if s.view.Fresh {
		v.LastFresh = s.view.Epoch
	}
	v.InSync = []cluster.ID{n.id}
	v.Tokens = []uint64{s.token}
	for _, l := range s.links {
		founds := s.view.Epoch == 0 && l.wanted && n.offers(l)
		if c.drop.Has(l.peer.id) || (!l.member && !founds && !l.joins()) {
			continue
		}
		token := s.view.Token(l.peer.id)
		if founds || l.verified() {
			token = l.heard.token
		}
		l.proposed = l.proposed || l.joins()
		v.InSync = append(v.InSync, l.peer.id)
		v.Tokens = append(v.Tokens, token)
	}
	v.Dropped, v.Slack = append(n.unfenced(s), c.drop...), max(0, s.slack()-len(c.drop))
	switch same := len(v.InSync) == len(s.view.InSync)-len(c.drop); {
	case same && s.committed() && len(c.drop) > 1:
		v.Cut = s.slack()
	case same && !s.committed() && len(c.drop) == 0:
		v.Cut = s.view.Cut
	}
	prior := s.view.PriorMembers()
	if s.opened() {
		prior = s.view.InSync
	}
	if len(prior) != len(v.InSync) || slices.ContainsFunc(prior, func(id cluster.ID) bool { return !v.Has(id) }) {
		v.Prior = prior
	}
	n.nameTwins(s, &v)
	v.Zones = n.droppableZones(s, &v, c.drop)
	n.publishPermit(s)
	return v
}

// caughtUp reports whether a follower of ours has all that has committed, and the log that the epoch began with.
func (l *link) caughtUp() bool {
	lead := l.shard.lead
	return lead != nil && lead.serving && l.current() && l.feed.has(max(l.shard.commit, lead.floor))
}

// joins reports whether the next view adds the peer: it has caught up, and commits already wait for it.
func (l *link) joins() bool { return l.awaited && l.caughtUp() }

// verified reports whether the peer is known to hold all that has committed, so that a view may name its present token.
func (l *link) verified() bool {
	return (l.member && (l.says(Trusted) || l.caughtUp())) || l.joins()
}

// whole reports whether a peer is alive and counts as a copy. A joiner does not yet: it may be gone when the view is made.
func (n *Node) whole(l *link) bool {
	return l.member && !n.unresponsive(l) && (l.heard.is(Trusted) || l.verified())
}

// unresponsive reports whether a peer is dead, or has long failed to learn of the view.
func (n *Node) unresponsive(l *link) bool {
	return !n.alive(l.peer) || (!l.current() && n.awake-max(l.shard.adoptedAt, l.tokenSince) >= stuckAfter)
}

// excused reports whether a peer should be left out: it says that it is unfit while we are fit, its link or disk cannot keep up,
// or it has asked to go because it loses packets.
func (n *Node) excused(l *link) bool {
	return (l.peer.unfit && !n.unfit()) || n.hampers(l) || n.yielded(l)
}

// hampers reports whether a peer's link or disk is far worse than another member's.
func (n *Node) hampers(l *link) bool { return n.clogged(l) || n.sluggish(l) }

// writtenOff reports whether the operator has given up a node that no one hears from. If two members are gone for good, only the operator
// can say that they are not granting each other leases. The node may have died just before, so its last grants must lapse first.
func (n *Node) writtenOff(l *link) bool {
	since, off := n.givenUp[l.peer.id]
	return off && n.now-since >= LeaseTerm && !n.alive(l.peer)
}

// noteWriteOffs records when a map first showed each node as written off.
func (n *Node) noteWriteOffs() {
	maps.DeleteFunc(n.givenUp, func(id cluster.ID, _ time.Duration) bool { return !n.m.Members[id].WrittenOff })
	for id, mb := range n.m.Members {
		if _, known := n.givenUp[id]; mb.WrittenOff && !known {
			n.givenUp[id] = n.now
		}
	}
}

// unheard reports whether the controller does not hear a node, which then cannot propose views.
func (n *Node) unheard(id cluster.ID) bool { return n.m.Members[id].State == cluster.Down }

// committed reports whether we know that something has committed in the present epoch.
func (s *shard) committed() bool { return s.view.Epoch > 0 && s.log.At(s.commit).Epoch == s.view.Epoch }

// slack returns how many members the next view may drop, even if all that were dropped before are still unfenced. Each drop uses up
// slack, and a commit restores it.
func (s *shard) slack() int {
	if s.committed() {
		return cluster.Minority(len(s.view.InSync))
	}
	return s.view.Slack
}

// unfenced returns the dropped members that may still hold or grant leases. The next view must name them again.
func (n *Node) unfenced(s *shard) (ids cluster.IDs) {
	for _, id := range s.view.Dropped {
		if l := s.linkTo(id); !s.committed() && !l.joins() && !l.says(Ready) && !n.writtenOff(l) {
			ids = append(ids, id)
		}
	}
	return ids
}

// copiesWithout counts the whole copies that a view would have without some members.
func (n *Node) copiesWithout(s *shard, ids cluster.IDs) int {
	count := 0
	if !ids.Has(n.id) {
		count++
	}
	for _, l := range s.links {
		if !ids.Has(l.peer.id) && n.whole(l) {
			count++
		}
	}
	return count
}

// spared reports whether enough whole copies would be left without some members.
func (n *Node) spared(s *shard, ids ...cluster.ID) bool {
	return n.copiesWithout(s, ids) >= min(2, max(n.m.Copies, len(s.wanted)))
}

// opened reports whether we have seen an entry of the present epoch.
func (s *shard) opened() bool { return s.view.Epoch > 0 && s.log.last.Epoch == s.view.Epoch }

// mayDrop reports whether the next view can do without some members. Enough copies must stay, and the unfenced members must be
// unable to renew their leases among themselves.
func (n *Node) mayDrop(s *shard, ids cluster.IDs) bool {
	all := append(n.unfenced(s), ids...)
	// The ids take the places of dropped members that have since been fenced. See View.Cut.
	inPlace := len(all) <= s.view.Cut && len(ids) <= cluster.Minority(len(s.view.InSync))
	oneZone := s.view.OnlyTwins(all) || s.view.InOneZone(ids)
	return n.spared(s, ids...) && (len(ids) <= s.slack() || inPlace || len(all) == 1 || oneZone)
}

// othersAware reports whether all members except ids have the present view. No member is dropped before that, so that a controller
// with an old log is sure to learn of the view from those who stay.
func (n *Node) othersAware(s *shard, ids cluster.IDs) bool {
	return s.opened() || !slices.ContainsFunc(s.links, func(l *link) bool { return l.member && !ids.Has(l.peer.id) && !l.current() && !n.writtenOff(l) })
}

// mayGrow reports whether a view that we lead may take joiners. It may not while we alone know of the view and two peers are in an older epoch.
// We could forget the view in a restart, and those two could confirm us in their epoch, which would then commit without the joiners.
func (n *Node) mayGrow(s *shard) bool {
	if n.commitsFirst(s) {
		return false
	}
	if s.opened() {
		return true
	}
	unaware := 0
	for _, l := range s.links {
		if l.member && l.current() {
			return true
		}
		if (l.member || s.view.Dropped.Has(l.peer.id)) && !l.current() && !n.writtenOff(l) {
			unaware++
		}
	}
	return unaware < 2
}

// burdens returns the members to drop, as many as may go at once: those that are failing, and those that the map no longer wants.
// Members that lack an unopened view come first, since othersAware fails while they stay. Dead members come next.
func (n *Node) burdens(s *shard) (ids cluster.IDs) {
	for _, first := range [...]func(*link) bool{
		func(l *link) bool { return !s.opened() && !l.current() && !n.writtenOff(l) },
		func(l *link) bool { return !n.alive(l.peer) },
		func(*link) bool { return true },
	} {
		for _, l := range s.links {
			if !l.member || ids.Has(l.peer.id) || !first(l) || (l.wanted && !n.failing(s, l)) || n.yields(l) {
				continue
			}
			if more := append(slices.Clip(ids), l.peer.id); (n.failing(s, l) || n.copiesWithout(s, more) >= len(s.wanted)) && n.mayDrop(s, more) {
				ids = more
			}
		}
	}
	if len(ids) == 0 || !n.othersAware(s, ids) {
		return nil
	}
	return ids
}

// myTurn reports whether we have waited rankDelay for each rival that is preferred to us, so that nodes seldom propose at once.
func (n *Node) myTurn(s *shard, since time.Duration, rival func(*link) bool) bool {
	var wait time.Duration
	for _, l := range s.links {
		if rival(l) && s.prefers(l.peer.id, n.id) {
			wait += rankDelay
		}
	}
	return n.awake-since >= wait
}

// prefers orders nodes as primaries: the wanted ones as the map lists them, and then the rest.
func (s *shard) prefers(a, b cluster.ID) bool {
	i, j := uint(slices.Index(s.wanted, a)), uint(slices.Index(s.wanted, b))
	return i < j || (i == j && a < b)
}

// mayFound reports whether we should propose a shard's first view, with the wanted nodes that answer.
func (n *Node) mayFound(s *shard) bool {
	present := 1
	for _, l := range s.links {
		if l.wanted && n.offers(l) {
			present++
		} else if l.wanted && !n.unresponsive(l) && !l.current() {
			s.troubleSince = n.awake
			return false
		}
	}
	return s.involved && present >= min(2, len(s.wanted)) && n.myTurn(s, s.troubleSince, func(l *link) bool { return l.wanted && n.offers(l) })
}

// upkeep is the primary's wish: to drop members that hold writes up, name copies that have caught up, or hand over to the preferred primary.
func (n *Node) upkeep(s *shard) (change, bool) {
	c, due := change{primary: n.id, drop: n.burdens(s)}, (len(s.view.Dropped) > 0 || s.baseless()) && s.lead.opening != 0 && s.commit >= s.lead.opening
	for _, l := range s.links {
		renamed := l.verified() && l.deposed()
		abandoned := l.proposed && (!n.alive(l.peer) || n.excused(l) || !l.feed.heard) // Commits wait for a proposed joiner until the epoch ends.
		due = due || renamed || abandoned
		c.fault = c.fault || ((abandoned || c.drop.Has(l.peer.id)) && n.failing(s, l))
	}
	if due || len(c.drop) > 0 || s.redone() {
		return c, true
	}
	return n.handOver(s)
}

// failing reports whether a peer holds writes up.
func (n *Node) failing(s *shard, l *link) bool {
	restarted := l.current() && !l.verified() && n.awake-max(s.adoptedAt, l.tokenSince) >= catchUpGrace
	return n.unresponsive(l) || n.excused(l) || ((restarted || n.overdue(l) || n.looping(l.peer)) && !n.anyQuiet(s, l))
}

// anyQuiet reports whether another member has missed its heartbeats without being dead yet. To drop a live member then might
// leave us the only copy, and after a restart one copy cannot prove itself.
func (n *Node) anyQuiet(s *shard, but *link) bool {
	return slices.ContainsFunc(s.links, func(l *link) bool {
		return l != but && l.member && n.alive(l.peer) && n.awake-l.peer.heardAt > 2*beatEvery
	})
}

// handOver passes a quiet shard to the preferred primary or, if we are not wanted at all, to the best that is ready.
func (n *Node) handOver(s *shard) (change, bool) {
	if s.lead.opening == 0 || s.commit < s.lead.opening {
		return change{}, false
	}
	wanted := slices.Contains(s.wanted, n.id)
	for i, id := range s.wanted {
		l := s.linkTo(id)
		if l != nil && n.couldLead(l) && (!wanted || n.wouldLeadWell(l)) {
			// Only the first prepares, and it soon has.
			return change{primary: id}, i > 0 || !l.says(Unprepared)
		}
		if wanted {
			break
		}
	}
	return change{}, false
}

func (n *Node) couldLead(l *link) bool {
	isSound := n.offers(l) && !n.hampers(l) && n.settled(l.peer) && !n.unheard(l.peer.id)
	return l.member && l.says(Trusted) && isSound
}

// wouldLeadWell reports whether a peer is worth taking a shard from a primary that may keep it.
func (n *Node) wouldLeadWell(l *link) bool {
	return l.reachesAll() && n.proven(l.peer) && n.rested(l.peer) && !l.peer.behind
}

// takeOver is a trusted backup's wish: to replace a primary that is dead, has restarted, is stopping, or cannot reach
// the controller.
func (n *Node) takeOver(s *shard) (change, bool) {
	c, p := change{primary: n.id, fault: true}, s.linkTo(s.view.Primary)
	failed := p == nil || n.unresponsive(p) || p.deposed() // Without a link, the primary was this node before its restart.
	failed = failed || (n.unheard(s.view.Primary) && !n.unheard(n.id) && !n.unfit())
	if !failed && !n.excused(p) {
		s.troubleSince = n.awake
		return c, false
	}
	if p != nil && n.yields(p) {
		return c, false
	}
	// A primary that is stopping still takes writes, which would wait for us to prepare.
	if !failed && p.peer.presence.leaving && !n.env.Prepared(s.id) && n.awake-s.troubleSince < prepareFor {
		return c, false
	}
	if ids := (cluster.IDs{s.view.Primary}); p != nil && (!n.whole(p) || n.excused(p)) && n.mayDrop(s, ids) && n.othersAware(s, ids) {
		c.drop = ids
	}
	// A node that reaches no one is more likely the one at fault, and could not commit anyway.
	company := slices.ContainsFunc(s.links, func(l *link) bool { return (l.member || l.wanted) && n.alive(l.peer) })
	rival := func(l *link) bool { return l != p && l.member && l.says(Trusted) && n.offers(l) }
	// A primary that has restarted goes last. If it led on, no one could drop it for being slow to catch up.
	if p == nil && slices.ContainsFunc(s.links, rival) && n.awake-s.troubleSince < time.Duration(len(s.view.InSync)-1)*rankDelay {
		return c, false
	}
	// An excused primary that cannot be dropped yet is still replaced if a copy waits to catch up, since only the primary feeds that copy.
	starved := slices.ContainsFunc(s.links, func(l *link) bool { return l != p && (l.member || l.wanted) && n.offers(l) && !n.whole(l) })
	return c, company && (failed || len(c.drop) > 0 || starved) && n.myTurn(s, s.troubleSince, rival)
}
