package head

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/store/block"
)

// Load puts b's samples in [mint, maxt] into dst, which must be empty. It reports whether the arena has all that the series
// has from mint on.
func (a *Arena) Load(b *Buffer, mint, maxt int64, dst *block.Samples) (covered bool) {
	p := b.Place()
	i := int(p.Lane)
	current, _ := a.Current(p.Strip, p.mask())
	covered = current.reachesBackTo(i, mint)
	if !covered {
		frozen, _ := a.Frozen(p.Strip, p.mask())
		covered = frozen.reachesBackTo(i, mint)
		frozen.appendLane(dst, i, mint, maxt)
	}
	current.appendLane(dst, i, mint, maxt)
	return covered
}

// Load appends the samples that a place has in f within [mint, maxt].
func (f *Frozen) Load(p Place, mint, maxt int64, dst *block.Samples) {
	t, _ := f.Table(p.Strip, p.mask())
	t.appendLane(dst, int(p.Lane), mint, maxt)
}

// Rows returns the length of the table that a place has in f.
func (f *Frozen) Rows(p Place) int {
	t, _ := f.Table(p.Strip, p.mask())
	return t.Len()
}

// reachesBackTo reports whether a lane has a sample at a time or before it.
func (t *Table) reachesBackTo(i int, time int64) bool {
	from, to := t.Span(i)
	return from < to && t.Time(from) <= time
}

func (t *Table) appendAll(dst *block.Samples, i int) {
	t.appendLane(dst, i, math.MinInt64, math.MaxInt64)
}

// appendLane appends the samples that a lane has in [mint, maxt].
func (t *Table) appendLane(dst *block.Samples, i int, mint, maxt int64) {
	from, to := t.Span(i)
	if from < to && t.Time(from) < mint {
		from = t.After(mint - 1)
	}
	to = min(to, t.After(maxt))
	if from >= to || !dst.MayGrow(to-from) {
		return
	}
	n := len(dst.T)
	dst.T = t.AppendTimes(dst.T, from, to)
	dst.V = slices.Grow(dst.V, to-from)[:len(dst.T)]
	t.Column(dst.V[n:], i, from, to)
	if !t.Holes(from, to).Has(i) {
		return
	}
	kept := n
	for row := from; row < to; row++ {
		if !t.mask(row, t.holes).Has(i) {
			dst.T[kept] = dst.T[n+row-from]
			dst.V[kept] = dst.V[n+row-from]
			kept++
		}
	}
	dst.T = dst.T[:kept]
	dst.V = dst.V[:kept]
}

// Range is the samples in [MinT, MaxT]. If Tail is not 0, only so many of those up to From are needed.
type Range struct {
	MinT, MaxT int64
	From       int64
	Tail       int
}
