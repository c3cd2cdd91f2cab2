package route

import (
	"sync"
	"time"
)

// The senders' timestamps are a clock from outside the cluster, and the only right one if most of its machines have a wrong date.
// A gateway tells the leader how far they are behind, and the retention floor makes up for lost time only as far as they agree.
// They also decide whether a query with no time is answered while the gateway's clock and the nodes' differ.

const (
	// lagMemory is the least time for which a sender's lag counts after its last write. It counts for at most twice that.
	lagMemory = time.Hour
	// leadMemory is that for the freshest write. It covers a scrape interval.
	leadMemory = 5 * time.Minute
)

// senderClock is safe for concurrent use.
type senderClock struct {
	mu  sync.Mutex
	lag recentMax // of the machine's clock over a request's newest sample
	// first is when the first write came. The senders' clock is counted from it, so a step of the machine's clock does not move it.
	first time.Time
	lead  recentMax // of a request's newest sample over the time since first, in milliseconds
}

// recentMax is the greatest value of the present period, and of the one before.
type recentMax struct {
	since        time.Time // when the present period began
	older, newer int64
}

func (m *recentMax) note(v int64, now time.Time, period time.Duration) {
	if now.Sub(m.since) >= period {
		m.since = now
		m.older = m.newer
		m.newer = 0
	}
	m.newer = max(m.newer, v)
}

func (m *recentMax) value() int64 { return max(m.older, m.newer) }

func (r *Request) noteLag() {
	if len(r.floats)+len(r.histograms) == 0 {
		return
	}
	newest, _ := r.scrapeTimes()
	lag := r.w.cfg.Now().Sub(time.UnixMilli(newest))
	now := time.Now()
	c := &r.w.senderClock
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first.IsZero() {
		c.first = now
	}
	c.lag.note(int64(lag), now, lagMemory)
	c.lead.note(newest-now.Sub(c.first).Milliseconds(), now, leadMemory)
}

// SendersLag returns the most that a recent request's newest sample was behind this machine's clock. It must be called often.
func (w *Writer) SendersLag() time.Duration {
	c := &w.senderClock
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lag.note(0, time.Now(), lagMemory)
	return time.Duration(c.lag.value())
}

// SendersNow returns the present by the freshest of the last writes, or the zero time if there has been none.
func (w *Writer) SendersNow() time.Time {
	c := &w.senderClock
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first.IsZero() {
		return time.Time{}
	}
	return time.UnixMilli(c.lead.value()).Add(time.Since(c.first))
}
