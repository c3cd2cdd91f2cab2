package partial

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/leaf"
)

// AddFloats is Add for many series that have only floats. Series i has the values v[i*g.N:][:g.N], and goes to groups[i]
// unless that is negative. series is parallel to groups if NeedsSeries, and may otherwise be empty. Each value raises
// note, unless that is "".
func (t *Table) AddFloats(groups []int32, series []labels.Labels, g leaf.Grid, v []float64, note string) {
	o, op := align(t.grid, g), rowOpOf(t.leaf.Op)
	if o.n == 0 {
		return
	}
	inPlace := op.width > 0 && t.leaf.Op != leaf.None && o.isRun()
	steps := Steps{Grid: g}
	for i, group := range groups {
		if group < 0 {
			continue
		}
		if c := t.groups[group].open; inPlace && c != nil && (note == "" || c.notes.cover(note, o.dst, o.dst+o.n)) {
			if from := (o.dst - c.rows.lo) * op.width; from >= 0 && from+o.n*op.width <= len(c.rows.v) {
				op.add(c.rows.v[from:][:o.n*op.width], v[i*g.N+o.src:][:o.n])
				continue
			}
		}
		var lset labels.Labels
		if len(series) > 0 {
			lset = series[i]
		}
		steps.V, steps.notes = v[i*g.N:][:g.N], steps.notes[:0]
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

// Cut gives an empty table those groups of src that have anything at its times. Both must be of one leaf. If pack is set, it
// packs them as it goes, and so never holds many unpacked. It calls between after every few.
func (t *Table) Cut(src *Table, pack bool, between func()) {
	const few = 64
	o := align(t.grid, src.grid)
	var some Table
	for first := 0; first < len(src.groups); first += few {
		some = Table{leaf: t.leaf, grid: t.grid, groups: some.groups[:0], extra: &extra{texts: t.texts()}}
		for i := first; i < min(first+few, len(src.groups)); i++ {
			some.groups = append(some.groups, group{labels: src.groups[i].labels})
			some.foldGroup(len(some.groups)-1, o, src, i)
		}
		if pack {
			if some.Pack(); len(some.texts()) > 0 {
				t.ensureExtra().texts = some.texts()
			}
		}
		for i, g := range some.groups {
			if !some.Empty(i) {
				at := t.addGroup(g.labels, nil)
				t.groups[at] = g
				t.held += g.open.bytes() + cap(g.packed)
			}
		}
		between()
	}
	if pack {
		t.Pack()
	}
}

// OnlyValues reports whether V and H say all there is.
func (s *Steps) OnlyValues() bool { return len(s.notes)+len(s.runs) == 0 }
