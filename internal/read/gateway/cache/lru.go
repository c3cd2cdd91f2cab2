package cache

import (
	"container/list"
	"sync"
	"time"
)

// An unused item stays for minIdle. Dashboards refresh more often, and one-off queries should not hold memory. Behind a
// load balancer each gateway sees fewer of both, so while there is room it waits idlePerGateway for each of them.
const (
	minIdle, maxIdle = 6 * time.Minute, 30 * time.Minute
	idlePerGateway   = 3 * time.Minute
)

// A tier says how much an item is worth. A full LRU takes from the lowest tier that has more than its share.
type tier int

// An item is new until it is used again. Most new items are of queries that never repeat. A preferred item is a result at
// its home gateway, which serves the whole cluster.
const (
	plainNew tier = iota
	preferredNew
	plainUsed
	preferredUsed
	tiers
)

// sixteenths are the tiers' shares of the limit.
var sixteenths = [tiers]int64{plainNew: 1, preferredNew: 3, plainUsed: 4}

func tierOf(preferred, used bool) (t tier) {
	if preferred {
		t += preferredNew
	}
	if used {
		t += plainUsed
	}
	return t
}

// LRU is a map bounded in bytes, which also lets go of idle items. It is safe for concurrent use.
type LRU[K comparable, V any] struct {
	limit, largest int64

	mu     sync.Mutex
	items  map[K]*item[K, V]
	queues [tiers]list.List // of items, longest unused first
	bytes  [tiers]int64
	total  int64
	idle   time.Duration
}

type item[K comparable, V any] struct {
	key       K
	value     V
	bytes     int64
	usedAt    time.Time
	preferred bool
	tier      tier
	place     *list.Element // in its tier's queue; nil until it has one
}

// NewLRU returns an empty map that holds at most limit bytes.
func NewLRU[K comparable, V any](limit int64) *LRU[K, V] {
	return NewBriefLRU[K, V](limit, minIdle)
}

// NewBriefLRU is NewLRU for items that are not worth keeping after a shorter idle time.
func NewBriefLRU[K comparable, V any](limit int64, idle time.Duration) *LRU[K, V] {
	return &LRU[K, V]{limit: limit, largest: limit / 8, idle: idle, items: map[K]*item[K, V]{}}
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
		it = &item[K, V]{key: key}
		c.items[key] = it
	}
	it.value = value
	it.preferred = preferred
	c.placeLocked(it, bytes, now)
	c.evictLocked(now)
}

// placeLocked counts a use of an item, which has so many bytes now. It allocates nothing unless the tier changes: a goroutine that
// allocates may be made to help the collector, with the lock held.
func (c *LRU[K, V]) placeLocked(it *item[K, V], bytes int64, now time.Time) {
	to := tierOf(it.preferred, it.place != nil)
	switch {
	case it.place == nil:
		it.place = c.queues[to].PushBack(it)
	case it.tier == to:
		c.queues[to].MoveToBack(it.place)
	default:
		c.queues[it.tier].Remove(it.place)
		it.place = c.queues[to].PushBack(it)
	}
	c.bytes[it.tier] -= it.bytes
	c.bytes[to] += bytes
	c.total += bytes - it.bytes
	it.tier = to
	it.bytes = bytes
	it.usedAt = now
}

// Remove drops the value of key.
func (c *LRU[K, V]) Remove(key K, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if it := c.items[key]; it != nil {
		c.dropLocked(it)
	}
	c.evictLocked(now)
}

func (c *LRU[K, V]) dropLocked(it *item[K, V]) {
	delete(c.items, it.key)
	c.queues[it.tier].Remove(it.place)
	c.bytes[it.tier] -= it.bytes
	c.total -= it.bytes
}

// oldestLocked returns the item of a tier that has gone unused for longest, or nil.
func (c *LRU[K, V]) oldestLocked(t tier) *item[K, V] {
	if first := c.queues[t].Front(); first != nil {
		return first.Value.(*item[K, V])
	}
	return nil
}

func (c *LRU[K, V]) overShareLocked(t tier) bool { return c.bytes[t] > c.limit/16*sixteenths[t] }

// mayIdleLocked returns for how long the items of a tier may go unused.
func (c *LRU[K, V]) mayIdleLocked(t tier) time.Duration {
	idle := c.idle
	if c.total > c.limit {
		idle = min(idle, minIdle)
	}
	if t < plainUsed && c.bytes[t] > c.limit/16 {
		idle /= 3
	}
	return idle
}

func (c *LRU[K, V]) evictLocked(now time.Time) {
	for t := range tiers {
		for it := c.oldestLocked(t); it != nil && now.Sub(it.usedAt) > c.mayIdleLocked(t); it = c.oldestLocked(t) {
			c.dropLocked(it)
		}
	}
	// A tier keeps its last item, so that one larger than the share gets its chance. Those and the shares fit in the limit.
	for t := range tiers {
		for c.total > c.limit && c.overShareLocked(t) && c.queues[t].Len() > 1 {
			c.dropLocked(c.oldestLocked(t))
		}
	}
}

// Bytes returns the size of what is held.
func (c *LRU[K, V]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.total
}
