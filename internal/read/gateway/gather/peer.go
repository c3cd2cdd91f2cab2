package gather

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/read/shared/shardapi"
)

const (
	// minSilence is the least time for which a probe goes unanswered before its node is suspect.
	minSilence = 25 * time.Millisecond
	// goneSilence is when we stop hoping that a silent node is only busy.
	goneSilence = time.Second
	// probeTimeout ends a probe, so that the next one can try a new connection.
	probeTimeout = 3 * time.Second
	// probeGap is the least time between probes of a node that has failed.
	probeGap = 200 * time.Millisecond
	// avoidFor is how long a node that was slow, or lacked a lease, is second choice.
	avoidFor = time.Second
	// coldFor is how long one that lacked a summary in use is second choice for summaries. It is warming up.
	coldFor = 5 * time.Second
	// wideWeight is how many small calls keep a node as busy as a wide one. Fewer do not make it second choice.
	wideWeight = 4
)

// A standing orders the replicas of a shard. Lower is better.
type standing uint8

const (
	healthy standing = iota
	avoided                         // it answers, but lately late or with nothing, or it has a backlog; one more for each doubling of that
	overdue standing = avoided + 10 // a probe is overdue
	gone             = overdue + 1  // its last call failed, or it has long been silent
)

// A peer is what we remember of one node. A read that takes long says little, since it may be large. So a waiting read
// sends an empty one, a probe, and only a node that does not answer that either counts as silent.
type peer struct {
	name, addr string
	hash       uint64
	report     atomic.Pointer[report] // nil while nothing waits there
	asked      atomic.Int32           // the weight of this gateway's calls that it has not answered
	cpu        atomic.Int64           // as it last told
	lostAt     atomic.Int64           // when a hedge last overtook it, or 0 if it has answered a later call in time
	coldUntil  atomic.Int64
	testimony  atomic.Pointer[testimony] // the one for the latest query

	mu         sync.Mutex
	heard      time.Duration // the last reply
	probed     time.Duration // the start of the last probe
	probing    bool
	failed     bool
	avoidUntil time.Duration
}

// standing judges p by all but its backlog, and probes it if it has failed, so that it is back in use soon after it recovers.
func (g *Gatherer) standing(p *peer, now time.Duration) standing {
	p.mu.Lock()
	defer p.mu.Unlock()
	silent := p.silentLocked()
	switch {
	case p.failed:
		if now-p.probed >= probeGap {
			g.probeLocked(p, now)
		}
		return gone
	case silent && now-p.probed >= goneSilence+4*g.usualProbe():
		return gone
	case silent && now-p.probed >= minSilence+4*g.usualProbe():
		return overdue
	case now < p.avoidUntil, silent && now-p.probed >= g.late.get():
		return avoided
	}
	return healthy
}

// isSilent reports whether p has answered nothing since a probe was sent.
func (p *peer) isSilent() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.silentLocked()
}

func (p *peer) silentLocked() bool { return p.probing && p.heard < p.probed }

// probeIfQuiet probes p unless it has replied since the given time, and reports whether a probe has begun.
func (g *Gatherer) probeIfQuiet(p *peer, since, now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.heard >= since || p.probing {
		return false
	}
	g.probeLocked(p, now)
	return true
}

func (g *Gatherer) probeLocked(p *peer, now time.Duration) {
	if p.probing {
		return
	}
	p.probing = true
	p.probed = now
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		reply, err := g.cfg.Pool.Call(ctx, p.addr, shardapi.ReadMethod, new(shardapi.Request).Append(nil))
		end := g.now()
		if err == nil {
			g.hear(p, reply)
			g.late.typical.add(end - now)
			g.probeTime.add(min(end-now, goneSilence/4))
		}
		p.record(err == nil, end)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.probing = false
	}()
}

// record notes the outcome of a call.
func (p *peer) record(replied bool, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failed = !replied
	if replied {
		p.heard = now
	}
}

func (p *peer) avoid(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.avoidUntil = now + avoidFor
}

// lose notes that a hedge has overtaken a call. That makes p second choice for the reads that cost the same anywhere. The sticky ones
// leave only if it is late with a later call too, since every node is late now and then. It reports whether they do.
func (p *peer) lose(sent, now time.Duration) (avoided bool) {
	last := time.Duration(p.lostAt.Load())
	if sent < last {
		return false
	}
	p.lostAt.Store(int64(now))
	if last != 0 {
		p.avoid(now)
	}
	return last != 0
}

// win notes that p has answered a call in time.
func (p *peer) win(sent time.Duration) {
	if last := p.lostAt.Load(); last != 0 && int64(sent) >= last {
		p.lostAt.Store(0)
	}
}

// An average follows recent durations. Racing updates may lose one, which does no harm.
type average struct{ ns atomic.Int64 }

func (a *average) get() time.Duration  { return time.Duration(a.ns.Load()) }
func (a *average) add(d time.Duration) { a.ns.Add(int64(d-a.get()) / 16) }
