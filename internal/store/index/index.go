// Package index finds the live series of one metric that match a selector.
//
// A metric with few series has no index and is scanned. A larger one gets a column for a label when a query first
// names it: the label's interned values, with postings. So writes never touch an index, and a label that nobody
// filters on costs nothing.
package index

import (
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// scanLimit is the most series for which testing each one's labels beats looking values up.
	scanLimit = 16
	// maxColumns stops queries for made-up label names from using memory without bound.
	maxColumns = 24
)

// Metric is a set of series, named by their slots, in the order that they were added. The zero value is empty. Select
// may run in parallel with itself, but not with Add or Remove.
type Metric struct {
	Slots []uint32

	mu      sync.Mutex
	columns []*labelIndex
	order   []int32 // the first so many rows, as Arranged gives them
}

// Add adds a series.
func (m *Metric) Add(slot uint32) { m.Slots = append(m.Slots, slot) }

// Remove drops the series for which gone is true.
func (m *Metric) Remove(gone func(slot uint32) bool) {
	if !slices.ContainsFunc(m.Slots, gone) {
		return
	}
	moved, kept := make([]int32, len(m.Slots)), m.Slots[:0] // the new row of each, or -1
	for row, slot := range m.Slots {
		moved[row] = -1
		if !gone(slot) {
			moved[row], kept = int32(len(kept)), append(kept, slot)
		}
	}
	m.Slots = slices.Clone(kept)
	m.columns = slices.DeleteFunc(m.columns, func(c *labelIndex) bool { return !c.thin(moved) })
	for i, row := range m.order {
		m.order[i] = moved[row]
	}
	m.order = slices.Clone(slices.DeleteFunc(m.order, func(row int32) bool { return row < 0 }))
}

// unlock is deferred. After a panic it drops what may be half built, which the next read builds again.
func (m *Metric) unlock() {
	defer m.mu.Unlock()
	if r := recover(); r != nil {
		m.columns = nil
		m.order = nil
		panic(r)
	}
}

// column returns the up-to-date column of a label.
func (m *Metric) column(key Key, src Source) *labelIndex {
	m.mu.Lock()
	defer m.unlock()
	i := slices.IndexFunc(m.columns, func(c *labelIndex) bool { return c.key == key })
	if i < 0 {
		if len(m.columns) == maxColumns {
			m.columns = nil
		}
		i, m.columns = len(m.columns), append(m.columns, newColumn(key))
	}
	c := m.columns[i]
	c.extend(m.Slots, src)
	c.idle = 0
	return c
}

// Source has the labels of series. What it gives need last only for the call that asked.
type Source interface {
	Value(slot uint32, name string) string
	// AppendNames appends the name of each label and a byte 0xff, which no name has.
	AppendNames(dst []byte, slot uint32) []byte
}

