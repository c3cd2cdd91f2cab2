package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// This file turns heartbeats into the map's list of members, and into the reports by which package assign places shards. A silent
// node passes three stages. After DownAfter it is marked down. After awayAfter it is away, and others may take over its
// summaries. After Config.RebuildAfter it is lost, and its replicas are rebuilt elsewhere. Silence counts only while a leader was
// listening.

const (
	// justDownFor is how long a node may be silent before the shards that are down without it are copied.
	justDownFor = 8 * time.Second
	// awayAfter is how long a node is down before others may take over its summaries. A restart takes less.
	awayAfter = 20 * time.Second
	// loadsKnownAfter is how long a term waits before it balances: every node's first report has its loads.
	loadsKnownAfter = 3 * controlapi.BeatInterval
	// listenFirst is how long a leader listens for a node itself before it acts on when the map says that it went down.
	listenFirst = 10 * time.Second
	maxDeparted = 4096
	// membersPerTurn bounds the nodes that one assignment tries to balance.
	membersPerTurn = 256
	// deafAfter is longer than a node that is refused takes to try every controller that it knows.
	deafAfter = 15 * time.Second

	// Processes that start together are slow together, and each that is marked down makes work for the others. So each
	// that has started within startingFor adds to the silence that is put up with. Up to 80 change nothing.
	startingFor     = 2 * time.Minute
	timeoutPerStart = 50 * time.Millisecond
)

// newcomers returns the nodes that wait for a cluster.
func (l *Leader) newcomers(now time.Time) map[cluster.ID]cluster.Member {
	nodes := map[cluster.ID]cluster.Member{}
	for id, s := range l.sessions {
		if s.member.Role == cluster.Node && s.fresh(now) && s.have.Cluster == "" {
			nodes[id] = s.member
		}
	}
	return nodes
}

// found returns the start of a new cluster's map, or nil while too few nodes have joined. The first floor is for good, and any
// controller may have the flag that sets it, so it listens for each for a while.
func (l *Leader) found(now time.Time, seats []cluster.ID) *cluster.Map {
	unheard := slices.ContainsFunc(seats, func(id cluster.ID) bool { return !l.sessions[id].fresh(now) })
	if len(l.newcomers(now)) < l.cfg.ExpectNodes || (unheard && now.Sub(l.began) < listenFirst) {
		return nil
	}
	l.hearing.settled = true
	l.hearing.heard = true
	l.hearing.upheld = true
	l.hearing.sure = true
	layout := l.cfg.Layout
	if founders := l.newcomers(now); l.cfg.FitsSpread && cluster.Dense(founders) {
		layout = layout.ForDense(len(founders))
	}
	return &cluster.Map{Cluster: fmt.Sprintf("%016x", l.cfg.Random()), Layout: layout, Members: map[cluster.ID]cluster.Member{}}
}

// silence returns for how long this leader has listened for a member in vain.
func (l *Leader) silence(now time.Time, id cluster.ID) time.Duration {
	if s := l.sessions[id]; s != nil && s.heard.After(l.awake) {
		return now.Sub(s.heard)
	}
	return now.Sub(l.awake)
}

// timeout returns the silence after which a member is marked down. Shards fail over without that.
func (l *Leader) timeout(now time.Time) time.Duration {
	var timeout time.Duration
	for _, s := range l.sessions {
		if now.Sub(s.born) < startingFor {
			timeout += timeoutPerStart
		}
	}
	return max(DownAfter, timeout)
}

// cutOff reports, at most once in DownAfter, that every node has been silent for that long, though some
// reach another controller. If they reach none, as while a fleet restarts, an election would only delay them. So it would
// if this leader hears nodes that it does not admit yet.
func (l *Leader) cutOff(now time.Time) bool {
	m := l.state.Map
	if m == nil || now.Sub(l.lastHandOver) < DownAfter || now.Sub(l.lastKnock) < deafAfter || now.Sub(l.othersSought) > controlapi.BeatInterval {
		return false
	}
	for id, mb := range m.Members {
		if mb.Role == cluster.Node && l.silence(now, id) < DownAfter {
			return false
		}
	}
	l.lastHandOver = now
	return true
}

