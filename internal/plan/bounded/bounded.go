// Package bounded has the table in which demand is kept. Its entries hold leaves, which are mostly small but can be as long as a query.
package bounded

import (
	"crypto/sha256"
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Heavy is the size in bytes from which a leaf counts by its size. A variable with some dozens of values reaches it.
const Heavy = 8 << 10

// Key returns a short text that stands for key.
func Key(key string) string {
	if len(key) < 8*sha256.Size {
		return key
	}
	sum := sha256.Sum256([]byte(key))
	return string(sum[:])
}

// LRU bounds its light entries by number and its heavy ones by size, so that a flood of either leaves the others alone.
// It is not safe for concurrent use.
type LRU[V any] struct {
	light        *simplelru.LRU[string, V]
	heavy        *simplelru.LRU[string, weighed[V]]
	bytes, limit int64
}

type weighed[V any] struct {
	value V
	bytes int64
}

// New returns an LRU for so many light entries, and so many bytes of heavy ones. 0 bytes is no limit.
func New[V any](entries int, bytes int64) *LRU[V] {
	c := &LRU[V]{limit: bytes}
	if bytes == 0 {
		c.limit = math.MaxInt64
	}
	c.light, _ = simplelru.NewLRU[string, V](entries, nil) // it fails only for a size below 1
	c.heavy, _ = simplelru.NewLRU(entries, func(_ string, w weighed[V]) { c.bytes -= w.bytes })
	return c
}

// Add sets the value of key, which takes so many bytes.
func (c *LRU[V]) Add(key string, value V, bytes int) {
	key = Key(key)
	c.heavy.Remove(key)
	if bytes < Heavy {
		c.light.Add(key, value)
		return
	}
	c.light.Remove(key)
	c.heavy.Add(key, weighed[V]{value, int64(bytes)})
	for c.bytes += int64(bytes); c.bytes > c.limit && c.heavy.Len() > 1; {
		c.heavy.RemoveOldest()
	}
}

// Get returns the value of key, and counts as its use.
func (c *LRU[V]) Get(key string) (V, bool) {
	key = Key(key)
	if value, ok := c.light.Get(key); ok {
		return value, true
	}
	w, ok := c.heavy.Get(key)
	return w.value, ok
}

// Remove drops the value of key.
func (c *LRU[V]) Remove(key string) {
	key = Key(key)
	c.light.Remove(key)
	c.heavy.Remove(key)
}

// Values returns the heavy values and then the light ones, each from the least recently used on.
func (c *LRU[V]) Values() []V {
	all := make([]V, 0, c.heavy.Len()+c.light.Len())
	for _, w := range c.heavy.Values() {
		all = append(all, w.value)
	}
	return append(all, c.light.Values()...)
}
