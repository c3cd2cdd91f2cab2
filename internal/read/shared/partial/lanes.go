package partial

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
)

// Rows is the values of up to 16 series on a grid, all floats. It is reusable, and a table keeps no part of it.
type Rows struct {
	Grid leaf.Grid
	Mask lane.Mask
	V    []lane.Row // by step, with Absent where a series has no value
	Note string     // each value raises it, unless it is ""

	columns    []float64
	transposed bool
	steps      Steps // scratch
}

// Reset gives r new contents. v must not change afterwards, since Column keeps a copy.
func (r *Rows) Reset(g leaf.Grid, m lane.Mask, v []lane.Row, note string) {
	r.Grid = g
	r.Mask = m
	r.V = v
	r.Note = note
	r.transposed = false
}

// Column returns the values of one lane, by step. They are valid until Reset.
func (r *Rows) Column(l int) []float64 { return r.byLane()[l*len(r.V):][:len(r.V)] }

// byLane returns the columns, one after another.
func (r *Rows) byLane() []float64 {
	if len(r.V) == 1 {
		return r.V[0][:]
	}
	if !r.transposed {
		size := lane.Count * len(r.V)
		r.columns = slices.Grow(r.columns[:0], size)[:size]
		lane.Transpose(r.columns, r.V, r.Mask)
		r.transposed = true
	}
	return r.columns
}

// Empty reports whether a lane has no value at any step.
func (r *Rows) Empty(l int) bool {
	for i := range r.V {
		if !IsAbsent(r.V[i][l]) {
			return false
		}
	}
	return true
}

// AddRows is Add for each lane of r. Lane l goes to groups[l], unless that is negative. series may be nil unless NeedsSeries.
func (t *Table) AddRows(groups *[lane.Count]int32, series *[lane.Count]labels.Labels, r *Rows) {
	o := align(t.grid, r.Grid)
	if o.n == 0 {
		return
	}
	op := rowOpOf(t.leaf.Op)
	inPlace := op.width > 0 && t.leaf.Op != leaf.None && o.isRun()
	sumsOneStep := t.leaf.Op == leaf.Sum && o.n == 1
	columns := r.byLane()
	for m := r.Mask; m != 0; m &= m - 1 {
		l := m.First()
		if groups[l] < 0 {
			continue
		}
		var rows []float64
		if inPlace {
			rows = t.groups[groups[l]].open.rowsFor(o, op.width, r.Note)
		}
		values := columns[l*len(r.V)+o.src:][:o.n]
		switch {
		case rows == nil:
			t.addLane(int(groups[l]), series, r, l)
		case sumsOneStep:
			addToSum((*[sumWidth]float64)(rows), values[0])
		default:
			op.add(rows, values)
		}
	}
}

// rowsFor returns c's rows for a run of steps, each w wide. It returns nil unless they all exist, and have the note if that is not "".
// c may be nil.
func (c *cells) rowsFor(o overlap, w int, note string) []float64 {
	if c == nil || (note != "" && !c.notes.cover(note, o.dst, o.dst+o.n)) {
		return nil
	}
	from := (o.dst - c.rows.lo) * w
	if from < 0 || from+o.n*w > len(c.rows.v) {
		return nil
	}
	return c.rows.v[from:][:o.n*w]
}

func (t *Table) addLane(group int, series *[lane.Count]labels.Labels, r *Rows, l int) {
	var lset labels.Labels
	if series != nil {
		lset = series[l]
	}
	r.steps.Grid = r.Grid
	r.steps.V = r.Column(l)
	r.steps.notes = r.steps.notes[:0]
	r.steps.AnnotateFloats(r.Note)
	t.Add(group, lset, &r.steps)
}

// AddRows is Add for the lanes of m, whose values on b's grid are in rows. Lane l goes to groups[l].
func (b *Bins) AddRows(groups *[lane.Count]int32, m lane.Mask, rows []lane.Row) {
	b.lanes.Reset(b.grid, m, rows[:b.grid.N], "")
	columns := b.lanes.byLane()
	for m != 0 { // Each turn adds a run of neighbouring lanes.
		from := m.First()
		to := from + 1
		for to < lane.Count && m.Has(to) {
			to++
		}
		b.Add(groups[from:to], columns[from*b.grid.N:])
		m &^= lane.Below(to)
	}
}