// roster brings the map's members into line with the heartbeats and the Raft group.
func (l *Leader) roster(now time.Time, m *cluster.Map, seats []cluster.ID) {
	wasCutOff, outage := mostDown(m), zoneOutage(m)
	if wasCutOff {
		l.mostDownAt = now
	}
	for id, s := range l.sessions {
		departed := slices.Contains(m.Departed, id)
		switch {
		case s.have.Cluster != "" && (departed || s.have.Cluster != m.Cluster):
			delete(l.sessions, id)
		case s.fresh(now):
			// A controller is dismissed before it loses its seat.
			if _, listed := m.Members[id]; departed && (s.member.Role != cluster.Controller || (!listed && slices.Contains(seats, id))) {
				m.Departed = without(m.Departed, id)
			}
			m.Unforget(id)
			mb := s.member
			mb.State = cluster.Up
			if slices.Contains(m.Leaving, id) {
				mb.State = cluster.Leaving
			}
			m.Members[id] = mb
		}
	}
	l.fence(now, m)
	timeout := l.timeout(now)
	for id, mb := range m.Members {
		silence := l.silence(now, id)
		seated := mb.Role != cluster.Controller || slices.Contains(seats, id)
		switch {
		case !seated, mb.Role == cluster.Gateway && silence > max(l.cfg.RebuildAfter, timeout):
			l.remove(m, id)
		case silence >= timeout && (mb.State != cluster.Down || mb.DownSince == 0):
			mb.State, mb.DownSince = cluster.Down, max((l.clock-silence).Milliseconds(), 1)
			m.Members[id] = mb
		}
	}
	// The rest may be on their way back too, so their count begins now.
	mostAreBack := wasCutOff && !mostDown(m)
	zoneIsBack := outage != "" && zoneOutage(m) != outage
	for id, mb := range m.Members {
		if mb.State == cluster.Down && (mostAreBack || (zoneIsBack && mb.Zone == outage)) {
			mb.DownSince = l.clock.Milliseconds()
			m.Members[id] = mb
		}
	}
}

// mostDown reports whether most nodes are down. More likely the leader is cut off, and the rest could not hold the data anyway.
func mostDown(m *cluster.Map) bool {
	nodes := 0
	for _, mb := range m.Members {
		if mb.Role == cluster.Node {
			nodes++
		}
	}
	return 2*m.CountLive(cluster.Node) < nodes
}

// absence returns for how long a node that is down is known to have been silent, under this leader and earlier ones.
func (l *Leader) absence(now time.Time, mb cluster.Member) time.Duration {
	if silence := l.silence(now, mb.ID); silence < min(listenFirst, l.cfg.RebuildAfter/4) || mb.DownSince == 0 {
		return silence
	}
	return l.clock - time.Duration(mb.DownSince)*time.Millisecond
}

// remove takes a member out of the map. One that was decommissioned cannot come back with its old data.
func (l *Leader) remove(m *cluster.Map, id cluster.ID) {
	if slices.Contains(m.Leaving, id) {
		m.Leaving, m.Departed = without(m.Leaving, id), remember(m.Departed, id)
	} else if mb := m.Members[id]; mb.Role != cluster.Controller {
		mb.State, mb.DownSince = cluster.Down, cmp.Or(mb.DownSince, l.clock.Milliseconds())
		m.Forgotten = remember(m.Forgotten, mb)
	}
	delete(m.Members, id)
	delete(l.knocks, id)
	delete(l.sessions, id)
}

// remember returns a copy of list with one more item. It drops the oldest beyond maxDeparted.
func remember[T any](list []T, more T) []T {
	return append(slices.Clone(list[max(len(list)-maxDeparted+1, 0):]), more)
}

func without(ids []cluster.ID, id cluster.ID) []cluster.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(other cluster.ID) bool { return other == id })
}

// assignment gathers the reports, and returns the work of assigning shards, or nil.
func (l *Leader) assignment(now time.Time, m *cluster.Map) func() {
	if m.Shards == nil {
		return func() { assign.First(m) }
	}
	if now.Sub(l.lastAssign) < assignEvery(m) {
		return nil
	}
	l.followHeadway(now, m, min(now.Sub(l.lastAssign), stall))
	l.lastAssign = now
	r := l.reports(now, m)
	l.assignments++
	r.Turn = assign.Turn{Number: l.assignments, Parts: 1 + len(m.Members)/membersPerTurn}
	r.MostMoves = l.throttle.MostMoves(now, m.CountLive(cluster.Node), Moves(m))
	keepEnough(m, r)
	if len(m.Leaving)+len(r.Lost) > 0 {
		for _, id := range assign.Unused(m) {
			if (r.Lost[id] && !m.Live(id)) || slices.Contains(m.Leaving, id) {
				l.remove(m, id)
			}
		}
	}
	return func() {
		assign.Next(m, r)
		l.forecast.update(now, m, r)
	}
}

