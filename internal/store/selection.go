package store

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Selection gives the series that Select would, some at a time, with those of one scrape together. Its memory follows
// the number of series that were live at any one time, and not that of all which have retired. It holds no lock between
// calls, and is for one goroutine at a time.
type Selection struct {
	sh         *Shard
	ms         []*labels.Matcher
	mint, maxt int64

	oneRead, allLive, onlyRetired bool
	names                         []string // the labels that are needed, or with classes.without those that are not; nil if all are
	classes                       classes

	sieve      *sieve // nil if the indexes do all the matching
	trial      *trial // nil unless it is for a deletion
	inSlices   bool
	sliceBegan time.Time

	trials    index.Trials
	attempts  int // to list the series in memory
	sievesAll bool
	begun     bool
	*lists    // nil before the first Next and after the last

	listedUntil int64     // the newest time in the catalogs
	catalogs    []catalog // those still to read, the newest last
	page        *segment.Page
	lastNote    string
	lastTurns   *catalogTurns
	generation  uint64                    // of the shard, at the first Next
	read        struct{ rows, found int } // in catalogs, so far

	// A series that has come back is listed once for each life, and each listing covers the range of those before. given has
	// the oldest time of each retired series that has been given and whose range overlaps a catalog that is still to come.
	// noteLive adds the live ones.
	given keySet
	// No later life need cover a listing that ends from this time on, so given takes every series to reach back to it.
	looseFrom int64
}

type catalog struct {
	segment.Cursor
	file  *shardfile.File
	until int64 // the newest time in this catalog and the older ones
	// doubtful says that a catalog before it may list a later life, since their stretches do not tell which file is the newer.
	doubtful bool
}

// lists is the series that a selection has found and not given.
type lists struct {
	live  liveList
	ready []Series // retired
	// inLimbo has the retirees of ready, until the first page of a catalog. Their labels are built only as they are taken. After
	// a runaway has ended, those of a whole shard would take more than the series did, in each query that selects them.
	inLimbo []*retiree
	taken   int    // of ready
	picked  Picked // scratch
}

var spareLists = sync.Pool{New: func() any { return new(lists) }}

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

// Without is ForOneRead for a reader that needs all labels but some.
func (sel *Selection) Without(names []string) *Selection {
	sel.ForOneRead(append([]string{}, names...))
	sel.classes.names = sel.names
	sel.classes.without = true
	return sel
}

// AllLive makes sel give every live series that matches, even if it has no sample in range, and returns sel.
func (sel *Selection) AllLive() *Selection {
	sel.allLive = true
	return sel
}

// OnlyRetired makes sel leave out the series that are live at the first Next, and returns sel.
func (sel *Selection) OnlyRetired() *Selection {
	sel.onlyRetired = true
	return sel
}

// next is Next without the sieve.
func (sel *Selection) next(dst []Series, most int) ([]Series, error) {
	had := len(dst)
	var err error
	for err == nil && len(dst)-had < most && sel.lists != nil {
		room := most - (len(dst) - had)
		if sel.live.series > 0 {
			p := &sel.picked
			p.follow(sel)
			p.take(min(room, viewLen), len(dst) == had)
			if len(p.hits) == 0 {
				break
			}
			dst = p.appendLive(dst, p.hits)
			continue
		}
		dst, err = sel.appendRetired(dst, room)
		if err == nil && len(dst) == had && sel.lists != nil && sel.taken == len(sel.ready) && sel.sliceOver() {
			return dst, ErrUnfinished
		}
	}
	return dst, sel.sh.wrap(err)
}

// appendRetired appends up to most of the retired series that are ready. If none are, it reads a page or ends the selection.
func (sel *Selection) appendRetired(dst []Series, most int) ([]Series, error) {
	if n := min(most, len(sel.ready)-sel.taken); n > 0 {
		for i := sel.taken; i < sel.taken+n; i++ {
			s := sel.ready[i]
			if i < len(sel.inLimbo) {
				s.lset = sel.inLimbo[i].lset()
			}
			dst = append(dst, s)
		}
		sel.taken += n
		return dst, nil
	}
	if len(sel.catalogs) == 0 {
		sel.release()
		return dst, nil
	}
	sel.clearReady()
	return dst, sel.readPage()
}

func (l *lists) clearReady() {
	clear(l.ready)
	l.ready = l.ready[:0]
	clear(l.inLimbo)
	l.inLimbo = l.inLimbo[:0]
	l.taken = 0
}

// release drops all that sel has found.
func (sel *Selection) release() {
	sel.clearReady()
	sel.live = liveList{hits: sel.live.hits[:0]}
	sel.picked.follow(nil)
	sel.picked = Picked{hits: sel.picked.hits, recent: sel.picked.recent}
	spareLists.Put(sel.lists)
	sel.lists = nil
	if sel.page != nil {
		sel.page.Release()
	}
	sel.given = keySet{}
	sel.classes.known = nil
}

// Left estimates how many series are still to come, once Next has been called.
func (sel *Selection) Left() (n int) {
	if sel.lists == nil {
		return 0
	}
	for i := range sel.catalogs {
		n += sel.catalogs[i].Left()
	}
	return sel.live.series + len(sel.ready) - sel.taken + n*(sel.read.found+1)/(sel.read.rows+1)
}

