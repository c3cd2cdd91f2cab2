package store

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/write/batch"
)

// Selection gives the series that Select would, some at a time, with those of one scrape together. Its memory follows
// the number of series that were live at any one time, and not that of all which have retired. It holds no lock between
// calls, and is for one goroutine at a time.
type Selection struct {
	sh         *Shard
	ms         []*labels.Matcher
	mint, maxt int64

	oneRead bool
	names   []string // the labels that are needed, or nil for all
	classes classes

	begun    bool
	ready    *[]Series // from readyLists; the first taken have been given
	taken    int
	catalogs []catalog // those still to read, the newest last
	page     *segment.Page
	read     struct{ rows, found int } // in catalogs, so far

	// A series that has come back is listed once for each life, and each listing covers the range of those before. given has
	// the oldest time of each series that has been given and whose range overlaps a catalog that is still to come.
	given map[segment.Key]int64
}

type catalog struct {
	segment.Cursor
	file  *file
	until int64 // the newest time in this catalog and the older ones
}

var readyLists = sync.Pool{New: func() any { return new([]Series) }}

// Selection does no work until the first Next.
func (sh *Shard) Selection(ms []*labels.Matcher, mint, maxt int64) *Selection {
	return &Selection{sh: sh, ms: ms, mint: mint, maxt: maxt}
}

// ForOneRead makes the handles quicker to make and to read, and returns sel. They may then miss samples that are
// written after the first Next. Unless names is nil, their labels may lack all but those and the metric's name, type and unit.
func (sel *Selection) ForOneRead(names []string) *Selection {
	if sel.oneRead = true; names != nil {
		sel.names = slices.DeleteFunc(append([]string{}, names...), schema.IsMetadataLabel)
		sel.classes.names = append(slices.Clone(sel.names), metadataLabels()...)
	}
	return sel
}

// Next appends up to most series, and none only if there are no more.
func (sel *Selection) Next(dst []Series, most int) (_ []Series, err error) {
	if !sel.begun {
		sel.begun, sel.ready = true, readyLists.Get().(*[]Series)
		err = sel.begin()
	}
	for err == nil && most > 0 && sel.ready != nil {
		if rest := (*sel.ready)[sel.taken:]; len(rest) > 0 {
			n := min(most, len(rest))
			dst, most, sel.taken = append(dst, rest[:n]...), most-n, sel.taken+n
			continue
		}
		clear(*sel.ready)
		if *sel.ready, sel.taken = (*sel.ready)[:0], 0; len(sel.catalogs) > 0 {
			err = sel.readPage()
			continue
		}
		readyLists.Put(sel.ready)
		sel.ready, sel.given, sel.classes.known = nil, nil, nil
	}
	return dst, sel.sh.wrap(err)
}

// Left estimates how many series are still to come, once Next has been called.
func (sel *Selection) Left() (n int) {
	if sel.ready == nil {
		return 0
	}
	for i := range sel.catalogs {
		n += sel.catalogs[i].Left()
	}
	return len(*sel.ready) - sel.taken + n*(sel.read.found+1)/(sel.read.rows+1)
}

// Bytes is about the memory that sel holds.
func (sel *Selection) Bytes() int64 {
	const perGiven = 48
	if sel.ready == nil {
		return 0
	}
	return int64(len(*sel.ready)*int(unsafe.Sizeof(Series{})) + len(sel.given)*perGiven + sel.classes.bytes)
}