// assignEvery returns the time between two assignments. Each surveys the whole fleet, so a large fleet gets fewer, and they take
// about the same small share of the leader's core at any size.
func assignEvery(m *cluster.Map) time.Duration {
	const perMember, calmer = time.Millisecond, 4
	whileMoving := max(Tick, time.Duration(len(m.Members))*perMember)
	if Moves(m) > 0 {
		return whileMoving
	}
	for _, mb := range m.Members {
		if mb.Role == cluster.Node && mb.State != cluster.Up {
			return max(whileMoving, calmer*Tick)
		}
	}
	return calmer * whileMoving
}

// keepEnough calls off the decommissions of live nodes whose shards have nowhere to go, the latest first.
func keepEnough(m *cluster.Map, r assign.Reports) {
	if len(m.Leaving) == 0 {
		return
	}
	unfit := func(id cluster.ID) bool { return r.Lost[id] || r.Stuck[id] }
	staying := len(slices.DeleteFunc(m.WithRole(cluster.Node), func(mb cluster.Member) bool { return unfit(mb.ID) || slices.Contains(m.Leaving, mb.ID) }))
	for _, id := range slices.Backward(m.Leaving) {
		mb := m.Members[id]
		if staying < m.Copies && m.Live(id) && !unfit(id) {
			mb.State = cluster.Up
			m.Members[id], m.Leaving = mb, without(m.Leaving, id)
			staying++
		}
	}
}

// Moves returns how many shards are on their way to other nodes.
func Moves(m *cluster.Map) (n int) {
	for i := range m.Shards {
		if m.Shards[i].Target != nil {
			n++
		}
	}
	return n
}

func (l *Leader) reports(now time.Time, m *cluster.Map) assign.Reports {
	r := assign.Reports{Away: map[cluster.ID]bool{}, Lost: map[cluster.ID]bool{}, Stuck: map[cluster.ID]bool{}, Warm: l.warmth()}
	r.JustDown = map[cluster.ID]bool{}
	outage := zoneOutage(m)
	for id, mb := range m.Members {
		if mb.Role == cluster.Node && mb.State == cluster.Down {
			absence := l.absence(now, mb)
			r.Away[id] = absence > min(awayAfter, l.cfg.RebuildAfter)
			r.JustDown[id] = absence < min(justDownFor, l.cfg.RebuildAfter)
			limit := l.cfg.RebuildAfter
			if inOutage(mb, outage) && !slices.Contains(m.Leaving, id) {
				limit *= zoneWaits
			}
			if absence > limit {
				r.Lost[id] = true
			}
		}
	}
	r.Steady = min(now.Sub(l.began), now.Sub(l.mostDownAt)) > awayAfter
	l.reportHeadway(now, &r)
	if mostDown(m) {
		clear(r.Lost)
	}
	if now.Sub(l.began) > loadsKnownAfter {
		r.Loads = make([]int64, len(m.Shards))
		for i, series := range l.loads {
			r.Loads[i] = max(series, 0)
		}
		l.trend.Smooth(r.Loads, now)
		r.Filling = l.trend.Filling()
	}
	r.Capacities = l.capacities()
	r.Arriving = l.widening.pacer.Arriving()
	r.Efforts = map[cluster.ID]cluster.Effort{}
	r.TakenOver = map[cluster.ID]map[cluster.ShardID]uint64{}
	for id, s := range l.sessions {
		if s.takenOver != nil {
			r.TakenOver[id] = s.takenOver
		}
		if s.effort != nil {
			r.Efforts[id] = *s.effort
		}
	}
	if r.Loads != nil {
		r.Heat = l.heat.Follow(m, r.Efforts, now)
		r.HeatLasts = l.heat.Lasts()
	}
	return r
}

// warmth returns whether a node has reported a shard as warm. The function needs no Leader.
func (l *Leader) warmth() func(cluster.ID, cluster.ShardID) bool {
	allWarm, warm := map[cluster.ID]bool{}, map[cluster.ID][]cluster.ShardID{}
	for id, s := range l.sessions {
		allWarm[id], warm[id] = s.allWarm, s.warm
	}
	return func(id cluster.ID, shard cluster.ShardID) bool {
		_, ok := slices.BinarySearch(warm[id], shard)
		return ok || allWarm[id]
	}
}
