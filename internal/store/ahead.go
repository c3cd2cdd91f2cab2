package store

import (
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
)

// aheadStep floats take longer to apply than memory takes to answer, and their lines fit the processor's queue of misses.
const aheadStep = 16

// lookahead brings what an entry's floats will touch into the cache, while earlier ones are applied. The way to a row has
// four stages, each of which needs the one before: the slot, the series, the head of its table, and the row. Each chunk of
// aheadStep floats is one stage behind the chunk before.
type lookahead struct {
	floats []batch.Float
	due    int // the index of the float before which advance has work again
	chunk  int // the next to have its rows fetched
	// strips are those of that chunk, after a 0.
	strips [aheadStep + 1]head.Lanes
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

// advance comes before float i is applied, if that is due. It returns with the rows of the next chunk on their way.
func (a *lookahead) advance(sh *Shard, i int) {
	const stages = 4
	last := i/aheadStep + 1
	a.due = last * aheadStep
	for a.chunk = max(a.chunk, last-stages); a.chunk <= last; a.chunk++ {
		var room [aheadStep * (head.LaneLines + 3)]uintptr
		lines := sh.arena.AppendLaneLines(room[:0], a.strips[1:a.count+1])
		a.listStrips(&sh.live, a.floatsOf(a.chunk+1))
		lines = sh.arena.AppendHeadLines(lines, a.strips[1:a.count+1])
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
		p := s.buffer.Place()
		isNew := 0 // a branch would be mispredicted for most strips
		if p.Strip != a.strips[n].Strip {
			isNew = 1
		}
		kept := a.strips[n].Mask & lane.Mask(isNew-1)
		n += isNew
		a.strips[n] = head.Lanes{Strip: p.Strip, Mask: kept | lane.Only(int(p.Lane))}
	}
	a.count = n
}

func (l *liveSet) appendSlotLines(lines []uintptr, floats []batch.Float) []uintptr {
	for i := range floats {
		lines = append(lines, l.places.Address(floats[i].Ref.Slot()))
	}
	return lines
}

func (l *liveSet) appendSeriesLines(lines []uintptr, floats []batch.Float) []uintptr {
	for i := range floats {
		if slot := floats[i].Ref.Slot(); slot < l.slots() {
			lines = append(lines, l.series.Address(*l.places.At(slot)-1))
		}
	}
	return lines
}

// Prefetch brings what any Apply reads into the cache. A tick has entries for hundreds of shards, and each miss that
// is taken by itself costs as much as a sample.
func (sh *Shard) Prefetch() {
	lane.PrefetchAll(unsafe.Slice((*byte)(unsafe.Pointer(sh)), unsafe.Sizeof(*sh)))
}

// prefetchDirectories asks for the first of what lookahead and change.Writes read, which would otherwise be one miss after another.
// It needs mu.
func (sh *Shard) prefetchDirectories() {
	l := &sh.live
	lane.Prefetch([]uintptr{l.places.Directory(), l.series.Directory(), sh.arena.Directory(), l.writes.MetricsLine()})
}
