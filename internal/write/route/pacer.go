package route

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A round merges the waiting requests into one frame for each node, and the tick is the longest time between two rounds. Fewer
// rounds mean fewer messages and fsyncs on every node, but a sender that waits for each reply is slowed by every millisecond. So
// the pacer waits only while more requests are likely to come.
//
// For example, an import with four connections never has a fifth request in progress, so its rounds leave as soon as four wait.
// Requests from many independent senders keep arriving, so their rounds leave once a tick.

const (
	// maxTick is the longest time between rounds while requests wait.
	maxTick = 200 * time.Millisecond
	// lull is the gap in arrivals after which waiting is unlikely to gather more.
	lull = 100 * time.Millisecond

	// A round is large enough at this size for each member, or at largeRound.
	largeFrame = 2 << 20
	largeRound = 64 << 20
	largeTick  = 256 << 20 // of requests that wait for their phases
	// A request of this size is an import rather than a scrape's worth, and its
	// sender's rate is set by our latency.
	bulkRequest = 2 << 20
	bulkTick    = 25 * time.Millisecond
)

// pacer decides when the waiting requests leave as a round. A round leaves when:
//   - the last round was a tick ago, or nothing has arrived for a lull;
//   - it is large; or
//   - as many requests wait as were ever in progress since the last round, so that every connection is waiting.
//
// In a large cluster, steady traffic leaves by phases instead (phases.go). Either way, a sender that is behind gets a shorter
// tick (hurry.go).
type pacer struct {
	phases     phases
	lateness   lateness
	commitTime atomic.Int64 // a time.Duration; see noteCommitLocked

	mu       sync.Mutex
	waiting  []part
	size     int64         // of waiting
	tick     time.Duration // the shortest tick of a waiting request, or 0
	hurried  bool          // the sender of a waiting request is behind
	traffic  steadiness
	expected int // the last round's size, or the most requests that were in progress since
	departed time.Time
	due      time.Time
	timer    *time.Timer
	closed   bool
}

// exchange queues r, and waits until its rounds have given it back.
func (p *pacer) exchange(r *Request, m *cluster.Map, now time.Time) error {
	began := time.Now()
	tick := p.submit(r, m, now)
	err := <-r.done
	p.mu.Lock()
	defer p.mu.Unlock()
	ended := time.Now()
	p.traffic.add(-1, ended)
	p.noteCommitLocked(ended.Sub(began) - tick)
	return err
}

// submit queues r, and returns the tick that r has got.
func (p *pacer) submit(r *Request, m *cluster.Map, now time.Time) time.Duration {
	p.mu.Lock()
	p.traffic.add(1, time.Now())
	if r.size >= bulkRequest {
		p.traffic.steady = false
	}
	steady := p.traffic.steady && !r.redirected
	p.mu.Unlock()
	plan := p.phases.clocks.planFor(m)
	halvings := p.halvings(r, cluster.WriteTick, now)
	if halvings > 0 {
		r.w.metrics.hurried.Inc()
	}
	if steady && plan.large && p.phases.submit(r, plan, halvings) {
		return cluster.WriteTick >> halvings
	}
	halvings = p.halvings(r, maxTick, now)
	p.submitWhole(r, m, halvings)
	return maxTick >> halvings
}

func (p *pacer) submitWhole(r *Request, m *cluster.Map, halvings int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		r.done <- errClosed
		return
	}
	r.parts, p.waiting = 1, append(p.waiting, r.whole())
	p.size += r.size
	tick := maxTick >> halvings
	if r.size >= bulkRequest || r.redirected {
		tick = bulkTick
	} else if halvings > 0 {
		p.hurried = true
	}
	p.tick = min(cmp.Or(p.tick, maxTick), tick)
	p.expected = max(p.expected, p.traffic.active)

	now := time.Now()
	wait := min(lull, p.tick-now.Sub(p.departed))
	if wait <= 0 || len(p.waiting) >= p.expected || p.size >= min(largeRound, largeFrame*int64(len(m.Members))) {
		p.departLocked(now)
		return
	}
	p.due = now.Add(wait)
	if p.timer == nil {
		p.timer = time.AfterFunc(wait, p.expire)
	} else {
		p.timer.Reset(wait)
	}
}

func (p *pacer) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); !now.Before(p.due) {
		p.departLocked(now)
	}
}

func (p *pacer) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.phases.close()
	p.departLocked(time.Now())
}

func (p *pacer) departLocked(now time.Time) {
	if len(p.waiting) == 0 {
		return
	}
	if p.timer != nil {
		p.timer.Stop()
	}
	p.phases.depart(p.waiting, p.hurried) // A node holds a phased frame only briefly.
	p.traffic.rounds++
	p.expected = len(p.waiting)
	p.departed = now
	p.waiting = nil
	p.size = 0
	p.tick = 0
	p.hurried = false
}
