package partial

import (
	"harborline.example/tidemark/internal/plan/leaf"
)

// Bins aggregates floats on a short grid, with the rows of its groups side by side. A series then costs a few nanoseconds, and
// a table's group, which is several cache misses away, is visited once for all of them. The zero value is ready for Reset.
type Bins struct {
	Groups []int32 // the caller's numbers, by bin

	leaf   *leaf.Leaf
	op     rowOp
	grid   leaf.Grid
	rows   []float64
	places []int32 // by group: where its rows end, or 0
	view   cells
	lanes  Rows // scratch
}

// CanBin reports whether Bins can aggregate for a leaf.
func CanBin(l *leaf.Leaf) bool { return l.Op != leaf.None && rowWidth(l.Op) > 0 }

// Reset empties b, for groups that are numbered below n.
func (b *Bins) Reset(l *leaf.Leaf, g leaf.Grid, n int) {
	for _, group := range b.Groups {
		b.places[group] = 0
	}
	if n > len(b.places) {
		b.places = make([]int32, n+n/4)
	}
	b.leaf, b.op, b.grid, b.Groups, b.rows = l, rowOpOf(l.Op), g, b.Groups[:0], b.rows[:0]
}

// Add folds in some series. Series i has the values v[i*g.N:][:g.N], and goes to groups[i].
func (b *Bins) Add(groups []int32, v []float64) {
	n, size := b.grid.N, int32(b.grid.N*b.op.width)
	sumsOneStep := b.leaf.Op == leaf.Sum && n == 1
	for i, group := range groups {
		end := b.places[group]
		if end == 0 {
			end = b.open(group, size)
		}
		row := b.rows[end-size : end]
		if sumsOneStep {
			addToSum((*[sumWidth]float64)(row), v[i])
		} else {
			b.op.add(row, v[i*n:][:n])
		}
	}
}

func (b *Bins) open(group, size int32) (end int32) {
	for range size {
		b.rows = append(b.rows, Absent())
	}
	b.Groups = append(b.Groups, group)
	b.places[group] = int32(len(b.rows))
	return b.places[group]
}

func (b *Bins) rowsOf(bin int) []float64 {
	size := b.grid.N * b.op.width
	return b.rows[bin*size:][:size]
}

// Empty reports whether a bin has nothing at the steps in [lo, hi).
func (b *Bins) Empty(bin, lo, hi int) bool {
	from, to := trim(b.rowsOf(bin)[lo*b.op.width:hi*b.op.width], b.op.width)
	return from == to
}

// AddBin folds a bin into a group, at the times that both grids share. Each value raises note, unless that is "".
func (t *Table) AddBin(group int, b *Bins, bin int, note string) {
	o := t.wanted(group, align(t.grid, b.grid))
	if o.n == 0 {
		return
	}
	b.view.rows, b.view.notes = span[float64]{v: b.rowsOf(bin)}, b.view.notes[:0]
	for i := 0; note != "" && i < b.grid.N; i++ {
		if !IsAbsent(b.view.rows.v[i*b.op.width]) {
			b.view.notes.add(note, i, i+1)
		}
	}
	t.fold(group, o, source{cells: &b.view, leaf: b.leaf})
}
