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
	if r.Mask == 0 {
		return
	}
	selected := *groups
	for l := range (^r.Mask).All() {
		selected[l] = -1
	}
	var lsets []labels.Labels
	if series != nil {
		lsets = series[:]
	}
	t.AddFloats(selected[:r.Mask.End()], lsets, r.Grid, r.byLane(), r.Note)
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
