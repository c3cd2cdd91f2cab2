package partial

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Add folds one series into a group, at the times that both grids share. series matters only if
// NeedsSeries, and may be the stored labels or the leaf's SeriesLabels of them.
func (t *Table) Add(group int, series labels.Labels, s *Steps) {
	o := t.wanted(group, align(t.grid, s.Grid))
	if o.n == 0 || s.emptyIn(o.srcRange()) {
		return
	}
	c := t.open(group)
	if c.addInPlace(t.leaf, o, s) {
		return
	}
	t.held -= c.bytes()
	c.add(t.leaf, o, series, s)
	t.held += c.bytes()
}

// addInPlace is add for plain floats whose rows exist, as they do for all but a group's first series. It reports whether
// that was the case.
func (c *cells) addInPlace(l *leaf.Leaf, o overlap, s *Steps) bool {
	if l.Op == leaf.None || len(s.H) > 0 || len(s.notes) > 0 || !o.isRun() {
		return false
	}
	rows, first := rowOpOf(l.Op), o.dst-c.rows.lo
	if rows.width == 0 || first < 0 || (first+o.n)*rows.width > len(c.rows.v) {
		return false
	}
	rows.add(c.rows.v[first*rows.width:][:o.n*rows.width], s.V[o.src:][:o.n])
	return true
}

func (c *cells) add(l *leaf.Leaf, o overlap, series labels.Labels, s *Steps) {
	c.notes.fold(o, s.notes)
	if l.Op == leaf.Samples {
		for i := range s.runs {
			c.addRun(l, o.clip(s.runs[i].step, s.runs[i].step+1), &s.runs[i].sampleRun)
		}
		return
	}
	if len(s.H) == 0 {
		c.addFloats(l, o, series, span[float64]{v: s.V})
		return
	}
	floats := scratchCells.Get().(*cells)
	floats.rows = span[float64]{v: append(floats.rows.v, s.V...)}
	for i, h := range s.H {
		if h != nil {
			floats.rows.v[i] = Absent()
			c.addHistogram(l, o.clip(i, i+1), series, h)
		}
	}
	c.addFloats(l, o, series, floats.rows)
	floats.release()
}

func (c *cells) addFloats(l *leaf.Leaf, o overlap, series labels.Labels, v span[float64]) {
	switch l.Op {
	case leaf.Quantile:
		if c.sifter != nil {
			c.sift(l, o, v)
		} else {
			c.addToDistributions(l, o, v)
		}
	case leaf.TopK, leaf.BottomK:
		c.addToRankings(l, o, series, v)
	case leaf.Distinct:
		c.addMember(l, o, series, v)
	case leaf.None:
		c.noteCollisions(o, v)
		fallthrough
	default:
		op := rowOpOf(l.Op)
		c.combine(op.width, o, v, 1, op.add)
	}
}

// Fold merges group from of src into a group of t, at the times that both grids share. src's
// leaf must serve t's, and src must not be t. It leaves src as it is, packed or not.
func (t *Table) Fold(group int, src *Table, from int) {
	t.foldGroup(group, align(t.grid, src.grid), src, from)
}

// Merge folds in every group of o, whose leaf must serve t's with no filter.
func (t *Table) Merge(o *Table) { _ = t.MergeWhile(o, func() error { return nil }) }

