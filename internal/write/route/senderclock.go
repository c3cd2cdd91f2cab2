package route

import (
	"sync"
	"time"
)

// If every machine of the cluster has a wrong date, the senders' timestamps are the only right clock. So a gateway tells the
// leader how far they are behind, and the retention floor makes up for lost time only as far as they agree.

// lagMemory is the least time for which a sender's lag counts after its last write. It counts for at most twice that.
const lagMemory = time.Hour

// senderLag is the greatest lag in the present period of lagMemory, and in the one before.
type senderLag struct {
	mu           sync.Mutex
	since        time.Time // when the present period began
	older, newer time.Duration
}

// note takes a lag, and returns the greatest that still counts.
func (l *senderLag) note(lag time.Duration, now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.since) >= lagMemory {
		l.since = now
		l.older = l.newer
		l.newer = 0
	}
	l.newer = max(l.newer, lag)
	return max(l.older, l.newer)
}

func (r *Request) noteLag() {
	if len(r.floats)+len(r.histograms) > 0 {
		newest, _ := r.scrapeTimes()
		r.w.senderLag.note(r.w.cfg.Now().Sub(time.UnixMilli(newest)), time.Now())
	}
}

// SendersLag returns the most that a recent request's newest sample was behind this machine's clock. It must be called often.
func (w *Writer) SendersLag() time.Duration { return w.senderLag.note(0, time.Now()) }
