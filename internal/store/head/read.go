package head

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/lane"
)

// Len returns the number of rows.
func (t *Table) Len() int { return int(t.rows) }

// Newest returns the time of the last row, of which there must be one.
func (t *Table) Newest() int64 { return t.newest }

// Time returns the time of a row.
func (t *Table) Time(row int) int64 {
	return t.origin + int64(t.step)*int64(row) + cut(t.cell(row, t.time), t.time.width())
}

// AppendTimes appends the times of the rows [from, to).
func (t *Table) AppendTimes(dst []int64, from, to int) []int64 {
	n := len(dst)
	dst = slices.Grow(dst, to-from)[:n+to-from]
	onLine := t.origin + int64(t.step)*int64(from)
	at := t.rowAt(from) + int(t.time.offset)
	data, width, step, stride := t.data, t.time.width(), int64(t.step), int(t.stride)
	for k := n; k < len(dst); k++ {
		dst[k] = onLine + cut(int64(binary.LittleEndian.Uint64(data[at:at+8])), width)
		onLine += step
		at += stride
	}
	return dst
}

// Guess returns a row that is near a time if scrapes are regular. It reads no row. The table must have one.
func (t *Table) Guess(time int64) int {
	if time >= t.newest || t.step == 0 {
		return t.Len() - 1
	}
	back := (uint64(t.newest-time) + uint64(t.step) - 1) / uint64(t.step)
	return t.Len() - 1 - int(min(back, uint64(t.rows-1)))
}

// After returns the first row that is later than a time, or Len.
func (t *Table) After(time int64) int {
	if t.rows == 0 || time >= t.newest {
		return t.Len()
	}
	low, high := 0, t.Len()-1 // the answer is in [low, high]
	for probe, tries := t.Guess(time), 0; low < high; tries++ {
		if t.Time(probe) > time {
			high = probe
			probe--
		} else {
			low = probe + 1
			probe++
		}
		if tries >= 2 { // The guess was bad.
			probe = (low + high) / 2
		}
	}
	return low
}

// Span returns the rows from a lane's first sample to its last. Both are 0 if it has none.
func (t *Table) Span(i int) (from, to int) {
	if !t.lanes.Has(i) {
		return 0, 0
	}
	tr := t.track(i)
	return int(tr.from), int(tr.to)
}

// Covering returns the lanes whose spans include the rows [from, to), of which there is at least one.
func (t *Table) Covering(from, to int) (lanes lane.Mask) {
	rest := t.lanes
	for _, tr := range t.tracks() {
		if int(tr.from) <= from && to <= int(tr.to) {
			lanes |= rest & -rest
		}
		rest &= rest - 1
	}
	return lanes
}

// Present returns the lanes that have a sample or a stale marker in a row.
func (t *Table) Present(row int) lane.Mask { return t.Covering(row, row+1) &^ t.mask(row, t.holes) }

// Holes returns the lanes that have missed one of the rows [from, to) within their spans.
func (t *Table) Holes(from, to int) lane.Mask { return t.marked(t.holes, from, to) }

// Stale returns the lanes that have a stale marker in the rows [from, to).
func (t *Table) Stale(from, to int) lane.Mask { return t.marked(t.stales, from, to) }

func (t *Table) marked(c column, from, to int) (lanes lane.Mask) {
	if c.width() == 0 {
		return 0
	}
	for row := from; row < to; row++ {
		lanes |= t.mask(row, c)
	}
	return lanes
}

// Whole returns the lanes that have a sample, and no stale marker, in each of the rows [from, to).
func (t *Table) Whole(from, to int) lane.Mask {
	return t.Covering(from, to) &^ t.Holes(from, to) &^ t.Stale(from, to)
}

// Falls returns the lanes in which some value after a row is below the one before, is NaN, or follows a NaN or a stale marker.
func (t *Table) Falls(row int) (lanes lane.Mask) {
	rest := t.lanes
	for _, tr := range t.tracks() {
		if tr.lastFall() > row {
			lanes |= rest & -rest
		}
		rest &= rest - 1
	}
	return lanes
}