// MergeWhile is Merge that calls goOn after every few groups, so that the caller can count t's memory as it grows. It stops at an
// error, and t then holds an unknown part of o.
func (t *Table) MergeWhile(o *Table, goOn func() error) error {
	const few = 512
	t.NoteKind(o.kind)
	j := t.joiner()
	shared := align(t.grid, o.grid)
	regroup := o.leaf != t.leaf && o.leaf.Key() != t.leaf.Key()
	isCopy := j == nil && t.isReply() && len(t.groups) == 0 && len(o.groups) > maxUnindexed
	isCopy = isCopy && shared.n > 0 && (!regroup || groupsAlike(t.leaf, o.leaf))
	if isCopy {
		t.copyGroups(o)
	}
	for from := 0; from < len(o.groups); from += few {
		to := min(from+few, len(o.groups))
		switch {
		case j != nil:
			j.mergeSome(o, from, to)
		case isCopy:
			for i := from; i < to; i++ {
				t.foldGroup(i, shared, o, i)
			}
		case shared.n > 0:
			t.mergeSome(o, from, to, shared, regroup)
		}
		if err := goOn(); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) mergeSome(o *Table, from, to int, shared overlap, regroup bool) {
	for i := from; i < to; i++ {
		if o.Empty(i) {
			continue
		}
		lset := o.groups[i].labels
		if regroup {
			lset = t.leaf.GroupLabels(lset)
		}
		t.foldGroup(t.Group(lset), shared, o, i)
	}
}

func groupsAlike(a, b *leaf.Leaf) bool {
	return a.Op.PerSeries() == b.Op.PerSeries() && a.Without == b.Without && slices.Equal(a.Grouping, b.Grouping)
}

func (t *Table) foldGroup(group int, o overlap, src *Table, from int) {
	o = t.wanted(group, o)
	switch g := &src.groups[from]; {
	case o.n == 0:
	case g.open != nil:
		t.fold(group, o, source{g.open, src.leaf, g.labels})
	case g.packed != nil:
		lo, hi := o.srcRange()
		c := src.decodePacked(g, lo, hi)
		t.fold(group, o, source{c, src.leaf, g.labels})
		c.release()
	}
}

func (t *Table) fold(group int, o overlap, src source) {
	c := t.open(group)
	if c.foldInPlace(t.leaf, o, src) {
		return
	}
	t.held -= c.bytes()
	if t.leaf.Op == leaf.Quantile && c.sifter == nil && t.isReply() {
		c.reserveDistributions(o, src)
	}
	c.fold(t.leaf, o, src)
	t.held += c.bytes()
}

// foldInPlace is fold for a source of the same aggregation that has only rows, which c has the memory for. It reports
// whether that was the case.
func (c *cells) foldInPlace(l *leaf.Leaf, o overlap, src source) bool {
	if l.Op != src.leaf.Op || len(src.rows.v) == 0 || len(src.notes)+len(src.objects.v) > 0 || !o.isRun() {
		return false
	}
	rows := rowOpOf(l.Op)
	o = o.trim(src.rows, rows.width)
	if o.n == 0 {
		return true
	}
	from := src.rows.v[(o.src-src.rows.lo)*rows.width:][:o.n*rows.width]
	switch first := (o.dst - c.rows.lo) * rows.width; {
	case len(c.rows.v)+len(c.objects.v) == 0 && len(from) <= cap(c.rows.v):
		c.rows = span[float64]{o.dst, append(c.rows.v, from...)}
	case l.Op != leaf.None && first >= 0 && first+len(from) <= cap(c.rows.v) && len(c.rows.v) > 0:
		rows.merge(c.rows.cover(o.dst, o.dst+o.n, rows.width, Absent()), from)
	default:
		return false
	}
	return true
}

// source is a group that is being read.
type source struct {
	*cells
	leaf   *leaf.Leaf
	labels labels.Labels
}

func (c *cells) fold(l *leaf.Leaf, o overlap, src source) {
	c.notes.fold(o, src.notes)
	switch from := src.leaf.Op; {
	case from == leaf.None:
		c.addFloats(l, o, src.labels, src.rows)
		src.eachObject(o, func(at overlap, obj object) {
			c.addHistogram(l, at, src.labels, obj.(*histogramSum).sum)
		})
	case c.sifter != nil:
		src.eachObject(o, func(at overlap, obj object) { c.siftDistribution(l, at.dst, obj.(*distribution)) })
	case from == leaf.Samples && l.Op == leaf.Samples:
		src.eachObject(o, func(at overlap, obj object) { c.addRun(l, at, obj.(*sampleRun)) })
	case from == leaf.Distinct && l.Op == leaf.Distinct:
		c.foldMembers(l, o, src)
	case from == leaf.Sum && l.Op == leaf.Sum && len(c.rows.v) == 0 && o.isRun():
		c.copyRows(sumWidth, o, src.rows)
		c.mergeObjects(l, o, src)
	case from == l.Op, isMoments(from) && isMoments(l.Op):
		if op := rowOpOf(l.Op); op.width > 0 {
			c.combine(op.width, o, src.rows, op.width, op.merge)
		}
		c.mergeObjects(l, o, src)
	case from == leaf.Avg && l.Op == leaf.Sum:
		c.combine(sumWidth, o, src.rows, avgWidth, mergeAvgIntoSum)
		c.mergeObjects(l, o, src)
	case from == leaf.Avg && l.Op == leaf.Count:
		c.combine(1, o, src.rows, avgWidth, mergeAvgIntoCount)
		src.eachObject(o, func(at overlap, obj object) {
			c.combineOne(at, obj.(*histogramSum).n, mergeCount)
		})
	case l.Op == leaf.Group && (from == leaf.Count || from == leaf.Sum || from == leaf.Avg):
		c.combine(1, o, src.rows, rowWidth(from), addGroup)
		src.eachObject(o, func(at overlap, _ object) { c.combineOne(at, 1, addGroup) })
	default:
		panic(fmt.Sprintf("partial: %s does not serve %s", src.leaf, l))
	}
}

func (c *cells) mergeObjects(l *leaf.Leaf, o overlap, src source) {
	src.eachObject(o, func(at overlap, obj object) { c.mergeObject(l, at.dst, obj) })
}

// eachObject calls f for each object at a shared time, with the overlap of that one time.
func (c *cells) eachObject(o overlap, f func(at overlap, obj object)) {
	if len(c.objects.v) == 0 {
		return
	}
	o = o.clip(c.objects.lo, c.objects.hi(1))
	for k := range o.n {
		if obj := c.objects.v[o.srcAt(k)-c.objects.lo]; obj != nil {
			f(run(o.dstAt(k), o.srcAt(k), 1), obj)
		}
	}
}

// eachValue calls f for each value of v at a shared time, with its step in the destination.
func eachValue(o overlap, v span[float64], f func(step int, x float64)) {
	o = o.clip(v.lo, v.hi(1))
	for k := range o.n {
		if x := v.v[o.srcAt(k)-v.lo]; !IsAbsent(x) {
			f(o.dstAt(k), x)
		}
	}
}

// combineOne is combine for one number at one time, and rows that are one wide.
func (c *cells) combineOne(at overlap, x float64, f func(rows, src []float64)) {
	c.combine(1, at, span[float64]{at.src, []float64{x}}, 1, f)
}
