package store

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/segment"
)

// Selection gives the series that Select would, some at a time, with those of one scrape together. Its memory follows
// the number of series that were live at any one time, and not that of all which have retired. It holds no lock between
// calls, and is for one goroutine at a time.
type Selection struct {
	sh         *Shard
	ms         []*labels.Matcher
	mint, maxt int64

	oneRead, allLive bool
	names            []string      // the labels that are needed, or nil for all
	liveAs           labels.Labels // unless empty
	classes          classes

	sieve      *sieve // nil if all the matchers are quick
	inSlices   bool
	sliceBegan time.Time

	begun  bool
	*lists     // nil before the first Next and after the last
	taken  int // of live, or once that is empty, of ready

	since       *departures // from the live series, after they were listed
	listedUntil int64       // the newest time in the catalogs
	catalogs    []catalog   // those still to read, the newest last
	page        *segment.Page
	pages       uint64 // begun
	warmed      uint64
	lastNote    string
	lastTurns   *catalogTurns
	generation  uint64                    // of the shard, at the first Next
	read        struct{ rows, found int } // in catalogs, so far

	// A series that has come back is listed once for each life, and each listing covers the range of those before. given has
	// the oldest time of each series that has been given and whose range overlaps a catalog that is still to come.
	given keySet
	// No later life need cover a listing that ends from this time on, so given takes every series to reach back to it.
	looseFrom int64
}

type catalog struct {
	segment.Cursor
	file  *file
	until int64 // the newest time in this catalog and the older ones
	// doubtful says that a catalog before it may list a later life, since their stretches do not tell which file is the newer.
	doubtful bool
}

// lists is the series that a selection has found and not given.
type lists struct {
	live  []listed
	ready []Series
}

// listed is a live series. Its handle is made only just before it is read, so that its state is fetched from memory once.
type listed struct{ slot, class uint32 }

var spareLists = sync.Pool{New: func() any { return new(lists) }}

// departures has the series that one sweep retired, for the selections that listed them before. The shard keeps only the
// newest, which is still empty, so the others last as long as such a selection does.
type departures struct {
	bySlot map[uint32]*retiree
	next   *departures
}

// find returns the first series to leave a slot, or nil.
func (d *departures) find(slot uint32) *retiree {
	for ; d.next != nil; d = d.next {
		if r := d.bySlot[slot]; r != nil {
			return r
		}
	}
	return nil
}

// Selection does no work until the first Next.
func (sh *Shard) Selection(ms []*labels.Matcher, mint, maxt int64) *Selection {
	return &Selection{sh: sh, ms: ms, mint: mint, maxt: maxt}
}

// ForOneRead makes the handles quicker to make and to read, and returns sel. They may then miss samples that are
// written after the first Next. Unless names is nil, their labels may lack all but those and the metric's name, type and unit.
func (sel *Selection) ForOneRead(names []string) *Selection {
	sel.oneRead = true
	if names != nil {
		sel.names = slices.DeleteFunc(append([]string{}, names...), schema.IsMetadataLabel)
		sel.classes.names = append(slices.Clone(sel.names), metadataLabels()...)
	}
	return sel
}

// LiveAs gives the live series lset for their labels, and no class, and returns sel. It is for a caller that knows them already.
func (sel *Selection) LiveAs(lset labels.Labels) *Selection {
	sel.liveAs = lset
	return sel
}

// AllLive makes sel give every live series that matches, even if it has no sample in range, and returns sel.
func (sel *Selection) AllLive() *Selection {
	sel.allLive = true
	return sel
}

// next is Next for the quick matchers.
func (sel *Selection) next(dst []Series, most int) (_ []Series, err error) {
	if !sel.begun {
		sel.begun, sel.lists = true, spareLists.Get().(*lists)
		err = sel.begin()
	}
	for had := len(dst); err == nil && len(dst)-had < most && sel.lists != nil; {
		capacity := most - (len(dst) - had)
		switch {
		case sel.taken < len(sel.live):
			some := sel.live[sel.taken:][:min(capacity, viewLen, len(sel.live)-sel.taken)]
			dst, sel.taken = sel.appendLive(dst, some), sel.taken+len(some)
			if sel.taken == len(sel.live) {
				sel.live = sel.live[:0]
				sel.taken = 0
				sel.since = nil
			}
		case sel.taken < len(sel.ready):
			n := min(capacity, len(sel.ready)-sel.taken)
			dst = append(dst, sel.ready[sel.taken:][:n]...)
			sel.taken = sel.taken + n
		default:
			clear(sel.ready)
			sel.ready = sel.ready[:0]
			sel.taken = 0
			if len(sel.catalogs) > 0 {
				if err = sel.readPage(); err == nil && len(dst)+len(sel.ready) == had && sel.sliceOver() {
					return dst, ErrUnfinished
				}
				continue
			}
			spareLists.Put(sel.lists)
			sel.lists, sel.given, sel.classes.known = nil, keySet{}, nil
		}
	}
	return dst, sel.sh.wrap(err)
}

