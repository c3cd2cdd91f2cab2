package store

import (
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
)

// putScrapes is put for the floats from an index on that come after their series' newest, which in most entries are all. It
// stores those of one strip and time together, and returns the index of the first that it has left.
func (sh *Shard) putScrapes(x *scratch, i int, res *batch.Result) int {
	floats, scrape := x.batch.Floats, &x.scrape
	for ; i < len(floats); i++ {
		if i >= x.ahead.due {
			x.ahead.advance(sh, floats, i)
		}
		f := &floats[i]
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
	return i
}

// prefetchStep floats take about as long to apply as memory takes to answer.
const prefetchStep = 16

// prefetcher brings what an entry's floats will touch into the cache, while earlier ones are applied. The way to a row has four
// steps, each of which needs the one before: the slot, the series, the head of its table, and the row.
type prefetcher struct {
	due                 int      // the index of the float at which advance has work again
	slots, series, head int      // for each step, the index of the first float that has not taken it
	strips              []uint32 // whose heads the last advance has asked for
}

func (p *prefetcher) reset() { *p = prefetcher{strips: p.strips[:0]} }

// advance must be called before float i is applied, if that is due.
func (p *prefetcher) advance(sh *Shard, floats []batch.Float, i int) {
	if i == 0 {
		p.step(sh, floats, -prefetchStep)
	}
	p.step(sh, floats, i)
	p.due = i + prefetchStep
}

func (p *prefetcher) step(sh *Shard, floats []batch.Float, i int) {
	next := func(done *int, steps int) []batch.Float {
		from := *done
		*done = min(i+steps*prefetchStep, len(floats))
		return floats[from:*done]
	}
	places, following := sh.live.places, uint32(0)
	for _, f := range next(&p.slots, 16) {
		slot := f.Ref.Slot()
		if slot != following && int(slot) < len(places) {
			lane.Prefetch(unsafe.Pointer(&places[slot]))
		}
		following = slot + 1
	}
	for _, strip := range p.strips {
		sh.arena.PrefetchEnd(strip)
	}
	for _, f := range next(&p.series, 4) {
		if s := sh.live.inSlot(f.Ref.Slot()); s != nil {
			lane.Prefetch(unsafe.Pointer(s))
		}
	}
	p.strips = p.strips[:0]
	var last uint32
	for _, f := range next(&p.head, 3) {
		if s := sh.live.inSlot(f.Ref.Slot()); s != nil && s.buffer.Place().Strip != last {
			last = s.buffer.Place().Strip
			sh.arena.PrefetchTable(last)
			p.strips = append(p.strips, last)
		}
	}
}
