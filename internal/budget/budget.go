// Package budget divides the memory that a process has for requests. Pools form a tree, and requests hold parts of its leaves.
//
// What is held under a pool never exceeds the pool's limit. A reserve or an overdraft is set aside from all ancestors, so no other
// pool can take it. The shared parts compete for the rest, and their limits may add up to more.
package budget

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/tenant"
)

// Limits are the parts of a Pool.
type Limits struct {
	Shared int64 // for any hold
	// Reserve is for holds of up to Small, so that large ones cannot shut them out.
	Reserve, Small int64
	// Overdraft is for the few holds that must be able to grow while Shared is full.
	Overdraft int64
}

// A Pool is safe for concurrent use. A hold that fits in the reserve takes no lock.
type Pool struct {
	limits            Limits
	tree              *tree
	reserved          atomic.Int64
	shared, overdraft part
}

type tree struct {
	mu    sync.Mutex // guards the parts
	parts []*part
}

// A Hold is what one request has of one Pool. The zero value has nothing. The caller does the locking.
type Hold struct {
	Urgent    bool // it may use the reserve at any size
	Overdraws bool // Resize may use the overdraft

	reserved, shared, overdrawn int64
}

// Size returns how much is held.
func (h *Hold) Size() int64 { return h.reserved + h.shared + h.overdrawn }

// Overdrawn reports whether some of that is from the overdraft.
func (h *Hold) Overdrawn() bool { return h.overdrawn > 0 }

// New returns a pool within parent, or a root if that is nil. It panics if the parent is too small for the reserve and the overdraft.
func New(parent *Pool, l Limits) *Pool {
	p := &Pool{limits: l, tree: new(tree), shared: part{limit: l.Shared}, overdraft: part{limit: l.Overdraft}}
	if parent != nil {
		p.tree = parent.tree
		p.shared.parent = &parent.shared
	}
	p.tree.mu.Lock()
	defer p.tree.mu.Unlock()
	if parent != nil && parent.shared.free() < l.Reserve+l.Overdraft {
		panic("budget: a pool does not fit in its parent")
	}
	p.shared.parent.add(l.Reserve + l.Overdraft)
	p.tree.parts = append(p.tree.parts, &p.shared, &p.overdraft)
	return p
}

// Used returns what is held of the pool, and what is set aside for its children.
func (p *Pool) Used() int64 {
	p.tree.mu.Lock()
	defer p.tree.mu.Unlock()
	return p.reserved.Load() + p.shared.used + p.overdraft.used
}

// Resize changes a hold without waiting. If there is no room to grow, it returns false and changes nothing.
func (p *Pool) Resize(h *Hold, size int64) bool {
	more := size - h.Size()
	if more <= 0 {
		p.shrink(h, -more)
		return true
	}
	mayReserve := h.Urgent || size <= p.limits.Small
	if mayReserve && p.reserve(more) {
		h.reserved += more
		return true
	}
	p.tree.mu.Lock()
	defer p.tree.mu.Unlock()
	free := p.shared.unclaimed()
	if more+h.reserved <= free { // The hold leaves the reserve to smaller ones.
		more += h.reserved
		p.reserved.Add(-h.reserved)
		h.reserved = 0
	}
	over := max(more-free, 0)
	if over > 0 && (!h.Overdraws || over > p.overdraft.unclaimed()) {
		return false
	}
	p.shared.add(more - over)
	h.shared += more - over
	p.overdraft.add(over)
	h.overdrawn += over
	return true
}

func (p *Pool) reserve(more int64) bool {
	for {
		had := p.reserved.Load()
		if had+more > p.limits.Reserve {
			return false
		}
		if p.reserved.CompareAndSwap(had, had+more) {
			return true
		}
	}
}

