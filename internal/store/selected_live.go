package store

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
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
	if sel.liveAs.IsEmpty() {
		sel.classify(&m.Metric, &view, src, series, m.typed)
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
func (sh *Shard) seriesIn(strip head.StripID, live lane.Mask, i int, since *departures) (*series, uint32) {
	if live.Has(i) {
		slot := sh.arena.Slot(strip.Number, i)
		return sh.live.at(slot), slot
	}
	gone := since.find(head.Place{Strip: strip.Number, Lane: uint8(i)})
	return &gone.series, gone.slot
}

// warmHits brings the series of some hits into the cache, or only the first of each. Each loop takes one step of the way, so
// that its misses overlap. The caller holds mu.
func (sh *Shard) warmHits(hits []index.Hit, onlyFirst bool) {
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
		if onlyFirst {
			lanes &= -lanes
		}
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

// appendLive appends the series of some hits that overlap the range. They are at most viewLen.
func (sel *Selection) appendLive(dst []Series, hits []index.Hit, view *index.View) []Series {
	var (
		refs    [viewLen]labelpool.Ref
		classes [lane.Count]uint32
	)
	sh := sel.sh
	had := len(dst)
	dst = slices.Grow(dst, min(lane.Count*len(hits), viewLen))
	sh.reading(func() {
		sh.warmHits(hits, false)
		for k := range hits {
			h := &hits[k]
			live := sh.arena.Live(h.Strip)
			view.Classes(h, &classes)
			for lanes := h.Lanes; lanes != 0; lanes &= lanes - 1 {
				i := lanes.First()
				s, slot := sh.seriesIn(h.Strip, live, i, sel.live.since)
				if !s.overlaps(sel.mint, sel.maxt) && !sel.allLive {
					continue
				}
				refs[len(dst)-had] = view.Labels(h, i)
				dst = dst[:len(dst)+1]
				dst[len(dst)-1].setLive(s, slot, h, classes[i], sel.oneRead)
			}
		}
	})
	if sel.liveAs.IsEmpty() {
		sel.recent.label(dst[had:], refs[:], &sel.live.text)
		return dst
	}
	for i := had; i < len(dst); i++ {
		dst[i].lset = sel.liveAs
	}
	return dst
}

// setLive sets all of h but its labels.
func (h *Series) setLive(s *series, slot uint32, hit *index.Hit, class uint32, oneRead bool) {
	h.ID = ID{s.key, batch.MakeRef(slot, s.gen)}
	h.class = class
	h.life = coarseRange{}
	h.filed = false
	h.place = 0
	h.turns = nil
	if oneRead {
		h.life = coarsen(segment.Range{MinT: s.oldest, MaxT: max(s.newest, lastCoarse)})
		h.place = placeOf(hit)
	}
}

// placeOf is Series.Place for the lanes of a hit.
func placeOf(h *index.Hit) uint64 { return uint64(h.Scrape)<<32 | uint64(h.Strip.Serial) }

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
			sh.warmHits(some, false)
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
