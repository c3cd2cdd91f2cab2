package store

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/labelpool"
)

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

// departures has the series that one sweep retired, for the selections that listed them before. The shard keeps only the
// newest, which is still empty, so the others last as long as such a selection does.
type departures struct {
	all  []departure
	next *departures

	indexing sync.Once // Few sweeps come in the midst of a selection.
	byPlace  map[head.Place]departure
}

type departure struct {
	*retiree
	slot uint32
}

func (d *departures) index() {
	d.byPlace = make(map[head.Place]departure, len(d.all))
	for _, gone := range d.all {
		d.byPlace[gone.buffer.Place()] = gone
	}
}

// find returns the first series to leave a place, of which there must be one.
func (d *departures) find(p head.Place) departure {
	for ; ; d = d.next {
		d.indexing.Do(d.index)
		if gone, ok := d.byPlace[p]; ok {
			return gone
		}
	}
}

// listLive lists the series of one index. The caller holds mu.
func (sel *Selection) listLive(m *metric, ms []*labels.Matcher) {
	src := sel.sh.indexSource()
	l := &sel.live
	hits, series, from := m.Select(l.hits, ms, src, &sel.trials)
	l.hits = hits
	if series == 0 {
		return
	}
	view := from.View()
	if !sel.onlyRetired {
		sel.classify(from, &view, src, series, m.typed)
	}
	l.series += series
	l.byScrape = len(l.views) == 0
	l.views = append(l.views, liveView{&view, len(l.hits)})
}

// take appends the next hits, which have one view, and counts them as given. They have at most so many series. A strip is
// divided only if it is the first and mayDivide is set.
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
func (sh *Shard) seriesIn(strip head.StripID, live lane.Mask, i int, since *departures) (held, uint32) {
	if live.Has(i) {
		slot := sh.arena.Slot(strip.Number, i)
		return sh.live.heldAt(slot), slot
	}
	gone := since.find(head.Place{Strip: strip.Number, Lane: uint8(i)})
	return gone.held(), gone.slot
}

// warmHits brings the series of some hits into the cache. Each loop takes one step of the way, so that its misses overlap.
// The caller holds mu.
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
		slots[k] = *sh.live.places.At(slot) - 1
	}
	for _, place := range slots[:n] {
		sum += uint64(sh.live.series.At(place).gen + sh.live.identities.At(place).cohort)
	}
	for _, place := range slots[:n] {
		sum += sh.live.cohorts.At(sh.live.identities.At(place).cohort).head
	}
	runtime.KeepAlive(sum)
}

// noteLive adds to given the listed series that have one Key.Scrape, unless it has done so before. Few live series share that
// with a retired one, so most are never looked at. All must have been taken. The catalogs to come hold nothing after until.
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
				for i := range h.Lanes.All() {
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
