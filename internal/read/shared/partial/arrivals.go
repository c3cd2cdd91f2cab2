package partial

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	// maxSummedNumbers is the most numbers in a group's rows for which they are summed as the replies arrive.
	maxSummedNumbers = 64
	// groupBytes is the memory of a group's place in the index, its labels and its series. pieceBytes is that of a piece.
	groupBytes, pieceBytes = 200, 16
)

type encodedTable struct {
	b      []byte
	shared overlap
	steps  int
	texts  []string
}

// An arrival is a group, as far as it has come. Like a piece it has no pointers, so the collector need not look at it.
type arrival struct {
	labels      piece // its encoded labels; next is unused
	first, last int32 // one more than the numbers of its pieces, or 0
	summed      bool  // it has rows in sums
}

// A piece is one table's part of a group.
type piece struct {
	at    int // where a string begins in the table
	table int32
	next  int32 // one more than the number of the group's next piece, or 0
}

// arrivals sorts the groups of tables by their labels, one table after the other. So most of that work is done while
// the slowest node has yet to answer, and it reads each table from end to end.
type arrivals struct {
	tables []encodedTable
	groups []arrival
	pieces []piece
	slots  []uint64 // open addressing: the top half of a hash, and one more than the number of its group

	// If the grid is short, sums has rowNumbers for each group, and takes the raw pieces after its first.
	op         rowOp
	rowNumbers int
	sums       []*rowSlab
	slabShift  int // a slab has 1<<slabShift groups
	scratch    span[float64]
}

func newArrivals(l *leaf.Leaf, g leaf.Grid) arrivals {
	a := arrivals{op: rowOpOf(l.Op)}
	// Pieces with no aggregation must meet in cells, which notice a collision.
	if n := a.op.width * g.N; l.Op != leaf.None && n > 0 && n <= maxSummedNumbers {
		a.rowNumbers, a.slabShift = n, bits.Len(uint(len(rowSlab{})/n))-1
	}
	return a
}

// stringAt needs a piece that add has accepted.
func (a *arrivals) stringAt(p piece) []byte {
	b := a.tables[p.table].b[p.at:]
	n, size := binary.Uvarint(b)
	return b[size:][:n]
}

func (a *arrivals) bytes() int {
	return len(a.groups)*(groupBytes+8*a.rowNumbers) + len(a.pieces)*pieceBytes
}

// add takes the groups that d is at, and reports whether it could tell them apart.
func (a *arrivals) add(t encodedTable, d decoder) bool {
	table, count := int32(len(a.tables)), d.upTo(d.left()/2)
	a.tables = append(a.tables, t)
	a.makeRoom(count)
	var batch [32]keyed
	for ; count > 0; count -= len(batch) {
		some := batch[:min(count, len(batch))]
		for k := range some {
			at := d.at
			key := d.bytes()
			some[k] = keyed{labels: piece{at: at, table: table}, hash: xxhash.Sum64(key) >> 32, body: d.at}
			d.bytes()
		}
		if d.failed {
			return false
		}
		a.warm(some)
		for _, k := range some {
			if !a.place(k, &t) {
				return false
			}
		}
	}
	return !d.failed && d.left() == 0
}

// keyed is a group of a table, with the top half of its labels' hash, and where the rest of it begins.
type keyed struct {
	labels piece
	hash   uint64
	body   int
}

// warm reads the slots of some groups, so that their cache misses overlap.
//
//go:noinline
func (a *arrivals) warm(some []keyed) (sum uint64) {
	for k := range some {
		sum += a.slots[some[k].hash&uint64(len(a.slots)-1)]
	}
	return sum
}

