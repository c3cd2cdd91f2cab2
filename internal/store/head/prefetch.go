package head

import (
	"unsafe"
)

// AppendStripLines appends the addresses of what AppendRowLines reads, for lane.Prefetch. Asking for those of many strips, and
// then for their rows, overlaps the cache misses.
func (a *Arena) AppendStripLines(lines []uintptr, strip uint32) []uintptr {
	if int(strip) >= min(len(a.all), len(a.current.tables)) {
		return lines
	}
	return append(lines, uintptr(unsafe.Pointer(&a.all[strip])), uintptr(unsafe.Pointer(&a.current.tables[strip])))
}

// AppendRowLines appends the addresses of the tracks of a strip's first table, and of its rows about two times.
func (a *Arena) AppendRowLines(lines []uintptr, strip uint32, from, until int64) []uintptr {
	if int(strip) >= len(a.current.tables) || a.current.tables[strip].rows == 0 {
		return lines
	}
	t := &a.current.tables[strip]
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
