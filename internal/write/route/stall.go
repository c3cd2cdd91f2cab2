package route

import (
	"io"
	"sync"
	"time"

	"harborline.example/tidemark/internal/fault"
)

// A body has stalled once reads have waited for stallTime, and it has not grown by one part in stallPart. So a trickle is a stall too.
const (
	stallTime = time.Second
	stallPart = 32
)

var errStalled = fault.Refused("the body stopped coming while others needed its room")

// Remote is a body that can stall. Any other reader must not.
type Remote interface {
	io.Reader
	// Interrupt makes the Read in progress return. The body is of no more use.
	Interrupt()
}

// Watched reads a body that others may end if it stalls.
type Watched struct {
	src io.Reader

	mu        sync.Mutex
	reading   time.Time     // since when, or zero
	waited    time.Duration // since the last progress
	inAll     time.Duration
	got, mark int64 // bytes now, and when waited was 0
	cut       bool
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
	w.waited, w.inAll, w.reading, w.got = w.waited+took, w.inAll+took, time.Time{}, w.got+int64(n)
	if w.got-w.mark > w.mark/stallPart {
		w.waited = 0
		w.mark = w.got
	}
	if w.cut {
		return 0, errStalled
	}
	return n, err
}

// waitedInAll is how long reads have waited for the sender.
func (w *Watched) waitedInAll(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reading.IsZero() {
		return w.inAll
	}
	return w.inAll + now.Sub(w.reading)
}

// CutIfStalled makes a stalled body's read fail, and reports whether it has stalled.
func (w *Watched) CutIfStalled() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if remote, ok := w.src.(Remote); ok && !w.cut && !w.reading.IsZero() && w.waited+time.Since(w.reading) >= stallTime {
		w.cut = true
		remote.Interrupt()
	}
	return w.cut
}
