package head

import "harborline.example/tidemark/internal/lane"

// Window is the samples in (After, Until]. If Tail is not 0, it is only so many of their newest.
type Window struct {
	After, Until int64
	Tail         int
	// Rises says that a lane's ends are of no use if it falls between them.
	Rises bool
	// KeepsStale says that a stale marker is a sample like any other.
	KeepsStale bool
}

// Ends is the first and the last sample that some lanes have in a window. Unless Count is 0, the rest is set.
type Ends struct {
	Lanes         lane.Mask
	Count         int
	FirstT, LastT int64
	First, Last   lane.Row // First is set only if Count is 2 or more
}

// Ends finds the ends of a window for the lowest of some lanes, and for the others that have the same rows in it. It returns all
// those lanes. e.Lanes is the ones that it has settled: the others may have an older sample, a hole, a stale marker or a fall.
func (t *Table) Ends(e *Ends, w *Window, lanes lane.Mask) (tried lane.Mask) {
	return t.ends(e, w, lanes, 1)
}

// ends is Ends for lanes that must have so many rows before the window: 0 if the caller knows their older samples.
func (t *Table) ends(e *Ends, w *Window, lanes lane.Mask, rowsBefore int) (tried lane.Mask) {
	e.Lanes = 0
	until := t.After(w.Until)
	_, end := t.Span(lanes.First())
	to := min(until, end)

	// A lane that has the row before the window has no older sample in it. Neither does one that has a whole tail.
	from := max(to-w.Tail, 0)
	reaches := from
	if w.Tail == 0 || to < w.Tail || t.Time(from) <= w.After {
		from = min(t.After(w.After), to)
		reaches = from - rowsBefore
	}
	fellBy := t.Len() // the last row at which a lane may have fallen
	if w.Rises && from < to {
		fellBy = from
	}

	rest := t.lanes
	for _, tr := range t.tracks() {
		bit := rest & -rest
		rest &^= bit
		if min(int(tr.to), until) != to {
			continue
		}
		tried |= bit
		if int(tr.from) <= reaches && tr.lastFall() <= fellBy {
			e.Lanes |= bit
		}
	}
	e.Lanes &= lanes &^ t.Holes(from, to)
	if !w.KeepsStale {
		e.Lanes &^= t.Stale(from, to)
	}
	e.Count = to - from
	if e.Lanes != 0 && from < to {
		t.readEnds(e, from, to-1)
	}
	return tried&lanes | lanes&-lanes
}

func (t *Table) readEnds(e *Ends, first, last int) {
	e.FirstT = t.Time(first)
	e.LastT = t.Time(last)
	firstAt, lastAt := t.rowAt(first), t.rowAt(last)
	rest := t.lanes
	tracks := t.tracks()
	for k := range tracks {
		i := rest.First()
		rest &= rest - 1
		if !e.Lanes.Has(i) {
			continue
		}
		tr := &tracks[k]
		e.Last[i] = tr.kind().toFloat(tr.base + t.cellAt(lastAt+int(tr.offset), tr.width()))
		if first < last {
			e.First[i] = tr.kind().toFloat(tr.base + t.cellAt(firstAt+int(tr.offset), tr.width()))
		}
	}
	for i := range (t.Stale(last, last+1) & e.Lanes).All() {
		e.Last[i] = staleMarker()
	}
	for i := range (t.Stale(first, first+1) & e.Lanes).All() {
		e.First[i] = staleMarker()
	}
}