// Left estimates how many series are still to come, once Next has been called.
func (sel *Selection) Left() (n int) {
	if sel.lists == nil {
		return 0
	}
	for i := range sel.catalogs {
		n += sel.catalogs[i].Left()
	}
	return len(sel.live) + len(sel.ready) - sel.taken + n*(sel.read.found+1)/(sel.read.rows+1)
}

// Bytes is about the memory that sel holds.
func (sel *Selection) Bytes() int64 {
	if sel.lists == nil {
		return 0
	}
	return int64(len(sel.live)*int(unsafe.Sizeof(listed{})) + len(sel.ready)*int(unsafe.Sizeof(Series{})) + sel.given.bytes() + sel.classes.bytes)
}

// begin lists the series that are in memory, and finds the catalogs that hold the others.
func (sel *Selection) begin() error {
	sh, maxt := sel.sh, sel.maxt
	if sel.allLive {
		maxt = math.MaxInt64
	}
	files, mint, err := sh.selectMemory(sel.ms, sel.mint, maxt, func(mint int64) {
		sel.mint = mint
		sel.since = sh.departures
		sel.generation = sh.generation
		sel.listedUntil = noSamples
		sel.looseFrom = max(sh.deletions.looseFrom(mint), noSamples+1)
		if len(sh.replicas.names) > 0 && mint <= sh.floor+dedup.LongestDelay { // A listing may end at a delayed marker that has expired.
			sel.looseFrom = noSamples + 1
		}
		for _, f := range sh.files {
			if f.Retired.Overlaps(mint, sel.maxt) {
				sel.listedUntil = max(sel.listedUntil, f.Retired.MaxT)
			}
		}
		sh.eachIndex(sel.ms, sel.listLive)
	}, func(r *retiree) {
		if life := r.entry().Range; life.Overlaps(sel.mint, sel.maxt) {
			sel.add(ID{key: r.key}.With(r.lset), life, sel.listedUntil)
		}
	})
	slices.SortFunc(sel.ready, func(a, b Series) int { return a.key.Compare(b.key) })

	until, index := int64(noSamples), uint64(0)
	for i := 0; i < len(files) && err == nil; i++ {
		c := catalog{file: files[i]}
		c.Cursor, err = c.file.Retirees(sel.ms, mint, sel.maxt)
		err = c.file.wrap(err)
		if c.Left() > 0 {
			until = max(until, c.file.Retired.MaxT)
			c.until = until
			c.doubtful = c.file.after < index
			index = max(index, c.file.index)
			sel.catalogs = append(sel.catalogs, c)
		}
	}
	return err
}

// listLive lists the series of one index. The caller holds mu.
func (sel *Selection) listLive(m *metric, ms []*labels.Matcher) {
	l := &sel.sh.live
	rows := m.Arranged(ms, l, l.compare)
	var (
		classes index.Classes
		first   uint32
	)
	if sel.liveAs.IsEmpty() {
		classes, first = sel.classesOf(m, len(rows))
	}
	live := slices.Grow(sel.live, len(rows))
	for _, row := range rows {
		live = append(live, listed{m.Slots[row], first + classes.Of(row)})
	}
	sel.live = live
}

