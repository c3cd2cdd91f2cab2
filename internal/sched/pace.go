package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Work is slowed if it takes half as long again as usual, and slowedBy more.
	slowedBy = 2 * time.Millisecond
	// The first work after a start can wait seconds for the peers. So at first the quickest of these periods counts as usual, and
	// at most mostUsualAtStart: after a restart of everything, all of them are slow.
	startPeriods, mostUsualAtStart = 10, 25 * time.Millisecond

	speedUp, slowDown = 1.2, 0.7
)

// PaceConfig is what a Pace needs. Its rates are in any unit a second, such as bytes.
type PaceConfig struct {
	First, Least float64       // the rate at the start, and the one that it keeps however busy the cluster is, so that the work ends
	Burst        int           // the most that passes at once
	Every        time.Duration // the shortest time over which the Pace judges
	Watches      []*Latency    // no other Pace may watch them
}

// A Pace lets bulk work use what serving leaves. It cannot know what the cores, a disk or a link can carry, so it watches the
// serving, as TCP watches a round trip. It raises the rate while that takes about as long as without the bulk work, and cuts the rate
// when it does not. It is safe for concurrent use.
type Pace struct {
	cfg     PaceConfig
	limiter *rate.Limiter
	passed  atomic.Int64 // since judgedAt
	waiting atomic.Int64 // callers of Wait

	mu       sync.Mutex
	judgedAt time.Time
}

// NewPace returns a Pace at its first rate.
func NewPace(cfg PaceConfig, now time.Time) *Pace {
	return &Pace{cfg: cfg, limiter: rate.NewLimiter(rate.Limit(cfg.First), cfg.Burst), judgedAt: now}
}

// Rate returns the present rate.
func (p *Pace) Rate() float64 { return float64(p.limiter.Limit()) }

// Wait returns when so much work has had its share of time.
func (p *Pace) Wait(ctx context.Context, amount int) error {
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	for ; amount > 0; amount -= p.cfg.Burst {
		piece := min(amount, p.cfg.Burst)
		if err := p.limiter.WaitN(ctx, piece); err != nil {
			return err
		}
		p.passed.Add(int64(piece))
		p.Judge(time.Now())
	}
	return nil
}

// Judge sets the rate by what has happened since the last time. Call it about every second while there is no bulk work, so that
// the Pace learns how long serving usually takes.
func (p *Pace) Judge(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	period := now.Sub(p.judgedAt)
	isHeldBack := p.passed.Load() == 0 && p.waiting.Load() > 0
	if period < p.cfg.Every || isHeldBack {
		return
	}
	p.judgedAt = now
	achieved := float64(p.passed.Swap(0)) / period.Seconds()
	limit := p.Rate()
	// Serving that stays slow at the lowest rate has another cause, such as more load since the bulk work began.
	learn := achieved == 0 || limit <= p.cfg.Least
	slowed := false
	for _, l := range p.cfg.Watches {
		slowed = l.Slowed(learn) || slowed
	}
	switch {
	case achieved == 0:
		limit = min(limit, p.cfg.First) // the next work may meet another bottleneck
	case slowed:
		limit = max(limit*slowDown, p.cfg.Least)
	case achieved > limit/speedUp: // so the limit is what holds the work back
		limit *= speedUp
	}
	p.limiter.SetLimitAt(now, rate.Limit(limit))
}

// A Latency follows how long one kind of serving takes. The zero value is ready.
type Latency struct {
	total, count atomic.Int64 // since the last call of Slowed
	usual        time.Duration
	periods      int // that have had some work
}

// Observe counts one piece of work. It is safe for concurrent use.
func (l *Latency) Observe(took time.Duration) { l.ObserveAll(1, took) }

// ObserveAll counts several, which took so long together.
func (l *Latency) ObserveAll(count int64, took time.Duration) {
	l.total.Add(int64(took))
	l.count.Add(count)
}

// Slowed reports whether the work since the last call took clearly longer than usual. If learn is set, usual moves a
// twentieth towards it. So usual settles at the median, and one stall hardly changes it.
func (l *Latency) Slowed(learn bool) bool {
	count := l.count.Swap(0)
	if count == 0 {
		return false
	}
	mean := time.Duration(l.total.Swap(0) / count)
	l.periods++
	switch {
	case l.usual == 0:
		l.usual = min(mean, mostUsualAtStart)
	case l.periods <= startPeriods:
		l.usual = min(l.usual, mean)
	case mean < l.usual/2, learn && mean < l.usual: // the first may have been learnt beside a copy
		l.usual -= l.usual / 20
	case learn:
		l.usual += l.usual / 20
	}
	return mean > l.usual+l.usual/2+slowedBy
}
