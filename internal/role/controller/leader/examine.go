package leader

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
)

// The controllers may have restarted from old or empty disks, and members may then have a newer map or plan than the Raft log. A
// member's heartbeat shows that it is ahead. The leader asks the member that is furthest ahead to show what it has, merges that
// with its own state, and commits the result. It makes no other map version meanwhile.

// examineTimeout is how long one member is asked for what it has before another is.
const examineTimeout = 10 * time.Second

// examination is the asking of one member for what it has. The request rides on the reply to its beat, and it calls back, so
// the leader need not be able to dial it.
type examination struct {
	of      *session // nil while nobody is asked
	since   time.Time
	instead bool // its plan is to take the place of the log's
	found   *Finding
}

// Finding is what a member has beyond the log.
type Finding struct {
	Forked  bool // its plan has another history, and is left out
	instead bool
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
	return s.diverged || !state.Map.Ballot.Follows(s.have.Ballot) || (s.have.Map.Version >= ours.Version && s.have.Map != ours) || (s.have.Plan > state.Plan().Version && !s.forked)
}

// examine reports whether some member is ahead of the log, and has the furthest one asked for what it has.
func (l *Leader) examine(now time.Time) (waiting bool) {
	if e := &l.exam; e.of != nil && (now.Sub(e.since) > examineTimeout || !e.of.fresh(now) || l.sessions[e.of.member.ID] != e.of) {
		l.Examined(now, e.of.member.ID, nil)
	}
	var ahead []*session
	for _, s := range l.sessions {
		if s.fresh(now) && s.ahead(l.state) {
			ahead = append(ahead, s)
		}
	}
	l.askFurthest(now, ahead, false)
	return ahead != nil
}

func (l *Leader) askFurthest(now time.Time, among []*session, instead bool) {
	var best *session
	for _, s := range among {
		if now.After(s.examineAt) && (best == nil || s.have.Plan > best.have.Plan || (s.have.Plan == best.have.Plan && s.have.Map.Version > best.have.Map.Version)) {
			best = s
		}
	}
	if best != nil && l.exam.of == nil {
		l.exam = examination{of: best, since: now, instead: instead}
		l.wake(best)
	}
}

// wanted returns what a member is to show the leader, or nil.
func (l *Leader) wanted(s *session) *controlapi.Wanted {
	if e := l.exam; e.of == s && e.found == nil {
		return &controlapi.Wanted{After: l.state.Plan().Version, Instead: e.instead}
	}
	return nil
}

// weighPlan decides, once in a term, whose history counts if the log's plan and the nodes' have forked. An old log may end in
// versions that reached nobody, while the fleet went on under other controllers and took an operator's commands. So if most nodes
// have forked, their plan replaces the log's. The log's plan stands if half of the nodes that are heard follow it.
func (l *Leader) weighPlan(now time.Time) {
	var (
		nodes, level int
		forked       []*session
		ours         = l.state.Stamp()
	)
	for _, s := range l.sessions {
		if s.member.Role != cluster.Node || !s.fresh(now) {
			continue
		}
		nodes++
		if s.forked {
			forked = append(forked, s)
		} else if bytes.Equal(s.have.PlanHash, ours.PlanHash) {
			level++
		}
	}
	switch {
	case 2*len(forked) > len(l.state.Map.WithRole(cluster.Node)):
		l.askFurthest(now, forked, true)
	case 2*len(forked) > nodes, nodes == 0: // those that are down decide
	case 2*level >= nodes || now.Sub(l.hearing.heardAt) > listenFirst: // one that is behind finds a fork with the first version offered
		l.hearing.upheld = true
	}
}

// ReadFinding checks what a member shows against the state that it is to add to.
func ReadFinding(now time.Time, ours *feed.State, shown controlapi.Show, body []byte) (*Finding, error) {
	u, err := feed.DecodeUpdate(body)
	if err != nil {
		return nil, err
	}
	theirs, err := feed.Empty().WithMaps(u.Maps)
	if err != nil {
		return nil, err
	}
	if theirs.Map == nil || (ours.Map != nil && theirs.Map.Layout != ours.Map.Layout) {
		return nil, fmt.Errorf("%s sent no map of this cluster", shown.ID)
	}
	f := &Finding{stamp: shown.Have, theirs: theirs.Map, instead: shown.Instead}
	if shown.Instead {
		f.plan, err = overtaking(now, u.Plan, ours.Plan().Version)
	} else if _, err = ours.WithPlan(u.Plan); err == nil {
		f.plan = u.Plan
	} else {
		f.Forked = errors.Is(err, plan.ErrFork)
		if f.Forked {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// overtaking adds empty versions to a whole plan, at least one, until it is past a version of another history. Members
// of both histories can then move to it without going back.
func overtaking(now time.Time, whole adopt.Update, version uint64) (adopt.Update, error) {
	p, err := plan.Decode(whole.Whole)
	if err != nil {
		return whole, err
	}
	for version = max(version, p.Version); err == nil && p.Version <= version; {
		d := p.Next(now.UnixMilli())
		d.Reason = "the controllers' log had another history, and follows the members'"
		whole.Deltas = append(whole.Deltas, d.Encode())
		p, err = p.Apply(d)
	}
	return whole, err
}

// Examined takes what a member has shown. f is nil if that was of no use.
func (l *Leader) Examined(now time.Time, id cluster.ID, f *Finding) {
	e, s := &l.exam, l.sessions[id]
	switch {
	case e.found != nil:
	case f == nil:
		if e.of != nil && e.of.member.ID == id {
			e.of.examineAt = now.Add(time.Second)
			e.of = nil
		}
	case s != nil && ((f.instead && !l.hearing.upheld) || (!f.instead && (s == e.of || s.ahead(l.state)))): // perhaps later than it was waited for
		e.of = s
		e.found = f
		s.forked = s.forked || f.Forked
		l.effects.Round = true
	}
}

// adoptFound makes the draft of a finding, if there is one.
func (l *Leader) adoptFound(d *Draft) bool {
	f := l.exam.found
	if f == nil {
		return false
	}
	d.Adopts, d.Replaces, d.next, d.plan = true, f.instead, f.theirs.Clone(), f.plan
	if d.old != nil {
		d.next = cluster.Merge(d.old, f.theirs)
	}
	if d.old == nil || !d.old.SameFleet(d.next) {
		l.hearing.adopted = true
	}
	return true
}

// Adopted reports whether a Draft that Adopts was committed.
func (l *Leader) Adopted(committed bool) {
	e := l.exam
	if committed {
		e.of.examined, l.hearing.upheld = e.found.stamp, l.hearing.upheld || e.found.instead
		l.wakeAll()
	}
	l.exam = examination{}
	l.effects.Round = true
}
