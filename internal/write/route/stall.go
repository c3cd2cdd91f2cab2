package route

import (
	"io"
	"sync"
	"time"

	"harborline.example/tidemark/internal/fault"
)

// A request's body has stalled once reads have waited for stallTime while the body grew by no more than 1/stallPart.
// So a trickle is a stall too: after 32 MiB, a sender must bring over 1 MiB within a second.
const (
	stallTime = time.Second
	stallPart = 32
)

var errStalled = fault.Refused("the body stopped coming while others needed its room")

// Remote is a body that comes over the network. Only a Remote can be cut off, so no other reader may block for long.
type Remote interface {
	io.Reader
	// Interrupt makes the Read in progress return. The body is of no more use.
	Interrupt()
}

// Watched reads a request's body and times the reads, so that a request which needs the room can cut off a stalled one.
type Watched struct {
	src io.Reader

	mu         sync.Mutex
	reading    time.Time     // when the Read in progress began, or zero
	waited     time.Duration // in reads since the last progress
	totalWait  time.Duration // in all finished reads
	received   int64         // bytes so far
	atProgress int64         // received, as of the last progress
	cut        bool
}

// Watch returns a reader of src.
func Watch(src io.Reader) *Watched { return &Watched{src: src} }

func (w *Watched) Read(p []byte) (int, error) {
	w.mu.Lock()
	w.reading = time.Now()
	w.mu.Unlock()
	n, err := w.src.Read(p)
	w.mu.Lock()
	defer w.mu.Unlock()
	took := time.Since(w.reading)
	w.reading = time.Time{}
	w.waited += took
	w.totalWait += took
	w.received += int64(n)
	if w.received-w.atProgress > w.atProgress/stallPart {
		w.waited = 0
		w.atProgress = w.received
	}
	if w.cut {
		return 0, errStalled
	}
	return n, err
}

// waitedInAll is how long all reads have waited for the sender, including the Read in progress.
func (w *Watched) waitedInAll(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reading.IsZero() {
		return w.totalWait
	}
	return w.totalWait + now.Sub(w.reading)
}

// CutIfStalled makes a stalled body's read fail, and reports whether it has stalled.
func (w *Watched) CutIfStalled() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	remote, isRemote := w.src.(Remote)
	stalled := !w.reading.IsZero() && w.waited+time.Since(w.reading) >= stallTime
	if isRemote && stalled && !w.cut {
		w.cut = true
		remote.Interrupt()
	}
	return w.cut
}
