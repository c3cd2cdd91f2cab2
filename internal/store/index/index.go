// Package index finds the live series of one metric that match a selector.
//
// It has a row for each strip, or more if the strip's series differ in their label names. A row has a base, which is a whole
// set of labels, and a pattern, which gives each lane a variant of that base (see package labelpool). Most rows of a metric
// have one of a few patterns. So a matcher on pod is tried on bases, one on le on patterns, and neither on each series.
//
// The first query makes the rows. A label gets a column when a query first names it: the label's interned values, with
// postings. So writes never touch an index, and a label that nobody filters on costs nothing.
package index

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/labelpool"
)

const (
	// scanLimit is the most series for which testing each one's labels beats looking values up.
	scanLimit = 16
	// maxColumns stops queries for made-up label names from using memory without bound.
	maxColumns = 24
)

// Source has the places and labels of series. A text that it gives need last only for the call that asked.
type Source interface {
	// Members appends the series in some slots.
	Members(dst []Member, slots []uint32) []Member
	// Live returns the lanes of a strip that have not been removed.
	Live(head.StripID) lane.Mask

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
// take a Source may run in parallel with each other, but not with Add, Remove, Age or Reset.
type Metric struct {
	Slots []uint32

	mu    sync.Mutex
	table *table // nil until a query needs it
}

// Add adds a series.
func (m *Metric) Add(slot uint32) {
	m.Slots = append(grow(m.Slots, 1), slot)
}

// Remove drops the series for which gone is true.
func (m *Metric) Remove(gone func(slot uint32) bool) {
	if !slices.ContainsFunc(m.Slots, gone) {
		return
	}
	if t := m.table; t != nil {
		for _, slot := range m.Slots[:t.indexed] {
			if gone(slot) {
				t.indexed--
			}
		}
		t.outdated = true
	}
	m.Slots = slices.Clone(slices.DeleteFunc(m.Slots, gone))
}

// Age counts a sweep, and drops what no query has used for half an hour of those.
func (m *Metric) Age() {
	if m.table != nil && !m.table.age() {
		m.table = nil
	}
}

// Reset forgets all that a Source has said.
func (m *Metric) Reset() { m.table = nil }

// unlock is deferred. After a panic it drops what may be half built, which the next read builds again.
func (m *Metric) unlock() {
	defer m.mu.Unlock()
	if r := recover(); r != nil {
		if m.table != nil {
			m.table.columns = nil // Other readers may still have the table.
		}
		m.table = nil
		panic(r)
	}
}

// rows returns the up-to-date table.
func (m *Metric) rows(src Source) *table {
	m.mu.Lock()
	defer m.unlock()
	if m.table == nil || !m.table.refresh(src) {
		m.table = newTable()
	}
	m.table.absorb(m.Slots, src)
	m.table.idle = 0
	return m.table
}

// arrange completes the order of a table that rows has returned. A narrow selection needs none.
func (m *Metric) arrange(t *table) {
	m.mu.Lock()
	defer m.unlock()
	t.arrange()
}

// column returns an up-to-date column of a table that rows has returned.
func (m *Metric) column(t *table, key Key, src Source) *column {
	m.mu.Lock()
	defer m.unlock()
	i := slices.IndexFunc(t.columns, func(c *column) bool { return c.key == key })
	if i < 0 {
		if len(t.columns) == maxColumns {
			t.columns = nil
		}
		i = len(t.columns)
		t.columns = append(t.columns, newColumn(key))
	}
	c := t.columns[i]
	c.extend(t, src)
	c.idle = 0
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

// Names returns the names of the series' labels, in no order. It may add those of series that have been removed.
func (m *Metric) Names(src Source) (names []string) {
	shapes := m.column(m.rows(src), Key{Names: true}, src)
	seen := map[string]bool{"": true}
	for name := range NamesIn(borrow(shapes.bytes)) {
		if !seen[name] {
			seen[name] = true
			names = append(names, name)
		}
	}
	return names
}
