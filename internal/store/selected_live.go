package store

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/labelpool"
)

// A Selection lists its live series once, under the shard's lock, as index hits: a strip and its matching lanes. It then hands
// them out in batches, without holding the lock in between. A listed series may retire meanwhile, so the shard keeps a list of
// departures in which the selection can still find the series.

// liveList is the live series that a selection found when it began. Their places, labels and classes need no lock.
type liveList struct {
	hits   []index.Hit
	views  []liveView // of the hits that are left, in order
	taken  int        // of hits
	part   lane.Mask  // the lanes of the next hit that are taken too
	series int        // that are left
	text   labelpool.Text
	since  *departures

	byScrape bool // hits are in that order, which noteLive needs
}

// liveView describes the hits of one index.
type liveView struct {
	*index.View
	end int // in hits
}

// departures has the series that one entry retired, and is a node in a linked list. The shard points only to the empty node at
// the end. So the garbage collector frees a node once no selection from before it is left.
type departures struct {
	byPlace map[head.Place]departure
	next    *departures
}

type departure struct {
	*retiree
	slot uint32
}

// find returns the first series to leave a place, of which there must be one.
func (d *departures) find(p head.Place) departure {
	for ; ; d = d.next {
		if gone, ok := d.byPlace[p]; ok {
			return gone
		}
	}
}

// listLive lists the series of one index. The caller holds mu.
func (sel *Selection) listLive(m *metric, ms []*labels.Matcher) {
	src := sel.sh.indexSource()
	l := &sel.live
	var series int
	l.hits, series = m.Select(l.hits, ms, src)
	if series == 0 {
		return
	}
	view := m.View(src)
	if !sel.onlyRetired {
		sel.classify(&m.Metric, &view, src, series, m.typed)
	}
	l.series += series
	l.byScrape = len(l.views) == 0
	l.views = append(l.views, liveView{&view, len(l.hits)})
}

// take appends the next hits, with at most most series in all, and returns their view. If the first hit alone has more series
// than that, take splits it if mayDivide is set, and otherwise appends nothing.
func (l *liveList) take(dst []index.Hit, most int, mayDivide bool) ([]index.Hit, *index.View) {
	view := l.views[0]
	hits := l.hits[l.taken:view.end]
	first := hits[0]
	first.Lanes &^= l.part
	if first.Lanes.Len() > most {
		if !mayDivide {
			return dst, nil
		}
		for first.Lanes.Len() > most {
			first.Lanes &^= lane.Only(first.Lanes.End() - 1)
		}
		l.part |= first.Lanes
		l.series -= most
		return append(dst, first), view.View
	}
	n, series := 1, first.Lanes.Len()
	for n < len(hits) && series+hits[n].Lanes.Len() <= most {
		series += hits[n].Lanes.Len()
		n++
	}
	dst = append(append(dst, first), hits[1:n]...)
	l.part = 0
	l.taken += n
	l.series -= series
	if l.taken == view.end {
		l.views = l.views[1:]
	}
	return dst, view.View
}

// seriesIn returns the series of a lane that was live when since began, and its slot then. The caller holds mu.
func (sh *Shard) seriesIn(strip head.StripID, live lane.Mask, i int, since *departures) (*series, uint32) {
	if live.Has(i) {
		slot := sh.arena.Slot(strip.Number, i)
		return sh.live.at(slot), slot
	}
	gone := since.find(head.Place{Strip: strip.Number, Lane: uint8(i)})
	return &gone.series, gone.slot
}

// warmHits prefetches the series of some hits. Each loop does one of the dependent loads for all hits, so that the cache misses
// overlap. The caller holds mu.
func (sh *Shard) warmHits(hits []index.Hit) {
	var (
		sum   uint64
		slots [viewLen]uint32
		n     int
	)
	for k := range hits {
		sum += uint64(sh.arena.Live(hits[k].Strip))
	}
	for k := range hits {
		lanes := hits[k].Lanes & sh.arena.Live(hits[k].Strip)
		for ; lanes != 0 && n < len(slots); lanes &= lanes - 1 {
			slots[n] = sh.arena.Slot(hits[k].Strip.Number, lanes.First())
			n++
		}
	}
	for k, slot := range slots[:n] {
		slots[k] = sh.live.places[slot] - 1
	}
	for _, place := range slots[:n] {
		sum += uint64(sh.live.series[place].gen)
	}
	runtime.KeepAlive(sum)
}

// noteLive keeps a live series from being given again, for an earlier life that a catalog lists. It adds the listed live series
// with one Key.Scrape to sel.given, the first time that a catalog has that scrape. So most live series are never looked at.
//
// All hits must have been taken. The remaining catalogs hold nothing after until.
func (sel *Selection) noteLive(scrape uint16, until int64) {
	l := &sel.live
	if !l.byScrape {
		slices.SortFunc(l.hits, func(a, b index.Hit) int { return cmp.Compare(a.Scrape, b.Scrape) })
		l.byScrape = true
	}
	from := sort.Search(len(l.hits), func(k int) bool { return l.hits[k].Scrape >= scrape })
	to := from
	for to < len(l.hits) && l.hits[to].Scrape == scrape && l.hits[to].Lanes != 0 {
		to++
	}
	sh := sel.sh
	for some := range slices.Chunk(l.hits[from:to], viewLen/lane.Count) {
		sh.reading(func() {
			sh.warmHits(some)
			for k := range some {
				h := &some[k]
				live := sh.arena.Live(h.Strip)
				for i := range h.Lanes.All {
					s, _ := sh.seriesIn(h.Strip, live, i, l.since)
					oldest := s.oldest
					if sh.generation != sel.generation { // A deletion may have taken samples that the catalogs still list.
						oldest = math.MinInt64
					}
					sel.noteGiven(s.key, oldest, until)
				}
				h.Lanes = 0
			}
		})
	}
}
