package partial

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
)

// Window is a leaf's result on the steps that late samples still reach, kept Piece by Piece and not merged. So each node can
// tell by itself what the reader lacks, and a late series costs only its own piece of its group. It is immutable, and shares the
// steps that have not changed with the Window before it.
type Window struct {
	Grid leaf.Grid

	dir     *directory
	groups  int
	pieces  []*keptPiece // by the number of their roster; nil for one that this read did not meet
	bytes   int
	patched bool
	crowded bool // its directory has mostly grown since it was made, and so has many groups that are gone

	withRests bool           // after the groups come as many series with their rests
	traits    *atomic.Uint32 // the sumTraits of what has been read
}

// A keptPiece has a row for each group in its roster.
type keptPiece struct {
	id PieceID
	// steps has, for each step, the numbers of the rows that there were when it came. Later rows are absent.
	steps [][]float64
	// late takes the place of those for some rows. lateOf is by row, and one more than an index into it.
	late   []lateRow
	lateOf []int32
}

// A lateRow is a group's numbers at the first steps of a window.
type lateRow struct {
	row int32
	v   []float64
}

// A directory numbers the groups of a Window and of all that follow it. It only grows.
type directory struct {
	leaf *leaf.Leaf

	mu         sync.RWMutex
	groups     fan.Index
	labels     []labels.Labels // by group, as is first
	first      []int32         // one more than an index into links
	links      []link
	rosters    []*roster
	repeated   []int32 // the groups with several links, if the leaf has no aggregation
	labelBytes int
	firstLinks int // that the first Window had
}

// A link is a row that a group has, in a list of those.
type link struct{ roster, row, next int32 }

// A roster numbers the rows of one piece.
type roster struct {
	id     PieceID
	rows   fan.Index
	linked int // the rows that have their links
}

// CanKeep reports whether a leaf's result can be a Window.
func CanKeep(l *leaf.Leaf) bool { return rowWidth(l.Op) > 0 }

// Serves reports whether a read of g can start from w, which may be nil.
func (w *Window) Serves(g leaf.Grid) bool {
	return w != nil && !w.crowded && g.Step == w.Grid.Step && w.Grid.Start <= g.Start && g.Start <= w.Grid.End() &&
		(g.Start-w.Grid.Start)%g.Step == 0
}

// Kept returns what to tell the nodes, for a read of g that must evaluate at least so many of its last steps. w may be nil.
func (w *Window) Kept(g leaf.Grid, fresh int) *Kept {
	k := &Kept{Until: g.Start}
	if !w.Serves(g) {
		return k
	}
	k.Until = g.At(max(min(g.Search(w.Grid.End()+1), g.N-fresh), 0))
	for _, p := range w.pieces {
		if p != nil {
			k.Pieces = append(k.Pieces, p.id)
		}
	}
	return k
}

// Without returns w less the steps of its first so many milliseconds. It keeps the last. w may be nil.
func (w *Window) Without(millis int64) *Window {
	if w == nil || w.Grid.N < 2 {
		return w
	}
	short, width := *w, rowWidth(w.dir.leaf.Op)
	skip := int(min(millis/w.Grid.Step, int64(w.Grid.N-1)))
	short.Grid, short.pieces = w.Grid.Slice(skip, w.Grid.N), slices.Clone(w.pieces)
	for i, p := range w.pieces {
		if p == nil {
			continue
		}
		for _, step := range p.steps[:skip] {
			short.bytes -= capBytes(step)
		}
		late := slices.Clone(p.late)
		for k := range late {
			late[k].v = late[k].v[min(skip*width, len(late[k].v)):]
		}
		short.pieces[i] = &keptPiece{id: p.id, steps: slices.Clone(p.steps[skip:]), late: late, lateOf: p.lateOf}
	}
	return &short
}

// Patched reports whether any of w's values are from the Window before it. w may be nil.
func (w *Window) Patched() bool { return w != nil && w.patched }

// Len returns the number of series, some of which may have no value.
func (w *Window) Len() int {
	if w.withRests {
		return 2 * w.groups
	}
	return w.groups
}

// Names returns a series with no points for each group, and again for its rests.
func (w *Window) Names() promql.Matrix {
	w.dir.mu.RLock()
	defer w.dir.mu.RUnlock()
	m := make(promql.Matrix, w.Len())
	for i := range m {
		m[i].Metric = w.dir.labels[i%w.groups]
	}
	return m
}

// Bytes estimates the memory that w holds. w may be nil.
func (w *Window) Bytes() int {
	if w == nil {
		return 0
	}
	return w.bytes
}

// GroupNanos is about what Read takes for a group.
func (w *Window) GroupNanos() int { return 20 + w.bytes/max(w.groups, 1)/4 }

