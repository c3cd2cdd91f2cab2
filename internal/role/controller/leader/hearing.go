package leader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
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
	sure    bool // and no member is known to have claimed a plan beyond the log's, so the plan may be written

	inherited *cluster.Map // the last before this term marked anyone down

	first, most time.Time // when one node, and more than half, had been heard
	quorate     time.Time // and enough of every shard's view
	examining   bool      // a member is being asked for what it has
	examined    *session  // which one
	found       *Finding
}

// Finding is what a member has beyond the log.
type Finding struct {
	Forked bool // its plan has another history, and is left out
	stamp  feed.Stamp
	theirs *cluster.Map
	plan   adopt.Update
}

// ahead reports whether the member may have a map or a plan that the log lacks.
func (s *session) ahead(state *feed.State) bool {
	ours := state.Map.Stamp()
	switch {
	case s.have.Cluster == "" || s.examined.Equal(s.have):
		return false
	case state.Map == nil:
		return s.member.Role == cluster.Node // a stray gateway does not get to name the cluster
	case s.have.Cluster != state.Map.Cluster:
		return false
	}
	return s.diverged || !state.Map.Reign.Follows(s.have.Reign) || s.have.Map.Version >= ours.Version && s.have.Map != ours || s.have.Plan > state.Plan().Version && !s.forked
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
	was := *h
	if !h.settled {
		h.inherited = state.Map
	}
	h.heard = h.heard || l.heardEnough(now, h.inherited)
	h.settled = h.settled || h.heard || l.heardEveryShard(now, state.Map)
	// Past RebuildAfter, the member that claimed a lost version is not coming back with it.
	h.sure = h.heard && (l.witnessed(now) <= state.Plan().Version || now.Sub(l.began) > l.cfg.RebuildAfter)
	if h.settled != was.settled || h.sure && !was.sure {
		l.wakeAll()
	}
	return h.settled
}

func (l *Leader) heardEnough(now time.Time, m *cluster.Map) bool {
	var nodes, heard, live, heardLive int
	for id, mb := range m.Members {
		if mb.Role != cluster.Node {
			continue
		}
		one := 0
		if l.sessions[id] != nil {
			one = 1
		}
		if nodes, heard = nodes+1, heard+one; mb.State != cluster.Down {
			live, heardLive = live+1, heardLive+one
		}
	}
	if live == 0 { // the last leader was cut off from them all
		live, heardLive = nodes, heard
	}
	h := &l.hearing
	if heard > 0 && h.first.IsZero() {
		h.first = now
	}
	if 2*heardLive <= live {
		h.most = time.Time{}
	} else if h.most.IsZero() {
		h.most = now
	}
	return heardLive == live || !h.most.IsZero() && now.Sub(h.most) >= waitForRest || heard > 0 && now.Sub(h.first) >= waitForMost
}

// heardEveryShard reports whether, for waitForRest, no shard can have gone on unknown to the nodes that have been heard. That is
// all that the map needs, so a lost zone holds up no failover even if it had most of the nodes.
func (l *Leader) heardEveryShard(now time.Time, m *cluster.Map) bool {
	h, heard := &l.hearing, func(id cluster.ID) bool { return l.sessions[id] != nil }
	if slices.ContainsFunc(m.Shards, func(s cluster.Shard) bool { return s.View.Epoch == 0 || !s.View.Quorate(s.View.InSync, heard) }) {
		h.quorate = time.Time{}
		return false
	}
	if h.quorate.IsZero() {
		h.quorate = now
	}
	return now.Sub(h.quorate) >= waitForRest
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

// examine reports whether some member is ahead of the log, and has the furthest one asked for what it has.
func (l *Leader) examine(now time.Time) (waiting bool) {
	var best *session
	for _, s := range l.sessions {
		if !s.fresh(now) || !s.ahead(l.state) {
			continue
		}
		waiting = true
		if now.After(s.examineAt) && (best == nil || s.have.Plan > best.have.Plan || s.have.Map.Version > best.have.Map.Version) {
			best = s
		}
	}
	if best != nil && !l.hearing.examining {
		l.hearing.examining, l.hearing.examined, l.effects.Examine = true, best, new(best.member)
	}
	return waiting
}

// ReadFinding checks a member's reply against the state that it was asked to add to.
func ReadFinding(ours *feed.State, offer controlapi.Offer, body []byte) (*Finding, error) {
	u, err := feed.DecodeUpdate(body)
	if err != nil {
		return nil, err
	}
	theirs, err := feed.Empty().WithMaps(u.Maps)
	if err != nil {
		return nil, err
	}
	if theirs.Map == nil || ours.Map != nil && theirs.Map.Layout != ours.Map.Layout {
		return nil, fmt.Errorf("%s sent no map of this cluster", offer.ID)
	}
	f := &Finding{stamp: offer.Have, theirs: theirs.Map}
	if _, err = ours.WithPlan(u.Plan); err == nil {
		f.plan = u.Plan
	} else if f.Forked = errors.Is(err, plan.ErrFork); !f.Forked {
		return nil, err
	}
	return f, nil
}

// Examined ends what Effects.Examine began. f is nil if that failed.
func (l *Leader) Examined(now time.Time, f *Finding) {
	h := &l.hearing
	if f == nil {
		h.examined.examineAt, h.examining = now.Add(time.Second), false
		return
	}
	h.found, h.examined.forked, l.effects.Round = f, h.examined.forked || f.Forked, true
}

// adoptFound makes the draft of a finding, if there is one.
func (l *Leader) adoptFound(d *Draft) bool {
	f := l.hearing.found
	if f == nil {
		return false
	}
	if d.Adopts, d.next, d.plan = true, f.theirs.Clone(), f.plan; d.old != nil {
		d.next = cluster.Merge(d.old, f.theirs)
	}
	return true
}

// Adopted reports whether a Draft that Adopts was committed.
func (l *Leader) Adopted(committed bool) {
	h := &l.hearing
	if committed {
		h.examined.examined = h.found.stamp
		l.wakeAll()
	}
	h.found, h.examining, l.effects.Round = nil, false, true
}
