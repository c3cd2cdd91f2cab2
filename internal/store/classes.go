package store

import (
	"math"
	"runtime"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
)

const (
	// fewSeries are quicker to tell apart by their labels than a column is to build.
	fewSeries = 64
	// maxClassBytes bounds the classes of retired series that a selection remembers. Those it forgets get new numbers.
	maxClassBytes = 4 << 20
)

func metadataLabels() []string {
	return []string{model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel}
}

// classes numbers the series of a selection by the labels that its reader needs. That saves building the labels of each
// retired series, and saves the reader looking at those of any but the first of a class.
type classes struct {
	names   []string
	without bool   // names are the labels that are not needed
	last    uint32 // the highest number that is taken
	known   map[string]class
	bytes   int
	text    []byte

	onPage *[512]pageClass // open addressing by codes
	page   uint32          // marks those in onPage that are of this page
}

type class struct {
	number uint32
	lset   labels.Labels
}

type pageClass struct {
	class
	codes uint64
	page  uint32
}

func (c *classes) needs(name string) bool { return slices.Contains(c.names, name) != c.without }

// classify numbers the classes of a view, if so many of its series are worth that. typed says that they may differ in name,
// type or unit.
func (sel *Selection) classify(from index.Table, view *index.View, src index.Source, series int, typed bool) {
	names := sel.names
	if names == nil || series <= fewSeries {
		return
	}
	if sel.classes.without {
		all, ok := from.Names(src, &sel.trials)
		if !ok {
			return
		}
		names = slices.DeleteFunc(all, func(name string) bool { return !sel.classes.needs(name) })
	} else if typed {
		names = sel.classes.names
	}
	sel.classes.last += from.Classify(view, names, src, &sel.trials, sel.classes.last+1, math.MaxInt32)
}

// recentClasses has the labels of some classes of live series.
type recentClasses struct {
	known [256]class
	used  bool
}

func (c *recentClasses) placeOf(class uint32) *class { return &c.known[class*0x9e3779b1>>24] }

func (c *recentClasses) forget() {
	if c.used {
		*c = recentClasses{}
	}
}

// label gives each of up to viewLen series its labels, or those of another of its class. refs is parallel to series.
func (c *recentClasses) label(series []Series, refs []labelpool.Ref, text *labelpool.Text) {
	var capacity [viewLen]uint32
	bases := capacity[:0]
	for i := range series {
		class := series[i].class
		isKnown := class != 0 && c.placeOf(class).number == class
		if !isKnown && (len(bases) == 0 || bases[len(bases)-1] != refs[i].Base) {
			bases = append(bases, refs[i].Base)
		}
	}
	runtime.KeepAlive(text.Warm(bases))
	for i := range series {
		s := &series[i]
		if s.class == 0 {
			s.lset = text.Labels(refs[i])
			continue
		}
		known := c.placeOf(s.class)
		if known.number != s.class {
			*known = class{s.class, text.Labels(refs[i])}
			c.used = true
		}
		s.lset = known.lset
	}
}

// beginPage drops the labels of p that are not needed, and reports whether of can be called.
func (c *classes) beginPage(p *segment.Page) bool {
	if c.onPage == nil {
		c.onPage = new([512]pageClass)
	}
	if c.known == nil || c.bytes > maxClassBytes {
		c.known = map[string]class{}
		c.bytes = 0
	}
	c.page++
	return p.Keep(c.needs) <= 8 && c.last < math.MaxUint32-uint32(len(c.onPage))
}

// of returns the number and the labels of a row's class.
func (c *classes) of(p *segment.Page, row byte) (uint32, labels.Labels) {
	codes := p.Codes(row)
	for i := codes * 0x9e3779b97f4a7c15 >> 55; ; i++ {
		at := &c.onPage[i%uint64(len(c.onPage))]
		if at.page != c.page {
			*at = pageClass{c.find(p, row), codes, c.page}
		}
		if at.codes == codes {
			return at.number, at.lset
		}
	}
}

func (c *classes) find(p *segment.Page, row byte) class {
	const overhead = 64
	c.text = p.AppendLabels(c.text[:0], row)
	found, ok := c.known[string(c.text)]
	if !ok {
		c.last++
		found = class{c.last, p.Labels(row)}
		c.known[string(c.text)], c.bytes = found, c.bytes+2*len(c.text)+overhead
	}
	return found
}
