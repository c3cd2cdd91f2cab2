package cache

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// In milliseconds.
const (
	// latenessMargin is added to what has been seen, for senders' batching and jitter.
	latenessMargin = 15_000
	// maxLateness keeps one bulk import from lengthening the refreshes that follow it.
	maxLateness = 15 * 60_000
	// latenessHalfLife is how fast a late source is forgotten once it has caught up.
	latenessHalfLife = 5 * 60_000
)

// blur is how much too early a shard may date the writes since a read, because it remembers older ones more coarsely.
func blur(read, now time.Time) int64 { return max(now.Sub(read).Milliseconds(), 0) / 3 }

// Lateness remembers, for each metric, how far into the past its writes have lately reached. It only guides the choice
// of a tail: a wrong guess costs a second round, or some steps too many. It is safe for concurrent use.
type Lateness struct {
	mu      sync.Mutex
	metrics *simplelru.LRU[string, record]
	any     peak // the most that a metric expects. A source that is late is so with all its metrics
}

// A record is the lateness of one metric. It takes two different late writes to raise what is expected, and the less late of
// them counts. So one stray sample makes no refresh longer.
type record struct {
	expected peak
	stray    peak  // the one write that was later still
	strayAt  int64 // its sample time, which every query of the metric will report
}

type peak struct{ late, at int64 }

func (p peak) decayed(now int64) int64 {
	return int64(float64(p.late) * math.Exp2(-float64(max(now-p.at, 0))/latenessHalfLife))
}

// NewLateness returns a Lateness that expects no late writes.
func NewLateness() *Lateness {
	metrics, _ := simplelru.NewLRU[string, record](1<<16, nil) // It fails only for a size below 1.
	return &Lateness{metrics: metrics}
}

// Observe notes the oldest sample time written to a metric since a read. MinInt64, for unknown, teaches nothing.
func (l *Lateness) Observe(metric string, read time.Time, oldest int64, now time.Time) {
	due := read.UnixMilli() - blur(read, now)
	if oldest >= due || oldest == math.MinInt64 {
		return
	}
	seen := peak{due - max(oldest, due-maxLateness), now.UnixMilli()}
	l.mu.Lock()
	defer l.mu.Unlock()
	r, _ := l.metrics.Get(metric)
	expected := r.expected.decayed(seen.at)
	stray := r.stray.decayed(seen.at)
	if seen.late <= expected || oldest == r.strayAt {
		return
	}
	r.expected = (peak{max(expected, min(stray, seen.late)), seen.at})
	if seen.late > stray {
		r.stray = seen
		r.strayAt = oldest
	}
	if r.expected.late > l.any.decayed(seen.at) {
		l.any = r.expected
	}
	l.metrics.Add(metric, r)
}

// Oldest guesses the oldest sample time written to a metric since a read.
func (l *Lateness) Oldest(metric string, read, now time.Time) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, _ := l.metrics.Get(metric)
	return r.expected.oldest(read, now)
}

// OldestOfAny is Oldest for the metric whose writes are the latest.
func (l *Lateness) OldestOfAny(read, now time.Time) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.any.oldest(read, now)
}

func (p peak) oldest(read, now time.Time) int64 {
	late := p.decayed(now.UnixMilli())
	return read.UnixMilli() - blur(read, now) - late - late/4 - latenessMargin
}
