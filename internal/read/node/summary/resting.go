package summary

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// Under increase(x[30d]) with pods that live two days, 14 in 16 series have retired and lie wholly in the window. Each has one
// value, its plateau, until the window's start reaches its first sample. Such a series rests: reads and upkeep take only the pool
// of its group. It wakes, and is a retiree again, shortly before its plateau ends, or when it is written to.
//
// Nothing is ever subtracted from a pool. It is added up again from the series that still rest. Those all have the part's watermark.

// rester is a series that rests. Its plateau lasts for the summary's reach after the start of its bounds.
type rester struct {
	series store.Brief
	group  int32 // or returned
	value  float64
}

// pool is the sum, least or greatest of the values of a group's resters.
type pool struct {
	value float64 // absent if they have none
	lost  float64 // what rounding has left out of a sum
}

// resters is those of one part.
type resters struct {
	list  []rester
	index index
	pools []pool  // by group
	stale []int32 // the groups that have lost a rester since their pools were added up
	span          // of times at which all pools hold; void while the list is empty
}

func (rs *resters) bytes() int {
	return tight.Bytes(rs.list) + tight.Bytes(rs.index) + tight.Bytes(rs.pools)
}

func (rs *resters) count() int         { return len(rs.list) }
func (rs *resters) key(i int) store.ID { return rs.list[i].series.ID() }
func (rs *resters) is(i int, id store.ID) bool {
	return rs.list[i].group != returned && rs.key(i).Same(id)
}

func (r *rester) until(s *summary) int64 {
	first, _ := r.series.Bounds()
	return first + s.leaf.Reach
}

// addToPool takes a rester into the pool of its group.
func (rs *resters) addToPool(r *rester, op leaf.Op) {
	for int(r.group) >= len(rs.pools) {
		rs.pools = tight.Append(rs.pools, pool{value: partial.Absent()})
	}
	switch p := &rs.pools[r.group]; {
	case partial.IsAbsent(r.value):
	case partial.IsAbsent(p.value):
		p.value = r.value
	case op == leaf.Min:
		p.value = min(p.value, r.value)
	case op == leaf.Max:
		p.value = max(p.value, r.value)
	default: // Knuth's two-sum
		sum := p.value + r.value
		part := sum - p.value
		p.lost += (p.value - (sum - part)) + (r.value - part)
		p.value = sum
	}
}

// pools reports whether one value can stand for many series in the summary's groups.
func (s *summary) pools() bool {
	op := s.leaf.Op
	return (op == leaf.Sum || op == leaf.Min || op == leaf.Max) && !s.needsLabels && s.window.Until == 0
}

// restSlack is how long before the end of its plateau a series wakes. Up to twice as early, it wakes along with others.
func (s *summary) restSlack() int64 { return max(s.leaf.Reach/256, 10*60_000) }

// plateauEdge returns the time up to which a plateau must last, to hold at t. The retention floor can cut a series before the
// window's start does.
func (p *part) plateauEdge(t int64) int64 {
	sh := p.store()
	return max(t, sh.Floor()+sh.FloorReach()+p.summary.leaf.Reach)
}

// restLocked makes a retiree rest, if it can for a good while. edge is the present plateauEdge. The caller forgets the retiree.
func (p *part) restLocked(r *retiree, edge int64) bool {
	const largest = 1e200 // No sum of such values overflows.
	s, rs := p.summary, &p.resting
	value := r.plateau.Value
	switch {
	case !s.pools() || r.group == returned:
		return false
	case s.window.Step > 0 && r.through != p.sealed:
		return false
	case !r.plateau.Covers(s.lastStep(s.openFrom()), edge+3*s.restSlack()):
		return false
	case !partial.IsAbsent(value) && !(math.Abs(value) < largest):
		return false
	}
	brief, ok := store.BriefOf(&r.series, r.plateau.To-s.leaf.Reach, r.newest)
	if !ok {
		return false
	}
	x := rester{series: brief, group: r.group, value: value}
	if len(rs.list) == 0 {
		rs.span = span{never, forever}
	}
	rs.from = max(rs.from, r.plateau.From)
	rs.to = min(rs.to, x.until(s))
	rs.list = tight.Append(rs.list, x)
	rs.index = extend(rs.index, rs)
	rs.addToPool(&x, s.leaf.Op)
	if p.lookups.resters != nil {
		p.lookups.resters.Add(x.group, int32(len(rs.list)-1))
	}
	return true
}

// wakeLocked makes a rester a retiree. The caller adds up its pool again.
func (p *part) wakeLocked(x *rester) {
	s := p.summary
	_, newest := x.series.Bounds()
	p.listRetireeLocked(retiree{
		series: x.series.With(s.name), newest: newest, through: p.sealed, group: x.group,
		measured: true, plateau: kernel.Plateau{From: p.resting.from, To: x.until(s), Value: x.value},
	})
	x.group = returned
}

