package summary

import "slices"

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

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
