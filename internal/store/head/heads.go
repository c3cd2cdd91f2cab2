package head

import (
	"unsafe"

	"harborline.example/tidemark/internal/store/paged"
)

// heads has the first table of each strip, in memory that the garbage collector does not read. Following a pointer for each strip
// was most of a collection's work, and the dearer a collection, the more garbage the process keeps between two. So:
//
//  1. The data of a table here is kept alive by the strip's slab, and by nothing else.
//  2. Whatever may give a table other data works on a copy, between Arena.edit and Arena.endEdit.
//  3. A pointer to a table here lasts no longer than its generation.
type heads struct{ paged.List[opaqueTable] }

type opaqueTable [unsafe.Sizeof(Table{}) / 8]uint64

// At takes a strip below Len.
func (h *heads) At(strip uint32) *Table { return (*Table)(unsafe.Pointer(h.List.At(strip))) }

// Slice is as for a paged.List.
func (h *heads) Slice(from, to uint32) []Table {
	return unsafe.Slice(h.At(from), len(h.List.Slice(from, to)))
}

// edit begins a change to the tables of a strip that has a first one. It returns the table to change in the place of t.
func (a *Arena) edit(strip uint32, t *Table) *Table {
	first := a.current.tables.At(strip)
	a.edited = *first
	if t == first {
		return &a.edited
	}
	return t
}

// endEdit stores the strip's first table. If that has moved to memory of its own, the slab may be renewed by the share given.
func (a *Arena) endEdit(strip uint32, share int) {
	first := a.current.tables.At(strip)
	hasMoved := unsafe.SliceData(first.data) != unsafe.SliceData(a.edited.data)
	if hasMoved {
		a.slabOf(strip).keepOutside(a.edited.data)
	}
	*first = a.edited
	a.edited.data = nil
	if hasMoved {
		a.renewSlab(strip, share)
	}
}
