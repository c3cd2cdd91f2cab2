package cache

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// An unused item stays for minIdle. Dashboards refresh more often, and one-off queries should not hold memory. Behind a
// load balancer each gateway sees fewer of both, so it waits idlePerGateway for each of them.
const (
	minIdle, maxIdle = 6 * time.Minute, 30 * time.Minute
	idlePerGateway   = 3 * time.Minute
)

// Items that have not been used since they came may have one part in newShare of the limit, and more for a third of the idle time.
// Most are of queries that never repeat.
const newShare = 16

// LRU is a map bounded in bytes, which also lets go of idle items. It is safe for concurrent use.
type LRU[K comparable, V any] struct {
	limit, largest int64

	mu        sync.Mutex
	new, used list[K, V]
	idle      time.Duration
}

type list[K comparable, V any] struct {
	*simplelru.LRU[K, *item[V]]
	bytes int64
}

type item[V any] struct {
	value V
	bytes int64
	used  time.Time
}

// NewLRU returns an empty map that holds at most limit bytes.
func NewLRU[K comparable, V any](limit int64) *LRU[K, V] {
	c := &LRU[K, V]{limit: limit, largest: limit / 8, idle: minIdle}
	for _, l := range []*list[K, V]{&c.new, &c.used} {
		// This fails only for a size below 1.
		l.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ K, it *item[V]) { l.bytes -= it.bytes })
	}
	return c
}

func (l *list[K, V]) add(key K, it *item[V]) {
	l.Add(key, it)
	l.bytes += it.bytes
}

// idleFor returns for how long the oldest item has gone unused, or -1 if there is none.
func (l *list[K, V]) idleFor(now time.Time) time.Duration {
	if _, oldest, ok := l.GetOldest(); ok {
		return max(now.Sub(oldest.used), 0)
	}
	return -1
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
	if it := c.useLocked(key); it != nil {
		it.used, value = now, it.value
	}
	return value
}

func (c *LRU[K, V]) useLocked(key K) *item[V] {
	it, ok := c.used.Get(key)
	if !ok {
		if it, ok = c.new.Peek(key); ok {
			c.new.Remove(key)
			c.used.add(key, it)
		}
	}
	return it
}

// Put sets the value of key. A value that is too large, by default over an eighth of the limit, only removes the old one.
func (c *LRU[K, V]) Put(key K, value V, bytes int64, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Replacing allocates nothing: a goroutine that allocates may be made to help the collector, with the lock held.
	switch it := c.useLocked(key); {
	case bytes > c.largest:
		c.used.Remove(key)
	case it != nil:
		c.used.bytes += bytes - it.bytes
		*it = item[V]{value, bytes, now}
	default:
		c.new.add(key, &item[V]{value, bytes, now})
	}
	c.evictLocked(now)
}

// Remove drops the value of key.
func (c *LRU[K, V]) Remove(key K, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.new.Remove(key)
	c.used.Remove(key)
	c.evictLocked(now)
}

func (c *LRU[K, V]) evictLocked(now time.Time) {
	for {
		full, tooMany, idle := c.new.bytes+c.used.bytes > c.limit, c.new.bytes > c.limit/newShare, c.new.idleFor(now)
		switch {
		case idle > c.idle || (tooMany && (idle > c.idle/3 || (full && c.new.Len() > 1))):
			c.new.RemoveOldest()
		case full || c.used.idleFor(now) > c.idle:
			c.used.RemoveOldest()
		default:
			return
		}
	}
}

// Bytes returns the size of what is held.
func (c *LRU[K, V]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.new.bytes + c.used.bytes
}
