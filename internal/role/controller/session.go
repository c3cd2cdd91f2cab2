package controller

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/controller/consensus"
)

const (
	// downAfter is the silence after which a member is marked down.
	downAfter = 4 * controlapi.BeatInterval
	// maxPush is the largest update that rides on a beat's reply. The member fetches a larger one on the bulk lane.
	maxPush       = 256 << 10
	probePatience = 500 * time.Millisecond
)

// session is what this term has heard from one process. The leader's mu guards it.
type session struct {
	member cluster.Member
	boot   uint64
	heard  time.Time
	born   time.Time     // when it was first heard, if no leader had admitted it before
	news   chan struct{} // ends the beat that is being held, or else the next one

	have        feed.Stamp
	clock       int64 // its wall clock, at heard
	applied     uint64
	witnessed   uint64
	diverged    bool
	forked      bool
	unversioned bool // applied is not known, since the process is catching up

	hasFull  bool // a full report has arrived, so differences make sense
	allWarm  bool
	warm     []cluster.ShardID // sorted
	troubles []string

	examined  feed.Stamp // what it had when it was last asked for a newer map or plan
	examineAt time.Time  // not before, after a failure
}

func (s *session) fresh(now time.Time) bool { return s != nil && now.Sub(s.heard) < downAfter }

// listed reports whether the map describes this very process.
func (s *session) listed(m *cluster.Map) bool {
	if m == nil {
		return false
	}
	mb := m.Members[s.member.ID]
	mb.State = s.member.State
	return mb == s.member && m.Live(mb.ID)
}

func (l *leader) noteController(h consensus.Hello) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h.Sought {
		l.othersSought = time.Now()
	}
	l.noteControllerLocked(h.Member, h.Plan)
}

func (l *leader) noteControllerLocked(mb cluster.Member, planVersion uint64) {
	if s := l.sessions[mb.ID]; s == nil || s.member.Role == cluster.Controller {
		// A controller that is behind may be replaying its log, and then it has been further.
		next := &session{member: mb, heard: time.Now(), applied: planVersion}
		if next.unversioned = !l.hearing.settled || planVersion < l.Plan().Version; next.unversioned && s != nil {
			next.applied, next.unversioned = s.applied, s.unversioned
		}
		l.sessions[mb.ID] = next
	}
}

// beat records a heartbeat, and answers it when there is news or it has been held long enough.
func (l *leader) beat(ctx context.Context, b controlapi.Beat, telemetry []byte) (controlapi.BeatReply, []byte, error) {
	if err := l.admit(ctx, b); err != nil {
		return controlapi.BeatReply{}, nil, err
	}
	s, observe, behind := l.record(b)
	if observe && len(telemetry) > 0 {
		l.enqueue(s, observation{b.Member, telemetry})
	}
	if b.Hold > 0 && !behind {
		select {
		case <-s.news:
		case <-time.After(min(b.Hold, controlapi.BeatInterval)):
		case <-ctx.Done():
		case <-l.ctx.Done():
			return controlapi.BeatReply{}, nil, nil
		}
	}
	reply, update := l.answer(s, b)
	if b.Fetching {
		return reply, nil, nil
	}
	if reply.Fetch = update.Size() > maxPush; reply.Fetch {
		return reply, nil, nil
	}
	l.metrics.sentBytes.Add(float64(update.Size()))
	return reply, update.Encode(), nil
}

// admit turns away a process that must not act under its id. An Invalid error is final, and the process exits on it.
func (l *leader) admit(ctx context.Context, b controlapi.Beat) error {
	mb, m := b.Member, l.Map()
	if mb.ID == "" || mb.ID != b.ID || mb.Address == "" || mb.Role != cluster.Node && mb.Role != cluster.Gateway {
		return fault.Invalid("a member needs an id, an address, and the role of a node or a gateway")
	}
	if err := l.checkCluster(b.From); err != nil && b.Joined {
		return fault.Refused("%v", err) // this controller is the stranger, and must not stop a working member
	} else if err != nil {
		return err
	}
	var known cluster.Member
	if m != nil {
		if known = m.Members[mb.ID]; b.Have.Cluster != "" && b.Have.Map.Version <= m.Version && slices.Contains(m.Departed, mb.ID) {
			return fault.Invalid("%s; to use it again, empty its data folder", cluster.Decommissioned(mb.ID))
		}
	}
	l.mu.Lock()
	heard := time.Time{}
	if s := l.sessions[mb.ID]; s != nil {
		known, heard = s.member, s.heard
	}
	l.mu.Unlock()
	switch {
	case known.ID == "":
		return nil
	case known.Role != mb.Role:
		return fault.Invalid("the id %s belongs to a %s", mb.ID, known.Role)
	case known.Address != mb.Address: // two processes cannot listen at one address
		return l.checkGone(ctx, known, heard, b.From)
	}
	return nil
}

