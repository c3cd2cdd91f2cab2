package store

import (
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
)

// aheadStep is the number of floats in a chunk. Applying a chunk takes longer than a fetch from memory, and a chunk's cache lines
// fit the processor's queue of outstanding misses.
const aheadStep = 16

// lookahead prefetches the memory that an entry's floats will touch, while earlier floats are applied. It changes no result.
//
// Storing a float takes four dependent loads: the slot, the series, the header of the strip's table, and the table's last row. So
// the prefetches form a pipeline. Just before chunk n is applied, lookahead asks for the rows of chunk n+1, the table headers of
// n+2, the series of n+3 and the slots of n+4.
type lookahead struct {
	floats []batch.Float
	due    int // the index of the float before which advance has work again
	chunk  int // the next to have its rows fetched
	// strips[1:count+1] are the strips that chunk writes to. strips[0] stays 0, so that the first strip has a predecessor.
	strips [aheadStep + 1]uint32
	count  int
}

func (a *lookahead) reset(floats []batch.Float) {
	const stagesBeforeRows = 3
	*a = lookahead{floats: floats, chunk: -stagesBeforeRows}
}

func (a *lookahead) floatsOf(chunk int) []batch.Float {
	from := min(max(chunk*aheadStep, 0), len(a.floats))
	to := min(max((chunk+1)*aheadStep, 0), len(a.floats))
	return a.floats[from:to]
}

// advance moves the pipeline on. Call it before float i is applied, once i has reached due.
func (a *lookahead) advance(sh *Shard, i int) {
	const stages = 4
	last := i/aheadStep + 1
	a.due = last * aheadStep
	for a.chunk = max(a.chunk, last-stages); a.chunk <= last; a.chunk++ {
		var room [aheadStep * (head.EndLines + 3)]uintptr
		lines := sh.arena.AppendEndLines(room[:0], a.strips[1:a.count+1])
		a.listStrips(&sh.live, a.floatsOf(a.chunk+1))
		lines = sh.arena.AppendTableLines(lines, a.strips[1:a.count+1])
		lines = sh.live.appendSeriesLines(lines, a.floatsOf(a.chunk+2))
		lane.Prefetch(sh.live.appendSlotLines(lines, a.floatsOf(a.chunk+3)))
	}
}

func (a *lookahead) listStrips(l *liveSet, floats []batch.Float) {
	n := 0
	for i := range floats {
		s := l.inSlot(floats[i].Ref.Slot())
		if s == nil {
			continue
		}
		strip := s.buffer.Place().Strip
		isNew := 0 // a branch would be mispredicted for most strips
		if strip != a.strips[n] {
			isNew = 1
		}
		n += isNew
		a.strips[n] = strip
	}
	a.count = n
}

func (l *liveSet) appendSlotLines(lines []uintptr, floats []batch.Float) []uintptr {
	first := uintptr(unsafe.Pointer(unsafe.SliceData(l.places)))
	for i := range floats {
		lines = append(lines, first+uintptr(floats[i].Ref.Slot())*unsafe.Sizeof(uint32(0)))
	}
	return lines
}

func (l *liveSet) appendSeriesLines(lines []uintptr, floats []batch.Float) []uintptr {
	first, places := uintptr(unsafe.Pointer(unsafe.SliceData(l.series))), l.places
	for i := range floats {
		if slot := int(floats[i].Ref.Slot()); slot < len(places) {
			lines = append(lines, first+uintptr(places[slot]-1)*unsafe.Sizeof(series{}))
		}
	}
	return lines
}
