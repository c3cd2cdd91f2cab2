package head

import (
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// PrefetchStrip asks for what PrefetchRows reads. A loop of the one and then a loop of the other overlap their cache misses.
func (a *Arena) PrefetchStrip(strip uint32) {
	if int(strip) < min(len(a.all), len(a.current.tables)) {
		lane.Prefetch(unsafe.Pointer(&a.all[strip]))
		lane.Prefetch(unsafe.Pointer(&a.current.tables[strip]))
	}
}

// PrefetchRows asks for the tracks of a strip's first table, and for its rows about two times.
func (a *Arena) PrefetchRows(strip uint32, from, until int64) {
	if int(strip) >= len(a.current.tables) || a.current.tables[strip].rows == 0 {
		return
	}
	t := &a.current.tables[strip]
	t.prefetch(0, int(t.start))
	first, last := t.Guess(from), t.Guess(until)
	if first < last {
		t.prefetch(t.rowAt(max(first-1, 0)), t.rowAt(first+2))
	}
	t.prefetch(t.rowAt(max(last-2, 0)), t.rowAt(last+2))
}

// prefetch asks for the bytes [from, to) of t's data, and those that a load of the last cell takes along.
func (t *Table) prefetch(from, to int) {
	const cacheLine = 64
	last := min(to+padding, len(t.data)) - 1
	for at := from; at < last; at += cacheLine {
		lane.Prefetch(unsafe.Pointer(&t.data[at]))
	}
	lane.Prefetch(unsafe.Pointer(&t.data[last]))
}
