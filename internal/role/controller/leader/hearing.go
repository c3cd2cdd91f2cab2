package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A leader cannot know that its log is not an old one, so it writes nothing until it has heard from every live node, or
// from most of them for waitForRest, or from any for waitForMost. A member looks for a leader several times a second.
const (
	waitForRest = 1200 * time.Millisecond
	waitForMost = 30 * time.Second
)

// hearing is how far a term has got with learning what the fleet has.
type hearing struct {
	settled bool // the map may be written, and members are served
	heard   bool // and it has heard from as many nodes as the plan needs
	upheld  bool // and the log has the plan that they follow
	sure    bool // and no member is known to have claimed a plan beyond the log's, so the plan may be written

	adopted   bool            // a member's map has brought news, which the sessions are yet to be held against
	inherited *cluster.Map    // the last before this term marked anyone down
	ordered   cluster.Keeping // the last retention by which an operator has told this term to delete at once

	first, most time.Time // when one node, and more than half, had been heard
	quorate     time.Time // and enough of every shard's view
	heardAt     time.Time
}

// settle brings the hearing up to date, and reports whether the map may be written now.
func (l *Leader) settle(now time.Time) bool {
	h, state := &l.hearing, l.state
	if l.examine(now) {
		h.sure = false
		return false
	}
	if state.Map == nil {
		return true
	}
	if h.adopted {
		h.adopted = false
		l.readmit()
	}
	was := *h
	if !h.settled {
		h.inherited = state.Map
	}
	h.heard = h.heard || l.heardEnough(now, h.inherited)
	if h.heard && h.heardAt.IsZero() {
		h.heardAt = now
	}
	if h.heard && !h.upheld {
		l.weighPlan(now)
	}
	h.settled = h.settled || h.heard || l.heardEveryShard(now, state.Map)
	h.sure = h.upheld && !l.awaitsLaterPlan(now)
	if h.settled != was.settled || (h.sure && !was.sure) {
		l.wakeAll()
	}
	return h.settled
}

func (l *Leader) heardEnough(now time.Time, m *cluster.Map) bool {
	var (
		nodes, heard, live, heardLive int
		some                          bool
	)
	for id, mb := range m.Members {
		if mb.Role != cluster.Node {
			continue
		}
		// Nodes that are not admitted may wait for an edit of the map.
		some = some || l.sessions[id] != nil || l.knocking(id)
		one := 0
		if l.sessions[id] != nil {
			one = 1
		}
		nodes, heard = nodes+1, heard+one
		if mb.State != cluster.Down {
			live, heardLive = live+1, heardLive+one
		}
	}
	if live == 0 { // the last leader was cut off from them all
		live, heardLive = nodes, heard
	}
	h := &l.hearing
	if some && h.first.IsZero() {
		h.first = now
	}
	if 2*heardLive <= live {
		h.most = time.Time{}
	} else if h.most.IsZero() {
		h.most = now
	}
	return heardLive == live || (!h.most.IsZero() && now.Sub(h.most) >= waitForRest) || (some && now.Sub(h.first) >= waitForMost)
}

// heardEveryShard reports whether, for waitForRest, no shard can have gone on unknown to the nodes that have been heard. That is
// all that the map needs, so a lost zone holds up no failover even if it had most of the nodes.
func (l *Leader) heardEveryShard(now time.Time, m *cluster.Map) bool {
	h := &l.hearing
	heard := func(id cluster.ID) bool { return l.sessions[id] != nil }
	heardArbiter := func(a cluster.Arbiter) bool { return heard(a.ID) }
	mayHaveGoneOn := func(s cluster.Shard) bool {
		v := &s.View
		return v.Epoch == 0 || (!v.Quorate(v.InSync, heard) && !v.Tiebreak.Decides(v.InSync, heard, heardArbiter))
	}
	if slices.ContainsFunc(m.Shards, mayHaveGoneOn) {
		h.quorate = time.Time{}
		return false
	}
	if h.quorate.IsZero() {
		h.quorate = now
	}
	return now.Sub(h.quorate) >= waitForRest
}

// heardQuorums reports whether this term has heard from a quorum of each view.
func (l *Leader) heardQuorums(m *cluster.Map) bool {
	heard := func(id cluster.ID) bool { return l.sessions[id] != nil }
	return !slices.ContainsFunc(m.Shards, func(s cluster.Shard) bool { return s.View.Epoch == 0 || !s.View.Quorate(s.View.InSync, heard) })
}

// mayLackRetention reports whether the nodes that this term has not heard may know of a longer retention than the log. Nothing
// should be deleted by the log's word then. A change is confirmed once it is Spread and Anchored, so it is enough to have heard
// half of the nodes, or a quorum of each view. While every shard can take writes, samples therefore expire.
func (l *Leader) mayLackRetention(m *cluster.Map) bool {
	if l.hearing.inherited == nil { // it founded the cluster
		return false
	}
	var nodes, unheard int
	for id := range l.hearing.inherited.Members {
		if mb := m.Members[id]; mb.Role == cluster.Node && !mb.WrittenOff {
			nodes++
			if l.sessions[id] == nil {
				unheard++
			}
		}
	}
	return 2*unheard > nodes && !l.heardQuorums(m)
}

// orders reports whether k is an operator's word to this term, which is later than any command that the log may lack.
func (h *hearing) orders(k cluster.Keeping) bool {
	return k.Decided == h.ordered.Decided && k.Retention == h.ordered.Retention
}

// awaitsLaterPlan reports whether a member has claimed a plan beyond the log's. Past RebuildAfter, it is not coming back with it.
func (l *Leader) awaitsLaterPlan(now time.Time) bool {
	return now.Sub(l.began) <= l.cfg.RebuildAfter && l.witnessed(now) > l.state.Plan().Version
}

// witnessed returns the newest plan version that a member is on record as having.
func (l *Leader) witnessed(now time.Time) uint64 {
	var newest uint64
	for _, s := range l.sessions {
		if s.fresh(now) {
			newest = max(newest, s.witnessed)
		}
	}
	return newest
}