// Bytes is about the memory that sel holds.
func (sel *Selection) Bytes() int64 {
	if sel.lists == nil {
		return 0
	}
	bytes := len(sel.live.hits) * int(unsafe.Sizeof(index.Hit{}))
	bytes += len(sel.ready)*int(unsafe.Sizeof(Series{})) + len(sel.inLimbo)*int(unsafe.Sizeof(new(retiree)))
	return int64(bytes + sel.given.bytes() + sel.classes.bytes)
}

// begin lists the series that are in memory, and finds the catalogs that hold the others. If that leaves trials pending, it
// keeps nothing.
func (sel *Selection) begin() error {
	sel.lists = spareLists.Get().(*lists)
	maxt := sel.maxt
	if sel.allLive {
		maxt = math.MaxInt64
	}
	files, mint, err := sel.sh.selectMemory(sel.mint, maxt, sel.listMemory)
	if sel.trials.Pending() {
		sel.release()
		return nil
	}
	sel.begun = true
	if sel.sieve != nil {
		sel.ms = slices.DeleteFunc(slices.Clone(sel.ms), isSlow) // A page of a catalog could not be interrupted.
	}

	until, newest := int64(noSamples), uint64(0)
	for i := 0; i < len(files) && err == nil; i++ {
		c := catalog{file: files[i]}
		c.Cursor, err = c.file.Retirees(sel.ms, mint, sel.maxt)
		err = c.file.Wrap(err)
		if c.Left() > 0 {
			until = max(until, c.file.Retired.MaxT)
			c.until = until
			c.doubtful = c.file.After < newest
			newest = max(newest, c.file.Index)
			sel.catalogs = append(sel.catalogs, c)
		}
	}
	return err
}

// listMemory lists the live series and those in limbo. mint has been raised to the floor. The caller holds mu.
func (sel *Selection) listMemory(mint int64) {
	sh := sel.sh
	sel.mint = mint
	sel.generation = sh.generation
	sel.looseFrom = max(sh.deletions.LooseFrom(mint, sh.horizon.Time), noSamples+1)
	if sh.replicas.HasNames() && mint <= sh.localFrom()+dedup.LongestDelay { // A listing may end at a delayed marker that has expired, or is a guess.
		sel.looseFrom = noSamples + 1
	}
	sel.listedUntil = noSamples
	for _, f := range sh.files {
		if f.Retired.Overlaps(mint, sel.maxt) {
			sel.listedUntil = max(sel.listedUntil, f.Retired.MaxT)
		}
	}

	sel.live.text = sh.live.pool.Text
	sel.live.since = sh.departures
	if !sel.onlyRetired || sel.listedUntil != noSamples {
		sh.eachIndex(sel.ms, &sel.trials, sel.listLive)
	}
	if sel.onlyRetired {
		sel.live.series = 0
	}
	if mint <= sh.retiredUntil {
		sel.listLimbo()
	}
}

// listLimbo lists the retired series that are in no catalog yet. The caller holds mu.
func (sel *Selection) listLimbo() {
	x := sel.sh.limboOf(sel.ms, &sel.trials)
	if x == nil {
		return
	}
	hits, series, from := x.Select(sel.picked.hits[:0], sel.ms, x, &sel.trials)
	if sel.trials.Pending() {
		return
	}
	view := from.View()
	sel.classify(from, &view, x, series, true)
	sel.ready = slices.Grow(sel.ready, len(hits))
	sel.inLimbo = slices.Grow(sel.inLimbo, len(hits))
	var classes [lane.Count]uint32
	for k := range hits {
		r := sel.sh.retireeIn(x, hits[k].Strip)
		if r == nil {
			continue
		}
		if r.span().Overlaps(sel.mint, sel.maxt) {
			life := r.span()
			view.Classes(&hits[k], &classes)
			if r.choice != nil {
				life = pairs.WithDelayedEnd(life)
			}
			sel.inLimbo = append(sel.inLimbo, r)
			sel.add(Series{ID: ID{key: r.key}, class: classes[0]}, life, r.place(), sel.listedUntil)
		}
	}
	sel.picked.hits = hits
}

// add adds a retired series. The catalogs still to come hold nothing after listedUntil.
func (sel *Selection) add(s Series, life segment.Range, place segment.Place, listedUntil int64) {
	if sel.oneRead {
		s.place = place
		s.life = coarsen(life)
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
		sel.page = segment.NewPage()
	}
	c, p := &sel.catalogs[last], sel.page
	left := c.Left()
	err := c.file.Wrap(c.Step(p, func() {
		classed := sel.names != nil && sel.classes.beginPage(p)
		scrape := -1
		for _, row := range p.Rows() {
			key, life := p.Life(row)
			if int(key.Scrape()) != scrape {
				scrape = int(key.Scrape())
				sel.noteLive(key.Scrape(), c.until)
			}
			if sel.given.has(key) {
				continue
			}
			s := Series{ID: ID{key: key}, filed: sel.oneRead}
			if c.doubtful { // A later life may have had replicas.
				s.filed = false
			} else if note := p.Note(row); note != "" && sel.oneRead {
				s.turns = sel.turnsOf(note)
				life = pairs.WithDelayedEnd(life)
			}
			if classed {
				s.class, s.lset = sel.classes.of(p, row)
			} else {
				s.lset = p.Labels(row)
			}
			sel.add(s, life, p.Place(row), older)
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
		sel.lastTurns = &catalogTurns{pairs.ListedTurns(note), sel.generation}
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
