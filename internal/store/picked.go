package store

import (
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
)

// Picked is some of a selection's series, with no handle or labels built for the live ones. One goroutine may read it
// while another picks more. The zero value is ready.
type Picked struct {
	// Strips has live series. Some may have no sample in range, or have retired since the selection began.
	Strips []Strip
	// Series has the others: retired series, and those that a slow matcher has had to see.
	Series []Series

	sel   *Selection // of which only what its first call has fixed is read
	text  labelpool.Text
	since *departures

	view    *index.View
	hits    []index.Hit
	starts  []int32 // by strip, and one more: its first hit
	live    int     // series
	classes [lane.Count]uint32
	recent  *recentClasses
}

// Pick replaces p with up to most series, and with none only if there are no more. It gives what Next would, but for
// the live series that are out of range.
func (sel *Selection) Pick(p *Picked, most int) error {
	p.clear()
	if err := sel.prepare(); err != nil {
		p.follow(sel)
		return err
	}
	if sel.sieve != nil || sel.lists == nil || sel.live.series == 0 {
		return sel.PickSeries(p, most)
	}
	p.follow(sel)
	p.take(most, true)
	for k := range p.hits {
		h := &p.hits[k]
		p.live += h.Lanes.Len()
		if last := len(p.Strips) - 1; last >= 0 && p.Strips[last].ID == h.Strip { // Its series differ in their label names.
			p.Strips[last].Mask |= h.Lanes
			continue
		}
		p.Strips = append(p.Strips, Strip{ID: h.Strip, Mask: h.Lanes})
		p.starts = append(p.starts, int32(k))
	}
	p.starts = append(p.starts, int32(len(p.hits)))
	return nil
}

// PickSeries is Pick for a caller that takes no strips.
func (sel *Selection) PickSeries(p *Picked, most int) (err error) {
	p.clear()
	p.follow(sel)
	p.Series, err = sel.Next(p.Series, most)
	return err
}

func (p *Picked) clear() {
	p.Strips = p.Strips[:0]
	p.Series = p.Series[:0]
	p.hits = p.hits[:0]
	p.starts = p.starts[:0]
	p.live = 0
}

// follow makes p one of a selection's.
func (p *Picked) follow(sel *Selection) {
	if p.sel != sel && p.recent != nil {
		p.recent.forget()
	}
	p.sel = sel
}

// take replaces the hits with the selection's next.
func (p *Picked) take(most int, mayDivide bool) {
	l := &p.sel.live
	p.text = l.text
	p.since = l.since
	p.hits, p.view = l.take(p.hits[:0], most, mayDivide)
}

// Len counts the series.
func (p *Picked) Len() int { return p.live + len(p.Series) }

// From returns the selection whose classes p has.
func (p *Picked) From() *Selection { return p.sel }

func (p *Picked) hitsOf(strip int) []index.Hit { return p.hits[p.starts[strip]:p.starts[strip+1]] }

// Classes returns Series.Class for each lane of a strip. The array is valid until the next call.
func (p *Picked) Classes(strip int) *[lane.Count]uint32 {
	hits := p.hitsOf(strip)
	for k := range hits {
		p.view.Classes(&hits[k], &p.classes)
	}
	return &p.classes
}

// WarmClasses makes Classes quicker for some strips.
func (p *Picked) WarmClasses(from, to int) {
	runtime.KeepAlive(p.view.Warm(p.hits[p.starts[from]:p.starts[to]]))
}

// Labels builds all the labels of lane i of a strip.
func (p *Picked) Labels(strip, i int) labels.Labels {
	hits := p.hitsOf(strip)
	for !hits[0].Lanes.Has(i) {
		hits = hits[1:]
	}
	return p.text.Labels(p.view.Labels(&hits[0], i))
}

// WarmLabels makes Labels quicker for a caller that needs it for most of some strips.
func (p *Picked) WarmLabels(from, to int) {
	var capacity [viewLen]uint32
	for some := range slices.Chunk(p.hits[p.starts[from]:p.starts[to]], len(capacity)) {
		for k := range some {
			capacity[k] = some[k].Base
		}
		runtime.KeepAlive(p.text.Warm(capacity[:len(some)]))
	}
}

// AppendSeries appends what Next would have given for some lanes. masks is parallel to Strips.
func (p *Picked) AppendSeries(dst []Series, masks []lane.Mask) []Series {
	var capacity [viewLen]index.Hit
	hits, series := capacity[:0], 0
	for strip, mask := range masks {
		if mask == 0 {
			continue
		}
		if series+mask.Len() > viewLen {
			dst = p.appendLive(dst, hits)
			hits, series = hits[:0], 0
		}
		series += mask.Len()
		for _, h := range p.hitsOf(strip) {
			if h.Lanes &= mask; h.Lanes != 0 {
				hits = append(hits, h)
			}
		}
	}
	if series > 0 {
		dst = p.appendLive(dst, hits)
	}
	return dst
}

// appendLive appends the series of some hits that overlap the range. They are at most viewLen.
func (p *Picked) appendLive(dst []Series, hits []index.Hit) []Series {
	var (
		refs    [viewLen]labelpool.Ref
		classes [lane.Count]uint32
	)
	sel := p.sel
	sh := sel.sh
	had := len(dst)
	sh.reading(func() {
		sh.warmHits(hits)
		for k := range hits {
			h := &hits[k]
			live := sh.arena.Live(h.Strip)
			p.view.Classes(h, &classes)
			dst = slices.Grow(dst, h.Lanes.Len())
			for lanes := h.Lanes; lanes != 0; lanes &= lanes - 1 {
				i := lanes.First()
				s, slot := sh.seriesIn(h.Strip, live, i, p.since)
				if !s.overlaps(sel.mint, sel.maxt) && !sel.allLive {
					continue
				}
				refs[len(dst)-had] = p.view.Labels(h, i)
				dst = dst[:len(dst)+1]
				dst[len(dst)-1].setLive(s, slot, classes[i], sel.oneRead)
			}
		}
	})
	if p.recent == nil {
		p.recent = new(recentClasses)
	}
	p.recent.label(dst[had:], refs[:], &p.text)
	return dst
}

// setLive sets all of h but its labels.
func (h *Series) setLive(s held, slot, class uint32, oneRead bool) {
	h.ID = ID{s.key, batch.MakeRef(slot, s.gen)}
	h.class = class
	h.life = coarseRange{}
	h.filed = false
	h.place = 0
	h.turns = nil
	if oneRead {
		h.life = coarsen(segment.Range{MinT: s.oldest, MaxT: max(s.newest, lastCoarse)})
	}
}
