// Package head holds the samples that are not yet in a file.
//
// Up to 16 series of one metric and source make a strip, in which each has a lane for life. The floats that they get in order
// go to the strip's Table, which has a row for each scrape. Lanes may lag behind each other and miss rows. Those whose times
// keep differing go on in another table, so each lane is in one table of each generation. A checkpoint ends a generation.
// Native histograms and out-of-order samples go to an Extra.
//
// Nothing here locks, and the current generation's tables change in place: callers keep writers apart from readers.
package head

import (
	"encoding/binary"
	"math"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/paged"
)

// Buffer is a series' way to its samples. It has no pointers, and the zero value has no place yet.
type Buffer struct {
	last [8]byte // a float64, which would align the buffer and make it 16 bytes
	// place is the strip, then isKnown, and the lane in the low bits.
	place uint32
}

const (
	isKnown    = lane.Count
	stripShift = 5
	// maxStrips is over what a shard's labels would allow.
	maxStrips = 1 << (32 - stripShift)
)

// Place returns the series' place.
func (b *Buffer) Place() Place { return Place{b.place >> stripShift, uint8(b.place % lane.Count)} }

func (b *Buffer) setPlace(p Place) { b.place = p.Strip<<stripShift | b.place&isKnown | uint32(p.Lane) }

// Last returns the value that was appended last, even if a file has it by now. It returns false if there has been no
// Append since Forget.
func (b *Buffer) Last() (float64, bool) {
	return math.Float64frombits(binary.LittleEndian.Uint64(b.last[:])), b.place&isKnown != 0
}

// remember sets what Last returns, and returns the value before.
func (b *Buffer) remember(v float64) (previous float64) {
	previous, _ = b.Last()
	binary.LittleEndian.PutUint64(b.last[:], math.Float64bits(v))
	b.place |= isKnown
	return previous
}

// Forget makes Last return false until the next Append.
func (b *Buffer) Forget() { b.place &^= isKnown }

// generation is what a shard's series have been given between two checkpoints.
type generation struct {
	tables paged.List[Table] // the first of each strip, by its number; those that are missing are empty
	splits []Table           // see Table.next
	slabs  []slab
	bytes  int // of the tables' data
}

// Arena holds a shard's strips and their samples. The zero value is empty.
type Arena struct {
	strips
	current generation
	frozen  *Frozen
	tails   *Tails
	moved   map[Place]*Table // the frozen samples of series that have got a new place since
}

// Frozen is the samples that a checkpoint is writing. It never changes.
type Frozen struct {
	generation
	dead []uint32 // strips that only this generation needs
}

// noSamples is a constant: the table of lanes that have none.
var noSamples Table

// Table returns the table of the lowest lane of want, and those of want that have no other table. It may be empty.
func (g *generation) Table(strip uint32, want lane.Mask) (*Table, lane.Mask) {
	if strip >= g.tables.Len() {
		return &noSamples, want
	}
	lowest := want & -want
	for t := g.tables.At(strip); ; t = &g.splits[t.next-1] {
		if t.lanes&lowest != 0 {
			return t, want & t.lanes
		}
		want &^= t.lanes
		if t.next == 0 {
			return &noSamples, want
		}
	}
}

// Current returns the table that the lowest lane of want has had since the last Freeze, and the lanes of want that share it.
// It may be empty.
func (a *Arena) Current(strip uint32, want lane.Mask) (*Table, lane.Mask) {
	return a.current.Table(strip, want)
}

// Frozen is Current for the samples between Freeze and Thaw.
func (a *Arena) Frozen(strip uint32, want lane.Mask) (*Table, lane.Mask) {
	if a.frozen == nil {
		return &noSamples, want
	}
	if len(a.moved) == 0 {
		return a.frozen.Table(strip, want)
	}
	lowest := want & -want
	for i := range want.All() {
		t := a.moved[Place{strip, uint8(i)}]
		if t != nil && lowest.Has(i) {
			return t, lowest
		}
		if t != nil {
			want &^= lane.Only(i)
		}
	}
	return a.frozen.Table(strip, want)
}

// PrefetchLen is the most that PrefetchInserts takes.
const PrefetchLen = 256

// Append adds a sample that is later than the others of a live series, and returns about how many bytes that took. The first
// in a generation takes at least one.
func (a *Arena) Append(b *Buffer, time int64, v float64) (size int) {
	return a.append(b.Place(), time, v, b.remember(v))
}

func (a *Arena) append(p Place, time int64, v, previous float64) (size int) {
	t, i := a.firstTable(p.Strip), int(p.Lane)
	if !t.lanes.Has(i) {
		t = a.findTable(p)
	}
	// Most samples fit their column, and are of the last row or the one after.
	tr := t.track(i)
	x, exact := tr.kind().toNumber(v)
	if tr.holds(x) && exact && tr.to > 0 {
		if tr.to == t.rows && t.extend(time) {
			binary.LittleEndian.PutUint64(t.data[t.rowAt(int(tr.to))+int(tr.offset):], uint64(x-tr.base))
			tr.advance(tr.to, v, previous)
			return max(int(t.stride), 1)
		}
		if tr.to+1 == t.rows && time == t.newest {
			t.setCell(int(tr.to), tr.column, x-tr.base)
			tr.advance(tr.to, v, previous)
			return 0
		}
	}

	before := a.capacityOf(p.Strip)
	_, size = a.appendAny(t, i, time, v, previous)
	a.noteChange(p.Strip, before, slabShare)
	return size
}