// appendLive appends those of some listed series that overlap the range.
func (sel *Selection) appendLive(dst []Series, some []listed) []Series {
	sh := sel.sh
	l := &sh.live
	dst = slices.Grow(dst, len(some))
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for _, x := range some {
		sel.warmed += l.warm(x.slot)
	}
	sel.warmed += sel.classes.warm(l, some)
	for _, x := range some {
		var s *series
		gone := sel.since.find(x.slot)
		if gone != nil {
			s = &gone.series
		} else {
			s = l.at(x.slot)
		}
		if !s.overlaps(sel.mint, sel.maxt) && !sel.allLive {
			continue
		}
		dst = dst[:len(dst)+1]
		h := &dst[len(dst)-1]
		h.key, h.ref = s.key, batch.MakeRef(x.slot, s.gen)
		if gone != nil {
			h.lset = gone.lset
		} else {
			h.lset = sel.liveAs
			if h.lset.IsEmpty() {
				h.lset = sel.classes.labelsOf(l, x)
			}
		}
		h.class = x.class
		h.life = (coarseRange{})
		h.filed = false
		h.place = 0
		h.turns = nil
		if sel.oneRead {
			h.life = coarsen(segment.Range{MinT: s.oldest, MaxT: max(s.newest, lastCoarse)})
			h.place = uint64(s.key.Scrape())<<47 | uint64(uint32(s.oldest))<<15 | uint64(uint16(s.key.Hi)>>1) // as compare has it
		}
		sel.noteGiven(s.key, s.oldest, sel.listedUntil)
	}
	return dst
}

// compare puts the series of one scrape together, and otherwise keeps to the order of files.
func (l *liveSet) compare(a, b uint32) int {
	x := l.at(a)
	y := l.at(b)
	if order := cmp.Compare(x.key.Source(), y.key.Source()); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(x.oldest, y.oldest), x.key.Compare(y.key))
}

// add adds a retired series. The catalogs still to come hold nothing after listedUntil.
func (sel *Selection) add(s Series, life segment.Range, listedUntil int64) {
	if sel.oneRead {
		s.life, s.place = coarsen(life), 1<<63|sel.pages
	}
	sel.ready = append(sel.ready, s)
	sel.noteGiven(s.key, life.MinT, listedUntil)
}

func (sel *Selection) noteGiven(key segment.Key, oldest, listedUntil int64) {
	oldest = min(oldest, sel.looseFrom)
	if oldest <= listedUntil {
		sel.given.add(key, oldest)
	}
}

// readPage adds the series of the next page of the newest catalog.
func (sel *Selection) readPage() error {
	last, older := len(sel.catalogs)-1, int64(noSamples)
	if last > 0 {
		older = sel.catalogs[last-1].until
	}
	if sel.page == nil {
		sel.page = new(segment.Page)
	}
	c, p := &sel.catalogs[last], sel.page
	left := c.Left()
	sel.pages++
	err := c.file.wrap(c.Step(p, func() {
		classed := sel.names != nil && sel.classes.beginPage(p)
		for _, row := range p.Rows() {
			key, life := p.Life(row)
			if sel.given.has(key) {
				continue
			}
			s := Series{ID: ID{key: key}, filed: sel.oneRead}
			if c.doubtful { // A later life may have had replicas.
				s.filed = false
			} else if note := p.Note(row); note != "" && sel.oneRead {
				s.turns = sel.turnsOf(note)
			}
			if classed {
				s.class, s.lset = sel.classes.of(p, row)
			} else {
				s.lset = p.Labels(row)
			}
			sel.add(s, life, older)
			if c.doubtful {
				sel.ready[len(sel.ready)-1].life = coarseRange{}
			}
		}
	}))
	sel.read.rows, sel.read.found = sel.read.rows+left-c.Left(), sel.read.found+len(sel.ready)
	if c.Left() == 0 {
		sel.catalogs = sel.catalogs[:last]
		if last > 0 {
			sel.given.keepUpTo(older)
		}
	}
	return err
}

// turnsOf decodes a note. Neighbours in a catalog mostly have the same.
func (sel *Selection) turnsOf(note string) *catalogTurns {
	if note != sel.lastNote {
		sel.lastNote = strings.Clone(note)
		sel.lastTurns = &catalogTurns{listedTurns(note), sel.generation}
	}
	return sel.lastTurns
}

// coarseRange holds a range of times, in units of about a minute. The zero value holds all.
type coarseRange struct{ first, end int32 }

const (
	coarseShift = 16
	lastCoarse  = (math.MaxInt32 - 1) << coarseShift // in the year 6429
)

func coarsen(r segment.Range) coarseRange {
	first, end := r.MinT>>coarseShift, r.MaxT>>coarseShift+1
	if first < math.MinInt32 || end > math.MaxInt32 || first >= end {
		return coarseRange{}
	}
	return coarseRange{int32(first), int32(end)}
}

// clip narrows [mint, maxt] to r.
func (r coarseRange) clip(mint, maxt int64) (int64, int64) {
	if r.first == r.end {
		return mint, maxt
	}
	return max(mint, int64(r.first)<<coarseShift), min(maxt, int64(r.end)<<coarseShift-1)
}
