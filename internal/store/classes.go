package store

import (
	"math"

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
	names []string
	last  uint32 // the highest number that is taken
	known map[string]class
	bytes int
	text  []byte

	recent *[256]class // of live series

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

// classesOf returns classes for some live series of m, and the number of the first.
func (sel *Selection) classesOf(m *metric, series int) (index.Classes, uint32) {
	names := sel.names
	if names == nil || series <= fewSeries {
		return index.Classes{}, 0
	}
	if m.typed {
		names = sel.classes.names
	}
	first := sel.classes.last + 1
	c := m.Classes(names, &sel.sh.live, math.MaxInt32-first)
	sel.classes.last += c.Len
	if c.Len == 0 {
		first = 0
	}
	return c, first
}

// warm fetches the labels that labelsOf is likely to build for some series. The caller holds the shard's mu.
func (c *classes) warm(l *liveSet, some []listed) uint64 {
	var (
		slots [viewLen]uint32
		refs  [viewLen]labelpool.Ref
		seen  [256]uint32
		n     int
	)
	for _, x := range some {
		if i := recentPlace(x.class); x.class == 0 || (seen[i] != x.class && (c.recent == nil || c.recent[i].number != x.class)) {
			seen[i] = x.class
			if int(x.slot) < len(l.places) && l.places[x.slot] != 0 {
				slots[n], n = x.slot, n+1
			}
		}
	}
	for i, slot := range slots[:n] {
		refs[i] = l.identityAt(slot).labels
	}
	return uint64(l.pool.Warm(refs[:n]))
}

func recentPlace(class uint32) uint32 { return class * 0x9e3779b1 >> 24 }

// labelsOf returns the labels of a live series, or those of another of its class. The caller holds the shard's mu.
func (c *classes) labelsOf(l *liveSet, x listed) labels.Labels {
	if x.class == 0 {
		return l.labels(x.slot)
	}
	if c.recent == nil {
		c.recent = new([256]class)
	}
	known := &c.recent[recentPlace(x.class)]
	if known.number != x.class {
		*known = class{x.class, l.labels(x.slot)}
	}
	return known.lset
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
	return p.Keep(c.names) <= 8 && c.last < math.MaxUint32-uint32(len(c.onPage))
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
