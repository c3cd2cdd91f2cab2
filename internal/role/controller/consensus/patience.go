package consensus

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
)

// A leader that waits for its disk should make way only for a better one. So each follower says in its hello how long its writes
// have lately taken, and the leader's patience follows from that. Its own earlier writes do not count.

const (
	// stallMemory is the least time for which a slow write is remembered.
	stallMemory = 2 * time.Minute
	// compareAfter is the age of a leader's write at which it has the others try their disks, and how often it looks.
	compareAfter = stalledAfter / 4
)

var diskTrialMethod = rpc.Method{Name: "raft.disk", Lane: rpc.Control}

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
	if write := g.comparing.Load(); write != nil && g.guard.writing.Load() == write {
		return hungAfter
	}
	return min(max(stalledAfter, 3*g.othersLongestWrite(0)), hungAfter)
}

// compareDisks keeps a leader through a stall of storage that all members share. A follower writes only what the leader has
// written, so its hello would not tell of the first such stall.
func (g *Group) compareDisks() {
	var compared *time.Time
	for pulse.Sleep(g.ctx, pulse.Until(compareAfter)) {
		write := g.guard.writing.Load()
		if write == nil || write == compared || time.Since(*write) < compareAfter {
			continue
		}
		if g.State() == raft.Leader && g.othersAreMajority() {
			compared = write
			g.awaitOthersDisks(write)
		}
	}
}

// awaitOthersDisks returns once enough of the others to hold an election have made a write, or the leader's has ended.
func (g *Group) awaitOthersDisks(write *time.Time) {
	g.comparing.Store(write)
	defer g.comparing.Store(nil)
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	g.running.Go(func() {
		for pulse.Sleep(ctx, pollEvery) {
			if g.guard.writing.Load() != write {
				cancel()
			}
		}
	})
	for _, reply := range callVoters[trialReply](ctx, g, diskTrialMethod, nil, "", len(g.voters())/2+1) {
		g.othersLongestWrite(reply.Took)
	}
}

func (g *Group) serveDiskTrial() {
	controlapi.Handle(g.cfg.Server, diskTrialMethod, func(context.Context, linkRequest, []byte) (trialReply, []byte, error) {
		if err := g.guard.trouble(); err != nil {
			return trialReply{}, nil, err
		}
		began := time.Now()
		g.writeProbe()
		return trialReply{Took: time.Since(began)}, nil, nil
	})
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
