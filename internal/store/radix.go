package store

// sortByNumber keeps the order of items with equal numbers. It may change items, and returns them in another slice or the same.
// For a shard's millions of series it is several times quicker than comparing.
func sortByNumber[T any](items []T, numberOf func(*T) uint64) []T {
	const digitBits = 11
	var differing uint64
	inOrder := true
	for i := 1; i < len(items); i++ {
		before, number := numberOf(&items[i-1]), numberOf(&items[i])
		differing |= before ^ number
		inOrder = inOrder && before <= number
	}
	if inOrder {
		return items
	}
	other := make([]T, len(items))
	for shift := 0; differing>>shift != 0; shift += digitBits {
		var next [1<<digitBits + 1]int32 // by digit: where its next item goes
		for i := range items {
			next[numberOf(&items[i])>>shift%(1<<digitBits)+1]++
		}
		for digit := range 1 << digitBits {
			next[digit+1] += next[digit]
		}
		for i := range items {
			digit := numberOf(&items[i]) >> shift % (1 << digitBits)
			other[next[digit]] = items[i]
			next[digit]++
		}
		items, other = other, items
	}
	return items
}