// appendAny appends to a lane of t, whatever change of t that takes. It returns the table that the lane is in then. The caller
// must call noteChange.
func (a *Arena) appendAny(t *Table, i int, time int64, v, previous float64) (_ *Table, size int) {
	size = -t.size()
	row, ok := t.rowFor(i, time)
	for !ok {
		t = a.split(t, t.inStepWith(i))
		size = -t.size()
		row, ok = t.rowFor(i, time)
	}
	t.put(i, row, v, previous)
	return t, size + t.size()
}

// size counts a byte even for a row that takes none.
func (t *Table) size() int { return t.Len() * max(int(t.stride), 1) }

// firstTable returns a strip's first table, which may be noSamples.
func (a *Arena) firstTable(strip uint32) *Table {
	if strip < a.current.tables.Len() {
		return a.current.tables.At(strip)
	}
	return &noSamples
}

// findTable returns the table for the samples of a live series that has no track in its strip's first.
func (a *Arena) findTable(p Place) *Table {
	g := &a.current
	if p.Strip >= g.tables.Len() {
		g.tables.Expect(a.all.Cap())
		g.tables.Extend(a.all.Len())
	}
	first := g.tables.At(p.Strip)
	missing := a.all.At(p.Strip).live &^ first.lanes
	for t := first; t.next != 0; {
		t = &g.splits[t.next-1]
		if t.lanes&p.mask() != 0 {
			return t
		}
		missing &^= t.lanes
	}
	capacity := len(first.data)
	first.addTracks(missing)
	if len(first.data) != capacity {
		a.noteGrowth(p.Strip, slabShare)
	}
	return first
}

// split moves some of a table's lanes to a new one, and returns that.
func (a *Arena) split(t *Table, lanes lane.Mask) *Table {
	g := &a.current
	parted := t.only(lanes)
	parted.next = t.next
	*t = t.only(t.lanes &^ lanes)
	t.next = uint32(len(g.splits) + 1)
	g.splits = append(g.splits, parted)
	return &g.splits[len(g.splits)-1]
}

// Settle gives a series the place that it has joined. If it had another before it retired, its samples come along.
func (a *Arena) Settle(b *Buffer, p Place) {
	old := b.Place()
	b.setPlace(p)
	if old == (Place{}) {
		return
	}
	var samples block.Samples
	frozen, _ := a.Frozen(old.Strip, old.mask())
	frozen.appendAll(&samples, int(old.Lane))
	if len(samples.T) > 0 {
		if a.moved == nil {
			a.moved = map[Place]*Table{}
		}
		a.moved[p] = tableOfOne(int(p.Lane), &samples)
	}
	samples.Reset()
	current, _ := a.Current(old.Strip, old.mask())
	current.appendAll(&samples, int(old.Lane))
	_, known := b.Last()
	for k, time := range samples.T {
		a.Append(b, time, samples.V[k])
	}
	if !known {
		b.Forget()
	}
}

func tableOfOne(i int, samples *block.Samples) *Table {
	t := new(Table)
	t.addTracks(lane.Only(i))
	for row, time := range samples.T {
		t.appendRow(time)
		t.put(i, row, samples.V[row], samples.V[max(row-1, 0)])
	}
	return t
}

// Freeze starts a new generation, and returns the last. Reads see its samples until Thaw.
func (a *Arena) Freeze() *Frozen {
	for number := range min(a.all.Len(), a.current.tables.Len()) {
		a.all.At(number).stride = a.current.tables.At(number).stride
	}
	a.frozen = &Frozen{a.current, a.dead()}
	a.current = generation{}
	a.SetTails(nil)
	return a.frozen
}

// Prefetch asks for the head of one strip's first table, and for the first of the data of another's, to be brought into the
// processor's cache.
func (f *Frozen) Prefetch(head, data uint32) {
	if max(head, data) >= f.tables.Len() {
		return
	}
	var lines [16]uintptr
	lines[0] = uintptr(unsafe.Pointer(f.tables.At(head)))
	t, n := f.tables.At(data), 1
	for at := 0; at < t.rowAt(t.Len()) && n < len(lines); at += cacheLine {
		lines[n] = uintptr(unsafe.Pointer(&t.data[at]))
		n++
	}
	lane.Prefetch(lines[:n])
}

// Thaw forgets the frozen samples, and the strips whose series had all retired by Freeze. What Freeze has returned
// must not be read again.
func (a *Arena) Thaw() {
	if a.frozen == nil {
		return
	}
	a.free(a.frozen.dead)
	for _, s := range a.frozen.slabs {
		s.release()
	}
	a.frozen = nil
	a.moved = nil
}
