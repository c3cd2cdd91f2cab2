package cache

import (
	"container/heap"
	"container/list"
	"sync"
	"time"

	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/tenant"
)

// An unused item stays for minIdle. Dashboards refresh more often, and one-off queries should not hold memory. Behind a
// load balancer each gateway sees fewer of both, so while there is room it waits idlePerGateway for each of them.
const (
	minIdle, maxIdle = 6 * time.Minute, 30 * time.Minute
	idlePerGateway   = 3 * time.Minute
)

// LRU is a map bounded in bytes, which also lets go of idle items. When it is full, only the tenant that holds the most loses any.
// It is safe for concurrent use.
type LRU[K comparable, V any] struct {
	limit, largest int64
	account        *memory.Cache
	ownerOf        func(K) tenant.Scope

	mu      sync.Mutex
	items   map[K]*item[K, V]
	shelves map[tenant.Scope]*shelf
	bySize  shelfHeap
	total   int64
	idle    time.Duration
	swept   time.Time // when all shelves were last rid of idle items
}

const sweepEvery = 10 * time.Second

type item[K comparable, V any] struct {
	key       K
	value     V
	bytes     int64
	usedAt    time.Time
	preferred bool
	shelf     *shelf
	tier      tier
	place     *list.Element // in its tier's queue; nil until it has one
}

// NewLRU returns an empty map that holds at most limit bytes.
func NewLRU[K comparable, V any](limit int64, ownerOf func(K) tenant.Scope) *LRU[K, V] {
	return NewBriefLRU[K, V](limit, minIdle, ownerOf)
}

// NewBriefLRU is NewLRU for items that are not worth keeping after a shorter idle time.
func NewBriefLRU[K comparable, V any](limit int64, idle time.Duration, ownerOf func(K) tenant.Scope) *LRU[K, V] {
	c := &LRU[K, V]{limit: limit, largest: limit / 8, ownerOf: ownerOf, idle: idle, items: map[K]*item[K, V]{}, shelves: map[tenant.Scope]*shelf{}}
	return c.Within(nil, "")
}

// Within makes an empty map give way to the work of a process, and returns the map.
func (c *LRU[K, V]) Within(budget *memory.Budget, name string) *LRU[K, V] {
	c.account = budget.Cache(name, c.limit, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.trimLocked()
	})
	return c
}

// ShareLoad says among how many gateways the requests are spread.
func (c *LRU[K, V]) ShareLoad(gateways int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = min(max(time.Duration(gateways)*idlePerGateway, minIdle), maxIdle)
}

// Get returns the value of key, or the zero value.
func (c *LRU[K, V]) Get(key K, now time.Time) (value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if it := c.items[key]; it != nil {
		c.placeLocked(it, it.bytes, now)
		value = it.value
	}
	return value
}

// Put sets the value of key. A value that is too large, by default over an eighth of the limit, only removes the old one.
func (c *LRU[K, V]) Put(key K, value V, bytes int64, now time.Time) {
	c.put(key, value, bytes, false, now)
}

func (c *LRU[K, V]) put(key K, value V, bytes int64, preferred bool, now time.Time) {
	if bytes > c.largest {
		c.Remove(key, now)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	it := c.items[key]
	if it == nil {
		it = &item[K, V]{key: key, shelf: c.shelfLocked(c.ownerOf(key))}
		c.items[key] = it
	}
	it.value = value
	it.preferred = preferred
	c.placeLocked(it, bytes, now)
	c.evictLocked(it.shelf, now)
}

func (c *LRU[K, V]) shelfLocked(owner tenant.Scope) *shelf {
	s := c.shelves[owner]
	if s == nil {
		s = &shelf{owner: owner}
		c.shelves[owner] = s
		heap.Push(&c.bySize, s)
	}
	return s
}

// placeLocked counts a use of an item, which has so many bytes now. It allocates nothing unless the tier changes: a goroutine that
// allocates may be made to help the collector, with the lock held.
func (c *LRU[K, V]) placeLocked(it *item[K, V], bytes int64, now time.Time) {
	queues, to := &it.shelf.queues, tierOf(it.preferred, it.place != nil)
	switch {
	case it.place == nil:
		it.place = queues[to].PushBack(it)
	case it.tier == to:
		queues[to].MoveToBack(it.place)
	default:
		queues[it.tier].Remove(it.place)
		it.place = queues[to].PushBack(it)
	}
	c.resizeLocked(it, to, bytes)
	it.usedAt = now
}

func (c *LRU[K, V]) resizeLocked(it *item[K, V], to tier, bytes int64) {
	s, more := it.shelf, bytes-it.bytes
	s.bytes[it.tier] -= it.bytes
	s.bytes[to] += bytes
	s.total += more
	c.total += more
	if more != 0 {
		c.account.Add(more)
	}
	it.tier, it.bytes = to, bytes
	heap.Fix(&c.bySize, s.index)
}

// Remove drops the value of key.
func (c *LRU[K, V]) Remove(key K, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if it := c.items[key]; it != nil {
		c.dropLocked(it)
	}
	c.evictLocked(c.shelves[c.ownerOf(key)], now)
}

func (c *LRU[K, V]) dropLocked(it *item[K, V]) {
	s := it.shelf
	delete(c.items, it.key)
	s.queues[it.tier].Remove(it.place)
	c.resizeLocked(it, it.tier, 0)
	if s.lowest() == tiers {
		delete(c.shelves, s.owner)
		heap.Remove(&c.bySize, s.index)
	}
}

// oldestLocked returns the item of a tier that has gone unused for longest, or nil.
func (c *LRU[K, V]) oldestLocked(s *shelf, t tier) *item[K, V] {
	if first := s.queues[t].Front(); first != nil {
		return first.Value.(*item[K, V])
	}
	return nil
}

// mayIdleLocked returns for how long the items of a tier may go unused.
func (c *LRU[K, V]) mayIdleLocked(s *shelf, t tier) time.Duration {
	idle := c.idle
	if c.total > c.limit && s.index == 0 {
		idle = min(idle, minIdle)
	}
	if t < plainUsed && s.bytes[t] > c.limit/16 {
		idle /= 3
	}
	return idle
}

func (c *LRU[K, V]) dropIdleLocked(s *shelf, now time.Time) {
	for t := range tiers {
		for it := c.oldestLocked(s, t); it != nil && now.Sub(it.usedAt) > c.mayIdleLocked(s, t); it = c.oldestLocked(s, t) {
			c.dropLocked(it)
		}
	}
}

// evictLocked follows a change of a shelf, which may be nil.
func (c *LRU[K, V]) evictLocked(changed *shelf, now time.Time) {
	if now.Sub(c.swept).Abs() >= sweepEvery {
		c.swept = now
		for _, s := range c.shelves {
			c.dropIdleLocked(s, now)
		}
	} else if changed != nil {
		c.dropIdleLocked(changed, now)
	}
	c.trimLocked()
}

func (c *LRU[K, V]) trimLocked() {
	for limit := c.account.Limit(); c.total > limit; {
		s := c.bySize[0]
		c.dropLocked(c.oldestLocked(s, s.toTakeFrom(s.total-(c.total-limit))))
	}
}

// Bytes returns the size of what is held.
func (c *LRU[K, V]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.total
}
