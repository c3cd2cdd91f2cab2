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

// LRU is a map bounded in bytes, which also lets go of idle items. It is safe for concurrent use.
type LRU[K comparable, V any] struct {
	limit int64

	mu    sync.Mutex
	items *simplelru.LRU[K, *item[V]]
	bytes int64
	idle  time.Duration
}

type item[V any] struct {
	value V
	bytes int64
	used  time.Time
}

// NewLRU returns an empty map that holds at most limit bytes.
func NewLRU[K comparable, V any](limit int64) *LRU[K, V] {
	c := &LRU[K, V]{limit: limit, idle: minIdle}
	// This fails only for a size below 1.
	c.items, _ = simplelru.NewLRU(math.MaxInt, func(_ K, it *item[V]) { c.bytes -= it.bytes })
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
	if it, ok := c.items.Get(key); ok {
		it.used, value = now, it.value
	}
	return value
}

// Put sets the value of key. A value that would take more than an eighth of the limit only removes the old one.
func (c *LRU[K, V]) Put(key K, value V, bytes int64, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Replacing allocates nothing: a goroutine that allocates may be made to help the collector, with the lock held.
	switch it, ok := c.items.Get(key); {
	case bytes > c.limit/8:
		c.items.Remove(key)
	case ok:
		c.bytes += bytes - it.bytes
		*it = item[V]{value, bytes, now}
	default:
		c.items.Add(key, &item[V]{value, bytes, now})
		c.bytes += bytes
	}
	for {
		_, oldest, ok := c.items.GetOldest()
		if !ok || c.bytes <= c.limit && now.Sub(oldest.used) <= c.idle {
			return
		}
		c.items.RemoveOldest()
	}
}

// Bytes returns the size of what is held.
func (c *LRU[K, V]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