// place adds a piece to its group, and reports whether it is well formed as far as that has shown.
func (a *arrivals) place(k keyed, t *encodedTable) bool {
	i, where := a.groupOf(k.labels, k.hash), piece{at: k.body, table: k.labels.table}
	g := &a.groups[i]
	// A group's first piece may be its only one, and is left to Finish, which has more cores.
	if g.first != 0 && a.rowNumbers > 0 && t.shared.isRun() {
		if packed := a.stringAt(where); isRaw(packed) {
			return a.sum(i, t, packed)
		}
	}
	a.pieces = append(a.pieces, where)
	n := int32(len(a.pieces))
	if g.first == 0 {
		g.first = n
		g.last = n
	} else {
		a.pieces[g.last-1].next = n
		g.last = n
	}
	return true
}

func (a *arrivals) sumsOf(group int) []float64 {
	return a.sums[group>>a.slabShift][group&(1<<a.slabShift-1)*a.rowNumbers:][:a.rowNumbers]
}

// release gives back the sums.
func (a *arrivals) release() {
	for _, slab := range a.sums {
		rowSlabs.Put(slab)
	}
	a.sums = nil
}

// sum merges a raw piece of t into a group's rows, and reports whether it is well formed.
func (a *arrivals) sum(group int, t *encodedTable, packed []byte) bool {
	for len(a.sums) <= group>>a.slabShift {
		a.sums = append(a.sums, rowSlabs.Get().(*rowSlab))
	}
	rows, src, o := a.sumsOf(group), &a.scratch, &t.shared
	if g := &a.groups[group]; !g.summed {
		g.summed = true
		fill(rows, Absent())
	}
	ok := readRaw(src, packed, a.op.width, t.steps, o.src, o.src+o.n)
	if ok && len(src.v) > 0 {
		a.op.merge(rows[(o.dst+src.lo-o.src)*a.op.width:][:len(src.v)], src.v)
	}
	return ok
}

// makeRoom prepares for so many more groups. Growing is dear, so it does that in large steps.
func (a *arrivals) makeRoom(more int) {
	if len(a.groups)+more <= cap(a.groups) {
		return
	}
	more = max(more, 2*len(a.groups))
	a.groups, a.pieces = slices.Grow(a.groups, more), slices.Grow(a.pieces, more)
	old := a.slots
	a.slots = make([]uint64, 1<<bits.Len(uint(cap(a.groups)*3/2)))
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		h := slot >> 32
		for a.slots[h&uint64(len(a.slots)-1)] != 0 {
			h++
		}
		a.slots[h&uint64(len(a.slots)-1)] = slot
	}
}

// groupOf finds or adds the group with the labels at a place.
func (a *arrivals) groupOf(where piece, hash uint64) int {
	for h := hash; ; h++ {
		slot := &a.slots[h&uint64(len(a.slots)-1)]
		if *slot == 0 {
			a.groups = append(a.groups, arrival{labels: where})
			*slot = hash<<32 | uint64(len(a.groups))
		} else if *slot>>32 != hash || !bytes.Equal(a.stringAt(a.groups[uint32(*slot)-1].labels), a.stringAt(where)) {
			continue
		}
		return int(uint32(*slot) - 1)
	}
}

// merge returns a group's cells in the memory of src or of sum, or nil if it is malformed. Many may call it at once.
func (a *arrivals) merge(head *Table, g encodedGroup, src, sum *cells) *cells {
	l, arrived := head.leaf, &a.groups[g.number]
	sum.reset()
	if arrived.summed {
		sum.rows = span[float64]{0, append(sum.rows.v, a.sumsOf(g.number)...)}
	}
	for next := arrived.first; next != 0; next = a.pieces[next-1].next {
		p := a.pieces[next-1]
		t, packed := &a.tables[p.table], a.stringAt(p)
		lo, hi := t.shared.srcRange()
		src.reset()
		if !src.read(packed, l.Op, t.texts, t.steps, lo, hi) {
			return nil
		}
		if arrived.first == arrived.last && !arrived.summed && t.steps == head.grid.N && t.shared == identity(t.steps) {
			return src
		}
		sum.fold(l, t.shared, source{src, l, g.labels})
	}
	return sum
}
