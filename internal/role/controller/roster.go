package controller

import (
	"crypto/rand"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/rpc"
)

const (
	// awayAfter is how long a node is down before a third replica warms its summaries. A restart takes less.
	awayAfter = 20 * time.Second
	// loadsKnownAfter is how long a term waits before it balances: every node's first report has its loads.
	loadsKnownAfter = 3 * controlapi.BeatInterval
	maxDeparted     = 4096

	// Processes that start together are slow together, and each that is marked down makes work for the others. So each
	// that has started within startingFor adds to the silence that is put up with. Up to 80 change nothing.
	startingFor      = 2 * time.Minute
	patiencePerStart = 50 * time.Millisecond
)

func (l *leader) newcomersLocked(now time.Time) (n int) {
	for _, s := range l.sessions {
		if s.member.Role == cluster.Node && s.fresh(now) && s.have.Cluster == "" {
			n++
		}
	}
	return n
}

// foundLocked returns the start of a new cluster's map, or nil while too few nodes have joined.
func (l *leader) foundLocked(now time.Time) *cluster.Map {
	if l.newcomersLocked(now) < l.cfg.ExpectNodes || l.mayInherit(now) {
		return nil
	}
	l.hearing.settled, l.hearing.sure = true, true
	return &cluster.Map{Cluster: strings.ToLower(rand.Text()[:16]), Layout: l.cfg.Layout, Members: map[cluster.ID]cluster.Member{}}
}

// silenceLocked returns for how long this leader has listened for a member in vain.
func (l *leader) silenceLocked(now time.Time, id cluster.ID) time.Duration {
	if s := l.sessions[id]; s != nil && s.heard.After(l.awake) {
		return now.Sub(s.heard)
	}
	return now.Sub(l.awake)
}

// patienceLocked returns the silence after which a member is marked down. Shards fail over without that.
func (l *leader) patienceLocked(now time.Time) time.Duration {
	var patience time.Duration
	for _, s := range l.sessions {
		if now.Sub(s.born) < startingFor {
			patience += patiencePerStart
		}
	}
	return max(downAfter, patience)
}

// cutOffLocked reports, at most once in downAfter, that every node has been silent for that long, though some
// reach another controller. If they reach none, as while a fleet restarts, an election would only delay them.
func (l *leader) cutOffLocked(now time.Time, m *cluster.Map) bool {
	if m == nil || now.Sub(l.lastHandOver) < downAfter || now.Sub(l.othersSought) > controlapi.BeatInterval {
		return false
	}
	for id, mb := range m.Members {
		if mb.Role == cluster.Node && l.silenceLocked(now, id) < downAfter {
			return false
		}
	}
	l.lastHandOver = now
	return true
}

func (l *leader) handOver() {
	err := l.group.LeadershipTransfer().Error()
	l.cfg.Logger.Warn("no node is heard, so another controller should lead", "err", err)
}

// rosterLocked brings the map's members into line with the heartbeats and the Raft group.
func (l *leader) rosterLocked(now time.Time, m *cluster.Map, servers []raft.Server) {
	for id, s := range l.sessions {
		departed := slices.Contains(m.Departed, id)
		switch {
		case s.have.Cluster != "" && (departed || s.have.Cluster != m.Cluster):
			delete(l.sessions, id)
		case s.fresh(now):
			if departed {
				m.Departed = without(m.Departed, id)
			}
			mb := s.member
			if mb.State = cluster.Up; slices.Contains(m.Leaving, id) {
				mb.State = cluster.Leaving
			}
			m.Members[id] = mb
		}
	}
	patience := l.patienceLocked(now)
	for id, mb := range m.Members {
		silence := l.silenceLocked(now, id)
		seated := mb.Role != cluster.Controller || slices.ContainsFunc(servers, func(s raft.Server) bool { return s.ID == raft.ServerID(id) })
		switch {
		case !seated, mb.Role == cluster.Gateway && silence > max(l.cfg.RebuildAfter, patience):
			l.removeLocked(m, id)
		case silence >= patience:
			mb.State = cluster.Down
			m.Members[id] = mb
		}
	}
}

