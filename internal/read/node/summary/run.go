package summary

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// run computes a stretch of a part's stored steps from samples, for a backfill or a repair. It takes each series up to the
// watermark that it had when the run began. So it needs no lock, and upkeep may meanwhile add what lies past those watermarks.
//
// Its series are the members that the part had at a mark, and those that were retired then. It selects the latter from the
// store, since the part knows only the recent ones. A series that is born later has a watermark before its first sample.
type run struct {
	span
	part    *part
	mark    store.Mark
	floor   int64 // that the part had absorbed
	members members.Set
	through map[store.Key]int64 // of the retirees whose watermarks are before the end
	// rows has the row in table of each of the part's groups that has members, or -1. If closed, the table takes no other groups.
	rows     []int32
	table    *partial.Table
	groups   []labels.Labels // of the first rows, until addGroups
	closed   bool
	series   int   // that it has taken
	expected int64 // bytes of its table; only for a backfill
	err      error
}

// newRunLocked begins a run over some of the part's groups, or all if that is nil.
func (p *part) newRunLocked(stretch span, groups []int32) *run {
	s := p.summary
	r := &run{span: stretch, part: p, floor: p.floor, through: map[store.Key]int64{}, closed: groups != nil}
	r.mark = p.markLocked()
	r.table = partial.New(s.leaf, s.steps(stretch.from, stretch.to))
	r.rows = slices.Repeat([]int32{-1}, len(p.groups))
	for _, g := range groups {
		r.take(g)
	}
	for g := 0; !r.closed && g < len(p.groups); g++ {
		if p.groups[g].size > 0 {
			r.take(int32(g))
		}
	}
	r.members = p.members.Snapshot(func(m *members.Member) lane.Mask {
		switch {
		case m.Through < stretch.from:
			return 0
		case r.closed:
			return p.members.LanesIn(m, func(g int32) bool { return r.rows[g] >= 0 })
		}
		return m.Lanes
	})
	for i := range p.retired.list {
		if x := &p.retired.list[i]; x.group != returned && x.through < stretch.to {
			r.through[x.series.Key()] = x.through
		}
	}
	return r
}

// take gives a group the next row. The caller holds the part's lock.
func (r *run) take(group int32) {
	if r.rows[group] < 0 {
		r.rows[group] = int32(len(r.groups))
		r.groups = append(r.groups, r.part.groups[group].labels)
	}
}

// addGroups makes the rows. A backfill calls it only once it has its memory, since a million empty rows take 100 MB.
func (r *run) addGroups() {
	for _, lset := range r.groups {
		r.table.Group(lset)
	}
	r.groups = nil
}

// bytes estimates the memory that the run takes until its panes are packed.
func (r *run) bytes() int64 {
	return r.expected + int64(len(r.rows))*rowBytes + int64(len(r.members.List))*int64(unsafe.Sizeof(members.Member{}))
}

func (r *run) wanted() bool { return r.err == nil && !r.part.summary.gone.Load() }

// slabs packs the result, with the rows of the table for groups. Unless to is nil, it spills the old panes.
func (r *run) slabs(to *spillFile, between func()) (slabs []*slab) {
	const few = 64
	s, all := r.part.summary, r.table.Grid()
	for t := all.Start; all.N > 0 && t <= all.End(); {
		pane := r.part.paneOf(t)
		b := s.newSlab(pane, r.to)
		for row := range r.table.Len() {
			b.Add(r.table, row)
			b.next(int32(row))
			if row%few == few-1 {
				between()
			}
		}
		if to != nil {
			to = s.spillFileFor(b.slab.last)
		}
		slabs = append(slabs, b.finish(to))
		t = pane.At(paneSteps)
	}
	return slabs
}

// rowOf returns the row of a retired series, or false if the run does not take its group.
func (r *run) rowOf(lset labels.Labels, sc *scratch) (int, bool) {
	s := r.part.summary
	s.kind.Note(partial.KindOf(lset))
	row, known := r.table.Find(sc.borrowGroup(s.leaf, lset))
	if known || r.closed {
		return row, known
	}
	return r.table.Group(s.leaf.GroupLabels(lset)), true
}

// watermarkOf returns how far the run takes a retired series.
func (r *run) watermarkOf(id store.ID) int64 {
	if through, lags := r.through[id.Key()]; lags {
		return through
	}
	return forever
}

// addRows adds some lanes up to their watermark. Lane i goes to row rows[i] of the table.
func (r *run) addRows(rows *[lane.Count]int32, series *[lane.Count]labels.Labels, values *partial.Rows, lanes lane.Mask, through int64, sc *scratch) {
	if r.err != nil {
		return
	}
	r.series += lanes.Len()
	if g := values.Grid; through < r.to && through < g.End() {
		g = g.Within(never, through)
		sc.cutRows.Reset(g, lanes, values.V[:g.N], values.Note)
		values = &sc.cutRows
	}
	for i := range (values.Mask &^ lanes).All() {
		rows[i] = -1
	}
	r.table.AddRows(rows, series, values)
}

// addSteps is addRows for one series.
func (r *run) addSteps(row int32, series labels.Labels, steps *partial.Steps, through int64, sc *scratch) {
	if r.err != nil {
		return
	}
	r.series++
	if through < r.to {
		sc.cutSteps.CopyUntil(steps, through)
		steps = &sc.cutSteps
	}
	r.table.Add(int(row), series, steps)
}
