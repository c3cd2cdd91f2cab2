package head

import (
	"sync/atomic"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/kept"
)

// Tails is a copy of the last rows that some strips had before the last checkpoint. A window that begins in those and ends in
// the current generation then needs no file. It never changes.
//
// For each lane that it keeps, its rows and then the current generation's are all the lane's samples from its first row on.
// The arena drops it at the next Freeze, and its owner must do so if samples are removed. The budget may drop it at any time,
// even between two calls of one read.
type Tails struct {
	set  atomic.Pointer[tailSet] // nil once dropped
	item atomic.Pointer[kept.Item]
}

func (ts *Tails) drop() {
	item := ts.item.Load() // It is set after the tables, so none stay uncounted.
	ts.set.Store(nil)
	item.Close()
}

type tailSet struct {
	places []uint32 // by strip: 1 more than an index in tables, or 0
	tables []Table
	kept   []lane.Mask // parallel to tables
}

// Tails copies so many milliseconds of the strips' first tables. lanes has those to keep, by strip. It returns nil if there
// are none, or if they have no room.
func (f *Frozen) Tails(lanes []lane.Mask, span int64, budget *kept.Budget) *Tails {
	firstRow := func(t *Table) int { return max(t.After(t.newest-span)-1, 0) }
	ts := &tailSet{places: make([]uint32, min(len(lanes), int(f.tables.Len())))}
	total := 0
	for strip := range ts.places {
		if t := f.tables.At(uint32(strip)); lanes[strip]&t.lanes != 0 && t.rows > 0 {
			ts.kept = append(ts.kept, lanes[strip]&t.lanes)
			ts.places[strip] = uint32(len(ts.kept))
			total += t.sizeFrom(firstRow(t))
		}
	}
	if total == 0 {
		return nil
	}
	tails := new(Tails)
	bytes := total + 4*len(ts.places) + len(ts.kept)*int(unsafe.Sizeof(Table{})+unsafe.Sizeof(lane.Mask(0)))
	item, hasRoom := budget.AddIfFree(int64(bytes), tails.drop)
	if !hasRoom {
		return nil
	}
	memory := make([]byte, total)
	ts.tables = make([]Table, len(ts.kept))
	for strip, place := range ts.places {
		if place == 0 {
			continue
		}
		t, tail := f.tables.At(uint32(strip)), &ts.tables[place-1]
		from := firstRow(t)
		size := t.sizeFrom(from)
		tail.data = memory[:0:size]
		memory = memory[size:]
		t.Copy(tail, from, t.Len())
	}
	tails.set.Store(ts)
	tails.item.Store(item)
	return tails
}

// sizeFrom returns the bytes that a Copy of the last rows takes, rounded so that tracks can follow.
func (t *Table) sizeFrom(row int) int { return (t.rowAt(t.Len()-row) + padding + 7) &^ 7 }

// Span returns the time from the first row of a strip's first table to its last.
func (f *Frozen) Span(strip uint32) int64 {
	if strip >= f.tables.Len() {
		return 0
	}
	return f.tables.At(strip).newest - f.tables.At(strip).origin
}

// SetTails follows Thaw, with the tails of that generation. nil drops them.
func (a *Arena) SetTails(ts *Tails) {
	if a.tails != nil {
		a.tails.drop()
	}
	a.tails = ts
}

// tailSet returns nil if there are no tails.
func (a *Arena) tailSet() *tailSet {
	if a.tails == nil {
		return nil
	}
	return a.tails.set.Load()
}

// Tail returns a strip's tail and the lanes that it keeps, which may be none.
func (a *Arena) Tail(strip uint32) (*Table, lane.Mask) {
	ts := a.tailSet()
	if ts == nil || int(strip) >= len(ts.places) || ts.places[strip] == 0 {
		return &noSamples, 0
	}
	i := ts.places[strip] - 1
	return &ts.tables[i], ts.kept[i]
}

// Ends is Table.Ends for a strip's current table, together with its tail if the window begins before the table.
// older is scratch.
func (a *Arena) Ends(e, older *Ends, w *Window, strip uint32, lanes lane.Mask) (tried lane.Mask) {
	t, lanes := a.Current(strip, lanes)
	if a.tailSet() == nil || w.Tail > 0 || t.beginsBy(w.After) {
		return t.Ends(e, w, lanes)
	}
	tail, kept := a.Tail(strip)
	tried = tail.Ends(older, w, lanes)
	older.Lanes &= kept
	if !t.beginsBy(w.Until) {
		*e = *older
		return tried
	}
	tried = t.ends(e, w, tried, 0)
	e.Lanes &= older.Lanes
	e.prepend(older, w.Rises)
	return tried
}

// beginsBy reports whether t has a row at a time or before it.
func (t *Table) beginsBy(time int64) bool { return t.rows > 0 && t.Time(0) <= time }

// ReachesBackTo reports whether the lowest of some lanes is in a table or a tail that begins by a time.
func (a *Arena) ReachesBackTo(strip uint32, lanes lane.Mask, time int64) bool {
	t, _ := a.Current(strip, lanes)
	tail, _ := a.Tail(strip)
	return t.beginsBy(time) || tail.beginsBy(time)
}

// prepend adds the samples that come just before those of e. If rises is set, it leaves out the lanes that fall in between.
func (e *Ends) prepend(older *Ends, rises bool) {
	if e.Lanes == 0 || older.Count == 0 {
		return
	}
	if e.Count == 0 {
		e.LastT = older.LastT
		e.Last = older.Last
	} else if rises {
		e.Lanes &^= lane.NotAtLeast(e.firstRow(), &older.Last)
	}
	e.FirstT = older.FirstT
	e.First = *older.firstRow()
	e.Count += older.Count
}

func (e *Ends) firstRow() *lane.Row {
	if e.Count == 1 {
		return &e.Last
	}
	return &e.First
}

// AppendTailLines appends the address of what AppendTailRowLines reads of a strip's tail.
func (a *Arena) AppendTailLines(lines []uintptr, strip uint32) []uintptr {
	if tail, kept := a.Tail(strip); kept != 0 {
		return append(lines, uintptr(unsafe.Pointer(tail)))
	}
	return lines
}

// AppendTailRowLines is AppendRowLines for a strip's tail, if Ends will need that.
func (a *Arena) AppendTailRowLines(lines []uintptr, strip uint32, from, until int64) []uintptr {
	if t := a.firstTable(strip); t.rows == 0 || from < t.origin {
		tail, _ := a.Tail(strip)
		lines = tail.appendRowLines(lines, from, until)
	}
	return lines
}
