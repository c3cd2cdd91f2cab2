package summary

import (
	"cmp"
	"math"
	"slices"
	"unique"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A series is a member of many summaries that differ only in filters, grouping, aggregation, step and span. Whoever first
// needs its value at a recent step, be it upkeep or a read, leaves that in a column, and the others only add it to their groups.
//
// A value in a column reflects at least the samples up to its entry's seen. It is forgotten when a later sample that it
// may lack is observed, and when the feed hears of a rewrite or of a new floor. The feed forgets before it tells the parts,
// so a part that took an outdated value has yet to absorb the news that makes it dirty.

const (
	// maxColumnSteps is the longest grid that uses columns. Upkeep folds more only for a series that arrives with its history.
	maxColumnSteps = 64
	pageLen        = 64 // the bits of a word
)

// expression is all that decides a series' value at a time, among the summaries of one metric.
type expression struct {
	series string
	reach  int64
}

// stepValues is one expression's values at one time, by number. Only the pages that have any exist.
type stepValues struct {
	expression unique.Handle[expression]
	at         int64
	pages      []*page
	held       int      // bytes of pages and histograms
	wantedBy   *summary // if not nil, the pending cells are being prepared with its program
}

type page struct {
	histograms *[pageLen]*histogram.FloatHistogram // nil if it never had any; they take the place of known cells' floats
	final      uint64                              // the cells that are known floats, and change only with news from the feed
	pending    uint64                              // the unknown cells that are to be prepared
	cells      [pageLen]cell
}

// cell is a float, with its bits changed so that 0 is a signalling NaN and means unknown. A sample with just those bits is
// evaluated each time.
type cell uint64

const cellMask = 0x7ff0_7469_6465_0000

func cellOf(v float64) cell   { return cell(math.Float64bits(v) ^ cellMask) }
func (c cell) known() bool    { return c != 0 }
func (c cell) value() float64 { return math.Float64frombits(uint64(c) ^ cellMask) }

func bitOf(n int32) uint64 { return 1 << (uint32(n) % pageLen) }

func (p *page) cell(n int32) *cell { return &p.cells[uint32(n)%pageLen] }

// histogram returns nil if a known cell is a float.
func (p *page) histogram(n int32) *histogram.FloatHistogram {
	if p.histograms == nil {
		return nil
	}
	return p.histograms[uint32(n)%pageLen]
}

// put stores h, which must never change, or else v.
func (c *stepValues) put(n int32, v float64, h *histogram.FloatHistogram, final bool) {
	p := c.ensure(n)
	if h != nil && p.histograms == nil {
		p.histograms = new([pageLen]*histogram.FloatHistogram)
	}
	if p.histograms != nil {
		p.histograms[uint32(n)%pageLen] = h
	}
	*p.cell(n), p.pending = cellOf(v), p.pending&^bitOf(n)
	if h != nil {
		c.held += h.Size()
	} else if final && p.cell(n).known() {
		p.final |= bitOf(n)
	}
}

// find returns the page of a series, or nil. c may be nil.
func (c *stepValues) find(n int32) *page {
	if i := uint32(n) / pageLen; c != nil && i < uint32(len(c.pages)) {
		return c.pages[i]
	}
	return nil
}

func (c *stepValues) ensure(n int32) *page {
	if p := c.find(n); p != nil {
		return p
	}
	i := int(n / pageLen)
	if i >= len(c.pages) {
		c.pages = slices.Grow(c.pages, i+1-len(c.pages))[:i+1]
	}
	c.pages[i], c.held = new(page), c.held+int(unsafe.Sizeof(page{}))
	return c.pages[i]
}

func (c *stepValues) bytes() int {
	return int(unsafe.Sizeof(*c)) + sizeOf(c.pages) + c.held
}

// forgetLocked drops a series' values from the time given on.
func (r *roster) forgetLocked(n int32, from int64) {
	for _, c := range r.columns {
		if c.at < from {
			return
		}
		if p := c.find(n); p != nil && p.cell(n).known() {
			*p.cell(n), p.final, p.pending = 0, p.final&^bitOf(n), p.pending|bitOf(n)
		}
	}
}

// columnsLocked appends the column of each step of g. One that does not exist is nil, unless create is set.
func (r *roster) columnsLocked(dst []*stepValues, e unique.Handle[expression], g leaf.Grid, create bool) []*stepValues {
	for j := range g.N {
		at := g.At(j)
		i, _ := slices.BinarySearchFunc(r.columns, at, func(c *stepValues, at int64) int { return cmp.Compare(at, c.at) })
		for i < len(r.columns) && r.columns[i].at == at && r.columns[i].expression != e {
			i++
		}
		switch {
		case i < len(r.columns) && r.columns[i].at == at:
		case create:
			r.columns = slices.Insert(r.columns, i, &stepValues{expression: e, at: at})
		default:
			dst = append(dst, nil)
			continue
		}
		dst = append(dst, r.columns[i])
	}
	return dst
}

// instantUse is the last instant that a wide read wanted of an expression, and when one was last wanted twice.
type instantUse struct{ at, repeated int64 }

// noteInstant reports whether the instants of a summary's expression have lately been wanted more than once.
func (r *roster) noteInstant(s *summary, at, now int64) bool {
	const remembered, maxExpressions = 300_000, 64
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.instants == nil || len(r.instants) > maxExpressions {
		r.instants = map[unique.Handle[expression]]instantUse{}
	}
	use := r.instants[s.expression]
	if use.at == at {
		use.repeated = now
	}
	use.at = at
	r.instants[s.expression] = use
	return now-use.repeated < remembered
}

// dropColumns forgets the columns for which drop, which is called under the roster's lock, is true.
func (r *roster) dropColumns(drop func(*stepValues) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.columns = slices.DeleteFunc(r.columns, drop)
	if len(r.columns) == 0 {
		r.columns = nil
	}
	r.accountLocked()
}
