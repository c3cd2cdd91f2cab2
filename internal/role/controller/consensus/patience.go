package consensus

import (
	"sync"
	"time"
)

// A leader that waits for its disk should make way only for a better one. So each follower says in its hello how long its writes
// have lately taken, and the leader's patience follows from that. Its own earlier writes do not count.

// stallMemory is the least time for which a slow write is remembered.
const stallMemory = 2 * time.Minute

// longest is the greatest of some recent durations. The zero value has seen none.
type longest struct {
	mu           sync.Mutex
	since        time.Time // when newer began to count
	older, newer time.Duration
}

// with adds a duration, and returns the greatest of the last one or two periods.
func (l *longest) with(d, period time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	age := time.Since(l.since)
	if age >= 2*period {
		l.newer = 0
	}
	if age >= period {
		l.since = time.Now()
		l.older = l.newer
		l.newer = 0
	}
	l.newer = max(l.newer, d)
	return max(l.older, l.newer)
}

// longestWrite is for Hello. It includes the write that is under way.
func (g *Group) longestWrite() time.Duration {
	return max(g.disk.longest.with(0, stallMemory), g.guard.waited())
}

// othersLongestWrite takes that of a hello, and returns the greatest among the latest hellos, which come every second.
func (g *Group) othersLongestWrite(reported time.Duration) time.Duration {
	return g.reported.with(reported, 5*time.Second)
}

// patience is how long a leader's write may take before another member should lead.
func (g *Group) patience() time.Duration {
	return min(max(stalledAfter, 3*g.othersLongestWrite(0)), hungAfter)
}

// Stalled reports whether this member waits for its disk while another could lead. Raft cannot say so, or step down, since
// its main loop is what waits. Once true it stays so until that write ends, since another member may lead by then.
func (g *Group) Stalled() bool {
	write := g.guard.writing.Load()
	if write != nil && time.Since(*write) > g.patience() && g.othersAreMajority() {
		g.stalledAt.Store(write)
	}
	return write != nil && g.stalledAt.Load() == write
}

// StandsAside reports whether this member must not act as the leader, because of its disk or its links.
func (g *Group) StandsAside() bool { return g.Stalled() || g.resigned() }
