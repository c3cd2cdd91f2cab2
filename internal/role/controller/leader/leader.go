// Package leader is one term of a controller's leadership, as a state machine without I/O. It learns from heartbeats
// who is there and what they have, drafts map versions, and says who is to be given what.
//
// The caller owns the clock, the log and the network, and makes one call at a time. It passes on each Beat and sends the
// Answer when the member is woken, or its hold is over. It calls Round at least every Tick and commits the Draft. After
// any commit it calls Committed, and after any call it carries out the Effects.
//
// A leader cannot know that its log is not an old one. So a term starts by hearing from the fleet and adopting any newer
// map or plan, and nothing reaches a member before it is committed.
package leader

import (
	"crypto/rand"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/fence"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan/adopt"
)

const (
	// Tick is the longest time between two rounds.
	Tick = 250 * time.Millisecond
	// DownAfter is the silence after which a member is marked down.
	DownAfter = 4 * controlapi.BeatInterval
	// stall is a time between two rounds for which the leader cannot be said to have listened.
	stall = DownAfter / 2
)

// Config is what stays the same throughout a term.
type Config struct {
	Self cluster.Member
	// ExpectNodes and Layout matter only to a new cluster, which is not founded before that many nodes have joined.
	ExpectNodes int
	FitsSpread  bool // no operator has chosen the Layout's spread
	Layout      placement.Layout
	// RebuildAfter is how long a node is down before its replicas are rebuilt elsewhere.
	RebuildAfter time.Duration
	// AutoWiden lets the leader widen the metrics that have outgrown their shards.
	AutoWiden bool
	Halt      *Halt // nil except in fault tests
	Random    func() uint64
}

// Leader is not safe for concurrent use.
type Leader struct {
	cfg   Config
	state *feed.State // the newest that is committed
	began time.Time

	// The cluster's clock counts the time for which its leaders have listened, so no two machines' clocks are compared,
	// and neither a stall nor a time with no leader counts. It showed clock at lastRound.
	clock     time.Duration
	lastRound time.Time
	awake     time.Time // since when there has been no stall; no silence before it is held against a member

	lastAssign, lastFloor, lastHandOver time.Time
	othersSought                        time.Time // when another controller last said that nodes reach it
	mostDownAt                          time.Time // when the map last had most nodes down
	assignments                         int
	keeper                              assign.Timekeeper
	nodesClock                          nodesClock

	sessions  map[cluster.ID]*session
	knocks    map[cluster.ID]knock
	lastKnock time.Time // also of those that came too early to count
	headways  map[cluster.ID]headway
	commits   commits
	loads     []int64
	trend     assign.Trend
	heat      assign.LastingHeat
	throttle  assign.Throttle
	forecast  forecast
	widening  widening
	hearing   hearing
	exam      examination
	term      fence.Term
	teams     relayTeams
	halted    *haltedPush
	effects   Effects
}

// Effects is work for the caller.
type Effects struct {
	Wake     []cluster.ID // answer their beats, if those are being held
	Round    bool         // call Round before the next Tick
	HandOver bool         // ask another controller to lead
	Halted   uint64       // call Halt.Reached with this version
}

// New begins a term from the log's state, and from its last reading of the cluster's clock and of Commits.
func New(cfg Config, now time.Time, state *feed.State, clock time.Duration, commits map[cluster.ShardID]cluster.Position) *Leader {
	l := &Leader{cfg: cfg, state: feed.Empty(), began: now, clock: clock, lastRound: now, awake: now, lastFloor: now, sessions: map[cluster.ID]*session{}}
	l.knocks = map[cluster.ID]knock{}
	l.widening.started = map[string]controlapi.MetricMove{}
	l.commits.note(commits)
	l.Committed(state)
	return l
}

// Effects returns the work that has come up since it was last called.
func (l *Leader) Effects() Effects {
	e := l.effects
	l.effects = Effects{}
	return e
}

// Clock reads the cluster's clock. It never goes back within a term, and a later term goes on from the last reading in
// its log or its map.
func (l *Leader) Clock(now time.Time) time.Duration {
	return l.clock + min(now.Sub(l.lastRound), stall)
}

// LogClockEvery returns how often the caller should log a reading of Clock. A change of leader takes the clock back by up to that,
// which puts off the rebuilding of a node that is down.
func (l *Leader) LogClockEvery() time.Duration {
	every := min(5*time.Second, l.cfg.RebuildAfter/8)
	if m := l.state.Map; m != nil {
		for _, mb := range m.Members {
			if mb.Role == cluster.Node && mb.State == cluster.Down {
				return min(every, time.Second)
			}
		}
	}
	return every
}

// Group is what the caller knows of the controllers.
type Group struct {
	Seats []cluster.ID
	// FolderLevel is that of the leader itself.
	FolderLevel level.Level
	// MayFound says that an operator has asked for a new cluster, and that there is no sign of an earlier one.
	MayFound bool
}

