// Package tight keeps slices with little spare capacity, for the long-lived lists of summaries.
package tight

import "unsafe"

// Append grows by an eighth. The built-in append would leave a third unused.
func Append[T any](items []T, x T) []T { return append(Grow(items, 1), x) }

// Grow makes room for n more items, and then for an eighth more than there are.
func Grow[T any](items []T, n int) []T {
	if len(items)+n <= cap(items) {
		return items
	}
	return append(make([]T, 0, len(items)+n+len(items)/8), items...)
}

// Shrink gives up spare capacity, if that is much.
func Shrink[T any](items []T) []T {
	if len(items) >= cap(items)*7/8 {
		return items
	}
	return append([]T(nil), items...)
}

// Without removes the items at some places, which are in order.
func Without[T any](items []T, places []int32) []T {
	kept := items[:places[0]]
	for k, i := range places {
		end := len(items)
		if k+1 < len(places) {
			end = int(places[k+1])
		}
		kept = append(kept, items[i+1:end]...)
	}
	clear(items[len(kept):])
	return Shrink(kept)
}

// Bytes returns the memory of a slice, with its spare capacity.
func Bytes[T any](items []T) int {
	var item T
	return cap(items) * int(unsafe.Sizeof(item))
}
