package partial

import (
	"slices"
	"sync"

	"harborline.example/tidemark/internal/pool"
)

// An arena lends a table the memory of its groups. A reply to a wide read has tens of thousands, which live for a
// millisecond. Making and collecting them one by one took longer than filling them.
type arena struct {
	cells []*cellSlab
	rows  []*rowSlab
	// What is left of the last slabs.
	freeCells []cells
	freeRows  []float64
}

type (
	cellSlab [64]cells
	rowSlab  [4096]float64
)

// maxLentNumbers bounds the rows of a group that are set aside at once, since it may have values at only a few steps.
const maxLentNumbers = 1024

var (
	cellSlabs = sync.Pool{New: func() any { return new(cellSlab) }}
	rowSlabs  = sync.Pool{New: func() any { return new(rowSlab) }}

	groupLists pool.Slices[group]
	indexes    pool.Slices[int32]
)

// ForReply makes an empty table borrow its memory, which EncodeMerged gives back. It returns t.
func (t *Table) ForReply() *Table {
	t.ensureExtra().arena = new(arena)
	return t
}

func (t *Table) isReply() bool { return t.extra != nil && t.extra.arena != nil }

// growGroups makes room for n more groups.
func (t *Table) growGroups(n int) {
	// From so many on, the list doubles. Growing by a quarter, as append does, would copy it five times over.
	const manyGroups = 256
	switch have := len(t.groups); {
	case have+n <= cap(t.groups):
	case t.isReply():
		t.groups = groupLists.Grow(t.groups, max(n, have))
	case have >= manyGroups:
		t.groups = slices.Grow(t.groups, max(n, have))
	default:
		t.groups = slices.Grow(t.groups, n)
	}
}

// newIndex replaces t's index with n free slots.
func (t *Table) newIndex(n int) []int32 {
	x := t.ensureExtra()
	if !t.isReply() {
		x.index = make([]int32, n)
		return x.index
	}
	indexes.Put(x.index)
	x.index = indexes.Get(n)[:n]
	clear(x.index)
	return x.index
}

// newCells returns empty cells for a group.
func (t *Table) newCells(group int) *cells {
	if !t.isReply() {
		return new(cells)
	}
	a := t.extra.arena
	if len(a.freeCells) == 0 {
		slab := cellSlabs.Get().(*cellSlab)
		a.cells = append(a.cells, slab)
		a.freeCells = slab[:]
	}
	c, n := &a.freeCells[0], rowWidth(t.leaf.Op)*(t.grid.N-t.From(group))
	a.freeCells = a.freeCells[1:]
	if n == 0 || n > maxLentNumbers {
		return c
	}
	if len(a.freeRows) < n {
		slab := rowSlabs.Get().(*rowSlab)
		a.rows = append(a.rows, slab)
		a.freeRows = slab[:]
	}
	c.rows.v = a.freeRows[:0:n]
	a.freeRows = a.freeRows[n:]
	return c
}

// release gives back what t has borrowed, after which nothing may use its groups.
func (t *Table) release() {
	if t.isReply() {
		t.extra.arena.release()
		clear(t.groups[:cap(t.groups)])
		groupLists.Put(t.groups)
		indexes.Put(t.extra.index)
		t.groups = nil
		t.extra = nil
	}
}

// release leaves a, which may be nil, empty.
func (a *arena) release() {
	if a == nil {
		return
	}
	for i, slab := range a.cells {
		used := slab[:]
		if i == len(a.cells)-1 {
			used = slab[:len(slab)-len(a.freeCells)]
		}
		clear(used)
		cellSlabs.Put(slab)
	}
	for _, slab := range a.rows {
		rowSlabs.Put(slab)
	}
	*a = arena{}
}
