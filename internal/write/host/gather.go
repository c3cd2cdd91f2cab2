package host

import (
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// Gathering starts at this many gateways and this many frames a second. One gateway merges its own writes, and sends
	// frames that often only for a sender that waits for each reply.
	busyGateways, busyFrames = 3, 10
	// Gathered frames go on at each multiple of gatherEvery on the wall clock, so that a backup gets those of all its
	// primaries together. Clocks that differ only make its batches smaller.
	gatherEvery = 100 * time.Millisecond
	// In a large cluster they go on this long after the node's phase and half a tick later, or as soon as there
	// is one for each gateway.
	phaseSlack = 15 * time.Millisecond
	// gatherBytes is enough work to be worth an fsync of its own.
	gatherBytes = 1 << 20
)

// gatherer lets the frames of several gateways share one frame to each backup, and one fsync on each replica. Without it
// a node's messages and fsyncs grow with the number of gateways, however little each of them sends.
type gatherer struct {
	self   cluster.ID
	submit func([]*call)

	mu    sync.Mutex
	held  []*call
	bytes int
	timer *time.Timer

	second        int64 // of the clock, in which frames have arrived
	frames, prior int   // in that second, and in the one before
	counted       *cluster.Map
	gateways      int // live ones in counted
	large         bool
}

// offer submits a call, at once or together with the others of its tick.
func (g *gatherer) offer(c *call, size int, m *cluster.Map) {
	g.mu.Lock()
	now := time.Now()
	g.held, g.bytes = append(g.held, c), g.bytes+size
	due := !g.busyLocked(m, now) || g.bytes >= gatherBytes || g.large && len(g.held) >= g.gateways
	if !due && len(g.held) == 1 {
		every := gatherEvery
		if g.large {
			every = cluster.WriteTick / 2
			now = now.Add(-phaseSlack - cluster.WriteTick*time.Duration(g.self.WritePhase())/cluster.WritePhases)
		}
		g.timer = time.AfterFunc(every-now.Sub(now.Truncate(every)), g.release)
	}
	if g.mu.Unlock(); due {
		g.release()
	}
}

func (g *gatherer) busyLocked(m *cluster.Map, now time.Time) bool {
	if second := now.Unix(); second != g.second {
		if g.prior = 0; second == g.second+1 {
			g.prior = g.frames
		}
		g.second, g.frames = second, 0
	}
	if g.frames++; m != g.counted {
		g.counted, g.gateways, g.large = m, m.CountLive(cluster.Gateway), m.Large()
	}
	return g.gateways >= busyGateways && max(g.prior, g.frames) > busyFrames
}

func (g *gatherer) release() {
	g.mu.Lock()
	due := g.held
	if g.held, g.bytes = nil, 0; g.timer != nil {
		g.timer.Stop()
	}
	if g.mu.Unlock(); len(due) > 0 {
		g.submit(due)
	}
}
