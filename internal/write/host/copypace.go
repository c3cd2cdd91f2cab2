package host

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/store"
)

// Bytes a second, for all the copies that a node sends and receives.
const (
	firstCopyRate = 64 << 20
	minCopyRate   = 8 << 20 // a repair must end however busy the node is
)

const (
	// paceEvery is the shortest time over which copyPace judges.
	paceEvery = 100 * time.Millisecond
	// Writes are slowed if they take half as long again as usual, and slowedBy more.
	slowedBy = 2 * time.Millisecond

	// The first writes after a start can wait seconds for the peers. So at first the quickest of these periods counts as usual.
	startPeriods = 10

	speedUp, slowDown = 1.2, 0.7
)

// copyPace lets copies use what live writes leave. It cannot know what a disk or a link can carry, so it watches the writes, as
// TCP watches a round trip: it raises the rate while they take about as long as without copies, and cuts it when they do not.
// It is safe for concurrent use.
type copyPace struct {
	// commits is the time from a write's arrival at its primary to its answer, which includes the links to the backups and
	// their disks. appends is that of this node's log, for a node that leads nothing.
	commits, appends latency

	limiter *rate.Limiter
	copied  atomic.Int64 // bytes since judgedAt

	mu       sync.Mutex
	judgedAt time.Time
}

func newCopyPace(now time.Time) *copyPace {
	return &copyPace{limiter: rate.NewLimiter(firstCopyRate, store.ChunkBytes), judgedAt: now}
}

// wait returns when a chunk that was sent or received has had its share of time.
func (p *copyPace) wait(ctx context.Context, bytes int) error {
	err := p.limiter.WaitN(ctx, bytes)
	p.copied.Add(int64(bytes))
	p.judge(time.Now())
	return err
}

// judge sets the rate by what has happened since the last time. Call it every second while nothing is copied, so that it
// learns how long writes usually take.
func (p *copyPace) judge(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	passed := now.Sub(p.judgedAt)
	if passed < paceEvery {
		return
	}
	p.judgedAt = now
	achieved := float64(p.copied.Swap(0)) / passed.Seconds()
	limit := float64(p.limiter.Limit())
	// Writes that stay slow at the lowest rate have another cause, such as more load since the copies began.
	learn := achieved == 0 || limit <= minCopyRate
	commitsSlowed := p.commits.slowed(learn)
	appendsSlowed := p.appends.slowed(learn)
	switch {
	case achieved == 0:
		limit = min(limit, firstCopyRate) // the next copy may take another link
	case commitsSlowed || appendsSlowed:
		limit = max(limit*slowDown, minCopyRate)
	case achieved > limit/speedUp: // so the limit is what holds the copies back
		limit *= speedUp
	}
	p.limiter.SetLimitAt(now, rate.Limit(limit))
}

// latency follows how long one kind of work takes.
type latency struct {
	total, count atomic.Int64 // since the last call of slowed
	usual        time.Duration
	periods      int // that have had some work
}

func (l *latency) observe(took time.Duration) {
	l.total.Add(int64(took))
	l.count.Add(1)
}

// slowed reports whether the work since the last call took clearly longer than usual. If learn is set, usual moves a
// twentieth towards it. So usual settles at the median, and one stall hardly changes it.
func (l *latency) slowed(learn bool) bool {
	count := l.count.Swap(0)
	if count == 0 {
		return false
	}
	mean := time.Duration(l.total.Swap(0) / count)
	l.periods++
	switch {
	case l.usual == 0:
		l.usual = mean
	case l.periods <= startPeriods:
		l.usual = min(l.usual, mean)
	case mean < l.usual/2, learn && mean < l.usual: // the first may have been learnt beside a copy
		l.usual -= l.usual / 20
	case learn:
		l.usual += l.usual / 20
	}
	return mean > l.usual+l.usual/2+slowedBy
}
