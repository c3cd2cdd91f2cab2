// Package index finds the live series of one metric that match a selector.
//
// It has a row for each strip, or more if the strip's series differ in their label names. A row has a base, which is a whole
// set of labels, and a pattern, which gives each lane a variant of that base (see package labelpool). Most rows of a metric
// have one of a few patterns. So a matcher on pod is tried on bases, one on le on patterns, and neither on each series.
//
// The first query makes the rows. A label gets a column when a query first names it: the label's interned values, with
// postings. So writes never touch an index, and a label that nobody filters on costs nothing. All of it gives way when
// memory is short: see budget.go.
package index

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
)

const (
	// scanLimit is the most series for which testing each one's labels beats looking values up.
	scanLimit = 16
	// maxColumns keeps the search for a column short, whatever label names queries make up.
	maxColumns = 24
)

// Source has the places and labels of series. A text that it gives never changes, so columns keep those and make no copies.
type Source interface {
	// Members appends the series in some slots.
	Members(dst []Member, slots []uint32) []Member
	// Live returns the lanes of a strip that have not been removed.
	Live(head.StripID) lane.Mask
	// Budget returns the one that indexes count against, or nil.
	Budget() *kept.Budget

	// These are as in labelpool.Text.
	Get(r labelpool.Ref, label string) string
	Replacement(variant uint32, label string) (string, bool)
	AppendNames(dst []byte, base uint32) []byte
}

// Member is a series. None of this may change while it is in a Metric, unless Reset follows.
type Member struct {
	Strip  head.StripID
	Labels labelpool.Ref
	Scrape uint16 // as in segment.Key; equal for the series of a strip
	Lane   uint8
}

// Metric is a set of series, named by their slots, in the order that they were added. The zero value is empty. Methods that
// take a Source may run in parallel with each other, but not with Add, Remove, Age, Reset or Clear.
type Metric struct {
	Slots []uint32
	// Fleeting says that it lasts for one read, which would gain nothing by indexing it ahead.
	Fleeting bool

	mu    sync.Mutex // guards table and its list of columns, which the budget drops with no other lock
	table *table     // nil until a query needs it

	building sync.Mutex // held by buildAhead; taken before the lock that keeps writes out
	gathered int        // so many of Slots are in the table that buildAhead is making
	resets   uint64
}

// Add adds a series.
func (m *Metric) Add(slot uint32) {
	m.Slots = append(grow(m.Slots, 1), slot)
}

// Gone is a set of slots.
type Gone struct {
	first uint32
	words []uint64
}

// GoneSlots takes at least one slot. Remove is quickest if they lie close together.
func GoneSlots(slots []uint32) Gone {
	g := Gone{first: slices.Min(slots)}
	g.words = make([]uint64, (slices.Max(slots)-g.first)/64+1)
	for _, slot := range slots {
		g.words[(slot-g.first)/64] |= 1 << ((slot - g.first) % 64)
	}
	return g
}

// Has reports whether a slot is in the set.
func (g Gone) Has(slot uint32) bool {
	i := slot - g.first
	return uint(i/64) < uint(len(g.words)) && g.words[i/64]>>(i%64)&1 != 0
}

// Remove drops the series in some slots. It takes about a nanosecond for each that stays.
func (m *Metric) Remove(gone Gone) {
	m.mu.Lock()
	defer m.mu.Unlock()
	slots, indexed, gathered := m.Slots, 0, m.gathered
	if m.table != nil {
		indexed = m.table.indexed
	}
	kept, from := 0, 0 // slots[from:] have yet to move down to kept
	for i, slot := range slots {
		if !gone.Has(slot) {
			continue
		}
		if kept < from {
			copy(slots[kept:], slots[from:i])
		}
		kept += i - from
		from = i + 1
		if i < indexed {
			m.table.indexed--
			m.table.outdated = true
		}
		if i < gathered {
			m.gathered--
		}
	}
	m.Slots = slots[:kept+copy(slots[kept:], slots[from:])]
	if 4*len(m.Slots) < 3*cap(m.Slots) {
		m.Slots = slices.Clone(m.Slots)
	}
	if len(m.Slots) == 0 {
		m.dropTable()
	}
}

// Age counts a sweep, and drops what no query has used for half an hour of those.
func (m *Metric) Age() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.table != nil && !m.table.age() {
		m.dropTable()
	}
}

// Reset forgets all that a Source has said.
func (m *Metric) Reset() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dropTable()
	m.resets++
}

// Clear drops all series.
func (m *Metric) Clear() {
	m.Reset()
	m.Slots = nil
	m.gathered = 0
}

// unlock is deferred. After a panic it drops what may be half built, which the next read builds again.
func (m *Metric) unlock() {
	defer m.mu.Unlock()
	if r := recover(); r != nil {
		m.dropTable()
		panic(r)
	}
}

// refreshed returns the table without the lanes that have been removed, or nil if a new one is due. It needs mu.
func (m *Metric) refreshed(src Source) *table {
	if m.table != nil && !m.table.refresh(src) {
		m.dropTable()
	}
	return m.table
}

// rows returns the up-to-date table.
func (m *Metric) rows(src Source, ts *Trials) *table {
	defer src.Budget().Trim()
	m.mu.Lock()
	defer m.unlock()
	if m.refreshed(src) == nil {
		m.install(newTable(), src)
	}
	m.table.absorb(m.Slots, src, ts)
	m.table.idle = 0
	m.table.item.Use()
	return m.table
}

// arrange completes the order of a table that rows has returned. A narrow selection needs none.
func (m *Metric) arrange(t *table) {
	m.mu.Lock()
	defer m.unlock()
	t.arrange()
}

// column returns an up-to-date column of a table that rows has returned, or nil if there is no room for it.
func (m *Metric) column(t *table, key Key, src Source, ts *Trials) (c *column) {
	step := func() (more bool) {
		defer src.Budget().Trim()
		m.mu.Lock()
		defer m.unlock()
		c, more = m.growColumn(t, key, src, ts)
		return more
	}
	for step() {
	}
	return c
}

// Matches reports whether every matcher accepts lset.
func Matches(lset labels.Labels, ms []*labels.Matcher) bool {
	for _, m := range ms {
		if !m.Matches(lset.Get(m.Name)) {
			return false
		}
	}
	return true
}

// MatchesRef is Matches for labels in a Source.
func MatchesRef(src Source, r labelpool.Ref, ms []*labels.Matcher) bool {
	for _, m := range ms {
		if !m.Matches(src.Get(r, m.Name)) {
			return false
		}
	}
	return true
}
