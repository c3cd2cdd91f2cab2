package head

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
)

const (
	// A lane leaps when it adds a row and lacks the table's last. That is rare among the series of one scrape, and the rule
	// among series with times of their own, whose rows would be mostly holes. So each leap adds leapCost to the table's
	// strain, every other new row takes 1 off, and a table with more than maxStrain allows no leap.
	leapCost, maxStrain = 4, 20
	// maxRowShift bounds the rows that a new one may be put before.
	maxRowShift = 64
)

// rowFor returns the row for the next sample of a lane, which it adds if there is none. It returns false if the lane's times
// are too unlike the others'.
func (t *Table) rowFor(i int, time int64) (row int, ok bool) {
	next := int(t.track(i).to)
	if next == t.Len() {
		t.addRow(time)
		return next, true
	}
	if t.Time(next) == time {
		return next, true
	}
	row = t.After(time - 1)
	if next == 0 && row > maxNoted {
		return 0, false
	}
	if row < t.Len() && t.Time(row) == time {
		return row, true
	}
	if t.strain > maxStrain || t.Len()-row > maxRowShift || !t.mayShift(row) {
		return 0, false
	}
	t.strain += leapCost
	t.insertRow(row, time)
	return row, true
}

// mayShift reports whether every track could still name its first row, if a new one were put before some row.
func (t *Table) mayShift(row int) bool {
	return row > maxNoted || !slices.ContainsFunc(t.tracks(), func(tr track) bool { return tr.from == maxNoted })
}

// addRow is appendRow for a lane that has the last row.
func (t *Table) addRow(time int64) {
	if !t.extend(time) {
		t.strain -= min(t.strain, 1)
		t.appendRow(time)
	}
}

// extend is addRow if the table has the room and the width for it.
func (t *Table) extend(time int64) bool {
	at := t.rowAt(t.Len())
	x := time - t.origin - int64(t.step)*int64(t.rows)
	if t.rows < 2 || at+int(t.stride)+padding > len(t.data) || cut(x, t.time.width()) != x {
		return false
	}
	binary.LittleEndian.PutUint64(t.data[at:], uint64(x)&t.time.bits())
	t.strain -= min(t.strain, 1)
	t.rows++
	t.newest = time
	return true
}

// appendRow adds an empty row after the last.
func (t *Table) appendRow(time int64) {
	row := t.Len()
	switch row {
	case 0:
		t.origin = time
	case 1:
		t.step = intervalOf(uint64(time - t.origin))
	}
	t.reserve(int(t.start), row+1, int(t.stride))
	t.rows++
	t.newest = time
	t.setTime(row, time)
}

// intervalOf guesses a scrape interval from one gap. A gap as it is would make its own jitter add up over the rows.
func intervalOf(gap uint64) uint32 {
	const round = 500
	switch {
	case gap > math.MaxInt32:
		return 0
	case gap < round:
		return uint32(gap)
	}
	return uint32((gap + round/2) / round * round)
}

func (t *Table) setTime(row int, time int64) {
	x := time - t.origin - int64(t.step)*int64(row)
	if cut(x, t.time.width()) != x {
		narrow := t.time.width()
		t.widen(&t.time, widthOf(x))
		for r := range t.Len() {
			t.setCell(r, t.time, cut(t.cell(r, t.time), narrow))
		}
	}
	t.setCell(row, t.time, x)
}

// insertRow adds an empty row at any place.
func (t *Table) insertRow(row int, time int64) {
	last := t.Len()
	if row == last {
		t.appendRow(time)
		return
	}
	var capacity [maxRowShift + 1]int64
	times := t.AppendTimes(append(capacity[:0], time), row, last)
	t.reserve(int(t.start), last+1, int(t.stride))
	copy(t.data[t.rowAt(row+1):], t.data[t.rowAt(row):t.rowAt(last)])
	clear(t.data[t.rowAt(row):t.rowAt(row+1)])
	t.rows++
	if last == 1 {
		t.step = intervalOf(uint64(t.origin - time))
		t.origin = time
	}
	for k, time := range times {
		t.setTime(row+k, time)
	}
	for i := range t.lanes.All() {
		tr := t.track(i)
		if int(tr.to) <= row {
			continue
		}
		tr.to++
		if tr.fell > 0 && tr.fell < maxNoted && int(tr.fell) >= row {
			tr.fell++
		}
		if int(tr.from) >= row {
			tr.from++
		} else {
			t.mark(row, &t.holes, i)
		}
	}
}

