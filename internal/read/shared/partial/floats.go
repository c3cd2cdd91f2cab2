package partial

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// AddFloats is Add for many series that have only floats. Series i has the values v[i*g.N:][:g.N], and goes to groups[i]
// unless that is negative. series is parallel to groups if NeedsSeries, and may otherwise be empty. Each value raises
// note, unless that is "".
func (t *Table) AddFloats(groups []int32, series []labels.Labels, g leaf.Grid, v []float64, note string) {
	o := align(t.grid, g)
	op := rowOpOf(t.leaf.Op)
	if o.n == 0 {
		return
	}
	inPlace := op.width > 0 && t.leaf.Op != leaf.None && o.isRun()
	sumsOneStep := t.leaf.Op == leaf.Sum && o.n == 1
	steps := Steps{Grid: g}
	for i, group := range groups {
		if group < 0 {
			continue
		}
		if c := t.groups[group].open; inPlace && c != nil && (note == "" || c.notes.cover(note, o.dst, o.dst+o.n)) {
			if from := (o.dst - c.rows.lo) * op.width; from >= 0 && from+o.n*op.width <= len(c.rows.v) {
				if !sumsOneStep || !addToSum((*[sumWidth]float64)(c.rows.v[from:]), v[i*g.N+o.src]) {
					op.add(c.rows.v[from:][:o.n*op.width], v[i*g.N+o.src:][:o.n])
				}
				continue
			}
		}
		var lset labels.Labels
		if len(series) > 0 {
			lset = series[i]
		}
		steps.V = v[i*g.N:][:g.N]
		steps.notes = steps.notes[:0]
		steps.AnnotateFloats(note)
		t.Add(int(group), lset, &steps)
	}
}

// cover reports whether all the steps in [lo, hi) have a note.
func (ns notes) cover(text string, lo, hi int) bool {
	return slices.ContainsFunc(ns, func(n note) bool { return n.lo <= lo && hi <= n.hi && n.text == text })
}

// AnnotateFloats attaches a text, unless it is "", to the steps that have a float.
func (s *Steps) AnnotateFloats(text string) {
	for i := 0; i < len(s.V) && text != ""; i++ {
		start := i
		for i < len(s.V) && !IsAbsent(s.V[i]) && (len(s.H) == 0 || s.H[i] == nil) {
			i++
		}
		if start < i {
			s.Annotate(text, start, i)
		}
	}
}

// OnlyValues reports whether V and H say all there is.
func (s *Steps) OnlyValues() bool { return len(s.notes)+len(s.runs) == 0 }
