// Package memo keeps what upkeep has found during one visit to a feed: how far the strips are final, and their final values under the
// expression at hand. A series is in many summaries that differ only in filters, grouping, aggregation, step and span. The first
// evaluates it, and the others only add it to their groups.
//
// What is final changes only with news. The feed raises its revision before it tells such news, and that empties the memo. So a
// part that takes something outdated has yet to absorb the news that makes it dirty.
package memo

import (
	"math"
	"slices"
	"sync"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// maxBytes holds 16 steps of 260,000 series.
const maxBytes = 32 << 20

// Visitor is given each lane of some strips at most once, on a part of the grid outside which it has no value.
type Visitor struct {
	Rows  func(strip int, rows *partial.Rows)
	Steps func(strip, lane int, steps *partial.Steps)
}

// Memo is for one goroutine at a time. The zero value is ready.
type Memo struct {
	revision uint64

	progress stripTable[[2]int32] // a range of told
	told     []store.Progress

	values stripTable[entry]
	chunks []*chunk
	free   []float64 // the rest of the last
	steps  map[store.Lane]*partial.Steps
	bytes  int // of steps and rows

	recording []int // for each strip that is being evaluated: its place in values, or -1
	gathered  []lane.Row
	view      partial.Rows
}

// stripTable maps strips to items. It is a list by their numbers, which a shard keeps small.
type stripTable[T any] struct {
	places []int32 // by number: an index in strips and items, plus one
	strips []store.StripID
	items  []T
}

// find returns nil if a strip has no item.
func (t *stripTable[T]) find(id store.StripID) *T {
	if int(id.Number) < len(t.places) {
		if i := t.places[id.Number] - 1; i >= 0 && t.strips[i] == id {
			return &t.items[i]
		}
	}
	return nil
}

// put gives a strip an item, in place of any that it had.
func (t *stripTable[T]) put(id store.StripID, item T) {
	if more := int(id.Number) + 1 - len(t.places); more > 0 {
		t.places = append(t.places, make([]int32, more)...)
	}
	t.strips = append(t.strips, id)
	t.items = append(t.items, item)
	t.places[id.Number] = int32(len(t.items))
}

func (t *stripTable[T]) clear() {
	for _, id := range t.strips {
		t.places[id.Number] = 0
	}
	t.strips = t.strips[:0]
	clear(t.items)
	t.items = t.items[:0]
}

// entry has some lanes of a strip on a grid. Those that are neither in rows nor in steps have no value there.
type entry struct {
	grid            leaf.Grid
	lanes           lane.Mask
	inRows, inSteps lane.Mask
	rowGrid         leaf.Grid // a part of grid
	floats          []float64 // rows, each cut after its last lane
	note            string
}

// A chunk holds rows. Memos of all sizes share their chunks, and none is copied as a memo grows.
type chunk [16 << 10]float64

var (
	memos  = sync.Pool{New: func() any { return new(Memo) }}
	chunks = sync.Pool{New: func() any { return new(chunk) }}
)

// Get returns an empty memo, which the caller should Release.
func Get() *Memo { return memos.Get().(*Memo) }

// Release gives up m.
func (m *Memo) Release() {
	m.forget()
	memos.Put(m)
}

// Revise empties the memo unless it is of the revision given.
func (m *Memo) Revise(revision uint64) {
	if revision != m.revision {
		m.revision = revision
		m.forget()
	}
}

func (m *Memo) forget() {
	m.progress.clear()
	m.told = m.told[:0]
	m.ForgetValues()
}

// ForgetValues keeps only the progress, as for another expression.
func (m *Memo) ForgetValues() {
	m.values.clear()
	for _, c := range m.chunks {
		chunks.Put(c)
	}
	m.chunks = nil
	m.free = nil
	m.steps = nil
	m.bytes = 0
}

// HasProgress reports whether AppendProgress knows of a strip.
func (m *Memo) HasProgress(id store.StripID) bool { return m.progress.find(id) != nil }

// KeepProgress takes the store's answer about some strips.
func (m *Memo) KeepProgress(strips []store.Strip, progress []store.Progress) {
	for i, strip := range strips {
		from := int32(len(m.told))
		for ; len(progress) > 0 && int(progress[0].Index) == i; progress = progress[1:] {
			m.told = append(m.told, progress[0])
		}
		if to := int32(len(m.told)); to > from { // The number of a strip with no live lane may be another's by now.
			m.progress.put(strip.ID, [2]int32{from, to})
		}
	}
}

// AppendProgress appends what the memo has of a strip, under an index.
func (m *Memo) AppendProgress(dst []store.Progress, index int32, id store.StripID) []store.Progress {
	told := m.progress.find(id)
	if told == nil {
		return dst
	}
	for _, pr := range m.told[told[0]:told[1]] {
		pr.Index = index
		dst = append(dst, pr)
	}
	return dst
}

// Strips counts those that have values.
func (m *Memo) Strips() int { return len(m.values.items) }

// Has reports whether the memo knows some lanes of a strip on g.
func (m *Memo) Has(strip store.Strip, g leaf.Grid) bool {
	e := m.values.find(strip.ID)
	if e == nil || strip.Mask&^e.lanes != 0 {
		return false
	}
	if e.grid == g {
		return true
	}
	within := e.grid.Start <= g.Start && g.End() <= e.grid.End()
	aligned := (g.Start-e.grid.Start)%e.grid.Step == 0 && (g.N == 1 || g.Step%e.grid.Step == 0)
	return within && aligned && strip.Mask&e.inSteps == 0
}

// Visit gives what the memo has of a strip, as strip i.
func (m *Memo) Visit(i int, strip store.Strip, g leaf.Grid, v Visitor) {
	e := m.values.find(strip.ID)
	for l := range (strip.Mask & e.inSteps).All {
		v.Steps(i, l, m.steps[store.Lane{Strip: strip.ID, Lane: uint8(l)}])
	}
	if strip.Mask&e.inRows == 0 {
		return
	}
	first, stride := 0, 1
	if g != e.rowGrid {
		g = g.Within(e.rowGrid.Start, e.rowGrid.End())
		first = e.rowGrid.Search(g.Start)
		stride = int(g.Step / e.grid.Step)
	}
	if g.N == 0 {
		return
	}
	width := e.inRows.End()
	m.gathered = slices.Grow(m.gathered[:0], g.N)[:g.N]
	for j := range m.gathered {
		copy(m.gathered[j][:width], e.floats[(first+j*stride)*width:])
	}
	m.view.Reset(g, strip.Mask&e.inRows, m.gathered, e.note)
	v.Rows(i, &m.view)
}

// Recorder returns a visitor that passes the values of some strips on to v, and keeps them if they are worth more than what the
// memo has.
func (m *Memo) Recorder(strips []store.Strip, g leaf.Grid, v Visitor) Visitor {
	if m.bytes > maxBytes {
		return v
	}
	m.recording = m.recording[:0]
	for _, strip := range strips {
		place := -1
		if old := m.values.find(strip.ID); old == nil || old.lanes.Len() <= strip.Mask.Len() {
			place = len(m.values.items)
			m.values.put(strip.ID, entry{grid: g, lanes: strip.Mask})
		}
		m.recording = append(m.recording, place)
	}
	recorder := v
	recorder.Rows = func(i int, rows *partial.Rows) {
		if place := m.recording[i]; place >= 0 {
			m.keepRows(&m.values.items[place], rows)
		}
		v.Rows(i, rows)
	}
	recorder.Steps = func(i, l int, steps *partial.Steps) {
		if place := m.recording[i]; place >= 0 {
			m.keepSteps(&m.values.items[place], store.Lane{Strip: strips[i].ID, Lane: uint8(l)}, steps)
		}
		v.Steps(i, l, steps)
	}
	return recorder
}

func (m *Memo) keepRows(e *entry, rows *partial.Rows) {
	e.inRows = rows.Mask
	e.rowGrid = rows.Grid
	e.note = rows.Note
	width := rows.Mask.End()
	e.floats = m.take(len(rows.V) * width)
	for j := range rows.V {
		copy(e.floats[j*width:], rows.V[j][:width])
	}
}

// take returns room for n floats, until ForgetValues.
func (m *Memo) take(n int) []float64 {
	m.bytes += 8 * n
	if n > len(chunk{})/8 {
		return make([]float64, n)
	}
	if n > len(m.free) {
		c := chunks.Get().(*chunk)
		m.chunks = append(m.chunks, c)
		m.free = c[:]
	}
	floats := m.free[:n]
	m.free = m.free[n:]
	return floats
}

func (m *Memo) keepSteps(e *entry, at store.Lane, steps *partial.Steps) {
	if m.steps == nil {
		m.steps = map[store.Lane]*partial.Steps{}
	}
	kept := new(partial.Steps)
	kept.CopyUntil(steps, math.MaxInt64)
	m.steps[at] = kept
	e.inSteps |= lane.Only(int(at.Lane))
	m.bytes += kept.Bytes()
}
