package head

import "encoding/binary"

// AppendRun does what Append does for each of some samples of one series, in less time. There must be at least one.
func (a *Arena) AppendRun(b *Buffer, times []int64, values []float64) (size int) {
	size = a.Append(b, times[0], values[0])
	p := b.Place()
	i := int(p.Lane)
	capacity := a.capacityOf(p.Strip)
	t, _ := a.Current(p.Strip, p.mask())
	for k := 1; k < len(times); k++ {
		t.reserve(int(t.start), int(t.track(i).to)+len(times)-k, int(t.stride))
		before := t.size()
		k += t.fillLane(i, times[k:], values[k:], values[k-1])
		size += t.size() - before
		if k == len(times) {
			break
		}
		var added int
		t, added = a.appendAny(t, i, times[k], values[k], values[k-1])
		size += added
	}
	b.remember(values[len(values)-1])
	a.noteChange(p.Strip, capacity, historyShare)
	return size
}

// fillLane stores in a lane that has a sample the leading ones that are of its next rows and fit its column. It returns their number.
func (t *Table) fillLane(i int, times []int64, values []float64, previous float64) (n int) {
	tr := *t.track(i)
	mask := tr.bits()
	for ; n < len(times); n++ {
		v, row := values[n], int(tr.to)
		x, exact := tr.kind().toNumber(v)
		if !exact || !tr.holds(x) {
			break
		}
		cell := uint64(x - tr.base)
		at := t.rowAt(row) + int(tr.offset)
		if row < t.Len() && t.Time(row) == times[n] {
			cell |= binary.LittleEndian.Uint64(t.data[at:]) &^ mask
		} else if row < t.Len() || !t.extend(times[n]) {
			break
		}
		binary.LittleEndian.PutUint64(t.data[at:], cell)
		tr.advance(tr.to, v, previous)
		previous = v
	}
	*t.track(i) = tr
	return n
}
