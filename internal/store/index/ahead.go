package index

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Indexing four million series takes 200 ms, and so does each new column, while writes wait for the reader's lock. So a reader that
// finds much to index gives up its attempt, and builds that in steps with the lock released in between.

// One step takes a few milliseconds.
const (
	stepSeries = 32 << 10
	stepRows   = 4 << 10
)

// lags reports whether the rows or some columns lack more than a step, and then leaves building them to ts.
func (m *Metric) lags(src Source, ts *Trials, ms []*labels.Matcher, more ...Key) bool {
	if len(m.Slots) <= stepRows || m.Fleeting || !ts.MayPostpone() {
		return false
	}
	var capacity [maxColumns]Key
	keys := append(capacity[:0], more...)
	for _, matcher := range ms {
		keys = append(keys, Key{Label: matcher.Name})
	}
	if m.isNearlyBuilt(src, keys) {
		return false
	}
	wanted := slices.Clone(keys)
	ts.Postpone(func() { m.buildAhead(src, wanted, ts.Reading) })
	return true
}

func (m *Metric) isNearlyBuilt(src Source, keys []Key) bool {
	m.mu.Lock()
	defer m.unlock()
	t := m.refreshed(src)
	if t == nil || len(m.Slots)-t.indexed > stepSeries {
		return false
	}
	for _, key := range keys {
		rows, patterns := len(t.rows), t.count()
		if i := t.find(key); i >= 0 {
			rows -= len(t.columns[i].bases.items)
			patterns -= t.columns[i].patterns
		}
		if max(rows, patterns) > stepRows {
			return false
		}
	}
	return true
}

// buildAhead builds the rows and some columns. reading runs a step under the lock that keeps writes out.
func (m *Metric) buildAhead(src Source, keys []Key, reading func(func())) {
	m.building.Lock()
	defer m.building.Unlock()
	step := func(f func()) {
		reading(func() {
			m.mu.Lock()
			defer m.unlock()
			f()
		})
	}
	m.buildTable(src, step)
	for _, key := range keys {
		for more := true; more; {
			step(func() { more = m.extendColumn(src, key) })
		}
	}
	for more := true; more; {
		step(func() { more = m.extendRows(src) })
	}
}

// buildTable makes a table if there is none. It sorts the series and forms their rows with no lock, since nobody else has those yet.
func (m *Metric) buildTable(src Source, step func(func())) {
	var (
		members []Member
		resets  uint64
		size    int
	)
	step(func() {
		if m.refreshed(src) == nil {
			size = len(m.Slots)
		}
		resets = m.resets
		m.gathered = 0
	})
	members = make([]Member, 0, size)
	isNeeded := size > 0
	for more := isNeeded; more; {
		step(func() {
			isNeeded = m.table == nil && m.resets == resets
			if isNeeded {
				n := min(len(m.Slots)-m.gathered, size-len(members), stepSeries)
				members = src.Members(members, m.Slots[m.gathered:][:n])
				m.gathered += n
			}
			more = isNeeded && m.gathered < len(m.Slots) && len(members) < size
		})
	}
	t := newTable()
	if isNeeded && len(members) > 0 {
		t.add(members)
		t.arrange()
	}
	step(func() {
		if isNeeded && m.table == nil && m.resets == resets {
			t.indexed = m.gathered
			t.outdated = true
			m.table = t
		}
		m.gathered = 0
	})
}

// extendRows takes one step, and reports whether another is due. It needs mu.
func (m *Metric) extendRows(src Source) (more bool) {
	t := m.refreshed(src)
	if t == nil {
		return false
	}
	t.absorb(m.Slots[:min(len(m.Slots), t.indexed+stepSeries/4)], src)
	return t.indexed < len(m.Slots)
}

// extendColumn is extendRows for the rows and then for one column.
func (m *Metric) extendColumn(src Source, key Key) (more bool) {
	if m.extendRows(src) {
		return true
	}
	return m.table != nil && !m.table.columnFor(key).extend(m.table, src, stepRows)
}