// shrink repays the overdraft first, and then the reserve.
func (p *Pool) shrink(h *Hold, less int64) {
	overdrawn := min(less, h.overdrawn)
	reserved := min(less-overdrawn, h.reserved)
	shared := less - overdrawn - reserved
	h.overdrawn -= overdrawn
	h.reserved -= reserved
	h.shared -= shared
	if reserved > 0 {
		p.reserved.Add(-reserved)
	}
	if shared+overdrawn == 0 {
		return
	}
	p.tree.mu.Lock()
	defer p.tree.mu.Unlock()
	p.overdraft.add(-overdrawn)
	p.shared.add(-shared)
	for _, other := range p.tree.parts {
		other.grant()
	}
}

// Release gives back all of a hold.
func (p *Pool) Release(h *Hold) { p.shrink(h, h.Size()) }

// Await is Resize, but waits for room. Tenants that wait get equal amounts, however many requests each has waiting.
//
// Holders that waited for each other would deadlock. So a hold that has something waits for the overdraft, and one that is
// overdrawn must not wait at all.
func (p *Pool) Await(ctx context.Context, h *Hold, owner tenant.Scope, size int64) error {
	if p.Resize(h, size) {
		return nil
	}
	from, to := &p.shared, &h.shared
	if h.Size() > 0 {
		from, to = &p.overdraft, &h.overdrawn
	}
	w := &waiter{owner: owner, size: size - h.Size(), granted: make(chan struct{})}
	p.tree.mu.Lock()
	from.enqueue(w)
	p.tree.mu.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
		p.tree.mu.Lock()
		defer p.tree.mu.Unlock()
		if from.remove(w) {
			return ctx.Err()
		}
	}
	*to += w.size
	return nil
}

// A part is an amount that requests can wait for.
type part struct {
	parent      *part
	limit, used int64

	waiting []*waiter              // by due
	clock   int64                  // the due of the last waiter that was granted
	lastDue map[tenant.Scope]int64 // of the tenants that have waiters
}

// A waiter is due once each tenant that waits has had so much.
type waiter struct {
	owner     tenant.Scope
	size, due int64
	granted   chan struct{}
}

func (p *part) add(size int64) {
	for ; p != nil; p = p.parent {
		p.used += size
	}
}

func (p *part) free() int64 {
	if p.parent == nil {
		return p.limit - p.used
	}
	return min(p.limit-p.used, p.parent.free())
}

// unclaimed is what a request can have without passing one that waits.
func (p *part) unclaimed() int64 {
	if len(p.waiting) > 0 {
		return 0
	}
	return p.free()
}

func (p *part) enqueue(w *waiter) {
	if len(p.waiting) == 0 {
		p.lastDue = map[tenant.Scope]int64{}
	}
	w.due = max(p.clock, p.lastDue[w.owner]) + w.size
	p.lastDue[w.owner] = w.due
	at, _ := slices.BinarySearchFunc(p.waiting, w.due+1, func(o *waiter, due int64) int { return cmp.Compare(o.due, due) })
	p.waiting = slices.Insert(p.waiting, at, w)
	p.grant()
}

// remove returns false if w has been granted. Its tenant's later waiters move up, since the tenant has had nothing for w.
func (p *part) remove(w *waiter) bool {
	at := slices.Index(p.waiting, w)
	if at < 0 {
		return false
	}
	p.waiting = slices.Delete(p.waiting, at, at+1)
	p.lastDue[w.owner] -= w.size
	for _, later := range p.waiting[at:] {
		if later.owner == w.owner {
			later.due -= w.size
		}
	}
	slices.SortStableFunc(p.waiting, func(a, b *waiter) int { return cmp.Compare(a.due, b.due) })
	p.grant()
	return true
}

func (p *part) grant() {
	for len(p.waiting) > 0 && p.waiting[0].size <= p.free() {
		w := p.waiting[0]
		p.waiting = p.waiting[1:]
		p.clock = max(p.clock, w.due)
		p.add(w.size)
		close(w.granted)
	}
}
