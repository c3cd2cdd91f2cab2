package cache

import (
	"time"

	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/tenant"
)

// Results holds a gateway's entries. Their windows and bands are large, and of no use after a few minutes, so an entry that has
// them is kept for longer without. It is safe for concurrent use.
type Results struct{ plain, warm *LRU[Key, *Entry] }

// NewResults returns Results that hold at most limit bytes.
func NewResults(limit int64) *Results {
	ownerOf := func(k Key) tenant.Scope { return k.Tenants }
	c := &Results{NewLRU[Key, *Entry](limit/3*2, ownerOf), NewLRU[Key, *Entry](limit/3, ownerOf)}
	c.plain.largest, c.warm.largest = limit/8, limit/6
	return c
}

// Within is as for an LRU.
func (c *Results) Within(budget *memory.Budget) *Results {
	c.plain.Within(budget, "results")
	c.warm.Within(budget, "results")
	return c
}

// ShareLoad says among how many gateways the requests are spread.
func (c *Results) ShareLoad(gateways int) { c.plain.ShareLoad(gateways) }

// Get returns the entry of key, or nil.
func (c *Results) Get(key Key, now time.Time) *Entry {
	e := c.plain.Get(key, now)
	if warm := c.warm.Get(key, now); warm != nil {
		return warm
	}
	return e
}

// Put sets the entry of key. An entry at its home serves every gateway, so copies do not push it out. The cluster then holds about as
// many different entries as all its gateways have room for, however the requests are spread.
func (c *Results) Put(key Key, e *Entry, atHome bool, now time.Time) {
	bytes := e.SentBytes() + int64(len(key.Query))
	if more := e.windowBytes(); more > 0 {
		c.warm.Put(key, e, bytes+more, now) // It may outlast the other, with which it shares its columns.
		e = e.withoutWindows()
	} else {
		c.warm.Remove(key, now)
	}
	c.plain.put(key, e, bytes, atHome, now)
}

// Bytes returns the size of what is held.
func (c *Results) Bytes() int64 { return c.plain.Bytes() + c.warm.Bytes() }
