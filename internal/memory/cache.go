package memory

import (
	"slices"
	"sync/atomic"
)

// A Cache counts what its owner can drop at once. It is safe for concurrent use.
type Cache struct {
	name   string
	budget *Budget
	most   int64
	trim   func()
	used   atomic.Int64
}

// Cache adds a cache of up to most bytes. trim must drop what is beyond Limit. It is called with no lock of the budget's held.
func (b *Budget) Cache(name string, most int64, trim func()) *Cache {
	b = b.orUnbounded()
	c := &Cache{name: name, budget: b, most: most, trim: trim}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.caches = append(b.caches, c)
	return c
}

// Add counts more bytes, or fewer if negative.
func (c *Cache) Add(bytes int64) {
	c.used.Add(bytes)
	c.budget.cached.Add(bytes)
	if bytes > 0 {
		c.budget.grew()
	}
}

// Used returns the bytes that the cache holds.
func (c *Cache) Used() int64 { return c.used.Load() }

// Limit returns the bytes that the cache may hold now. When the process is short, all caches shrink by the same fraction.
// Each keeps a sixteenth of its own limit, since a gateway that parsed every query anew would only need more memory.
func (c *Cache) Limit() int64 {
	used := c.used.Load()
	free := c.budget.freeForCaches()
	if free < 0 {
		share := float64(used) / float64(max(c.budget.cached.Load(), used, 1))
		free = int64(float64(free) * share)
	}
	return min(max(used+free, c.most/16), c.most)
}

func (b *Budget) trimCaches() {
	if b.freeForCaches() >= 0 {
		return
	}
	b.mu.Lock()
	caches := slices.Clone(b.caches)
	b.mu.Unlock()
	for _, c := range caches {
		c.trim()
	}
}
