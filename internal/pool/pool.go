// Package pool lends slices by size, for short-lived buffers that are sometimes large.
//
// One sync.Pool cannot serve such buffers. If it keeps the large ones, small users hold them for ever. If it drops them,
// each large user grows another. Here each size has its own spares. Large spares are garbage that the collector has not
// reached yet, so they add nothing to the live heap.
package pool

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"
	"weak"
)

const (
	// Class c has slices of 1<<c items.
	classes = 25
	// No slice is smaller than minBytes, and none over maxBytes is kept.
	minBytes, maxBytes = 512, 1 << (classes - 1)
	// From largeBytes on, a slice is held weakly.
	largeBytes = 32 << 10
)

// Slices lends slices of T, which may hold anything. The zero value is ready, and is safe for concurrent use.
type Slices[T any] struct {
	// These have each spare slice's first item, by class.
	small [classes]sync.Pool
	large [classes]weakStack[T]
}

// Bytes is shared by the whole process.
var Bytes Slices[byte]

func (*Slices[T]) itemBytes() int {
	var item T
	return int(unsafe.Sizeof(item))
}

func (p *Slices[T]) isLarge(class int) bool { return p.itemBytes()<<class >= largeBytes }

// Get returns an empty slice with room for n items or more.
func (p *Slices[T]) Get(n int) []T {
	n = max(n, minBytes/p.itemBytes(), 1)
	class := bits.Len(uint(n - 1))
	if p.itemBytes()<<class > maxBytes {
		return make([]T, 0, n)
	}
	var first *T
	if p.isLarge(class) {
		first = p.large[class].pop()
	} else {
		first, _ = p.small[class].Get().(*T)
	}
	if first != nil {
		return unsafe.Slice(first, 1<<class)[:0]
	}
	return make([]T, 0, 1<<class)
}

// Put gives up a slice and all its capacity. The slice need not have come from Get. If T has pointers, clear the items first.
func (p *Slices[T]) Put(s []T) {
	if cap(s) < max(minBytes/p.itemBytes(), 1) || cap(s)*p.itemBytes() > maxBytes {
		return
	}
	class := bits.Len(uint(cap(s))) - 1
	if p.isLarge(class) {
		p.large[class].push(unsafe.SliceData(s))
	} else {
		p.small[class].Put(unsafe.SliceData(s))
	}
}

// Grow is slices.Grow. If it moves s, it clears the old memory and gives that up.
func (p *Slices[T]) Grow(s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	grown := append(p.Get(len(s)+max(n, len(s)/4)), s...)
	clear(s)
	p.Put(s)
	return grown
}

// Clone is slices.Clone into a lent slice.
func (p *Slices[T]) Clone(s []T) []T { return append(p.Get(len(s)), s...) }

// weakStack loses its items at each collection.
type weakStack[T any] struct {
	mu    sync.Mutex
	items []weak.Pointer[T]
}

func (s *weakStack[T]) push(item *T) {
	w := weak.Make(item)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.items) == cap(s.items) {
		s.items = slices.DeleteFunc(s.items, func(w weak.Pointer[T]) bool { return w.Value() == nil })
	}
	s.items = append(s.items, w)
}

// pop returns nil if no item is left.
func (s *weakStack[T]) pop() (item *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for item == nil && len(s.items) > 0 {
		last := len(s.items) - 1
		item = s.items[last].Value()
		s.items = slices.Delete(s.items, last, last+1)
	}
	return item
}
