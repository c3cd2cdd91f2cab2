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
	for _, isNegated := range [...]bool{false, true} { // If not all have room, the narrowest should.
		for _, matcher := range ms {
			if isNegated == (matcher.Type == labels.MatchNotEqual || matcher.Type == labels.MatchNotRegexp) {
				keys = append(keys, Key{Label: matcher.Name})
			}
		}
	}
	if m.holdIfNearlyBuilt(src, keys, ts) {
		return false
	}
	wanted := slices.Clone(keys)
	ts.Postpone(func() { m.buildAhead(src, wanted, ts) })
	return true
}

// holdIfNearlyBuilt holds what it finds, or the attempt might have to build that again under the lock.
func (m *Metric) holdIfNearlyBuilt(src Source, keys []Key, ts *Trials) bool {
	m.mu.Lock()
	defer m.unlock()
	t := m.refreshed(src)
	if t == nil || len(m.Slots)-t.indexed > stepSeries {
		return false
	}
	ts.Hold(t.item)
	for _, key := range keys {
		rows, patterns := len(t.rows), t.count()
		c := t.find(key)
		if !ts.mayExtend(c) {
			continue
		}
		if c != nil {
			if c.refusedAt > 0 {
				continue
			}
			ts.Hold(c.item)
			rows -= len(c.bases.items)
			patterns -= c.patterns
		}
		if max(rows, patterns) > stepRows {
			return false
		}
	}
	return true
}

// buildAhead builds the rows and some columns.
func (m *Metric) buildAhead(src Source, keys []Key, ts *Trials) {
	m.building.Lock()
	defer m.building.Unlock()
	step := func(f func()) {
		ts.Reading(func() {
			defer src.Budget().Trim()
			m.mu.Lock()
			defer m.unlock()
			f()
		})
	}
	m.buildTable(src, ts, step)
	for _, key := range keys {
		for more := true; more; {
			step(func() { more = m.extendColumn(src, key, ts) })
		}
	}
	for more := true; more; {
		step(func() { more = m.extendRows(src, ts) })
	}
}

// buildTable makes a table if there is none. It sorts the series and forms their rows with no lock, since nobody else has those yet.
func (m *Metric) buildTable(src Source, ts *Trials, step func(func())) {
	var (
		members []Member
		resets  uint64
		size    int
	)
	step(func() {
		if m.refreshed(src) == nil {
			size = len(m.Slots)
		} else {
			ts.Hold(m.table.item)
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
			m.install(t, src)
			t.weigh(ts)
		}
		m.gathered = 0
	})
}

// extendRows takes one step, and reports whether another is due. It needs mu.
func (m *Metric) extendRows(src Source, ts *Trials) (more bool) {
	t := m.refreshed(src)
	if t == nil {
		return false
	}
	t.absorb(m.Slots[:min(len(m.Slots), t.indexed+stepSeries/4)], src, ts)
	return t.indexed < len(m.Slots)
}

// extendColumn is extendRows for the rows and then for one column.
func (m *Metric) extendColumn(src Source, key Key, ts *Trials) (more bool) {
	if m.extendRows(src, ts) {
		return true
	}
	if m.table != nil {
		_, more = m.growColumn(m.table, key, src, ts)
	}
	return more
}
