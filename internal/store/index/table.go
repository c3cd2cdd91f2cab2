package index

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
)

// row is the series of one strip that have one base.
type row struct {
	strip   head.StripID
	base    uint32
	pattern uint32
	lanes   lane.Mask // empty once they have all been removed
	scrape  uint16
}

// compareRows is the order of files, and then that of birth.
func compareRows(a, b *row) int {
	if a.scrape != b.scrape {
		return cmp.Compare(a.scrape, b.scrape)
	}
	return cmp.Or(cmp.Compare(a.strip.Serial, b.strip.Serial), cmp.Compare(a.base, b.base))
}

// patterns holds lists of variants, by lane. Pattern 0 is the empty list, and lanes past the end of a list have no variant.
// Both slices are only appended to.
type patterns struct {
	starts   []uint32 // by pattern, and one more: where it begins in variants
	variants []uint32
}

func (p *patterns) count() int { return len(p.starts) - 1 }

func (p *patterns) of(pattern uint32) []uint32 {
	return p.variants[p.starts[pattern]:p.starts[pattern+1]]
}

// ref returns the labels of a lane.
func (p *patterns) ref(base, pattern uint32, i int) labelpool.Ref {
	if variants := p.of(pattern); i < len(variants) {
		return labelpool.Ref{Base: base, Variant: variants[i]}
	}
	return labelpool.Ref{Base: base}
}

// at returns the pattern that has a place in variants.
func (p *patterns) at(place int32) (pattern uint32) {
	next, _ := slices.BinarySearch(p.starts, uint32(place)+1)
	return uint32(next - 1)
}

// A use says that a row has been given a pattern. The row may have got a longer pattern since.
type use struct{ row, previous int32 }

// table is the rows of a metric. A row keeps its number and its base, so a column only grows.
type table struct {
	patterns
	rows    []row
	order   []int32 // the first so many rows, by compareRows
	users   []chain // by pattern: its uses, from the last to the first
	uses    []use
	byHash  map[uint64]uint32 // patterns
	columns []*column

	budget *kept.Budget // nil if it is not counted
	item   *kept.Item

	indexed    int    // so many of the metric's slots are in rows
	lastSerial uint32 // no strip in rows has a higher one
	outdated   bool   // rows may have lanes that have been removed
	idle       int    // sweeps since a query last used it
}

func newTable() *table {
	return &table{patterns: patterns{starts: []uint32{0, 0}}, users: []chain{{last: -1}}}
}

// age follows a sweep, and reports whether the table is worth keeping.
func (t *table) age() bool {
	const maxIdle = 6
	t.dropColumns(func(c *column) bool {
		c.idle++
		return c.idle >= maxIdle
	})
	t.idle++
	return t.idle < maxIdle
}

// refresh drops the lanes that have been removed. It returns false if a third of the rows are empty by now.
func (t *table) refresh(src Source) bool {
	if !t.outdated {
		return true
	}
	t.outdated = false
	empty := 0
	for i := range t.rows {
		r := &t.rows[i]
		r.lanes &= src.Live(r.strip)
		if r.lanes == 0 {
			empty++
		}
	}
	return 3*empty <= len(t.rows)
}

func compareMembers(a, b Member) int {
	if a.Strip.Serial != b.Strip.Serial {
		return cmp.Compare(a.Strip.Serial, b.Strip.Serial)
	}
	return cmp.Compare(a.Labels.Base, b.Labels.Base)
}

// absorb adds the slots that t lacks. It writes nothing if there are none.
func (t *table) absorb(slots []uint32, src Source, ts *Trials) {
	if t.indexed == len(slots) {
		return
	}
	members := src.Members(make([]Member, 0, len(slots)-t.indexed), slots[t.indexed:])
	t.indexed = len(slots)
	t.add(members)
	t.weigh(ts)
}

