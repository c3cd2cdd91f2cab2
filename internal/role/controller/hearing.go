package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/pulse"
)

// A leader cannot know that its log is not an old one, so it writes nothing until it has heard from every live node, or
// from most of them for waitForRest, or from any for waitForMost. A member looks for a leader several times a second.
const (
	waitForRest     = 1200 * time.Millisecond
	waitForMost     = 30 * time.Second
	examinePatience = 10 * time.Second
)

// hearing is how far a term has got with learning what the fleet has.
type hearing struct {
	settled bool // the map may be written, and members are served
	sure    bool // and no member is known to have claimed a plan beyond the log's, so the plan may be written

	first, most time.Time // when one node, and more than half, had been heard
	examining   bool      // a member is being asked for what it has
	found       *finding
}

// finding is what a member had beyond the log.
type finding struct {
	session *session
	stamp   feed.Stamp
	theirs  *cluster.Map
	plan    adopt.Update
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

// settleLocked brings the hearing up to date, and reports whether the map may be written now.
func (l *leader) settleLocked(now time.Time) bool {
	h, state := &l.hearing, l.machine.state()
	if l.examineLocked(now, state) {
		h.sure = false
		return false
	}
	if state.Map == nil {
		return true
	}
	was := *h
	h.settled = h.settled || l.heardEnoughLocked(now, state.Map)
	// Past RebuildAfter, the member that claimed a lost version is not coming back with it.
	h.sure = h.settled && (l.witnessedLocked(now) <= state.Plan().Version || now.Sub(l.began) > l.cfg.RebuildAfter)
	if h.settled != was.settled || h.sure && !was.sure {
		l.wakeLocked(everyone)
	}
	return h.settled
}

func (l *leader) heardEnoughLocked(now time.Time, m *cluster.Map) bool {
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

// witnessedLocked returns the newest plan version that a member is on record as having.
func (l *leader) witnessedLocked(now time.Time) uint64 {
	var newest uint64
	for _, s := range l.sessions {
		if s.fresh(now) {
			newest = max(newest, s.witnessed)
		}
	}
	return newest
}

// owedLocked returns the plan version without which some member cannot go on: one that it used and no disk has any more,
// or one beyond a forked member's own.
func (l *leader) owedLocked(now time.Time) uint64 {
	owed := l.witnessedLocked(now)
	for _, s := range l.sessions {
		if s.forked && s.fresh(now) {
			owed = max(owed, s.have.Plan+1)
		}
	}
	return owed
}

// examineLocked reports whether some member is ahead of the log, and has the furthest one asked for what it has.
func (l *leader) examineLocked(now time.Time, state *feed.State) (waiting bool) {
	var best *session
	for _, s := range l.sessions {
		if !s.fresh(now) || !s.ahead(state) {
			continue
		}
		waiting = true
		if now.After(s.examineAt) && (best == nil || s.have.Plan > best.have.Plan || s.have.Map.Version > best.have.Map.Version) {
			best = s
		}
	}
	if best != nil && !l.hearing.examining {
		l.hearing.examining = true
		mb := best.member
		l.tasks.Go(func() { l.examine(best, mb, state) })
	}
	return waiting
}

func (l *leader) examine(s *session, mb cluster.Member, ours *feed.State) {
	f, err := l.fetchFrom(mb, ours)
	l.mu.Lock()
	defer l.mu.Unlock()
	if errors.Is(err, plan.ErrFork) {
		l.cfg.Logger.Error("a member's plan has another history, and is not adopted", "id", mb.ID, "err", err)
		s.forked, f.plan, err = true, adopt.Update{}, nil
	}
	if err != nil {
		l.cfg.Logger.Warn("waiting for a member that has a newer map or plan than the log", "id", mb.ID, "err", err)
		s.examineAt, l.hearing.examining = time.Now().Add(time.Second), false
		return
	}
	f.session, l.hearing.found = s, &f
	pulse.Wake(l.nudge)
}

func (l *leader) fetchFrom(mb cluster.Member, ours *feed.State) (finding, error) {
	ctx, cancel := context.WithTimeout(l.ctx, examinePatience)
	defer cancel()
	have := ours.Stamp()
	have.Map = cluster.MapStamp{} // ask for all of it, since it may not descend from ours
	msg := controlapi.Encode(controlapi.From{ID: l.cfg.ID, Have: have}, nil)
	offer, body, err := controlapi.Call[controlapi.Offer](ctx, l.cfg.Pool, mb.Address, controlapi.SyncMethod, msg)
	if err != nil {
		return finding{}, err
	}
	u, err := feed.DecodeUpdate(body)
	if err != nil {
		return finding{}, err
	}
	theirs, err := feed.Empty().WithMaps(u.Maps)
	if err != nil {
		return finding{}, err
	}
	if theirs.Map == nil || ours.Map != nil && theirs.Map.Layout != ours.Map.Layout {
		return finding{}, fmt.Errorf("%s sent no map of this cluster", mb.Address)
	}
	_, err = ours.WithPlan(u.Plan)
	return finding{stamp: offer.Have, theirs: theirs.Map, plan: u.Plan}, err
}

// adoptFound commits what examine found.
func (l *leader) adoptFound() {
	l.mu.Lock()
	f := l.hearing.found
	l.mu.Unlock()
	if f == nil {
		return
	}
	old, next := l.Map(), f.theirs.Clone()
	if old != nil {
		next = cluster.Merge(old, f.theirs)
	}
	next.Tag++ // a new version even if nothing else differs, so that it follows both
	err := l.publish(old, next, f.plan)
	l.cfg.Logger.Warn("the log was older than the fleet; adopting its map and plan", "map", f.stamp.Map.Version, "plan", f.stamp.Plan, "err", err)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hearing.found, l.hearing.examining = nil, false
	if err == nil {
		f.session.examined = f.stamp
		l.metrics.adoptions.Inc()
		l.wakeLocked(everyone)
	}
}

// noteLocked says what the leader is waiting for, if anything.
func (l *leader) noteLocked(m *cluster.Map) string {
	switch {
	case l.hearing.examining:
		return "the controller is adopting a newer map or plan from a member"
	case m == nil:
		return fmt.Sprintf("the cluster starts once %d nodes have joined, and %d have", l.cfg.ExpectNodes, l.newcomersLocked(time.Now()))
	case !l.hearing.settled:
		return "the controller is waiting to hear from the nodes"
	case !l.hearing.sure:
		return "the controller is waiting for a member that has a newer map or plan than its own"
	}
	return ""
}
