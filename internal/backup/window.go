package backup

import (
	"context"
	"sync"
	"time"
)

const (
	firstWindow, leastWindow, mostWindow = 8, 2, importLanes
	// A write is slow if it takes slowFactor times as long as the quickest has, and at least leastSlow.
	slowFactor, leastSlow = 3, 50 * time.Millisecond
	shrinkFactor          = 0.8
)

// window bounds a load's writes in flight, as TCP does its packets. It grows while they are answered about as soon as by an idle
// cluster, and shrinks when they queue. So a load speeds up with the cluster, and live writes never wait behind much of it.
// The zero value is ready.
type window struct {
	mu       sync.Mutex
	size     float64
	inFlight int
	waiting  []chan struct{}
	quickest time.Duration // of the full writes; 0 if there has been none
	shrunk   time.Time     // when it last has
}

// enter waits for room. Unless it fails, leave must follow.
func (w *window) enter(ctx context.Context) error {
	turn := make(chan struct{})
	w.mu.Lock()
	w.waiting = append(w.waiting, turn)
	w.admitLocked()
	w.mu.Unlock()
	<-turn // The writes in flight end with the same context.
	if ctx.Err() != nil {
		w.leave(time.Now(), false)
		return context.Cause(ctx)
	}
	return nil
}

func (w *window) admitLocked() {
	if w.size == 0 {
		w.size = firstWindow
	}
	for len(w.waiting) > 0 && w.inFlight < int(w.size) {
		close(w.waiting[0])
		w.waiting = w.waiting[1:]
		w.inFlight++
	}
}

// leave follows a write that was sent at some time. Only one that was full, and has been stored, tells how busy the cluster is.
func (w *window) leave(sent time.Time, isTelling bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if isTelling {
		w.resizeLocked(sent, time.Now())
	}
	w.inFlight--
	w.admitLocked()
}

func (w *window) resizeLocked(sent, now time.Time) {
	took := now.Sub(sent)
	if w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	isSlow := took > max(slowFactor*w.quickest, leastSlow)
	switch {
	case !isSlow && len(w.waiting) == 0: // The window is not what holds the load back.
	case !isSlow && w.shrunk.IsZero():
		w.size = min(w.size+1, mostWindow)
	case !isSlow:
		w.size = min(w.size+max(1/w.size, 1.0/16), mostWindow)
	case w.size == leastWindow: // These samples cost more than the first did, or the way has become longer.
		w.quickest += w.quickest / 8
	case sent.After(w.shrunk): // Those that were in flight by then have met the same queue.
		w.size = max(w.size*shrinkFactor, leastWindow)
		w.shrunk = now
	}
}
