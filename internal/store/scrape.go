package store

import (
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
)

// putScrapes is put for the leading floats that come after their series' newest, which in most entries are all. It stores those of
// one strip and time together, and returns how many it has taken.
func (sh *Shard) putScrapes(floats []batch.Float, res *batch.Result, scrape *head.Scrape) (n int) {
	for ; n < len(floats); n++ {
		f := &floats[n]
		ref := resolve(f.Ref, res)
		s := sh.live.byRef(ref)
		if s == nil || f.T <= s.newest || !sh.retains(f.T) {
			break
		}
		s.idle = 0
		sh.noteAppend(s, ref.Slot(), f.T, f.V, nil)
		if !scrape.Takes(&s.buffer, f.T) {
			sh.unflushed += int64(sh.arena.Flush(scrape))
		}
		scrape.Add(&s.buffer, f.T, f.V)
	}
	sh.unflushed += int64(sh.arena.Flush(scrape))
	return n
}

// warmRun samples' series and rows fit the second-level cache.
const warmRun = 512

// warm brings what the samples will touch into the cache. Each loop takes one step of the way, so that its misses overlap.
func (sh *Shard) warm(floats []batch.Float) {
	places := sh.live.places
	for i := range floats {
		slot := floats[i].Ref.Slot()
		if int(slot) < len(places) && (i == 0 || slot != floats[i-1].Ref.Slot()+1) {
			lane.Prefetch(unsafe.Pointer(&places[slot]))
		}
	}
	var capacity [warmRun]*series
	found := capacity[:0]
	for i := range floats {
		if s := sh.live.inSlot(floats[i].Ref.Slot()); s != nil {
			lane.Prefetch(unsafe.Pointer(s))
			found = append(found, s)
		}
	}
	var strips [warmRun]uint32
	n := 0
	for _, s := range found {
		if strip := s.buffer.Place().Strip; n == 0 || strip != strips[n-1] {
			sh.arena.PrefetchTable(strip)
			strips[n] = strip
			n++
		}
	}
	for _, strip := range strips[:n] {
		sh.arena.PrefetchEnd(strip)
	}
}
