package host

import (
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/write/replica"
)

const (
	// Gathering starts at this many gateways and this many frames a second. One gateway merges its own writes, and sends
	// frames that often only for a sender that waits for each reply.
	crowdGateways, crowdFrames = 3, 12
	// Gathered frames go on at each multiple of gatherEvery on the wall clock, so that a backup gets those of all its
	// primaries together. Clocks that differ only make its batches smaller.
	gatherEvery = 100 * time.Millisecond
	// gatherBytes is enough work to be worth an fsync of its own.
	gatherBytes = 1 << 20
)

// gatherer lets the frames of several gateways share one frame to each backup, and one fsync on each replica. Without it
// a node's messages and fsyncs grow with the number of gateways, however little each of them sends.
type gatherer struct {
	mu    sync.Mutex
	held  []func(*replica.Node)
	bytes int

	second        int64 // of the clock, in which frames have arrived
	frames, prior int   // in that second, and in the one before
	counted       *cluster.Map
	gateways      int // live ones in counted
}

// offer takes the work of submitting a frame. It returns the work to do now, or a wait after which the caller must
// call release, or neither.
func (g *gatherer) offer(submit func(*replica.Node), size int, m *cluster.Map, now time.Time) (due []func(*replica.Node), wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held, g.bytes = append(g.held, submit), g.bytes+size
	switch {
	case !g.crowdedLocked(m, now) || g.bytes >= gatherBytes:
		return g.releaseLocked(), 0
	case len(g.held) > 1:
		return nil, 0
	}
	return nil, gatherEvery - now.Sub(now.Truncate(gatherEvery))
}

func (g *gatherer) crowdedLocked(m *cluster.Map, now time.Time) bool {
	if second := now.Unix(); second != g.second {
		if g.prior = 0; second == g.second+1 {
			g.prior = g.frames
		}
		g.second, g.frames = second, 0
	}
	if g.frames++; m != g.counted {
		g.counted, g.gateways = m, m.CountLive(cluster.Gateway)
	}
	return g.gateways >= crowdGateways && max(g.prior, g.frames) > crowdFrames
}

func (g *gatherer) release() []func(*replica.Node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.releaseLocked()
}

func (g *gatherer) releaseLocked() (due []func(*replica.Node)) {
	due, g.held, g.bytes = g.held, nil, 0
	return due
}

// gather runs submit on the protocol, at once or together with the other frames of its tick.
func (h *Host) gather(size int, submit func(*replica.Node)) {
	due, wait := h.gatherer.offer(submit, size, h.cfg.Control.Map(), time.Now())
	if wait > 0 {
		pulse.Sleep(h.ctx, wait)
		due = h.gatherer.release()
	}
	if len(due) > 0 {
		h.step(func(n *replica.Node) {
			for _, submit := range due {
				submit(n)
			}
		})
	}
}
