package partial

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/fan"
	"harborline.example/tidemark/internal/read/leaf"
)

// Replies gives the result of MergeEncoded and Finish without building the merged table. It keeps the tables encoded,
// and then decodes, merges and finishes one group at a time, in scratch memory and on several cores.
type Replies struct {
	head   Table // has the leaf, the grid and the kind, and no groups
	tables []encodedTable
	groups int // of all tables
	bytes  int
}

type encodedTable struct {
	shared overlap
	steps  int
	texts  []string
	groups int
	rest   decoder // at the first group
}

// A piece is one table's part of a group.
type piece struct {
	table  *encodedTable
	packed []byte
}

type encodedGroup struct {
	labels labels.Labels
	pieces []piece
}

// NewReplies returns Replies that hold no table.
func NewReplies(l *leaf.Leaf, g leaf.Grid) *Replies { return &Replies{head: Table{leaf: l, grid: g}} }

// Add takes the Append of a table with the same leaf, on any grid, and keeps it. It returns the memory that this will
// take, the result's points aside. Only Finish finds out whether the groups are well formed.
func (r *Replies) Add(b []byte) (bytes int, err error) {
	d := decoder{b: b}
	grid, texts, err := r.head.readHeader(&d)
	if err != nil {
		return 0, err
	}
	t := encodedTable{shared: align(r.head.grid, grid), steps: grid.N, texts: texts, groups: d.upTo(d.left() / 2)}
	if t.rest = d; t.shared.n == 0 {
		return 0, nil
	}
	r.tables, r.groups, r.bytes = append(r.tables, t), r.groups+t.groups, r.bytes+len(b)
	const perGroup = 200 // keys, pieces, labels and series
	return len(b) + perGroup*t.groups, nil
}

// Finish computes the result. charge is told of the memory of its points, one call at a time, and an error ends the work.
func (r *Replies) Finish(charge func(bytes int) error) (Result, error) {
	l := r.head.leaf
	all := finisher{leaf: l, grid: r.head.grid}
	if err := all.checkParam(); err != nil {
		return Result{}, err
	}
	groups, ok := r.sortedGroups()
	if !ok {
		return Result{}, errMalformed
	}
	nanos := 200 + 4*all.grid.N + 2*r.bytes/max(len(groups), 1)
	type chunk struct {
		Result
		err error
	}
	var mu sync.Mutex
	finish := func(lo, hi int) chunk {
		f := finisher{leaf: l, grid: all.grid, charge: func(bytes int) error {
			mu.Lock()
			defer mu.Unlock()
			return charge(bytes)
		}}
		err := f.encoded(groups[lo:hi])
		return chunk{f.Result, err}
	}
	var chunks []chunk
	if ranks(l) { // One finisher must number all the series.
		chunks = []chunk{finish(0, len(groups))}
	} else {
		chunks = fan.Map(len(groups), nanos, finish)
	}
	for i, c := range chunks {
		if c.err != nil {
			return Result{}, c.err
		}
		if all.ErrorBound = max(all.ErrorBound, c.ErrorBound); len(c.Notes) > 0 {
			all.Notes.Merge(c.Notes)
		}
		if i == 0 {
			all.Matrix = slices.Grow(c.Matrix, max(len(groups)-len(c.Matrix), 0))
		} else {
			all.Matrix = append(all.Matrix, c.Matrix...)
		}
	}
	return all.conclude(&r.head)
}

// sortedGroups finds each group's pieces.
func (r *Replies) sortedGroups() (_ []encodedGroup, ok bool) {
	keys, pieces := make([]fan.Key, r.groups), make([]piece, r.groups)
	first := make([]int, len(r.tables)+1)
	for i, t := range r.tables {
		first[i+1] = first[i] + t.groups
	}
	ok = fan.All(len(r.tables), 50*r.groups/max(len(r.tables), 1), func(lo, hi int) bool {
		for i := lo; i < hi; i++ {
			d := r.tables[i].rest
			for at := first[i]; at < first[i+1]; at++ {
				keys[at] = fan.KeyOf(d.bytes())
				pieces[at] = piece{&r.tables[i], d.bytes()}
			}
			if d.failed || d.left() > 0 {
				return false
			}
		}
		return true
	})
	if !ok {
		return nil, false
	}
	index := fan.NewIndex(keys)
	dealt, groups := fan.Deal(pieces, index.Of, index.Len), make([]encodedGroup, index.Len)
	keyOf := make([]int32, index.Len)
	for at, i := range index.Of {
		keyOf[i] = int32(at)
	}
	ok = fan.All(len(groups), 150, func(lo, hi int) bool {
		sb := labels.NewScratchBuilder(8)
		for i := lo; i < hi; i++ {
			if !readLabels(&sb, keys[keyOf[i]].Bytes) {
				return false
			}
			groups[i] = encodedGroup{sb.Labels(), dealt[i]}
		}
		return true
	})
	fan.Sort(groups, func(a, b encodedGroup) int { return labels.Compare(a.labels, b.labels) })
	return groups, ok
}

// encoded finishes groups.
func (f *finisher) encoded(groups []encodedGroup) error {
	src, sum := scratchCells.Get().(*cells), scratchCells.Get().(*cells)
	defer src.release()
	defer sum.release()
	f.Matrix = make(promql.Matrix, 0, len(groups))
	for i, g := range groups {
		sum.reset()
		whole := sum
		for _, p := range g.pieces {
			t := p.table
			lo, hi := t.shared.srcRange()
			if src.reset(); !src.read(p.packed, f.leaf.Op, t.texts, t.steps, lo, hi) {
				return errMalformed
			}
			if len(g.pieces) == 1 && t.steps == f.grid.N && t.shared == identity(t.steps) {
				whole = src
			} else {
				sum.fold(f.leaf, t.shared, source{src, f.leaf, g.labels})
			}
		}
		if err := f.reserve(whole, len(groups)-i); err != nil {
			return err
		}
		if err := f.cells(g.labels, whole); err != nil {
			return err
		}
	}
	return nil
}

// reserve charges for a group's points. It makes room for them, and for those of the next few groups.
func (f *finisher) reserve(c *cells, groups int) error {
	const pointBytes, slabPoints = int(unsafe.Sizeof(promql.FPoint{})), 2048
	bytes := c.objectBytes + c.members.bytes()
	for _, obj := range c.objects.v {
		if obj != nil && c.objectBytes == 0 { // It was only read.
			bytes += obj.bytes()
		}
	}
	points := 0
	if need := len(c.rows.v) / max(rowWidth(f.leaf.Op), 1); need > cap(f.room) {
		points = need * min(groups, max(slabPoints/need, 1))
	}
	if bytes += points * pointBytes; bytes == 0 {
		return nil
	}
	err := f.charge(bytes)
	if err == nil && points > 0 {
		f.room = make([]promql.FPoint, 0, points)
	}
	return err
}