// removeLocked takes a member out of the map. One that was decommissioned cannot come back with its old data.
func (l *leader) removeLocked(m *cluster.Map, id cluster.ID) {
	if slices.Contains(m.Leaving, id) {
		m.Leaving = without(m.Leaving, id)
		m.Departed = append(slices.Clone(m.Departed[max(len(m.Departed)-maxDeparted+1, 0):]), id)
	}
	delete(m.Members, id)
	delete(l.sessions, id)
}

func without(ids []cluster.ID, id cluster.ID) []cluster.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(other cluster.ID) bool { return other == id })
}

// assignLocked gathers the reports, and returns the work of assigning shards, to be done without the lock.
func (l *leader) assignLocked(now time.Time, m *cluster.Map) func() {
	if m.Shards == nil {
		return func() { assign.First(m) }
	}
	if wait := now.Sub(l.lastAssign); wait < tick || !l.moving && wait < time.Second {
		return func() {}
	}
	l.lastAssign = now
	r := l.reportsLocked(now, m)
	if len(m.Leaving)+len(r.Lost) > 0 {
		for _, id := range assign.Unused(m) {
			if r.Lost[id] || slices.Contains(m.Leaving, id) {
				l.removeLocked(m, id)
			}
		}
	}
	return func() {
		assign.Next(m, r)
		l.moving = moves(m) > 0
	}
}

func moves(m *cluster.Map) (n int) {
	for i := range m.Shards {
		if m.Shards[i].Target != nil {
			n++
		}
	}
	return n
}

func (l *leader) reportsLocked(now time.Time, m *cluster.Map) assign.Reports {
	r := assign.Reports{Away: map[cluster.ID]bool{}, Lost: map[cluster.ID]bool{}, Warm: l.warmthLocked()}
	for id, mb := range m.Members {
		if mb.Role == cluster.Node && mb.State == cluster.Down {
			absence := l.absenceLocked(now, mb)
			r.Away[id] = absence > min(awayAfter, l.cfg.RebuildAfter)
			if absence > l.cfg.RebuildAfter {
				r.Lost[id] = true
			}
		}
	}
	if mostDown(m) {
		clear(r.Lost)
	}
	if now.Sub(l.began) > loadsKnownAfter {
		r.Loads = make([]int64, len(m.Shards))
		copy(r.Loads, l.loads)
	}
	return r
}

// warmthLocked returns whether a node has reported a shard as warm. The function may be called without the lock.
func (l *leader) warmthLocked() func(cluster.ID, cluster.ShardID) bool {
	allWarm, warm := map[cluster.ID]bool{}, map[cluster.ID][]cluster.ShardID{}
	for id, s := range l.sessions {
		allWarm[id], warm[id] = s.allWarm, s.warm
	}
	return func(id cluster.ID, shard cluster.ShardID) bool {
		_, ok := slices.BinarySearch(warm[id], shard)
		return ok || allWarm[id]
	}
}

// floorLocked moves the retention floor, about once a minute.
func (l *leader) floorLocked(now time.Time, old, m *cluster.Map) {
	m.SettleRetention(old)
	elapsed := now.Sub(l.lastFloor)
	retention := time.Duration(m.Retention) * time.Millisecond
	every := min(max(retention/100, time.Second), time.Minute)
	if m.Clock != 0 && elapsed < every && m.Retention == old.Retention {
		return
	}
	machines := map[string]int64{} // processes on one machine share a clock, so they share a vote
	for _, s := range l.sessions {
		if s.member.Role == cluster.Controller || !s.fresh(now) {
			continue
		}
		host, _, _ := net.SplitHostPort(s.member.Address)
		if rpc.IsLoopback(s.member.Address) {
			host = ""
		}
		reading := s.clock + now.Sub(s.heard).Milliseconds()
		if earlier, ok := machines[host]; !ok || reading < earlier {
			machines[host] = reading
		}
	}
	if len(machines) > 0 {
		assign.MoveFloor(m, l.clock.Weigh(slices.Collect(maps.Values(machines)), elapsed), elapsed, retention)
		l.lastFloor = now
	}
}
