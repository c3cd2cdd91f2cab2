package partial

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Table is the partial result of one leaf on one grid.
type Table struct {
	leaf   *leaf.Leaf
	grid   leaf.Grid
	groups []group
	extra  *extra // nil in most small tables
	kind   Kind
	held   int // bytes of the groups' labels and state
}

// group has at most one of packed and open.
type group struct {
	labels labels.Labels
	packed []byte
	open   *cells
}

type extra struct {
	index []int32  // open addressing by label hash: a group's number plus one, or 0. At most half full.
	texts []string // the notes to which packed groups refer by number

	joiner *joiner
	sieve  *Sieve
	patch  *patching
	arena  *arena
	rests  bool
	next   int // the group after the last that was asked for
}

// maxUnindexed is the number of groups up to which comparing labels in turn beats hashing them.
const maxUnindexed = 12

// From manyGroups on, the list of groups doubles. Growing by a quarter, as append does, would copy it five times over.
const manyGroups = 256

// New returns an empty table.
func New(l *leaf.Leaf, g leaf.Grid) *Table { return &Table{leaf: l, grid: g} }

// NeedsSeries reports whether Add looks at a series' labels.
func NeedsSeries(l *leaf.Leaf) bool {
	return l.Op == leaf.TopK || l.Op == leaf.BottomK || l.Op == leaf.Distinct
}

// Leaf returns the leaf given to New.
func (t *Table) Leaf() *leaf.Leaf { return t.leaf }

// Grid returns the grid given to New.
func (t *Table) Grid() leaf.Grid { return t.grid }

// Len returns the number of groups, empty ones included. They are numbered from 0 in the order
// of their addition, and keep their numbers.
func (t *Table) Len() int { return len(t.groups) }

// Labels returns the labels of group i.
func (t *Table) Labels(i int) labels.Labels { return t.groups[i].labels }

// Empty reports whether group i holds nothing at any step.
func (t *Table) Empty(i int) bool {
	g := &t.groups[i]
	return g.packed == nil && (g.open == nil || g.open.empty(rowWidth(t.leaf.Op)))
}

// Find returns the number of the group with these labels.
func (t *Table) Find(lset labels.Labels) (int, bool) {
	if len(t.groups) > maxUnindexed {
		i := int(*t.slot(lset)) - 1
		return i, i >= 0
	}
	for i := range t.groups {
		if labels.Equal(t.groups[i].labels, lset) {
			return i, true
		}
	}
	return -1, false
}

// Group finds or adds the group with these labels, which it keeps.
func (t *Table) Group(lset labels.Labels) int {
	if len(t.groups) <= maxUnindexed {
		if i, ok := t.Find(lset); ok {
			return i
		}
		return t.addGroup(lset, nil)
	}
	// The panes of a summary have much the same groups, in the same order.
	x := t.extra
	if x.next >= len(t.groups) || !labels.Equal(t.groups[x.next].labels, lset) {
		if slot := t.slot(lset); *slot != 0 {
			x.next = int(*slot) - 1
		} else {
			x.next = t.addGroup(lset, slot)
		}
	}
	x.next++
	return x.next - 1
}

// copyGroups gives a table that has no groups those of o, empty and with the same numbers.
func (t *Table) copyGroups(o *Table) {
	t.groups = slices.Grow(t.groups, len(o.groups))[:len(o.groups)]
	for i := range o.groups {
		t.groups[i] = group{labels: o.groups[i].labels}
		t.held += int(o.groups[i].labels.ByteSize())
	}
	t.ensureExtra().index = slices.Clone(o.extra.index)
}

// addGroup takes the free slot for lset, or nil if that has not been looked for.
func (t *Table) addGroup(lset labels.Labels, slot *int32) int {
	if n := len(t.groups); n == cap(t.groups) && n >= manyGroups {
		t.groups = slices.Grow(t.groups, n)
	}
	t.groups = append(t.groups, group{labels: lset})
	t.held += int(lset.ByteSize())
	n := len(t.groups)
	switch {
	case n <= maxUnindexed:
	case len(t.ensureExtra().index) < 2*n:
		t.reindex()
	case slot != nil:
		*slot = int32(n)
	default:
		*t.slot(lset) = int32(n)
	}
	return n - 1
}

// reindex makes a larger index. The groups are distinct, so it compares no labels.
func (t *Table) reindex() {
	index := make([]int32, 2<<bits.Len(uint(len(t.groups))))
	for i, mask := 0, uint64(len(index)-1); i < len(t.groups); i++ {
		h := t.groups[i].labels.Hash()
		for index[h&mask] != 0 {
			h++
		}
		index[h&mask] = int32(i + 1)
	}
	t.ensureExtra().index = index
}

// slot returns the entry of the index that has lset, or else the free one that would.
func (t *Table) slot(lset labels.Labels) *int32 {
	index := t.extra.index
	for h := lset.Hash(); ; h++ {
		s := &index[h&uint64(len(index)-1)]
		if *s == 0 || labels.Equal(t.groups[*s-1].labels, lset) {
			return s
		}
	}
}

func (t *Table) ensureExtra() *extra {
	if t.extra == nil {
		t.extra = &extra{}
	}
	return t.extra
}

func (t *Table) texts() []string {
	if t.extra == nil {
		return nil
	}
	return t.extra.texts
}

// Clear empties a group's steps with times in [from, to], and forgets what they raised.
func (t *Table) Clear(group int, from, to int64) {
	g := &t.groups[group]
	switch lo, hi := stepRange(t.grid, from, to); {
	case lo >= hi, g.open == nil && g.packed == nil:
	case lo == 0 && hi == t.grid.N:
		t.held -= g.open.bytes() + cap(g.packed)
		g.open = nil
		g.packed = nil
	default:
		c := t.open(group)
		t.held -= c.bytes()
		c.clear(rowWidth(t.leaf.Op), lo, hi)
		t.held += c.bytes()
	}
}

// Bytes estimates the table's memory, in constant time. It counts labels in full, although
// tables may share them.
func (t *Table) Bytes() int {
	n := int(unsafe.Sizeof(*t)) + capBytes(t.groups) + t.held
	if t.extra != nil {
		n += int(unsafe.Sizeof(*t.extra)) + capBytes(t.extra.index) + capBytes(t.extra.texts)
	}
	if j := t.joiner(); j != nil {
		n += j.out.Bytes()
	}
	return n
}

// open returns a group's cells for writing. The caller accounts for any change in their size.
func (t *Table) open(i int) *cells {
	g := &t.groups[i]
	if g.open != nil {
		return g.open
	}
	g.open = t.newCells(i)
	t.siftGroup(g.open, g.labels)
	if g.packed != nil {
		// What is decoded may only be read, so it reaches the group as any other source does.
		src := t.decodePacked(g, 0, t.grid.N)
		g.open.fold(t.leaf, identity(t.grid.N), source{src, t.leaf, g.labels})
		src.release()
	}
	t.held += g.open.bytes() - cap(g.packed)
	g.packed = nil
	return g.open
}