// begin lists the series that are in memory, and finds the catalogs that hold the others.
func (sel *Selection) begin() error {
	sh, listedUntil := sel.sh, int64(noSamples)
	files, mint, err := sh.selectMemory(sel.ms, sel.mint, sel.maxt, func(mint int64) {
		for _, f := range sh.files {
			if f.Retired.Overlaps(mint, sel.maxt) {
				listedUntil = max(listedUntil, f.Retired.MaxT)
			}
		}
		sh.eachIndex(sel.ms, func(m *metric, rest []*labels.Matcher) { sel.addLive(m, rest, mint, listedUntil) })
	}, func(r *retiree) {
		sel.add(ID{key: r.key}.With(r.lset), r.entry().Range, listedUntil)
	})
	retirees := len(*sel.ready)
	for retirees > 0 && (*sel.ready)[retirees-1].ref == 0 {
		retirees--
	}
	slices.SortFunc((*sel.ready)[retirees:], func(a, b Series) int { return a.key.Compare(b.key) })

	until := int64(noSamples)
	for i := 0; i < len(files) && err == nil; i++ {
		c := catalog{file: files[i]}
		c.Cursor, err = c.file.Retirees(sel.ms, mint, sel.maxt)
		if err = c.file.wrap(err); c.Left() > 0 {
			until = max(until, c.file.Retired.MaxT)
			c.until = until
			sel.catalogs = append(sel.catalogs, c)
		}
	}
	return err
}

// addLive adds the series of one index. The caller holds mu.
func (sel *Selection) addLive(m *metric, ms []*labels.Matcher, mint, listedUntil int64) {
	l := &sel.sh.live
	rows := m.Arranged(ms, l.labels, l.compare)
	classes, first := sel.classesOf(m, len(rows))
	ready := slices.Grow(*sel.ready, len(rows))
	for _, row := range rows {
		slot := m.Slots[row]
		s := l.at(slot)
		if !s.overlaps(mint, sel.maxt) {
			continue
		}
		ready = append(ready, Series{})
		h := &ready[len(ready)-1]
		if h.key, h.ref, h.lset = s.key, batch.MakeRef(slot, s.gen), l.labels(slot); classes.Len > 0 {
			h.class = first + classes.Of(row)
		}
		if sel.oneRead {
			h.life = coarsen(segment.Range{MinT: s.oldest, MaxT: max(s.newest, lastCoarse)})
		}
		if s.oldest <= listedUntil {
			sel.remember(s.key, s.oldest, len(rows))
		}
	}
	*sel.ready = ready
}

// compare puts the series of one scrape together, and otherwise keeps to the order of files.
func (l *liveSet) compare(a, b uint32) int {
	x, y := l.at(a), l.at(b)
	if order := cmp.Compare(x.key.Source(), y.key.Source()); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(x.oldest, y.oldest), x.key.Compare(y.key))
}

// add adds a retired series. The catalogs still to come hold nothing after listedUntil.
func (sel *Selection) add(s Series, life segment.Range, listedUntil int64) {
	if sel.oneRead {
		s.life = coarsen(life)
	}
	if *sel.ready = append(*sel.ready, s); life.MinT <= listedUntil {
		sel.remember(s.key, life.MinT, 0)
	}
}

func (sel *Selection) remember(key segment.Key, oldest int64, expected int) {
	if sel.given == nil {
		sel.given = make(map[segment.Key]int64, expected)
	}
	sel.given[key] = oldest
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
	err := c.file.wrap(c.Step(p, func() {
		classed := sel.names != nil && sel.classes.beginPage(p)
		for _, row := range p.Rows() {
			key, life := p.Life(row)
			if _, given := sel.given[key]; given {
				continue
			}
			s := Series{ID: ID{key: key}, filed: sel.oneRead}
			if classed {
				s.class, s.lset = sel.classes.of(p, row)
			} else {
				s.lset = p.Labels(row)
			}
			sel.add(s, life, older)
		}
	}))
	sel.read.rows, sel.read.found = sel.read.rows+left-c.Left(), sel.read.found+len(*sel.ready)
	if c.Left() == 0 {
		sel.catalogs = sel.catalogs[:last]
		if last > 0 {
			maps.DeleteFunc(sel.given, func(_ segment.Key, oldest int64) bool { return oldest > older })
		}
	}
	return err
}

// coarseRange holds a range of times, in units of about a minute. The zero value holds all.
type coarseRange struct{ first, end int32 }

const (
	coarseShift = 16
	lastCoarse  = (math.MaxInt32 - 1) << coarseShift // in the year 6429
)

func coarsen(r segment.Range) coarseRange {
	first, end := r.MinT>>coarseShift, r.MaxT>>coarseShift+1
	if first < math.MinInt32 || end > math.MaxInt32 {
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
