package route

import "context"

// A request that has to wait for more memory steps aside: it gives back its share, so that it holds up nobody and cannot
// deadlock. What it really holds meanwhile is counted apart, up to half of the Writer's memory or one request.
// If that is full it keeps its share, and waits for an overdraft. No one who has an overdraft waits with it.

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
func (r *Request) await(ctx context.Context, size int64) error {
	if r.reserve(size) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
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
		return r.overdraw(size)
	}
	defer r.w.setAside(held, 0)
	r.reserve(0)
	return r.await(r.w.ctx, max(size, min(2*held, r.w.cfg.Memory))) // One that grows by little would wait again and again.
}

func (w *Writer) overdraftLimit() int64 { return w.cfg.Memory / 4 }

// overdraw raises r's share to at least size, from beyond the Writer's memory.
func (r *Request) overdraw(size int64) error {
	w := r.w
	more := min(max(size, 2*r.reserved), w.cfg.Memory, r.reserved+w.overdraftLimit()) - r.reserved
	if r.overdrawn > 0 || r.reserved+more < size {
		return errNoMemory
	}
	ctx, cancel := context.WithDeadline(w.ctx, r.deadline)
	defer cancel()
	if w.overdraft.Acquire(ctx, more) != nil {
		return errNoMemory
	}
	r.overdrawn = more
	r.reserved = r.reserved + more
	w.metrics.held.Add(float64(more))
	return nil
}
