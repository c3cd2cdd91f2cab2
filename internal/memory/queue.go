package memory

import (
	"container/list"
	"context"
)

// A waiter is a request in its pool's queue.
type waiter struct {
	number  uint64 // ascends over all pools
	bytes   int64
	granted chan struct{}
}

// Acquire waits until TryAcquire would succeed, or fails with ctx. Requests are served in order, so small ones cannot starve a large one.
func (p *Pool) Acquire(ctx context.Context, bytes int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	b := p.budget
	b.mu.Lock()
	if p.queue.Len() == 0 && p.tryLocked(bytes) {
		b.mu.Unlock()
		return nil
	}
	b.waiters++
	w := &waiter{number: b.waiters, bytes: bytes, granted: make(chan struct{})}
	place := p.queue.PushBack(w)
	p.waiting.Add(1)
	b.wakeLocked() // A release just before the last line has seen nobody waiting.
	b.mu.Unlock()

	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	default:
	}
	p.leaveLocked(place)
	b.wakeLocked()
	return ctx.Err()
}

func (p *Pool) leaveLocked(place *list.Element) {
	p.queue.Remove(place)
	p.waiting.Add(-1)
}

// firstLocked returns the oldest waiter, or nil.
func (p *Pool) firstLocked() *waiter {
	if first := p.queue.Front(); first != nil {
		return first.Value.(*waiter)
	}
	return nil
}

func (b *Budget) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wakeLocked()
}

// wakeLocked grants what fits, the oldest first. Room for a request that waits only for the process is kept from later ones.
func (b *Budget) wakeLocked() {
	b.isAwaited.Store(true) // A release in any pool may come too late for this pass.
	b.wanted.Store(0)
	isAwaited := false
	for p, last := b.nextLocked(0), uint64(0); p != nil; p = b.nextLocked(last) {
		w := p.firstLocked()
		last = w.number
		if p.tryLocked(w.bytes) {
			p.leaveLocked(p.queue.Front())
			close(w.granted)
		} else if p.used.Load()+w.bytes <= p.Most {
			b.wanted.Add(w.bytes)
			isAwaited = true
		}
	}
	b.isAwaited.Store(isAwaited)
}

// nextLocked returns the pool whose first waiter is the oldest after some number, or nil.
func (b *Budget) nextLocked(after uint64) (next *Pool) {
	for _, p := range b.pools {
		w := p.firstLocked()
		if w == nil || w.number <= after {
			continue
		}
		if next == nil || w.number < next.firstLocked().number {
			next = p
		}
	}
	return next
}
