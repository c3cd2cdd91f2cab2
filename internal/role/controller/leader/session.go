package leader

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/fault"
)

// session is what this term has heard from one process.
type session struct {
	member cluster.Member
	boot   uint64
	first  time.Time // when it was first heard in this term
	heard  time.Time
	born   time.Time // when it was first heard, if no leader had admitted it before
	news   bool      // it has been woken since its last answer

	have        feed.Stamp
	fences      []uint32
	expiring    bool
	sendersLag  time.Duration
	clock       int64 // its wall clock, at heard
	applied     uint64
	witnessed   uint64
	diverged    bool
	forked      bool
	unversioned bool // applied is not known, since the process is catching up

	reports, telemetry sequence

	effort    *cluster.Effort
	capacity  *cluster.Capacity
	parts     []policy.Part
	moves     []controlapi.MetricMove
	allWarm   bool
	warm      []cluster.ShardID // sorted
	takenOver map[cluster.ShardID]uint64
	troubles  []string
	notices   []string
	waits     []string
	stranded  map[cluster.ShardID]uint32
	spares    []cluster.ShardID
	reported  bool  // its spares
	starting  bool  // it is opening its shards
	caughtUp  int64 // the most that it has reported
	advanced  bool  // that has risen since it was last looked at

	examined  feed.Stamp // what it had when it was last asked for a newer map or plan
	examineAt time.Time  // not before, after a failure
}

func (s *session) fresh(now time.Time) bool { return s != nil && now.Sub(s.heard) < DownAfter }

// listed reports whether the map describes this very process.
func (s *session) listed(m *cluster.Map) bool {
	if m == nil {
		return false
	}
	mb := m.Members[s.member.ID]
	mb.State = s.member.State
	return mb == s.member && m.Live(mb.ID)
}

// Colleague is a controller's word on itself.
type Colleague struct {
	Member   cluster.Member
	Plan     uint64
	Sought   bool // a node has lately looked for the leader there
	Troubles []string
}

// Controller notes that a member of the group is there.
func (l *Leader) Controller(now time.Time, c Colleague) {
	if c.Sought {
		l.othersSought = now
	}
	if s := l.sessions[c.Member.ID]; s == nil || s.member.Role == cluster.Controller {
		// A controller that is behind may be replaying its log, and then it has been further.
		next := &session{member: c.Member, heard: now, applied: c.Plan, troubles: c.Troubles}
		next.unversioned = !l.hearing.settled || c.Plan < l.state.Plan().Version
		if next.unversioned && s != nil {
			next.applied = s.applied
			next.unversioned = s.unversioned
		}
		l.sessions[c.Member.ID] = next
	}
}

// Admit turns away a process that must not act under its id. An Invalid error is final, and the process exits on it.
// If it displaces the last with its id, or may have forgotten a view, Admit returns that member, for the caller to call there and ask CheckGone.
func (l *Leader) Admit(b controlapi.Beat) (*cluster.Member, error) {
	mb, m := b.Member, l.state.Map
	if mb.ID == "" || mb.ID != b.ID || mb.Address == "" || mb.Role == "" || mb.Role == cluster.Controller {
		return nil, fault.Invalid("a member needs an id, an address, and the role of a node or a gateway")
	}
	if mb.Role != cluster.Node && mb.Role != cluster.Gateway {
		return nil, fault.Refused("the leading controller's release has no role %.40q", mb.Role)
	}
	if err := l.checkCluster(b.From); err != nil && b.Joined {
		return nil, fault.Refused("%v", err) // this controller is the stranger, and must not stop a working member
	} else if err != nil {
		return nil, err
	}
	var known cluster.Member
	if m != nil {
		known = m.Members[mb.ID]
		if mb.NewestLevel < m.Reached { // It connected just before the level rose.
			return nil, fault.Refused("the cluster is at feature level %d, which needs a later release than that of %s", m.Reached, mb.ID)
		}
		if b.Have.Cluster != "" && b.Have.Map.Version <= m.Version && slices.Contains(m.Departed, mb.ID) {
			return nil, fault.Invalid("%s; to use it again, empty its data folder", cluster.Decommissioned(mb.ID))
		}
	}
	if s := l.sessions[mb.ID]; s != nil {
		known = s.member
	}
	switch {
	case known.ID == "":
	case known.Role != mb.Role:
		return nil, fault.Invalid("the id %s belongs to a %s", mb.ID, known.Role)
	case mb.Displaces(known), l.forgetful(known, known.Folder == mb.Folder):
		return new(known), nil
	}
	return nil, nil
}

