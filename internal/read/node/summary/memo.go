package summary

import (
	"sync"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// maxMemoBytes holds 16 steps of 30,000 strips.
const maxMemoBytes = 64 << 20

// memo has the final values that upkeep has found for one expression, during one visit to a feed. A series is a member of
// many summaries that differ only in filters, grouping, aggregation, step and span. The first evaluates it, and the others
// only add it to their groups.
//
// Final values change only with news. The feed raises its revision before it tells such news, and that empties the memo. So a
// part that takes an outdated value has yet to absorb the news that makes it dirty.
type memo struct {
	revision uint64
	places   []int32 // by strip number: an index in entries, plus one
	entries  []memoEntry
	rows     []lane.Row
	steps    map[store.Lane]*partial.Steps
	bytes    int // of steps

	gathered []lane.Row
	view     partial.Rows
}

// memoEntry has some lanes of a strip on a grid. Those that are neither in rows nor in steps have no value there.
type memoEntry struct {
	strip           store.StripID
	grid            leaf.Grid
	lanes           lane.Mask
	inRows, inSteps lane.Mask
	rowGrid         leaf.Grid // a part of grid
	at              int       // in memo.rows
	note            string
}

var memos = sync.Pool{New: func() any { return new(memo) }}

func (m *memo) reset(revision uint64) {
	for i := range m.entries {
		m.places[m.entries[i].strip.Number] = 0
	}
	m.revision = revision
	m.entries = m.entries[:0]
	m.rows = m.rows[:0]
	m.steps = nil
	m.bytes = 0
}

func (m *memo) entryOf(strip store.StripID) *memoEntry {
	if int(strip.Number) >= len(m.places) || m.places[strip.Number] == 0 {
		return nil
	}
	return &m.entries[m.places[strip.Number]-1]
}

// has reports whether the memo knows some lanes of a strip on g.
func (m *memo) has(strip store.Strip, g leaf.Grid) bool {
	e := m.entryOf(strip.ID)
	if e == nil || e.strip != strip.ID || strip.Mask&^e.lanes != 0 {
		return false
	}
	if e.grid == g {
		return true
	}
	within := e.grid.Start <= g.Start && g.End() <= e.grid.End()
	aligned := (g.Start-e.grid.Start)%e.grid.Step == 0 && (g.N == 1 || g.Step%e.grid.Step == 0)
	return within && aligned && strip.Mask&e.inSteps == 0
}

// visit gives what the memo has of a strip, as strip i.
func (m *memo) visit(i int, strip store.Strip, g leaf.Grid, v stripVisitor) {
	e := m.entryOf(strip.ID)
	for l := range (strip.Mask & e.inSteps).All() {
		v.steps(i, l, m.steps[store.Lane{Strip: strip.ID, Lane: uint8(l)}])
	}
	if strip.Mask&e.inRows == 0 {
		return
	}
	rows := m.rows[e.at:][:e.rowGrid.N]
	if g != e.rowGrid {
		g = g.Within(e.rowGrid.Start, e.rowGrid.End())
		m.gathered = m.gathered[:0]
		for j := range g.N {
			m.gathered = append(m.gathered, rows[e.rowGrid.Search(g.At(j))])
		}
		rows = m.gathered
	}
	if g.N > 0 {
		m.view.Reset(g, strip.Mask&e.inRows, rows, e.note)
		v.rows(i, &m.view)
	}
}

// recorder returns a visitor that passes the values of some strips on to v, and keeps them if they are worth more than what the
// memo has.
func (m *memo) recorder(strips []store.Strip, g leaf.Grid, v stripVisitor) stripVisitor {
	if len(m.rows)*int(unsafe.Sizeof(lane.Row{}))+m.bytes > maxMemoBytes {
		return v
	}
	first := len(m.entries)
	for _, strip := range strips {
		old := m.entryOf(strip.ID)
		better := old == nil || old.lanes.Len() <= strip.Mask.Len()
		m.entries = append(m.entries, memoEntry{strip: strip.ID, grid: g, lanes: strip.Mask})
		if more := int(strip.ID.Number) + 1 - len(m.places); more > 0 {
			m.places = append(m.places, make([]int32, more)...)
		}
		if better {
			m.places[strip.ID.Number] = int32(len(m.entries))
		}
	}
	recording := v
	recording.rows = func(i int, rows *partial.Rows) {
		e := &m.entries[first+i]
		e.inRows = rows.Mask
		e.rowGrid = rows.Grid
		e.note = rows.Note
		e.at = len(m.rows)
		m.rows = append(m.rows, rows.V...)
		v.rows(i, rows)
	}
	recording.steps = func(i, l int, steps *partial.Steps) {
		if m.entryOf(strips[i].ID) == &m.entries[first+i] {
			m.keepSteps(&m.entries[first+i], l, steps)
		}
		v.steps(i, l, steps)
	}
	return recording
}

func (m *memo) keepSteps(e *memoEntry, l int, steps *partial.Steps) {
	if m.steps == nil {
		m.steps = map[store.Lane]*partial.Steps{}
	}
	kept := new(partial.Steps)
	kept.CopyUntil(steps, forever)
	m.steps[store.Lane{Strip: e.strip, Lane: uint8(l)}] = kept
	e.inSteps |= lane.Only(l)
	m.bytes += kept.Bytes()
}