// Read finishes the series in [lo, hi). It writes each one's value at every step, or Absent, to what room returns, and then
// calls f if there is any. room must return Grid.N floats.
func (w *Window) Read(lo, hi int, capacity func() []float64, f func(lset labels.Labels, v []float64)) {
	d, op := w.dir, rowOpOf(w.dir.leaf.Op)
	scratch := make([]float64, 2*op.width*w.Grid.N)
	sum, more := scratch[:len(scratch)/2], scratch[len(scratch)/2:]
	d.mu.RLock()
	defer d.mu.RUnlock()
	var v []float64
	var traits sumTraits
	for i := lo; i < hi; i++ {
		g := i % w.groups
		if v == nil {
			v = capacity()
		}
		rows, found := sum, false
		if op.width == 1 {
			rows = v
		}
		for next := d.first[g]; next != 0; next = d.links[next-1].next {
			if !found {
				found = w.gather(d.links[next-1], op.width, rows)
			} else if w.gather(d.links[next-1], op.width, more) {
				op.merge(rows, more)
			}
		}
		switch {
		case !found:
		case i < w.groups:
			traits |= traitsOf(d.leaf, rows, w.withRests)
			finishRows(d.leaf, v, rows)
			f(d.labels[g], v)
			v = nil
		case finishRests(v, rows):
			f(restLabels(d.labels[g]), v)
			v = nil
		}
	}
	w.traits.Or(uint32(traits))
}

// finishRows sets v to the values of rows. If those are one wide, they are v.
func finishRows(of *leaf.Leaf, v, rows []float64) {
	switch op := rowOpOf(of.Op); {
	case op.width == 1:
	case of.Op == leaf.Sum:
		for j, row := range pairsOf(rows)[:len(v)] {
			v[j] = row[0]
			if !IsAbsent(row[0]) {
				v[j] = sumValue(row[:])
			}
		}
	default:
		for j := range v {
			v[j] = Absent()
			if !IsAbsent(rows[j*op.width]) {
				v[j] = op.value(rows[j*op.width:][:op.width])
			}
		}
	}
}

// gather copies a row's numbers at every step, and reports whether it has a value at any. If not, dst may be anything.
func (w *Window) gather(l link, width int, dst []float64) bool {
	if int(l.roster) >= len(w.pieces) || w.pieces[l.roster] == nil {
		return false
	}
	p, at, done := w.pieces[l.roster], int(l.row)*width, 0
	if int(l.row) < len(p.lateOf) && p.lateOf[l.row] != 0 {
		done = copy(dst, p.late[p.lateOf[l.row]-1].v)
	}
	switch steps, rest := p.steps[done/width:], dst[done:]; width {
	case 1:
		for j, step := range steps {
			rest[j] = Absent()
			if at < len(step) {
				rest[j] = step[at]
			}
		}
	case sumWidth:
		pairs := pairsOf(rest)[:len(steps)]
		for j, step := range steps {
			pairs[j][0] = Absent()
			if at+1 < len(step) {
				pairs[j] = [sumWidth]float64{step[at], step[at+1]}
			}
		}
	default:
		for j, step := range steps {
			rest[j*width] = Absent()
			if at < len(step) {
				copy(rest[j*width:][:width], step[at:])
			}
		}
	}
	for i := len(dst) - width; i >= 0; i -= width {
		if !IsAbsent(dst[i]) {
			return true
		}
	}
	return false
}

// All reports whether f holds for every group that has a value. Several goroutines may call it at once.
func (w *Window) All(f func(lset labels.Labels, v []float64) bool) bool {
	return fan.All(w.Len(), w.GroupNanos(), func(lo, hi int) bool {
		v, ok := make([]float64, w.Grid.N), true
		w.Read(lo, hi, func() []float64 { return v }, func(lset labels.Labels, v []float64) { ok = ok && f(lset, v) })
		return ok
	})
}

// Matrix returns the groups that have a value, in no order, as if the first step were at start. The caller may change it.
func (w *Window) Matrix(start int64) promql.Matrix {
	return fan.Concat(w.Len(), w.GroupNanos()+4*w.Grid.N, func(lo, hi int) promql.Matrix {
		v, points, m := make([]float64, w.Grid.N), make([]promql.FPoint, 0, (hi-lo)*w.Grid.N), make(promql.Matrix, 0, hi-lo)
		w.Read(lo, hi, func() []float64 { return v }, func(lset labels.Labels, v []float64) {
			points = appendPoints(points, start, w.Grid.Step, v, 1, firstNumber)
			m, points = append(m, promql.Series{Metric: lset, Floats: slices.Clip(points)}), points[len(points):]
		})
		return m
	})
}