// CheckCaller refuses a request from a process whose heartbeats this term has not accepted.
func (l *Leader) CheckCaller(from controlapi.From) error {
	if err := l.checkCluster(from); err != nil {
		return err
	}
	if s := l.sessions[from.ID]; s == nil || s.boot != from.Boot {
		return fault.Refused("the controller has had no heartbeat from this process; try again in a second")
	}
	return nil
}

func (l *Leader) checkCluster(from controlapi.From) error {
	if m, theirs := l.state.Map, from.Have.Cluster; m != nil && theirs != "" && theirs != m.Cluster {
		return fault.Invalid("%s has the data of cluster %s, and this is cluster %s", from.ID, theirs, m.Cluster)
	}
	return nil
}

// Beat records a heartbeat that was admitted. It reports whether its answer should wait for news.
func (l *Leader) Beat(now time.Time, b controlapi.Beat) (hold bool) {
	s := l.sessions[b.ID]
	if s == nil || s.boot != b.Boot {
		s = &session{boot: b.Boot, first: now}
		l.sessions[b.ID] = s
		if !b.Joined {
			s.born = now
		}
	}
	// A fork is a property of one plan, so a member that has moved on is judged afresh.
	s.forked = (s.forked && bytes.Equal(s.have.PlanHash, b.Have.PlanHash)) || (b.Forked && b.Have.Plan < l.state.Plan().Version)
	if ours := l.state.Stamp(); b.Have.Plan == ours.Plan {
		s.forked = !bytes.Equal(b.Have.PlanHash, ours.PlanHash)
	}
	s.member, s.heard, s.have, s.clock, s.fences = b.Member, now, b.Have, b.Clock, b.Fences
	s.applied = b.Applied
	s.witnessed = b.Witnessed
	s.diverged = b.Diverged
	s.unversioned = b.CatchingUp
	l.term.Heard(b.Member, b.Have.Ballot, b.SavedMap)
	if r := b.Report; r != nil && s.reports.accept(r.Number, r.Full) {
		s.allWarm = r.AllWarm
		s.takenOver = r.TakenOver
		s.troubles = r.Troubles
		s.notices = r.Notices
		s.waits = r.Waits
		s.stranded = r.Stranded
		s.spares = r.Spares
		s.reported = !r.Starting
		s.starting = r.Starting
		if r.Warm != nil {
			s.warm = slices.Sorted(slices.Values(*r.Warm))
		}
		if r.Capacity != nil {
			s.capacity = new(r.Capacity.InBytes())
		}
		if r.Effort != nil {
			s.effort = r.Effort
			s.parts = r.Parts
		}
		s.moves = r.Moves
		l.noteGrids(r.Grids)
		if r.CaughtUp > s.caughtUp {
			s.caughtUp = r.CaughtUp
			s.advanced = true
		}
		s.expiring = r.Expiring
		s.sendersLag = r.SendersLag
		l.throttle.NoteReads(r.Reads, r.ReadsWaited)
		l.noteLoads(r.Loads)
		l.commits.note(r.Commits)
	}
	if !l.serves(s) {
		l.effects.Round = true
	}
	l.noteHalted(now)
	behind := !b.Fetching && !b.FetchingPlan && !s.forked && l.serves(s) && b.Have.Plan < l.offered(s)
	return b.Hold > 0 && !behind && !s.news
}

func (l *Leader) noteLoads(loads map[cluster.ShardID]int64) {
	if l.state.Map == nil {
		return
	}
	if l.loads == nil {
		l.loads = slices.Repeat([]int64{controlapi.Uncounted}, len(l.state.Map.Shards))
	}
	for id, series := range loads {
		if int(id) < len(l.loads) {
			l.loads[id] = max(series, 0)
		}
	}
}

func (l *Leader) serves(s *session) bool {
	return l.hearing.settled && s.listed(l.state.Map) && !s.ahead(l.state)
}