// MatchesAt reports whether every matcher accepts a series.
func MatchesAt(src Source, slot uint32, ms []*labels.Matcher) bool {
	for _, m := range ms {
		if !m.Matches(src.Value(slot, m.Name)) {
			return false
		}
	}
	return true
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

// term is one matcher on its column.
type term struct {
	*labelIndex
	matcher  *labels.Matcher
	resolved bool
	accepted []int32 // codes, if resolved
	count    int     // rows with those codes
}

func (t *term) accept(code int32) {
	t.accepted = append(t.accepted, code)
	t.count = t.count + int(t.values[code].count)
}

// lookUp resolves a matcher that lists its values.
func (t *term) lookUp() {
	texts := []string{t.matcher.Value}
	switch t.matcher.Type {
	case labels.MatchEqual:
	case labels.MatchRegexp:
		texts = slices.Compact(slices.Sorted(slices.Values(t.matcher.SetMatches())))
	default:
		return
	}
	t.resolved = len(texts) > 0
	for _, text := range texts {
		if code := *t.probe(text) - 1; code >= 0 {
			t.accept(code)
		}
	}
}

// test resolves any matcher, by trying every value.
func (t *term) test() {
	t.resolved = true
	for code := range int32(len(t.values)) {
		if t.matcher.Matches(t.text(code)) {
			t.accept(code)
		}
	}
}

// Select visits the series that match, in the order that they were added.
func (m *Metric) Select(ms []*labels.Matcher, src Source, visit func(slot uint32)) {
	if len(ms) == 0 || len(m.Slots) <= scanLimit {
		for _, slot := range m.Slots {
			if len(ms) == 0 || MatchesAt(src, slot, ms) {
				visit(slot)
			}
		}
		return
	}
	for _, i := range m.rows(ms, src) {
		visit(m.Slots[i])
	}
}

// Values returns the most values of a label that Select tries a matcher on, and their length.
func (m *Metric) Values(label string, src Source) (values, bytes int) {
	if len(m.Slots) > scanLimit {
		c := m.column(Key{Label: label}, src)
		return len(c.values), len(c.texts)
	}
	for _, slot := range m.Slots {
		bytes += len(src.Value(slot, label))
	}
	return len(m.Slots), bytes
}

// Distinct offers matching series with their values of key, which last only for the call. Once offer has returned true
// for a value, it may skip the others that have it.
func (m *Metric) Distinct(key Key, ms []*labels.Matcher, src Source, offer func(text string, slot uint32) bool) {
	var rows []int32
	if len(m.Slots) > scanLimit && len(ms) > 0 {
		rows = m.rows(ms, src)
		if len(rows) == 0 {
			return
		}
	}
	if len(m.Slots) <= scanLimit || (len(ms) > 0 && len(rows) <= scanLimit) {
		var scratch []byte
		m.Select(ms, src, func(slot uint32) { offer(key.of(src, slot, &scratch), slot) })
		return
	}
	c := m.column(key, src)
	if len(ms) == 0 {
		for code := range int32(len(c.values)) {
			for i := c.values[code].last; i >= 0 && !offer(c.text(code), m.Slots[i]); {
				i = c.rows[i].previous
			}
		}
		return
	}
	settled := make([]bool, len(c.values))
	for _, i := range slices.Backward(rows) {
		if code := c.rows[i].code; !settled[code] {
			settled[code] = offer(c.text(code), m.Slots[i])
		}
	}
}

// rows returns the places in Slots of the series that one or more matchers accept, in order.
func (m *Metric) rows(ms []*labels.Matcher, src Source) []int32 {
	terms := make([]term, len(ms))
	for i, matcher := range ms {
		terms[i] = term{labelIndex: m.column(Key{Label: matcher.Name}, src), matcher: matcher}
		terms[i].lookUp()
	}
	lead := narrowest(terms, len(m.Slots))
	rows := lead.list()
	for i := range terms {
		if &terms[i] != lead {
			rows = terms[i].filter(rows)
		}
	}
	return rows
}

// narrowest returns the resolved term with the fewest rows. It resolves a term only if that takes no more tests than
// filtering the best candidates so far would.
func narrowest(terms []term, rows int) (best *term) {
	consider := func(t *term) {
		if t.resolved && t.count <= rows {
			best, rows = t, t.count
		}
	}
	for i := range terms {
		consider(&terms[i])
	}
	for i := range terms {
		if t := &terms[i]; !t.resolved && (best == nil || len(t.values) <= rows) {
			t.test()
			consider(t)
		}
	}
	return best
}

// list returns the rows of a resolved term, in order.
func (t *term) list() []int32 {
	if t.count > len(t.rows)/8 {
		rows := make([]int32, len(t.rows))
		for i := range rows {
			rows[i] = int32(i)
		}
		return t.filter(rows)
	}
	rows := make([]int32, 0, t.count)
	for _, code := range t.accepted {
		for i := t.values[code].last; i >= 0; i = t.rows[i].previous {
			rows = append(rows, i)
		}
	}
	slices.Sort(rows)
	return rows
}

func (t *term) filter(rows []int32) []int32 {
	if !t.resolved {
		return slices.DeleteFunc(rows, func(i int32) bool { return !t.matcher.Matches(t.text(t.rows[i].code)) })
	}
	accepted := make([]uint64, len(t.values)/64+1)
	for _, code := range t.accepted {
		accepted[code>>6] |= 1 << (code & 63)
	}
	return slices.DeleteFunc(rows, func(i int32) bool {
		code := t.rows[i].code
		return accepted[code>>6]>>(code&63)&1 == 0
	})
}