// put makes v a lane's newest sample, in a row that is later than its others. previous is the value of the one before, if any.
func (t *Table) put(i, row int, v, previous float64) {
	tr := t.track(i)
	if tr.to == 0 {
		tr.begin(row, v)
		previous = v
	}
	for skipped := int(tr.to); skipped < row; skipped++ {
		t.mark(skipped, &t.holes, i)
		tr = t.track(i)
	}
	if value.IsStaleNaN(v) {
		tr.to = uint32(row + 1)
		t.mark(row, &t.stales, i)
		return
	}
	x, exact := tr.kind().toNumber(v)
	switch rises := tr.fell == 0 && v >= previous; {
	case exact && uint64(x-tr.base) <= tr.bits():
	case exact && rises && x > tr.base: // Its other cells stay as they are.
		t.widen(&tr.column, widthForRise(uint64(x-tr.base), row-int(tr.from)))
		tr = t.track(i)
	default:
		t.refit(i, row, v)
		tr = t.track(i)
		x, _ = tr.kind().toNumber(v)
	}
	t.setCell(row, tr.column, x-tr.base)
	tr.advance(uint32(row), v, previous)
}

// widthForRise returns the bytes for a lane that has risen so far in some rows. Widening moves every row, so a lane that is
// sure to need that does it while they are few.
func widthForRise(rise uint64, rows int) uint8 {
	const fewRows, earlyBits = 8, 3
	needed := bits.Len64(rise)
	if rows <= fewRows {
		needed += earlyBits
	}
	return uint8(min(needed/8+1, 8))
}

// begin prepares a track for its first sample.
func (tr *track) begin(row int, v float64) {
	tr.from = uint8(row)
	tr.to = uint32(row)
	for exact := value.IsStaleNaN(v); !exact; {
		if tr.base, exact = tr.kind().toNumber(v); !exact {
			tr.setKind(tr.kind() + 1)
		}
	}
}

// holds reports whether a number fits the track's column, and is not the bits of a stale marker.
func (tr *track) holds(x int64) bool {
	return uint64(x-tr.base) <= tr.bits() && x != int64(value.StaleNaN)
}

// advance notes a value that has been stored.
func (tr *track) advance(row uint32, v, previous float64) {
	fell := uint8(min(row, maxNoted))
	if v >= previous {
		fell = tr.fell
	}
	tr.fell = fell
	tr.to = row + 1
}

// refit gives a lane a kind, a base and a width that hold its values before a row, and v. It leaves room for them to spread
// twice as far, so that a lane is seldom refitted.
func (t *Table) refit(i, row int, v float64) {
	tr := t.track(i)
	from := int(tr.from)
	var capacity [64]float64
	values := slices.Grow(capacity[:0], row-from+1)[:row-from+1]
	t.Column(values, i, from, row)
	values[row-from] = v

	k := tr.kind()
	least, most, ok := k.bounds(values)
	for !ok {
		k++
		least, most, ok = k.bounds(values)
	}
	spread := uint64(most - least)
	width := max(tr.width(), uint8(min(bits.Len64(spread)/8+1, 8)))
	newest, _ := k.toNumber(v)
	base := least
	if tr.fell > 0 || newest < most { // It may fall further.
		base -= int64((lowBytes[width] - spread) / 2)
	}
	tr.setKind(k)
	tr.base = base
	t.widen(&tr.column, width)
	c := t.track(i).column
	for r, v := range values[:row-from] {
		x, _ := k.toNumber(v)
		if value.IsStaleNaN(v) {
			x = base
		}
		t.setCell(from+r, c, x-base)
	}
}

// inStepWith returns the lanes whose newest sample is in the same row as that of lane i, or that have none, like lane i.
func (t *Table) inStepWith(i int) (lanes lane.Mask) {
	for other := range t.lanes.All() {
		if t.track(other).to == t.track(i).to {
			lanes |= lane.Only(other)
		}
	}
	return lanes
}

// only returns a new table with some of t's lanes, and the rows that they have.
func (t *Table) only(lanes lane.Mask) (part Table) {
	part.addTracks(lanes)
	var values, previous lane.Row
	for row := range t.Len() {
		present := t.Present(row) & lanes
		if present == 0 {
			continue
		}
		part.appendRow(t.Time(row))
		t.Row(&values, row, present)
		for i := range present.All() {
			part.put(i, part.Len()-1, values[i], previous[i])
			previous[i] = values[i]
		}
	}
	return part
}
