package summary

import "math"

// list is numbers that are not negative. They take two bytes each while all fit.
type list struct {
	low  []uint16
	high []uint16 // nil, or parallel to low
}

func newList(capacity int) list { return list{low: make([]uint16, 0, capacity)} }

func (l *list) len() int   { return len(l.low) }
func (l *list) bytes() int { return sizeOf(l.low) + sizeOf(l.high) }

func (l *list) at(i int32) int32 {
	if l.high == nil {
		return int32(l.low[i])
	}
	return int32(l.high[i])<<16 | int32(l.low[i])
}

func (l *list) add(n int32) {
	if n > math.MaxUint16 && l.high == nil {
		l.high = make([]uint16, len(l.low), max(cap(l.low), 1))
	}
	l.low = appendTight(l.low, uint16(n))
	if l.high != nil {
		l.high = appendTight(l.high, uint16(n>>16))
	}
}

// gather returns the numbers at some places, in dst's memory.
func (l *list) gather(dst, places []int32) []int32 {
	dst = resize(dst, len(places))
	for k, i := range places {
		dst[k] = int32(l.low[i])
	}
	for k := 0; l.high != nil && k < len(places); k++ {
		dst[k] |= int32(l.high[places[k]]) << 16
	}
	return dst
}

// appendTo appends the numbers in [from, to).
func (l *list) appendTo(dst []int32, from, to int) []int32 {
	for i := from; i < min(to, l.len()); i++ {
		dst = append(dst, l.at(int32(i)))
	}
	return dst
}

// remove takes out the numbers at some places, which are in order.
func (l *list) remove(places []int32) {
	l.low = without(l.low, places)
	if l.high != nil {
		l.high = without(l.high, places)
	}
	if len(l.low) == 0 {
		*l = list{}
	}
}

// without removes the items at some places, which are in order.
func without[T any](items []T, places []int32) []T {
	kept := items[:places[0]]
	for k, i := range places {
		end := len(items)
		if k+1 < len(places) {
			end = int(places[k+1])
		}
		kept = append(kept, items[i+1:end]...)
	}
	clear(items[len(kept):])
	return shrink(kept)
}

// appendTight grows by an eighth. The built-in append would leave a third unused.
func appendTight[T any](items []T, x T) []T {
	if n := len(items); n == cap(items) {
		items = append(make([]T, 0, n+n/8+1), items...)
	}
	return append(items, x)
}

// shrink gives up spare capacity, if that is much.
func shrink[T any](items []T) []T {
	if len(items) >= cap(items)*7/8 {
		return items
	}
	return append([]T(nil), items...)
}

// bitmap is a set of numbers.
type bitmap []uint64

func (b bitmap) has(n int32) bool { return int(n>>6) < len(b) && b[n>>6]>>(n&63)&1 != 0 }

func (b bitmap) unset(n int32) { b[n>>6] &^= 1 << (n & 63) }

func (b *bitmap) set(n int32) {
	if more := int(n>>6) + 1 - len(*b); more > 0 {
		*b = append(*b, make([]uint64, more)...)
	}
	(*b)[n>>6] |= 1 << (n & 63)
}
