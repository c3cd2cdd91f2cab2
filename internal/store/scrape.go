package store

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/head"
)

// putScrapes is put for the floats from index n on that come after their series' newest, which in most entries are all. It stores those of
// one strip and time together, and likewise a run of one series. It returns the index of the first that it has left.
func (sh *Shard) putScrapes(x *scratch, n int, res *batch.Result) int {
	floats, scrape := x.batch.Floats, &x.scrape
	for n < len(floats) {
		isRun := beginsRun(floats[n:])
		if n >= x.ahead.due && !isRun {
			x.ahead.advance(sh, n)
		}
		f := &floats[n]
		ref := res.Resolve(f.Ref)
		s := sh.live.byRef(ref)
		if s == nil || f.T <= s.newest || !sh.mayAppend(f.T) {
			break
		}
		if isRun {
			sh.unflushed += int64(sh.arena.Flush(scrape))
			n += sh.putRun(s, ref.Slot(), floats[n:])
			continue
		}
		before := s.beat
		shared := sh.noteAppend(s, ref.Slot(), f.T, f.V, nil)
		n++
		if !scrape.Takes(&s.buffer, f.T) {
			if !scrape.Empty() {
				sh.unflushed += int64(sh.arena.Flush(scrape))
			}
			if n == len(floats) || !sh.live.isBeside(res.Resolve(floats[n].Ref), s) {
				sh.unflushed += int64(sh.arena.Append(&s.buffer, f.T, f.V))
				continue
			}
			scrape.Begin(&s.buffer, f.T)
		}
		scrape.Add(&s.buffer, f.V)
		if shared {
			n += sh.live.follow(floats[n:], scrape, before, s.beat)
		}
	}
	sh.unflushed += int64(sh.arena.Flush(scrape))
	return n
}

// beginsRun reports whether several leading floats seem to be of one series, as in a backfill.
func beginsRun(floats []batch.Float) bool {
	const leastRun = 4
	return len(floats) >= leastRun && floats[1].Ref == floats[0].Ref && floats[leastRun-1].Ref == floats[0].Ref
}

// putRun is put for the leading floats that are of one series and in order. The first must be one that put would append. It
// returns how many it has taken.
func (sh *Shard) putRun(s *series, slot uint32, floats []batch.Float) (n int) {
	n = runLength(floats[:min(len(floats), warmRun)], math.MaxInt64-1)
	sh.appendRun(s, slot, floats[:n])
	return n
}

// isBeside reports whether a ref's slot holds a series in the strip of s.
func (l *liveSet) isBeside(ref batch.Ref, s *series) bool {
	other := l.inSlot(ref.Slot())
	return other != nil && other.buffer.Place().Strip == s.buffer.Place().Strip
}

// follow adds to a scrape the leading floats whose series have the beat that one of its others had before, and gives them
// that one's new beat. It returns their number. A stale marker stops it, since that changes the counts.
func (l *liveSet) follow(floats []batch.Float, scrape *head.Scrape, before, after beat) int {
	for n := range floats {
		f := &floats[n]
		s := l.byRef(f.Ref)
		if s == nil || !scrape.Takes(&s.buffer, f.T) || s.beat != before || value.IsStaleNaN(f.V) {
			return n
		}
		s.beat = after
		scrape.Add(&s.buffer, f.V)
	}
	return len(floats)
}

// warmRun samples' series and rows fit the second-level cache.
const warmRun = head.PrefetchLen

// warmLate brings what the samples will touch into the cache, if they are not their series' newest.
func (sh *Shard) warmLate(floats []batch.Float) {
	var capacity [warmRun]*head.Extra
	extras := capacity[:0]
	for i := range floats {
		s := sh.live.byRef(floats[i].Ref)
		if s == nil || floats[i].T > s.newest {
			continue
		}
		if e := sh.extras[sh.live.keyAt(floats[i].Ref.Slot())]; e != nil {
			extras = append(extras, e)
		}
	}
	head.PrefetchInserts(extras)
}
