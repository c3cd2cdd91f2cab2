package labelpool

import "math/bits"

// offsets gives a number by an offset. Unlike a built-in map, it adds one with a single search.
// The zero value is empty.
type offsets struct {
	cells []offsetCell // open addressing; at most half full
	taken int
}

type offsetCell struct {
	key   int // 1 more than an offset, or 0
	value int
}

// cell returns the value of an offset, and whether it had one. The caller must set a new one before the next call.
func (m *offsets) cell(at int) (value *int, known bool) {
	if 2*m.taken >= len(m.cells) {
		m.reserve(max(m.taken, 16))
	}
	c := m.probe(at + 1)
	if c.key != 0 {
		return &c.value, true
	}
	c.key = at + 1
	m.taken++
	return &c.value, false
}

func (m *offsets) probe(key int) *offsetCell {
	const golden = 0x9e3779b97f4a7c15
	shift := bits.LeadingZeros64(uint64(len(m.cells) - 1))
	for i := uint64(key) * golden >> shift; ; i++ {
		if c := &m.cells[i&uint64(len(m.cells)-1)]; c.key == 0 || c.key == key {
			return c
		}
	}
}

// reserve makes room for so many offsets in all, which must be more than it has.
func (m *offsets) reserve(n int) {
	old := m.cells
	m.cells = touched[offsetCell](2 << bits.Len(uint(n)))
	for _, c := range old {
		if c.key != 0 {
			*m.probe(c.key) = c
		}
	}
}

// touched is make for a table that is read before it is written. Each page of new memory would otherwise fault twice.
func touched[T any](n int) []T {
	list := make([]T, n)
	clear(list)
	return list
}