// add takes at least one series, and reorders them.
func (t *table) add(members []Member) {
	runs := 1
	sorted := true
	for i := 1; i < len(members); i++ {
		order := compareMembers(members[i-1], members[i])
		sorted = sorted && order <= 0
		runs += order & 1
	}
	if sorted {
		t.rows = grow(t.rows, runs)
	} else { // Prometheus spreads a scrape over its requests.
		slices.SortFunc(members, compareMembers)
	}
	if members[0].Strip.Serial <= t.lastSerial { // rowFor will search.
		t.arrange()
	}
	lastSerial := max(t.lastSerial, members[len(members)-1].Strip.Serial)
	for len(members) > 0 {
		n := 1
		for n < len(members) && compareMembers(members[0], members[n]) == 0 {
			n++
		}
		t.join(t.rowFor(members[0]), members[:n])
		members = members[n:]
	}
	t.lastSerial = lastSerial
}

// grow makes room for n more items. A list that grows again gets an eighth to spare.
func grow[T any](list []T, n int) []T {
	if len(list)+n <= cap(list) {
		return list
	}
	return append(make([]T, 0, len(list)+max(n, 4)+len(list)/8), list...)
}

// rowFor returns the row for a series, which is new unless order has it.
func (t *table) rowFor(m Member) int32 {
	r := row{strip: m.Strip, base: m.Labels.Base, scrape: m.Scrape}
	if m.Strip.Serial <= t.lastSerial {
		at, found := slices.BinarySearchFunc(t.order, &r, func(i int32, r *row) int { return compareRows(&t.rows[i], r) })
		if found {
			return t.order[at]
		}
	}
	t.rows = append(grow(t.rows, 1), r)
	return int32(len(t.rows) - 1)
}

// join adds some series to their row.
func (t *table) join(i int32, members []Member) {
	r := &t.rows[i]
	var variants [lane.Count]uint32
	n := copy(variants[:], t.of(r.pattern))
	for _, m := range members {
		r.lanes |= lane.Only(int(m.Lane))
		if m.Labels.Variant != 0 {
			variants[m.Lane] = m.Labels.Variant
			n = max(n, int(m.Lane)+1)
		}
	}
	if n == 0 {
		return
	}
	pattern := t.intern(variants[:n])
	if pattern == r.pattern {
		return
	}
	r.pattern = pattern
	users := &t.users[pattern]
	t.uses = append(grow(t.uses, 1), use{i, users.last})
	users.last = int32(len(t.uses) - 1)
	users.count++
}

// intern returns the number of a pattern.
func (t *table) intern(variants []uint32) uint32 {
	hash := xxh3.Hash(unsafe.Slice((*byte)(unsafe.Pointer(&variants[0])), 4*len(variants)))
	if pattern, known := t.byHash[hash]; known && slices.Equal(t.of(pattern), variants) {
		return pattern
	}
	if t.byHash == nil {
		t.byHash = map[uint64]uint32{}
	}
	pattern := uint32(t.count())
	t.byHash[hash] = pattern
	t.variants = append(grow(t.variants, len(variants)), variants...)
	t.starts = append(t.starts, uint32(len(t.variants)))
	t.users = append(t.users, chain{last: -1})
	return pattern
}

// arrange merges the new rows into order, from the back. Among themselves they are in order but for their scrapes. It writes
// nothing if there are none.
func (t *table) arrange() {
	old := len(t.order)
	if old == len(t.rows) {
		return
	}
	fresh := make([]uint64, len(t.rows)-old)
	for k := range fresh {
		fresh[k] = uint64(t.rows[old+k].scrape)<<32 | uint64(old+k)
	}
	slices.Sort(fresh)
	t.order = grow(t.order, len(fresh))[:len(t.rows)]
	for k, key := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(t.order[:old], int32(key), t.compare)
		copy(t.order[at+k+1:], t.order[at:old])
		t.order[at+k] = int32(key)
		old = at
	}
}

func (t *table) compare(a, b int32) int { return compareRows(&t.rows[a], &t.rows[b]) }
