package host

import (
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// In a large cluster, gathering of frames that are not phased starts at this many gateways and this many frames a second. One gateway merges its own writes, and sends
	// frames that often only for a sender that waits for each reply.
	busyGateways, busyFrames = 3, 12
	// Gathered frames go on at each multiple of gatherEvery on the wall clock, so that a backup gets those of all its
	// primaries together. Clocks that differ only make its batches smaller.
	gatherEvery = 100 * time.Millisecond
	// Phased frames go on once there is one for each gateway, or this long after the first.
	phaseSlack = 20 * time.Millisecond
	// shortSlack takes its place where the tick is cluster.ShortTick.
	shortSlack = 4 * time.Millisecond
	// gatherBytes is enough work to be worth an fsync of its own.
	gatherBytes = 1 << 20
)

// gatherer lets the frames of several gateways share one frame to each backup, and one fsync on each replica. Without it
// a node's messages and fsyncs grow with the number of gateways, however little each of them sends.
type gatherer struct {
	submit func([]*call)
	remind func(time.Duration) // has release called after so long, or with 0 does not

	mu    sync.Mutex
	held  []*call
	bytes int
	until time.Time // when the reminder is due; zero if there is none

	second        int64 // of the clock, in which frames have arrived
	frames, prior int   // in that second, and in the one before
	counted       *cluster.Map
	gateways      int  // live ones in counted
	small         bool // counted is not Large
}

// offer submits a call, at once or together with the others of its tick.
func (g *gatherer) offer(c *call, size int, m *cluster.Map) {
	g.mu.Lock()
	now := time.Now()
	g.held = append(g.held, c)
	g.bytes = g.bytes + size
	due, wait := !g.busyLocked(m, now), gatherEvery-now.Sub(now.Truncate(gatherEvery))
	if c.phased {
		due, wait = len(g.held) >= g.gateways, phaseSlack
	}
	if g.small {
		wait = shortSlack
	}
	due = due || g.bytes >= gatherBytes
	if until := now.Add(wait); !due && (g.until.IsZero() || until.Before(g.until)) {
		g.until = until
		g.remind(wait)
	}
	g.mu.Unlock()
	if due {
		g.release()
	}
}

func (g *gatherer) busyLocked(m *cluster.Map, now time.Time) bool {
	if second := now.Unix(); second != g.second {
		g.prior = 0
		if second == g.second+1 {
			g.prior = g.frames
		}
		g.second = second
		g.frames = 0
	}
	g.frames++
	if m != g.counted {
		g.counted, g.gateways = m, m.CountLive(cluster.Gateway)
		g.small = m != nil && !m.Large()
	}
	return !g.small && g.gateways >= busyGateways && max(g.prior, g.frames) > busyFrames
}

func (g *gatherer) release() {
	g.mu.Lock()
	due := g.held
	g.held = nil
	g.bytes = 0
	if !g.until.IsZero() {
		g.until = time.Time{}
		g.remind(0)
	}
	g.mu.Unlock()
	if len(due) > 0 {
		g.submit(due)
	}
}
