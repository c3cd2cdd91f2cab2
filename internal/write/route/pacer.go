package route

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// maxTick is the longest time between rounds while requests wait, in a large cluster. A small one has cluster.ShortTick.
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

// pacer decides when the waiting requests leave as a round. Fewer rounds mean
// fewer messages and fsyncs on every node, but a sender that waits for each reply
// is slowed by every millisecond. So a round leaves at once if the last was a tick
// ago, if it is large, or if as many requests wait as were ever in progress since
// the last round: then every connection is waiting, and no more can come. Steady
// arrivals keep raising that number, and so stretch rounds to the full tick.
// Once they are known to be steady, all gateways send a primary their frames at the same
// instants. In a large cluster those are its phase, and a sender that is behind gets a
// shorter tick (hurry.go).
type pacer struct {
	phases     phases
	lateness   lateness
	commitTime atomic.Int64 // a time.Duration; see noteCommitLocked

	mu       sync.Mutex
	waiting  []part
	size     int64         // of waiting
	tick     time.Duration // the shortest that one of them has, or 0
	phased   bool          // the sender of one is behind, or they leave at the instant of a short tick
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
	plan := p.phases.clocks.planFor(m)
	p.mu.Lock()
	p.traffic.hasShortTick = !plan.large
	p.traffic.add(1, time.Now())
	if r.size >= bulkRequest {
		p.traffic.steady = false
	}
	steady := p.traffic.steady
	p.mu.Unlock()
	if !plan.large {
		tick := p.shortTick()
		p.submitWhole(r, m, departure{tick: tick, atInstant: steady})
		return tick
	}
	halvings := p.halvings(r, cluster.WriteTick, now)
	if halvings > 0 {
		r.w.metrics.hurried.Inc()
	}
	if steady && !r.redirected && p.phases.submit(r, plan, halvings) {
		return cluster.WriteTick >> halvings
	}
	halvings = p.halvings(r, maxTick, now)
	if r.size >= bulkRequest || r.redirected {
		p.submitWhole(r, m, departure{tick: bulkTick})
	} else {
		p.submitWhole(r, m, departure{tick: maxTick >> halvings, hurried: halvings > 0})
	}
	return maxTick >> halvings
}

// shortTick doubles cluster.ShortTick while it stays under half of what commits take. More rounds would gain senders
// little then, and give nodes that are short of cores more entries to apply.
func (p *pacer) shortTick() time.Duration {
	tick := cluster.ShortTick
	for 4*tick <= time.Duration(p.commitTime.Load()) {
		tick *= 2
	}
	return tick
}

// departure says when a request that is not cut into phases is to leave.
type departure struct {
	tick      time.Duration
	hurried   bool
	atInstant bool // of a short tick, however many wait
}

func (p *pacer) submitWhole(r *Request, m *cluster.Map, d departure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		r.done <- errClosed
		return
	}
	isFirst := len(p.waiting) == 0
	r.parts, p.waiting = 1, append(p.waiting, r.whole())
	p.size += r.size
	p.phased = p.phased || d.hurried || d.atInstant
	p.tick = min(cmp.Or(p.tick, maxTick), d.tick)
	p.expected = max(p.expected, p.traffic.active)

	now := time.Now()
	wait := min(lull, p.tick-now.Sub(p.departed))
	// Full load fills a large frame in about a tick. If that left early, the rest would follow at the instant as a second round.
	enough := int64(largeRound)
	if !d.atInstant {
		enough = min(enough, largeFrame*int64(len(m.Members)))
	}
	switch {
	case p.size >= enough:
		wait = 0
	case d.atInstant && isFirst:
		wait = p.phases.clocks.untilShortTick(d.tick, now)
	case d.atInstant: // The timer is set, and may be late.
		return
	case len(p.waiting) >= p.expected:
		wait = 0
	}
	if wait <= 0 {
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
	p.phases.depart(p.waiting, p.phased) // A node holds a phased frame only briefly.
	p.traffic.rounds++
	p.expected = len(p.waiting)
	p.departed = now
	p.waiting = nil
	p.size = 0
	p.tick = 0
	p.phased = false
}
