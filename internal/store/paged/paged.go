// Package paged has a list that grows without copying more than a page.
//
// A slice with four million series takes half a second to grow, most of it in touching new memory, and the shard's writes wait.
// The old copy then stays until the next collection.
package paged

import (
	"iter"
	"unsafe"
)

const (
	pageBits = 14
	// PageLen is the items of a full page.
	PageLen = 1 << pageBits
)

// List is a sequence. The zero value is empty. A pointer to an item lasts until the next change of its length or its room.
type List[T any] struct {
	pages    [][]T // all are full but the last, which is not empty
	n        uint32
	expected uint32
}

// Len returns the number of items.
func (l *List[T]) Len() uint32 { return l.n }

// At takes an index below Len.
func (l *List[T]) At(i uint32) *T { return &l.pages[i>>pageBits][i%PageLen] }

// Address is At for lane.Prefetch. It takes any index, and may then return any address.
func (l *List[T]) Address(i uint32) uintptr {
	if page := int(i >> pageBits); page < len(l.pages) {
		return uintptr(unsafe.Pointer(unsafe.SliceData(l.pages[page]))) + uintptr(i%PageLen)*unsafe.Sizeof(*new(T))
	}
	return 0
}

// Directory returns the address of what At reads first.
func (l *List[T]) Directory() uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(l.pages))) }

// Slice returns the items [from, to), which must lie in one page.
func (l *List[T]) Slice(from, to uint32) []T {
	return l.pages[from>>pageBits][from%PageLen:][:to-from]
}

// All visits the items in order.
func (l *List[T]) All() iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		for k, page := range l.pages {
			for i := range page {
				if !yield(uint32(k<<pageBits+i), &page[i]) {
					return
				}
			}
		}
	}
}

// Append adds an item.
func (l *List[T]) Append(x T) {
	l.Extend(l.n + 1)
	*l.At(l.n - 1) = x
}

// Expect spares the copies while the list grows to some length.
func (l *List[T]) Expect(n uint32) { l.expected = n }

// Extend makes the list at least n long, with zeros. If it must allocate, it leaves room for another eighth, within a page.
func (l *List[T]) Extend(n uint32) {
	for l.n < n {
		if l.n%PageLen == 0 {
			l.pages = append(l.pages, nil)
		}
		page, first := &l.pages[len(l.pages)-1], l.n&^(PageLen-1)
		length := int(min(n-first, PageLen))
		if length > cap(*page) {
			room := n + n/8 + 4
			if l.expected >= n {
				room = l.expected
			}
			*page = append(make([]T, 0, min(room-first, PageLen)), *page...)
		}
		*page = (*page)[:length]
		l.n = first + uint32(length)
	}
}

// Truncate keeps the first n items.
func (l *List[T]) Truncate(n uint32) {
	pages := int(n+PageLen-1) >> pageBits
	clear(l.pages[pages:])
	l.pages = l.pages[:pages]
	l.n = n
	if pages > 0 {
		last, length := &l.pages[pages-1], (n-1)%PageLen+1
		clear((*last)[length:])
		*last = (*last)[:length]
	}
}

// Trim gives up spare room, but for a sixteenth. It leaves what Extend does, or the two would copy in turns.
func (l *List[T]) Trim() {
	l.expected = 0
	if l.Cap() > l.n+l.n/6+4 {
		l.Clip(l.n / 16)
	}
}

// Clip gives up all spare room beyond so many items.
func (l *List[T]) Clip(spare uint32) {
	if l.Cap() > l.n+spare {
		last := &l.pages[len(l.pages)-1]
		*last = append(make([]T, 0, len(*last)+int(spare)), *last...)
	}
}

// Cap returns how many items the list has memory for.
func (l *List[T]) Cap() uint32 {
	if len(l.pages) == 0 {
		return 0
	}
	last := len(l.pages) - 1
	return uint32(last<<pageBits + cap(l.pages[last]))
}

// Bytes returns the size of that memory.
func (l *List[T]) Bytes() int64 { return int64(l.Cap()) * int64(unsafe.Sizeof(*new(T))) }

// CopyFrom makes l equal to another list. It uses the memory that it has.
func (l *List[T]) CopyFrom(other *List[T]) {
	l.Expect(other.n)
	l.Extend(other.n)
	l.Truncate(other.n)
	for k, page := range other.pages {
		copy(l.pages[k], page)
	}
}
