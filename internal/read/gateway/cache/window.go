package cache

import (
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/wire"
)

// Window is the result of one leaf on the steps that late samples still reach, as of its Source's positions. With it a
// refresh reads those steps only for the groups that have late series. It is immutable, and stays on its gateway.
type Window struct {
	Grid       leaf.Grid
	ErrorBound float64

	// The groups that have had late series since a time, and in the lateFor before it. Not all have at every refresh.
	late, earlier partial.GroupSet
	since         time.Time

	groups []windowGroup
	v      []float64 // Grid.N for each group, or partial.Absent
	slots  []int32   // open addressing by hash: a group's number plus one
	bytes  int
}

type windowGroup struct {
	labels labels.Labels
	hash   partial.GroupHash
}

// lateFor is more than the time between two deliveries of a late source.
const lateFor = 2 * time.Minute

// NoteLate must be called once, before w is shared. before is the window that w replaces, or nil.
func (w *Window) NoteLate(late partial.GroupSet, before *Window, now time.Time) {
	switch w.late, w.since = late, now; {
	case before == nil:
	case now.Sub(before.since) < lateFor:
		w.late, w.earlier, w.since = before.late.With(late), before.earlier, before.since
	default:
		w.earlier = before.late
	}
}

// NewWindow returns nil if m has histograms.
func NewWindow(g leaf.Grid, m promql.Matrix) *Window {
	w := &Window{Grid: g, groups: make([]windowGroup, len(m)), v: make([]float64, len(m)*g.N), slots: make([]int32, 1<<bits.Len(uint(len(m)*3/2)))}
	if !fan.All(len(m), 40+2*g.N, func(lo, hi int) bool {
		for i := lo; i < hi; i++ {
			if len(m[i].Histograms) > 0 {
				return false
			}
			w.groups[i] = windowGroup{m[i].Metric, partial.HashOf(m[i].Metric)}
			spread(w.v[i*g.N:][:g.N], g.Start, g.Step, m[i].Floats)
		}
		wire.PackLabels(hi-lo, func(i int) *labels.Labels { return &w.groups[lo+i].labels })
		return true
	}) {
		return nil
	}
	w.bytes = 24*len(w.groups) + 8*len(w.v) + 4*len(w.slots)
	for i, group := range w.groups {
		at := int(group.hash)
		for w.slots[at&(len(w.slots)-1)] != 0 {
			at++
		}
		w.slots[at&(len(w.slots)-1)], w.bytes = int32(i+1), w.bytes+int(group.labels.ByteSize())
	}
	return w
}

// spread fills v, whose steps begin at start, with points that lie on them.
func spread(v []float64, start, step int64, points []promql.FPoint) {
	for i := range v {
		if len(points) > 0 && points[0].T == start {
			v[i], points = points[0].F, points[1:]
		} else {
			v[i] = partial.Absent()
		}
		start += step
	}
}

// find returns the first group with a hash that passes a test, or -1.
func (w *Window) find(h partial.GroupHash, is func(labels.Labels) bool) int {
	for at := int(h); ; at++ {
		i := int(w.slots[at&(len(w.slots)-1)]) - 1
		if i < 0 || w.groups[i].hash == h && is(w.groups[i].labels) {
			return i
		}
	}
}

// Patch returns what to read of g, if only the groups with late series are expected to have changed before a time.
func (w *Window) Patch(g leaf.Grid, changed int64) *partial.Patch {
	if w == nil || g.Start < w.Grid.Start {
		return &partial.Patch{From: g.Start}
	}
	// Some annotations are raised only by two steps.
	return &partial.Patch{From: g.At(max(min(g.Search(min(changed, w.Grid.End()+1)), g.N-2), 0)), Groups: w.late.With(w.earlier)}
}

// Misses reports whether w has a group that changed, and that p did not ask for. A group that w lacks had no series with
// a value, so the shards that call it late have sent all there is.
func (w *Window) Misses(p *partial.Patch, late partial.GroupSet) bool {
	return slices.ContainsFunc(late, func(h partial.GroupHash) bool {
		return !p.Groups.Has(h) && w.find(h, func(labels.Labels) bool { return true }) >= 0
	})
}

// Complete returns the leaf's result on g, from w and the result of reading p. It uses fresh up, and keeps no order.
func (w *Window) Complete(g leaf.Grid, p *partial.Patch, fresh promql.Matrix) promql.Matrix {
	first, early, used := w.Grid.Search(g.Start), g.Search(p.From), make([]bool, len(w.groups))
	kept := func(dst []promql.FPoint, i int) []promql.FPoint {
		for k, v := range w.v[i*w.Grid.N+first:][:early] {
			if !partial.IsAbsent(v) {
				dst = append(dst, promql.FPoint{T: g.At(k), F: v})
			}
		}
		return dst
	}
	fan.Each(len(fresh), 100+3*g.N, func(lo, hi int) {
		points := make([]promql.FPoint, 0, (hi-lo)*g.N)
		for k := lo; k < hi; k++ {
			s := &fresh[k]
			h := partial.HashOf(s.Metric)
			i := w.find(h, func(ls labels.Labels) bool { return labels.Equal(ls, s.Metric) })
			if i < 0 || p.Groups.Has(h) {
				continue
			}
			for len(s.Floats) > 0 && s.Floats[0].T < p.From { // A node may send more than it must.
				s.Floats = s.Floats[1:]
			}
			points = append(kept(points, i), s.Floats...)
			s.Floats, points, used[i] = slices.Clip(points), points[len(points):], true
		}
	})
	for i, group := range w.groups {
		if !used[i] && !p.Groups.Has(group.hash) {
			fresh = append(fresh, promql.Series{Metric: group.labels, Floats: kept(nil, i)})
		}
	}
	return slices.DeleteFunc(fresh, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
}

// Bytes estimates the memory that w holds. w may be nil.
func (w *Window) Bytes() int {
	if w == nil {
		return 0
	}
	return w.bytes + 4*len(w.late) + 4*len(w.earlier)
}
