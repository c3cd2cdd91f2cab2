// Package kept is a node's one budget for what the store can build again: indexes and tails.
//
// They are a memory.Cache, so they never count against the series limit, and shrink when series or queries need the room. What has
// gone unused for longest is dropped first. Only an item that a read holds stays, and a read asks Room before it adds to those.
//
// A nil Budget has no bound and gives nil items, whose methods do nothing. journal/what-can-be-rebuilt.md has the reasons.
package kept

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/memory"
)

// Budget is safe for concurrent use.
type Budget struct {
	cache *memory.Cache

	mu    sync.Mutex // taken after any owner's lock
	items list.List  // of *Item, the next to go first
	held  int64      // the bytes of those that reads hold
}

// New returns a budget of up to most bytes, which is a part of the process' one.
func New(process *memory.Budget, most int64) *Budget {
	b := new(Budget)
	b.mu.Lock() // The process may call Trim at once.
	defer b.mu.Unlock()
	b.cache = process.Cache("indexes", most, b.trim)
	return b
}

// An Item is one thing that can be dropped.
type Item struct {
	budget *Budget
	drop   func()
	isUsed atomic.Bool // since Trim last passed it

	// These are guarded by budget.mu.
	place *list.Element // nil once it is closed
	bytes int64
	holds int
}

// Add adds an item with no bytes. To free it, the budget calls drop, which should let go of it and Close it. drop may be called
// under any lock, so it must wait for none, and may do nothing if its owner is busy.
func (b *Budget) Add(drop func()) *Item {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	it := &Item{budget: b, drop: drop}
	it.place = b.items.PushBack(it)
	return it
}

// AddIfFree is Add for what is worth less than all else. It takes only bytes that are free, or returns false, and is the first to go.
func (b *Budget) AddIfFree(bytes int64, drop func()) (_ *Item, ok bool) {
	if b == nil {
		return nil, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cache.Used()+bytes > b.cache.Limit() {
		return nil, false
	}
	it := &Item{budget: b, drop: drop, bytes: bytes}
	it.place = b.items.PushFront(it)
	b.cache.Add(bytes)
	return it, true
}

// Used returns the bytes of all items.
func (b *Budget) Used() int64 { return b.cache.Used() }

// Room returns the bytes that would be free if all that no read holds were dropped. It is negative if reads hold too much.
func (b *Budget) Room() int64 {
	if b == nil {
		return math.MaxInt64
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.cache.Limit() - b.held
}

// Trim drops items until the rest fit. An owner calls it after it has grown, and has let go of its lock.
func (b *Budget) Trim() {
	if b != nil && b.isOver() {
		b.trim()
	}
}

func (b *Budget) isOver() bool { return b.cache.Used() > b.cache.Limit() }

func (b *Budget) trim() {
	b.mu.Lock()
	defer b.mu.Unlock()
	// An item that has been used is passed once, so two rounds come to all.
	for left := 2 * b.items.Len(); left > 0 && b.items.Len() > 0 && b.isOver(); left-- {
		it := b.items.Front().Value.(*Item)
		b.items.MoveToBack(it.place)
		if it.holds > 0 || it.isUsed.Swap(false) {
			continue
		}
		drop := it.drop
		b.mu.Unlock()
		drop()
		b.mu.Lock()
	}
}

// Use puts off the item's turn to be dropped.
func (it *Item) Use() {
	if it != nil && !it.isUsed.Load() {
		it.isUsed.Store(true)
	}
}

// Resize sets the item's bytes, whether they fit or not.
func (it *Item) Resize(bytes int64) { it.change(func() { it.bytes = bytes }) }

// Hold keeps the budget from dropping the item, until Release.
func (it *Item) Hold() { it.change(func() { it.holds++ }) }

// Release undoes one Hold.
func (it *Item) Release() { it.change(func() { it.holds-- }) }

// Close takes the item out of the budget. Later calls of any method do nothing.
func (it *Item) Close() {
	it.change(func() {
		it.budget.items.Remove(it.place)
		it.place = nil
		it.drop = nil // A read may still hold the item, and this points to all its memory.
		it.bytes = 0
	})
}

// IsHeld is for a drop function, since a read may have come just before it took its owner's lock.
func (it *Item) IsHeld() (isHeld bool) {
	it.change(func() { isHeld = it.holds > 0 })
	return isHeld
}

// change keeps the budget's sums right across f.
func (it *Item) change(f func()) {
	if it == nil {
		return
	}
	b := it.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if it.place == nil {
		return
	}
	had, held := it.bytes, it.heldBytes()
	f()
	b.held += it.heldBytes() - held
	if it.bytes != had {
		b.cache.Add(it.bytes - had)
	}
}

func (it *Item) heldBytes() int64 {
	if it.holds == 0 {
		return 0
	}
	return it.bytes
}
