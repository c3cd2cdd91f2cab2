package head

import (
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

const cacheLine = 64

// StripLines is the most addresses that AppendStripLines appends.
const StripLines = 3

// AppendStripLines appends the addresses of what AppendRowLines reads, for lane.Prefetch. Asking for those of many strips, and
// then for their rows, overlaps the cache misses.
func (a *Arena) AppendStripLines(lines []uintptr, strip uint32) []uintptr {
	if strip >= min(a.all.Len(), a.current.tables.Len()) {
		return lines
	}
	s := a.all.At(strip) // which may lie in two lines
	return append(lines, uintptr(unsafe.Pointer(s)), uintptr(unsafe.Pointer(&s.odd)), uintptr(unsafe.Pointer(a.current.tables.At(strip))))
}

// AppendRowLines appends the addresses of the tracks of a strip's first table, and of its rows about two times.
func (a *Arena) AppendRowLines(lines []uintptr, strip uint32, from, until int64) []uintptr {
	return a.firstTable(strip).appendRowLines(lines, from, until)
}

func (t *Table) appendRowLines(lines []uintptr, from, until int64) []uintptr {
	if t.rows == 0 {
		return lines
	}
	lines = t.appendLines(lines, 0, int(t.start))
	first, last := t.Guess(from), t.Guess(until)
	if first < last {
		lines = t.appendLines(lines, t.rowAt(max(first-1, 0)), t.rowAt(first+2)+padding)
	}
	return t.appendLines(lines, t.rowAt(max(last-2, 0)), t.rowAt(last+2)+padding)
}

// appendLines appends the cache lines of the bytes [from, to) of t's data.
func (t *Table) appendLines(lines []uintptr, from, to int) []uintptr {
	data := uintptr(unsafe.Pointer(unsafe.SliceData(t.data)))
	for line := (data + uintptr(from)) &^ (cacheLine - 1); line < data+uintptr(to); line += cacheLine {
		lines = append(lines, line)
	}
	return lines
}

// PrefetchInserts asks for what an Insert into each of up to PrefetchLen Extras will touch to be brought into the processor's
// cache. Each loop takes one step of the way, so that its misses overlap.
func PrefetchInserts(extras []*Extra) {
	var capacity [2 * PrefetchLen]uintptr
	lines := capacity[:0]
	for _, e := range extras {
		lines = append(lines, uintptr(unsafe.Pointer(&e.times)), uintptr(unsafe.Pointer(&e.until)))
	}
	lane.Prefetch(lines)
	lines = lines[:0]
	for _, e := range extras {
		if last := len(e.times) - 1; last >= 0 {
			lines = append(lines, uintptr(unsafe.Pointer(&e.times[last])), uintptr(unsafe.Pointer(&e.values[last])))
		}
	}
	lane.Prefetch(lines)
}

// Lanes is some lanes of a strip.
type Lanes struct {
	Strip uint32
	Mask  lane.Mask
}

// AppendHeadLines appends the addresses of what AppendLaneLines reads, for lane.Prefetch.
func (a *Arena) AppendHeadLines(lines []uintptr, strips []Lanes) []uintptr {
	for _, s := range strips {
		lines = append(lines, a.current.tables.Address(s.Strip))
	}
	return lines
}

// LaneLines is the cache lines of the ends of two rows, and those of 16 tracks.
const LaneLines = 2 + lane.Count*trackSize/cacheLine + 1

// AppendLaneLines appends the addresses that appends to some lanes of strips' first tables will touch. lines must have room
// for LaneLines of each.
func (a *Arena) AppendLaneLines(lines []uintptr, strips []Lanes) []uintptr {
	n := len(lines)
	for _, s := range strips {
		n += a.firstTable(s.Strip).laneLines((*[LaneLines]uintptr)(lines[n:n+LaneLines]), s.Mask)
	}
	return lines[:n]
}

// laneLines lists the cache lines that appends to some lanes touch, and returns their number. A sender's queues deal a strip's
// lanes out among them, so that is often one track, and the row that another queue has begun. It has no loop that depends on
// the table, since mispredicting that would cost as much as the rest.
func (t *Table) laneLines(lines *[LaneLines]uintptr, lanes lane.Mask) int {
	data := uintptr(unsafe.Pointer(unsafe.SliceData(t.data)))
	row := data + uintptr(t.rowAt(t.Len()))
	from := data + uintptr((t.lanes&(lanes&-lanes-1)).Len()*trackSize)
	to := data + uintptr((t.lanes&lane.Below(lanes.End())).Len()*trackSize)
	from &^= cacheLine - 1
	*lines = [...]uintptr{
		row - uintptr(t.stride)/2, row + uintptr(t.stride) + 7,
		from, from + cacheLine, from + 2*cacheLine, from + 3*cacheLine, from + 4*cacheLine,
	}
	return 2 + int((to-from+cacheLine-1)/cacheLine)
}

// Directory returns the address of what AppendHeadLines reads.
func (a *Arena) Directory() uintptr { return a.current.tables.Directory() }