// Row sets some lanes of dst to their values in a row. A lane that has no sample there gets a stale marker, as in all reads.
func (t *Table) Row(dst *lane.Row, row int, lanes lane.Mask) {
	at := t.rowAt(row)
	blank := lanes &^ t.lanes
	if t.holes.width()|t.stales.width() != 0 {
		blank |= lanes & (t.mask(row, t.holes) | t.mask(row, t.stales))
	}
	for rest := lanes &^ blank; rest != 0; rest &= rest - 1 {
		i := rest.First()
		tr := t.track(i)
		if from := uint32(tr.from); uint32(row)-from < tr.to-from {
			dst[i] = tr.kind().toFloat(tr.base + t.cellAt(at+int(tr.offset), tr.width()))
		} else {
			blank |= rest & -rest
		}
	}
	for ; blank != 0; blank &= blank - 1 {
		dst[blank.First()] = staleMarker()
	}
}

// Column sets dst[k] to a lane's value in row from+k, for the rows [from, to).
func (t *Table) Column(dst []float64, i, from, to int) {
	dst = dst[:to-from]
	first, end := t.Span(i)
	first = min(max(first, from), to)
	end = max(min(end, to), first)
	fill(dst[:first-from], staleMarker())
	fill(dst[end-from:], staleMarker())
	if first == end {
		return
	}
	t.decodeCells(dst[first-from:end-from], *t.track(i), first)
	if t.holes.width()|t.stales.width() == 0 {
		return
	}
	for row := first; row < end; row++ {
		if (t.mask(row, t.holes) | t.mask(row, t.stales)).Has(i) {
			dst[row-from] = staleMarker()
		}
	}
}

func fill(dst []float64, v float64) {
	for k := range dst {
		dst[k] = v
	}
}

// decodeCells fills dst from a row on. It has a loop for each common case, since a series with no siblings is read here.
func (t *Table) decodeCells(dst []float64, tr track, row int) {
	at, stride := t.rowAt(row)+int(tr.offset), int(t.stride)
	switch {
	case tr.width() == 0:
		fill(dst, tr.kind().toFloat(tr.base))
	case tr.kind() == 0:
		for k := range dst {
			dst[k] = float64(tr.base + t.cellAt(at+k*stride, tr.width()))
		}
	default:
		for k := range dst {
			dst[k] = tr.kind().toFloat(tr.base + t.cellAt(at+k*stride, tr.width()))
		}
	}
}

// Rows is the samples of some lanes.
type Rows struct {
	T []int64
	V []lane.Row
	// Absent is empty if every lane has every row, and else parallel to T.
	Absent []lane.Mask
	Used   lane.Mask // the lanes that have a sample
}

// Load replaces dst with all the rows in which one of some lanes has a sample.
func (t *Table) Load(dst *Rows, lanes lane.Mask) {
	from, to := t.Len(), 0
	dst.Used = 0
	for i := range lanes.All() {
		if first, end := t.Span(i); first < end {
			dst.Used |= lane.Only(i)
			from = min(from, first)
			to = max(to, end)
		}
	}
	from = min(from, to)
	dst.T = t.AppendTimes(dst.T[:0], from, to)
	dst.V = slices.Grow(dst.V[:0], to-from)[:to-from]
	dst.Absent = dst.Absent[:0]
	t.Unpack(dst.V, from, to, dst.Used)
	if dst.Used&^t.Covering(from, to) == 0 && dst.Used&t.Holes(from, to) == 0 {
		return
	}
	for row := from; row < to; row++ {
		if absent := dst.Used &^ t.Present(row); absent != dst.Used {
			dst.T[len(dst.Absent)] = dst.T[row-from]
			dst.V[len(dst.Absent)] = dst.V[row-from]
			dst.Absent = append(dst.Absent, absent)
		}
	}
	dst.T = dst.T[:len(dst.Absent)]
	dst.V = dst.V[:len(dst.Absent)]
}

// Copy makes dst a table that can be read like t, but only in the rows [from, to), which become its rows from 0. A span
// that reaches beyond those is cut short, and may then begin or end with a hole. It reuses dst's memory.
func (t *Table) Copy(dst *Table, from, to int) {
	data := dst.data[:0]
	*dst = *t
	if t.data != nil {
		data = append(data, t.data[:t.start]...)
		data = append(data, t.data[t.rowAt(from):t.rowAt(to)+padding]...)
	}
	dst.data = data
	dst.rows = uint32(to - from)
	dst.origin += int64(t.step) * int64(from)
	if from < to {
		dst.newest = t.Time(to - 1)
	}
	clip := func(row int) int { return min(max(row, from), to) - from }
	tracks := dst.tracks()
	for k := range tracks {
		tr := &tracks[k]
		tr.fell = uint8(min(clip(tr.lastFall()), maxNoted))
		tr.from = uint8(clip(int(tr.from)))
		tr.to = uint32(clip(int(tr.to)))
	}
}