func (l *leader) checkCluster(from controlapi.From) error {
	if m, theirs := l.Map(), from.Have.Cluster; m != nil && theirs != "" && theirs != m.Cluster {
		return fault.Invalid("%s has the data of cluster %s, and this is cluster %s", from.ID, theirs, m.Cluster)
	}
	return nil
}

// checkGone makes sure that a member has left its last address before its id is used at another.
func (l *leader) checkGone(ctx context.Context, known cluster.Member, heard time.Time, from controlapi.From) error {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	there, _, err := controlapi.Call[controlapi.Offer](ctx, l.cfg.Pool, known.Address, controlapi.PeekMethod, controlapi.Encode(controlapi.From{}, nil))
	if err == nil && there.ID == known.ID && there.Boot != from.Boot {
		return fault.Invalid("%s is already running at %s, as process %d", known.ID, known.Address, known.PID)
	}
	silence := 2 * controlapi.BeatInterval
	if errors.Is(err, context.DeadlineExceeded) { // perhaps only paused
		if silence = downAfter; heard.IsZero() {
			heard = l.began
		}
	}
	if !heard.IsZero() && time.Since(heard) < silence {
		return fault.Refused("%s may still be running at %s", known.ID, known.Address)
	}
	return nil
}

// record updates the sender's session. It reports whether the telemetry can be used, and whether a plan awaits the sender.
func (l *leader) record(b controlapi.Beat) (s *session, observe, behind bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := l.machine.state()
	if s = l.sessions[b.ID]; s == nil || s.boot != b.Boot {
		s = &session{boot: b.Boot, news: make(chan struct{}, 1)}
		if l.sessions[b.ID] = s; !b.Joined {
			s.born = time.Now()
		}
	}
	// A fork is a property of one plan, so a member that has moved on is judged afresh.
	s.forked = s.forked && bytes.Equal(s.have.PlanHash, b.Have.PlanHash) || b.Forked && b.Have.Plan < state.Plan().Version
	if ours := state.Stamp(); b.Have.Plan == ours.Plan {
		s.forked = !bytes.Equal(b.Have.PlanHash, ours.PlanHash)
	}
	s.member, s.heard, s.have, s.clock = b.Member, time.Now(), b.Have, b.Clock
	s.applied, s.witnessed, s.diverged, s.unversioned = b.Applied, b.Witnessed, b.Diverged, b.CatchingUp
	l.term.Heard(b.ID, b.Have.Reign)
	if r := b.Report; r != nil {
		s.hasFull = s.hasFull || r.Full
		observe, s.allWarm, s.troubles = s.hasFull, r.AllWarm, r.Troubles
		if r.Warm != nil {
			s.warm = slices.Sorted(slices.Values(*r.Warm))
		}
		l.noteLoadsLocked(state.Map, r.Loads)
	}
	if !l.hearing.settled || !s.listed(state.Map) || s.ahead(state) {
		pulse.Wake(l.nudge)
	}
	l.noteHaltedLocked()
	return s, observe, !b.Fetching && !s.forked && l.servesLocked(s, state) && b.Have.Plan < l.offeredLocked(s, state)
}

func (l *leader) noteLoadsLocked(m *cluster.Map, loads map[cluster.ShardID]int64) {
	if m == nil {
		return
	}
	if l.loads == nil {
		l.loads = make([]int64, len(m.Shards))
	}
	for id, series := range loads {
		if int(id) < len(l.loads) {
			l.loads[id] = max(series, 0)
		}
	}
}

func (l *leader) servesLocked(s *session, state *feed.State) bool {
	return l.hearing.settled && s.listed(state.Map) && !s.ahead(state)
}

func (l *leader) answer(s *session, b controlapi.Beat) (controlapi.BeatReply, feed.Update) {
	l.mu.Lock()
	state := l.machine.state()
	reply := controlapi.BeatReply{Leads: true, WantFull: b.Report != nil && !s.hasFull, Forked: s.forked, Admitted: l.servesLocked(s, state)}
	if reply.Admitted && l.hearing.sure {
		reply.Newest = new(state.Plan().Version)
	}
	l.mu.Unlock()
	if !reply.Admitted || b.Fetching {
		return reply, feed.Update{}
	}
	return reply, l.updateFor(state, b.From)
}

// updateFor returns what a member lacks of a state. It may encode a whole plan, so mu must not be held.
func (l *leader) updateFor(state *feed.State, from controlapi.From) feed.Update {
	l.mu.Lock()
	s, version := l.sessions[from.ID], state.Plan().Version
	withheld, forked := s != nil && l.offeredLocked(s, state) < version, s != nil && s.forked
	l.mu.Unlock()
	rejoins := forked && !withheld && from.Have.Plan < version
	if forked || withheld {
		from.Have.Plan = version
	}
	u := state.Since(from.Have)
	if rejoins {
		u.Plan = state.Whole().Plan
	}
	return u
}
