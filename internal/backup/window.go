package backup

import (
	"context"
	"sync"
	"time"
)

const (
	firstWindow, leastWindow, mostWindow = 8, 4, importLanes
	// A round is as many writes as the window has, and at least leastRound. One write may cost five times as much as another.
	leastRound = 12
	// Every probeEvery rounds, one has only a probeShare of the window. That empties the cluster's queues.
	probeEvery, probeShare = 32, 4
	// A round is slow if its writes take slowFactor times as long as the last probe's.
	slowFactor   = 2
	resizeFactor = 1.25
)

// window bounds a load's writes in flight, as TCP does its packets. It grows while they are answered about as soon as by an idle
// cluster, and shrinks when they queue. So a load speeds up with the cluster, and live writes never wait behind much of it.
// The zero value is ready.
type window struct {
	mu       sync.Mutex
	size     float64
	inFlight int
	waiting  []chan struct{}

	rounds   int           // that have ended
	unqueued time.Duration // the mean of the last probe
	round    struct {
		began      time.Time
		writes     int
		took       time.Duration // by all of them
		isHeldBack bool          // a lane has had to wait
	}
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

// roomLocked returns how many writes the present round may have in flight.
func (w *window) roomLocked() int {
	if w.size == 0 {
		w.size = firstWindow
	}
	if w.rounds%probeEvery == 0 {
		return int(w.size) / probeShare
	}
	return int(w.size)
}

func (w *window) admitLocked() {
	for len(w.waiting) > 0 && w.inFlight < w.roomLocked() {
		close(w.waiting[0])
		w.waiting = w.waiting[1:]
		w.inFlight++
	}
	w.round.isHeldBack = w.round.isHeldBack || len(w.waiting) > 0
}

// leave follows a write that was sent at some time. Only one that was full, and has been stored, tells how busy the cluster is.
func (w *window) leave(sent time.Time, isTelling bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if isTelling && !sent.Before(w.round.began) {
		w.countLocked(time.Since(sent))
	}
	w.inFlight--
	w.admitLocked()
}

func (w *window) countLocked(took time.Duration) {
	w.round.writes++
	w.round.took += took
	if w.round.writes < max(w.roomLocked(), leastRound) {
		return
	}
	switch mean := w.round.took / time.Duration(w.round.writes); {
	case w.rounds%probeEvery == 0:
		w.unqueued = mean
	case mean > slowFactor*w.unqueued:
		w.size = max(w.size/resizeFactor, leastWindow)
	case w.round.isHeldBack:
		w.size = min(w.size*resizeFactor, mostWindow)
	}
	w.rounds++
	w.round.began = time.Now()
	w.round.writes = 0
	w.round.took = 0
	w.round.isHeldBack = false
}
