package keys

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
)

// Table maps the keys of one shard's series to their refs. It is safe for concurrent use, and the zero value is empty.
//
// Its cells are sorted by short key, and each lies at its home or as soon after that as there is room. So a search takes one
// cache miss, and finds all series of one short key side by side.
type Table struct {
	mu    sync.RWMutex
	cells []cell // the homes, and after them those that have run over
	homes int
	used  int
	bytes atomic.Int64 // of cells
}

// A table grows to leastLoad once it reaches mostLoad, in sixteenths.
const leastLoad, mostLoad = 10, 14

// cell takes 20 bytes. It is free if short is 0.
type cell struct{ short, slot, gen, tailLow, tailHigh uint32 }

func (c *cell) ref() batch.Ref { return batch.MakeRef(c.slot, c.gen) }
func (c *cell) tail() uint64   { return uint64(c.tailHigh)<<32 | uint64(c.tailLow) }

func (t *Table) home(short uint32) int { return int(uint64(short) * uint64(t.homes) >> 32) }

// seekLocked returns where the cells of a short key begin, or would.
func (t *Table) seekLocked(short uint32) int {
	i := t.home(short)
	for i < len(t.cells) && t.cells[i].short != 0 && t.cells[i].short < short {
		i++
	}
	return i
}

// findLocked returns the cells of a short key.
func (t *Table) findLocked(short uint32) []cell {
	first := t.seekLocked(short)
	end := first
	for end < len(t.cells) && t.cells[end].short == short && short != 0 {
		end++
	}
	return t.cells[first:end]
}

// Has reports whether some series has a whole key.
func (t *Table) Has(key batch.SeriesKey) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.ContainsFunc(t.findLocked(key.Short), func(c cell) bool { return c.tail() == key.Tail })
}

// lineLocked returns the address at which a search begins.
func (t *Table) lineLocked(short uint32) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(t.cells))) + uintptr(t.home(short))*unsafe.Sizeof(cell{})
}

// Bytes returns about how much memory the table takes. It takes no lock.
func (t *Table) Bytes() int64 { return t.bytes.Load() }

// Grow makes room for so many more series.
func (t *Table) Grow(series int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.growLocked(series)
}

func (t *Table) growLocked(series int) {
	if most := t.used + series; 16*most > mostLoad*t.homes {
		t.resizeLocked(most)
	}
}

// Learn adds some series, or gives them new refs.
func (t *Table) Learn(series []batch.KnownSeries) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.growLocked(len(series))
	for i, s := range series {
		if i+ahead < len(series) {
			lane.Prefetch([]uintptr{t.lineLocked(series[i+ahead].Key.Short)})
		}
		if s.Key.Short != 0 {
			t.putLocked(cell{s.Key.Short, s.Ref.Slot(), s.Ref.Gen(), uint32(s.Key.Tail), uint32(s.Key.Tail >> 32)})
		}
	}
}

func (t *Table) putLocked(c cell) {
	i := t.seekLocked(c.short)
	for ; i < len(t.cells) && t.cells[i].short == c.short; i++ {
		if t.cells[i].tail() == c.tail() {
			t.cells[i] = c
			return
		}
	}
	t.used++
	for ; i < len(t.cells) && c.short != 0; i++ {
		c, t.cells[i] = t.cells[i], c
	}
	if c.short != 0 {
		t.cells = append(t.cells, c)
	}
}

func (t *Table) resizeLocked(series int) {
	const runOver = 32 // cells; more would copy the table
	old := t.cells
	t.homes = series*16/leastLoad + 1
	t.cells = make([]cell, t.homes, t.homes+runOver)
	t.bytes.Store(int64(cap(t.cells)) * int64(unsafe.Sizeof(cell{})))
	next := 0
	for _, c := range old {
		if c.short == 0 {
			continue
		}
		next = max(next, t.home(c.short))
		if next == len(t.cells) {
			t.cells = append(t.cells, c)
		} else {
			t.cells[next] = c
		}
		next++
	}
}

// Prune forgets the series that have retired. retired gets some refs at a time, and returns those of them that name no series.
// The table is not locked meanwhile, so a series that moves within it may be passed over until the next call.
func (t *Table) Prune(retired func([]batch.Ref) []batch.Ref) {
	const step = 4096
	var some []cell
	var refs []batch.Ref
	for from := 0; ; from += step {
		t.mu.RLock()
		some = append(some[:0], t.cells[min(from, len(t.cells)):min(from+step, len(t.cells))]...)
		t.mu.RUnlock()
		if len(some) == 0 {
			break
		}
		some = slices.DeleteFunc(some, func(c cell) bool { return c.short == 0 })
		refs = refs[:0]
		for i := range some {
			refs = append(refs, some[i].ref())
		}
		gone := retired(refs)
		slices.Sort(gone)
		t.remove(slices.DeleteFunc(some, func(c cell) bool {
			_, isGone := slices.BinarySearch(gone, c.ref())
			return !isGone
		}))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if 2*t.used < t.homes-2 {
		t.resizeLocked(t.used)
	}
}

// remove leaves a series that has got a new ref since.
func (t *Table) remove(cells []cell) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range cells {
		at := slices.Index(t.findLocked(c.short), c)
		if at < 0 {
			continue
		}
		i := t.seekLocked(c.short) + at
		for ; i+1 < len(t.cells) && t.cells[i+1].short != 0 && t.home(t.cells[i+1].short) <= i; i++ {
			t.cells[i] = t.cells[i+1]
		}
		t.cells[i] = cell{}
		t.used--
	}
}

// Len returns the number of series.
func (t *Table) Len() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.used
}
