package index

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Arranged returns the places in Slots of the series that match, in the order of compare, which must be the same at
// every call. The caller must not change the list, which lasts until the next Add or Remove.
func (m *Metric) Arranged(ms []*labels.Matcher, src Source, compare func(a, b uint32) int) []int32 {
	byRow := func(a, b int32) int { return compare(m.Slots[a], m.Slots[b]) }
	if len(ms) == 0 {
		return m.arranged(byRow)
	}
	var rows []int32
	if len(m.Slots) > scanLimit {
		rows = m.rows(ms, src)
	} else {
		for row, slot := range m.Slots {
			if MatchesAt(src, slot, ms) {
				rows = append(rows, int32(row))
			}
		}
	}
	if len(rows) < max(len(m.Slots)/64, scanLimit) {
		slices.SortFunc(rows, byRow)
		return rows
	}
	wanted := make([]uint64, len(m.Slots)/64+1)
	for _, row := range rows {
		wanted[row>>6] |= 1 << (row & 63)
	}
	rows = rows[:0]
	for _, row := range m.arranged(byRow) {
		if wanted[row>>6]>>(row&63)&1 != 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// arranged returns all rows in order. It merges in those that are new, from the back.
func (m *Metric) arranged(compare func(a, b int32) int) []int32 {
	m.mu.Lock()
	defer m.unlock()
	old := len(m.order)
	if old == len(m.Slots) {
		return m.order
	}
	fresh := make([]int32, len(m.Slots)-old)
	for i := range fresh {
		fresh[i] = int32(old + i)
	}
	slices.SortFunc(fresh, compare)
	if old == 0 {
		m.order = fresh
		return fresh
	}
	m.order = append(m.order, fresh...)
	for i, row := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(m.order[:old], row, compare)
		copy(m.order[at+i+1:], m.order[at:old])
		m.order[at+i], old = row, at
	}
	return m.order
}

// Classes numbers the series of a metric by their values of some labels.
type Classes struct {
	columns []*labelIndex
	// Len is above every number, or 0 if the series are not numbered.
	Len uint32
}

// Classes numbers the series unless they are few, or the numbers would reach limit. It lasts until the next Add or Remove.
func (m *Metric) Classes(names []string, src Source, limit uint32) (c Classes) {
	if len(m.Slots) <= scanLimit || len(names) > maxColumns/3 {
		return c
	}
	n := uint64(1)
	for _, name := range names {
		col := m.column(Key{Label: name}, src)
		n *= uint64(len(col.values))
		if n >= uint64(limit) {
			return Classes{}
		}
		c.columns = append(c.columns, col)
	}
	c.Len = uint32(n)
	return c
}

// Of returns the number of the series at a place in Slots.
func (c *Classes) Of(row int32) (class uint32) {
	for _, col := range c.columns {
		class = class*uint32(len(col.values)) + uint32(col.rows[row].code)
	}
	return class
}
