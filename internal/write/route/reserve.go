package route

import (
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
)

// reserve changes the request's share of the Writer's memory without waiting,
// since requests that hold memory and wait for more would deadlock.
func (r *Request) reserve(size int64) bool {
	more := min(size, r.w.cfg.Memory) - min(r.reserved, r.w.cfg.Memory)
	switch {
	case more <= 0:
		r.w.memory.Release(repay(r.w.spare, &r.borrowed, repay(r.w.overdraft, &r.overdrawn, -more)))
	case r.w.memory.TryAcquire(more):
	case r.w.borrow(more, size):
		r.borrowed += more
	default:
		return false
	}
	r.reserved = size
	r.w.metrics.held.Add(float64(more))
	return true
}

// repay gives a lender up to size of what it is owed, and returns the rest of size.
func repay(lender *memory.Pool, owed *int64, size int64) int64 {
	paid := min(size, *owed)
	if paid > 0 {
		*owed -= paid
		lender.Release(paid)
	}
	return size - paid
}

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
