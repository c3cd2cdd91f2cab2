package summary

import (
	"math"
	"slices"
	"sync"
	"unique"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// A series is a member of many summaries that differ only in filters, grouping, aggregation and span. Their upkeep
// falls on the same visits to their feed, so the first part to evaluate the series leaves the result in a memo, and
// the others only add it to their groups. A memo lasts for one visit, or while summaries wait to be started.
//
// To take a result from the memo must be as good as to compute it. A series' samples change in three ways:
//
//   - An append changes only the steps after the newest sample. An entry notes how far its maker had seen.
//   - A rewrite that a part has yet to absorb will soil what the part folds now. One that it has absorbed will not,
//     so the memo is emptied whenever the feed has told of a rewrite.
//   - The same goes for the retention floor.

// maxMemoSteps bounds an entry. Upkeep folds more only for a series that arrives with its history.
const maxMemoSteps = 64

// recipe is all that decides a series' values at the stored steps, among the summaries of one metric.
type recipe struct {
	series             string
	reach, step, phase int64
}

// memo is what one goroutine has computed during its visit to a feed.
type memo struct {
	feed     *feed
	rewrites uint64 // the feed's, from before any entry was computed
	floor    int64  // the same

	values   sheets[unique.Handle[recipe], evaluated]
	numbers  []float64
	outlooks sheets[int64, *outlook] // by reach

	endings map[store.ID]ending
	told    uint64 // the feed's, from before any of those was found
}

// evaluated is a series' values at consecutive steps, in memo.numbers.
type evaluated struct {
	first, last int64
	seen        int64 // the series had a sample at this time by then
	at          int32
}

var memos = sync.Pool{New: func() any { return new(memo) }}

func newMemo(f *feed) *memo {
	m := memos.Get().(*memo)
	m.feed = f
	m.reset()
	return m
}

func (m *memo) release() {
	m.feed, m.endings = nil, nil
	m.outlooks.reset()
	memos.Put(m)
}

func (m *memo) reset() {
	m.rewrites, m.floor, m.numbers = m.feed.rewrites.Load(), m.feed.shard.store.Floor(), m.numbers[:0]
	m.values.reset()
	m.outlooks.reset()
}

// suitLocked forgets what may be older than the news that p has absorbed. It is due each time that p's lock is taken.
func (m *memo) suitLocked(p *part) {
	if m.rewrites != m.feed.rewrites.Load() || m.floor < p.floor {
		m.reset()
	}
}

// shareLocked makes sc use a memo, which may be nil, until the part's lock is let go.
func (sc *scratch) shareLocked(m *memo) {
	p := sc.part
	if sc.shared, sc.sheet = m, nil; m == nil {
		return
	}
	if m.suitLocked(p); p.sketches == nil && p.summary.window.Step > 0 {
		sc.sheet = m.values.of(p.summary.recipe)
	}
}

// evalShared is eval for some stored steps of member i, from the memo if that has them.
func (sc *scratch) evalShared(i int, g leaf.Grid) (*partial.Steps, error) {
	m := &sc.part.members[i]
	id := sc.part.idLocked(m)
	if sc.sheet == nil || g.N > maxMemoSteps || id.Ref() == 0 {
		return sc.eval(sc.part.seriesLocked(i), g)
	}
	memo, last := sc.shared, g.End()
	if e := sc.sheet.find(id); e != nil && e.first <= g.Start && last <= e.last && e.seen >= min(m.seen, last) {
		at := int(e.at)
		if e.first != g.Start {
			at += int((g.Start - e.first) / g.Step)
		}
		return sc.plain(g, memo.numbers[at:at+g.N]), nil
	}
	steps, err := sc.eval(sc.part.seriesLocked(i), g)
	// Histograms are on loan from the runner, and a note may quote labels that only some summaries keep.
	if err == nil && steps.Plain() && len(memo.numbers) < math.MaxInt32-maxMemoSteps {
		sc.sheet.put(id, evaluated{first: g.Start, last: last, seen: m.seen, at: int32(len(memo.numbers))})
		memo.numbers = append(memo.numbers, steps.V...)
	}
	return steps, err
}

// plain returns floats as steps, until the next call.
func (sc *scratch) plain(g leaf.Grid, v []float64) *partial.Steps {
	sc.view.Grid, sc.view.V = g, v
	return &sc.view
}

// sheet maps live series to values. Emptying it does not touch its index, since an entry is checked when it is found.
type sheet[V any] struct {
	bySlot  []int32
	entries []sheetEntry[V]
}

type sheetEntry[V any] struct {
	id    store.ID
	value V
}

func (s *sheet[V]) find(id store.ID) *V {
	if slot := int(id.Ref().Slot()); slot < len(s.bySlot) {
		if i := int(s.bySlot[slot]); i < len(s.entries) && s.entries[i].id == id {
			return &s.entries[i].value
		}
	}
	return nil
}

func (s *sheet[V]) put(id store.ID, value V) {
	if old := s.find(id); old != nil {
		*old = value
		return
	}
	slot := int(id.Ref().Slot())
	if slot >= len(s.bySlot) {
		s.bySlot = slices.Grow(s.bySlot, slot+1-len(s.bySlot))
		s.bySlot = s.bySlot[:cap(s.bySlot)]
	}
	s.bySlot[slot] = int32(len(s.entries))
	s.entries = append(s.entries, sheetEntry[V]{id, value})
}

// sheets is a few sheets by key. It keeps their memory when it is reset.
type sheets[K comparable, V any] struct {
	keys []K
	all  []*sheet[V]
}

func (ss *sheets[K, V]) of(key K) *sheet[V] {
	i := slices.Index(ss.keys, key)
	if i < 0 {
		if i, ss.keys = len(ss.keys), append(ss.keys, key); i == len(ss.all) {
			ss.all = append(ss.all, new(sheet[V]))
		}
	}
	return ss.all[i]
}

func (ss *sheets[K, V]) reset() {
	for _, s := range ss.all[:len(ss.keys)] {
		clear(s.entries)
		s.entries = s.entries[:0]
	}
	ss.keys = ss.keys[:0]
}
