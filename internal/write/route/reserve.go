package route

import (
	"context"

	"harborline.example/tidemark/internal/budget"
	"harborline.example/tidemark/internal/fault"
)

// All requests in progress share Config.Memory. A request reserves an estimate before it decodes, and more as it grows. If
// growing requests kept their memory while they waited for more, they could fill the pool and wait for each other. awaitMore
// prevents that.

// reserve changes the request's part of the Writer's memory without waiting.
func (r *Request) reserve(size int64) bool {
	if !r.w.memory.Resize(&r.memory, min(size, r.w.cfg.Memory)) {
		return false
	}
	r.noteReserved(size)
	return true
}

func (r *Request) noteReserved(size int64) {
	r.w.metrics.held.Add(float64(r.memory.Size() - min(r.reserved, r.w.cfg.Memory)))
	r.reserved = size
}

// admit waits for the request's turn among its tenant's, and for its first memory. Meanwhile it has a body of so many bytes.
func (r *Request) admit(ctx context.Context, size, body int64) error {
	if err := r.enterTenantWindow(ctx, size, body); err != nil {
		return err
	}
	return r.await(ctx, size)
}

// await is reserve, but waits.
func (r *Request) await(ctx context.Context, size int64) error {
	if !r.awaitIn(ctx, r.w.memory, &r.memory, min(size, r.w.cfg.Memory)) {
		return errNoMemory
	}
	r.noteReserved(size)
	return nil
}

// awaitIn leaves the last third of the timeout to the shards. Otherwise a long queue would pass on only requests that are about to
// time out, and the nodes would work for nothing.
func (r *Request) awaitIn(ctx context.Context, pool *budget.Pool, hold *budget.Hold, size int64) bool {
	if pool.Resize(hold, size) {
		return true
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline.Add(-r.w.cfg.Timeout/3))
	defer cancel()
	return pool.Await(ctx, hold, r.scope, size) == nil
}

// awaitMore waits until the request can have at least size bytes. While it waits, its present bytes are charged to Writer.aside
// and not to the main pool, so that it holds up no other request. If Writer.aside is full, the request keeps its bytes and waits
// to overdraw the main pool.
func (r *Request) awaitMore(size int64) error {
	w, held := r.w, r.reserved
	ample := max(size, min(2*held, w.cfg.Memory)) // One that grows by little would wait again and again.
	var aside budget.Hold
	if w.aside.Resize(&aside, min(held, w.cfg.Memory/2)) {
		defer w.aside.Release(&aside)
		r.reserve(0)
		return r.await(w.ctx, ample)
	}
	ample = min(ample, w.cfg.Memory, held+w.overdraftLimit())
	if r.memory.Overdrawn() || ample < size {
		return errNoMemory
	}
	return r.await(w.ctx, ample)
}

func (w *Writer) smallShare() int64     { return w.cfg.Memory / 16 }
func (w *Writer) overdraftLimit() int64 { return w.cfg.Memory / 4 }

// Reserve raises what Begin reserved to size, for a decoder that learns the size
// of a body as it reads. It waits if that much is not free.
func (r *Request) Reserve(size int64) error {
	if err := r.w.Fits(size); err != nil {
		return err
	}
	if size > r.reserved && !r.reserve(size) {
		return r.awaitMore(size)
	}
	return nil
}

// Hold counts bytes that the decoder keeps until the request is released.
func (r *Request) Hold(size int64) { r.held += size }

// Full reports whether the request has outgrown its limit, or the memory that it
// can get. The decoder must then stop, and Resolve will fail.
func (r *Request) Full() bool { return r.size+r.held > r.reserved && r.grow() != nil }

// grow reserves what the request holds, and an eighth more. Its error sticks.
func (r *Request) grow() error {
	size := r.size + r.held
	if r.full == nil {
		r.full = r.Reserve(max(size, min(size+size/8, r.w.MaxRequest())))
	}
	return r.full
}

// Fits returns an error if no request may hold so much.
func (w *Writer) Fits(size int64) error {
	if limit := w.MaxRequest(); size > limit {
		return fault.Limit("the request takes more than %d MiB once decoded: send smaller batches", limit>>20)
	}
	return nil
}
