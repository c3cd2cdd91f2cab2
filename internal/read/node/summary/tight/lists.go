package tight

// Lists has a list of items for each small number, such as the strips of each group. A slice for each would take more memory than
// the items do, and the collector would have to visit it. The zero value is empty.
type Lists[T any] struct {
	extents []extent
	items   []T
	count   int
}

// extent is where one list is in Lists.items.
type extent struct{ start, length, capacity int32 }

// Of returns the list of a key, until the next change.
func (l *Lists[T]) Of(key int32) []T {
	if int(key) >= len(l.extents) {
		return nil
	}
	e := l.extents[key]
	return l.items[e.start : e.start+e.length]
}

// Add appends an item to the list of a key. A full list moves to the end, and leaves a gap until Pack.
func (l *Lists[T]) Add(key int32, item T) {
	for int(key) >= len(l.extents) {
		l.extents = Append(l.extents, extent{})
	}
	e := &l.extents[key]
	if e.length == e.capacity {
		old := l.Of(key)
		e.start = int32(len(l.items))
		e.capacity = e.length + e.length/2 + 1
		l.items = Grow(l.items, int(e.capacity))[:e.start+e.capacity]
		copy(l.items[e.start:], old)
	}
	l.items[e.start+e.length] = item
	e.length++
	l.count++
}

// Pack gives up the gaps and the spare capacity, if they are much.
func (l *Lists[T]) Pack() {
	if cap(l.items) <= l.count+l.count/2 {
		return
	}
	packed := make([]T, 0, l.count)
	for key, e := range l.extents {
		start := int32(len(packed))
		packed = append(packed, l.Of(int32(key))...)
		l.extents[key] = extent{start, e.length, e.length}
	}
	l.items = packed
}

// Len counts the items of all lists.
func (l *Lists[T]) Len() int { return l.count }

// Bytes returns the memory of the lists, which may be nil.
func (l *Lists[T]) Bytes() int {
	if l == nil {
		return 0
	}
	return Bytes(l.extents) + Bytes(l.items)
}
