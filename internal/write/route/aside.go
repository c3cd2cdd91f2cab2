package route

import (
	"context"
	"io"
	"sync"
	"time"
)

// A request that has to wait, for its sender or for more memory, steps aside: it gives back its share, so that it holds up
// nobody and cannot deadlock. What it really holds meanwhile is counted apart, up to half of the Writer's memory or one request.

// slowBody is how long a body may take to arrive before its request steps aside.
const slowBody = 250 * time.Millisecond

// setAside changes what one request has aside, and reports whether there was room.
func (w *Writer) setAside(from, to int64) bool {
	all := w.aside.Add(to - from)
	if to > from && all > to && all > w.cfg.Memory/2 {
		w.aside.Add(from - to)
		return false
	}
	return true
}

// await waits for a share, which r must not have.
func (r *Request) await(size int64) error {
	if r.reserve(size) {
		return nil
	}
	ctx, cancel := context.WithDeadline(r.w.ctx, r.deadline)
	defer cancel()
	share := min(size, r.w.cfg.Memory)
	if r.w.memory.Acquire(ctx, share) != nil {
		return errNoMemory
	}
	r.reserved = size
	r.w.metrics.held.Add(float64(share))
	return nil
}

// awaitMore raises r's share to at least size, when that is not free.
func (r *Request) awaitMore(size int64) error {
	held := r.reserved
	if !r.w.setAside(0, held) {
		return errNoMemory
	}
	defer r.w.setAside(held, 0)
	r.reserve(0)
	return r.await(max(size, min(2*held, r.w.cfg.Memory))) // One that grows by little would wait again and again.
}

// Receive calls read, which must keep no more than it takes from the reader that it is given, and must not use r. That
// reader gives the bytes of src. A sender that stalls then holds only as much memory as it has sent.
func (r *Request) Receive(src io.Reader, read func(io.Reader) error) error {
	a := &arrival{r: r, src: src}
	share, timer := r.reserved, time.AfterFunc(slowBody, a.slow)
	err := read(a)
	timer.Stop()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.over = true; !a.isAside {
		return err
	}
	defer r.w.setAside(a.bytes, 0)
	if err != nil {
		return err
	}
	return r.await(max(share, min(a.bytes, r.w.MaxRequest())))
}

type arrival struct {
	src io.Reader

	mu            sync.Mutex
	r             *Request
	bytes         int64 // twice what has come, since buffers grow by doubling
	isAside, over bool
}

func (a *arrival) slow() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.over {
		a.stepAsideLocked()
	}
}

func (a *arrival) stepAsideLocked() bool {
	if !a.isAside && a.r.w.setAside(0, a.bytes) {
		a.isAside = a.r.reserve(0)
	}
	return a.isAside
}

func (a *arrival) Read(p []byte) (int, error) {
	n, err := a.src.Read(p)
	a.mu.Lock()
	defer a.mu.Unlock()
	bytes := a.bytes + 2*int64(n)
	if !a.isAside && (bytes <= a.r.reserved || a.r.reserve(bytes)) || a.stepAsideLocked() && a.r.w.setAside(a.bytes, bytes) {
		a.bytes = bytes
		return n, err
	}
	return 0, errNoMemory
}
