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
const warmRun = 256

// warm brings what the samples will touch into the cache. Each loop takes one step of the way, so that its misses overlap.
func (sh *Shard) warm(floats []batch.Float) {
	var capacity [warmRun]unsafe.Pointer
	found := capacity[:0]
	places, all := sh.live.places, sh.live.series
	for i := range floats {
		if slot := int(floats[i].Ref.Slot()); slot < len(places) {
			if place := int(places[slot]) - 1; place >= 0 {
				found = append(found, unsafe.Pointer(&all[place]))
			}
		}
	}
	lane.Prefetch(found)
	var strips [warmRun + 1]uint32 // the first is 0
	n := 0
	for _, s := range found {
		strip := (*series)(s).buffer.Place().Strip
		if strip != strips[n] {
			n++
		}
		strips[n] = strip
	}
	sh.arena.PrefetchEnds(strips[1 : n+1])
}