// findRetireeLocked returns nil unless a series is a retiree. It wakes one that rests, so the caller must end with repoolLocked.
func (p *part) findRetireeLocked(id store.ID) *retiree {
	rs := &p.resting
	if i, ok := find(rs.index, rs, id); ok {
		rs.stale = append(rs.stale, rs.list[i].group)
		p.wakeLocked(&rs.list[i])
	}
	return p.retired.find(id)
}

// repoolLocked adds up the pools that findRetireeLocked has left stale.
func (p *part) repoolLocked() {
	rs := &p.resting
	slices.Sort(rs.stale)
	for _, g := range slices.Compact(rs.stale) {
		rs.pools[g] = pool{value: partial.Absent()}
		for _, i := range p.restersByGroupLocked().Of(g) {
			if x := &rs.list[i]; x.group != returned {
				rs.addToPool(x, p.summary.leaf.Op)
			}
		}
	}
	rs.stale = nil
}

// wakeForLocked wakes the series whose plateaus lack some of the given times, or will soon.
func (p *part) wakeForLocked(times span) {
	s, rs := p.summary, &p.resting
	if len(rs.list) == 0 {
		return
	}
	edge := p.plateauEdge(times.to)
	if rs.from <= times.from && edge+s.restSlack() <= rs.to {
		return
	}
	for i := range rs.list {
		if x := &rs.list[i]; x.group != returned && (rs.from > times.from || x.until(s) < edge+2*s.restSlack()) {
			p.wakeLocked(x)
		}
	}
	p.rebuildRestingLocked(nil)
}

// rebuildRestingLocked forgets the series that have woken. It gives each group the number that renumbered has for it, unless that is nil.
func (p *part) rebuildRestingLocked(renumbered []int32) {
	rs := &p.resting
	rs.list = tight.Shrink(slices.DeleteFunc(rs.list, func(x rester) bool { return x.group == returned }))
	rs.index = extend(nil, rs)
	rs.pools = rs.pools[:0]
	rs.to = forever
	for i := range rs.list {
		x := &rs.list[i]
		if renumbered != nil {
			x.group = renumbered[x.group]
		}
		rs.to = min(rs.to, x.until(p.summary))
		rs.addToPool(x, p.summary.leaf.Op)
	}
	p.lookups.resters = nil
}

// foldPool adds the pool of a group at every step of g.
func (f *folder) foldPool(group int32, g leaf.Grid) {
	if int(group) >= len(f.resting.pools) {
		return
	}
	p := f.resting.pools[group]
	if partial.IsAbsent(p.value) {
		return
	}
	f.addConstant(group, p.value, g)
	if p.lost != 0 {
		f.addConstant(group, p.lost, g)
	}
}

// foldRestingLocked adds the values that the selected resters have on g.
func (v *visit) foldRestingLocked(g leaf.Grid) error {
	p, rs := v.part, &v.part.resting
	if len(rs.list) == 0 || g.N == 0 {
		return nil
	}
	v.sc.floor = v.floor
	f := folder{part: p, sc: v.sc, sink: v, leaf: v.leaf}
	defer f.flush()
	groups := v.sc.groups
	if len(v.filter) == 0 {
		groups = groups[:0]
		for group := range rs.pools {
			groups = append(groups, int32(group))
		}
		v.sc.groups = groups
	}
	v.examined += len(groups)
	if v.floor != 0 || g.Start < rs.from || p.plateauEdge(g.End()) > rs.to { // as for a range that ends next week
		return v.evaluateRestingLocked(&f, groups, g)
	}
	for _, group := range groups {
		f.foldPool(group, g)
		if err := v.charge(); err != nil {
			return err
		}
	}
	return nil
}

// evaluateRestingLocked reads the samples of some groups' resters, for times at which their pools may not hold.
func (v *visit) evaluateRestingLocked(f *folder, groups []int32, g leaf.Grid) error {
	p, sc := v.part, v.sc
	var places []int32
	for _, group := range groups {
		places = append(places, p.restersByGroupLocked().Of(group)...)
	}
	slices.Sort(places)
	v.examined += len(places)
	for some := range slices.Chunk(places, longBatch) {
		sc.series = sc.series[:0]
		sc.owners = sc.owners[:0]
		for _, i := range some {
			if x := &p.resting.list[i]; x.group != returned {
				sc.series = append(sc.series, x.series.With(p.summary.name))
				sc.owners = append(sc.owners, x.group)
			}
		}
		if err := f.evaluateSeries(g); err != nil {
			return err
		}
		if err := cmp.Or(v.charge(), v.ctx.Err()); err != nil {
			return err
		}
		sc.pause()
	}
	return nil
}