// Edit is a change to the map that someone has asked for. It leaves the map alone if it fails.
type Edit func(*Leader, *cluster.Map) error

// Draft is what a round has decided.
type Draft struct {
	Adopts    bool // it is what a member had beyond the log
	Replaces  bool // and its plan is a whole one, to take the place of the log's
	old, next *cluster.Map
	plan      adopt.Update
	clock     time.Duration
	tag       uint64
	assign    func() // or nil
}

// Finish returns what to commit, which may be nothing. It is the costly part of a round, and needs no Leader, so it may
// run beside other calls.
func (d Draft) Finish() (feed.Update, cluster.MapDelta) {
	if d.assign != nil {
		d.assign()
	}
	if d.next == nil || (!d.Adopts && d.old.Equal(d.next)) {
		return feed.Update{}, cluster.MapDelta{}
	}
	d.next.Version, d.next.Tag = max(d.next.Version, d.old.Stamp().Version)+1, d.tag>>11 // exact in any JSON reader
	d.next.Led = max(d.next.Led, d.clock.Milliseconds())
	delta := cluster.Diff(d.old, d.next)
	return feed.Update{Maps: [][]byte{feed.EncodeMap(delta)}, Plan: d.plan}, delta
}

// Round drafts at most one map version, from the edits and from what the heartbeats have shown. It returns each edit's
// error. The next Round must wait until the draft is committed or has failed to be.
func (l *Leader) Round(now time.Time, g Group, edits []Edit) (Draft, []error) {
	if now.Sub(l.lastRound) > stall {
		l.awake = now
	}
	l.clock = l.Clock(now)
	l.lastRound = now
	l.readNodesClock(now)
	self := l.cfg.Self
	self.FolderLevel = g.FolderLevel
	l.Controller(now, Colleague{Member: self, Plan: l.state.Plan().Version})
	d := Draft{old: l.state.Map, clock: l.clock, tag: l.cfg.Random()}
	l.effects.HandOver = len(g.Seats) > 1 && l.cutOff(now)
	switch {
	case l.adoptFound(&d), !l.settle(now):
	case d.old != nil:
		d.next = d.old.Clone()
	case g.MayFound:
		d.next = l.found(now, g.Seats)
	}
	results := make([]error, len(edits))
	if d.next == nil || d.Adopts {
		for i := range results {
			results[i] = fault.Refused("%s", l.note(now))
		}
		return d, results
	}
	l.term.Claim(d.next, d.old == nil, l.cfg.Random())
	if d.old != nil {
		noteUntagged(l.nodesClock.correct(now), d.next)
	}
	for i, edit := range edits {
		results[i] = edit(l, d.next)
	}
	l.roster(now, d.next, g.Seats)
	d.next.SettleTenant()
	d.next.SettleBucket()
	l.publishGrids(d.next)
	raiseLevel(d.next, d.old == nil)
	if d.next.Level() >= level.Grown && d.next.KeySecret == "" {
		d.next.KeySecret = rand.Text()
	}
	l.moveFloor(now, d.next)
	l.commits.record(d.next, l.clock)
	d.assign = l.assignment(now, d.next)
	return d, results
}

// Committed takes the log's state, and wakes the members that its news concerns.
func (l *Leader) Committed(state *feed.State) {
	old := l.state
	l.state = state
	if state.Map != nil {
		l.clock = max(l.clock, time.Duration(state.Map.Led)*time.Millisecond)
	}
	switch {
	case state.Plan() != old.Plan(), state.Map != old.Map && (old.Map == nil || old.Map.Ballot != state.Map.Ballot):
		l.wakeAll()
	case state.Map != old.Map:
		concerned := concerned(old.Map, state.Map)
		for id, s := range l.sessions {
			if s.member.Role == cluster.Gateway || concerned[id] {
				l.wake(s)
			}
		}
	}
}

// concerned returns the nodes that should hear of a map at once. The others hear of it with their next beat, so a
// burst of view changes costs messages in proportion to the shards and not to the fleet.
func concerned(old, next *cluster.Map) map[cluster.ID]bool {
	changed, ids := map[cluster.ID]bool{}, map[cluster.ID]bool{}
	for id, mb := range next.Members {
		if old.Members[id] != mb {
			changed[id], ids[id] = true, true
		}
	}
	for i := range next.Shards {
		was, s := &old.Shards[i], &next.Shards[i]
		if slices.ContainsFunc(s.Holders(), func(id cluster.ID) bool { return changed[id] }) || !was.Equal(s) {
			for _, id := range slices.Concat(s.Holders(), s.View.InSync, was.View.InSync) {
				ids[id] = true
			}
		}
	}
	return ids
}

func (l *Leader) wake(s *session) {
	if !s.news && s.member.Role != cluster.Controller {
		s.news = true
		l.effects.Wake = append(l.effects.Wake, s.member.ID)
	}
}

func (l *Leader) wakeAll() {
	for _, s := range l.sessions {
		l.wake(s)
	}
}
