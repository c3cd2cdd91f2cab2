// Package members holds the live series of one summary on one shard, strip by strip: which lanes it selects, the group of each,
// and how far each has been added to the stored steps. Nothing here locks.
package members

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/store"
)

// Member is the lanes of one strip that a part selects, and that have one watermark. A strip has several members only
// while some of its lanes lag.
type Member struct {
	Strip   store.StripID
	Through int64 // the watermark
	// groups is the group of all the lanes if it is not negative, and else the complement of an index in Set.layouts.
	// The members of a strip have the same.
	groups int32
	Lanes  lane.Mask
}

// CompareStrips gives the order of Set.List.
func CompareStrips(a, b store.StripID) int {
	return cmp.Compare(uint64(a.Number)<<32|uint64(a.Serial), uint64(b.Number)<<32|uint64(b.Serial))
}

// layout is the group of each lane. The pods of a job mostly have the same. It never changes.
type layout struct {
	groups [lane.Count]int32
	series *[lane.Count]labels.Labels // if the summary needs them
}

// Set is the live series of a part. The zero value is empty.
type Set struct {
	List    []Member // by strip
	layouts []layout
	shared  int // how many layouts there were after the last Compact
}

// Bytes estimates the memory of the set, without that of the labels.
func (ms *Set) Bytes() int {
	n := tight.Bytes(ms.List) + tight.Bytes(ms.layouts)
	if len(ms.layouts) > 0 && ms.layouts[0].series != nil {
		n += len(ms.layouts) * tight.Bytes(ms.layouts[0].series[:])
	}
	return n
}

// GroupsOf returns the groups of a member's lanes, in uniform if they have no layout.
func (ms *Set) GroupsOf(m *Member, uniform *[lane.Count]int32) *[lane.Count]int32 {
	if m.groups < 0 {
		return &ms.layouts[^m.groups].groups
	}
	for i := range uniform {
		uniform[i] = m.groups
	}
	return uniform
}

// GroupOf returns the group of one lane.
func (ms *Set) GroupOf(m *Member, i int) int32 {
	if m.groups < 0 {
		return ms.layouts[^m.groups].groups[i]
	}
	return m.groups
}

// SeriesOf returns the labels of a member's lanes, or nil if the summary needs none.
func (ms *Set) SeriesOf(m *Member) *[lane.Count]labels.Labels {
	if m.groups < 0 {
		return ms.layouts[^m.groups].series
	}
	return nil
}

// LanesIn returns the lanes of a member whose groups are wanted.
func (ms *Set) LanesIn(m *Member, wanted func(group int32) bool) (lanes lane.Mask) {
	if m.groups >= 0 {
		if wanted(m.groups) {
			return m.Lanes
		}
		return 0
	}
	groups := &ms.layouts[^m.groups].groups
	for i := range m.Lanes.All() {
		if wanted(groups[i]) {
			lanes |= lane.Only(i)
		}
	}
	return lanes
}

// Filter is LanesIn for member after member. It remembers the layouts that it has met lately, since many members share each.
type Filter struct {
	Set    *Set
	Wanted func(group int32) bool
	recent [64]filtered
}

type filtered struct {
	groups        int32
	tried, wanted lane.Mask
}

// LanesIn returns the lanes of a member whose groups are wanted.
func (f *Filter) LanesIn(m *Member) lane.Mask {
	known := &f.recent[uint32(m.groups)%uint32(len(f.recent))]
	if known.groups != m.groups || m.Lanes&^known.tried != 0 {
		*known = filtered{m.groups, m.Lanes, f.Set.LanesIn(m, f.Wanted)}
	}
	return known.wanted & m.Lanes
}

// ofStrip returns the range of List that has a strip's members.
func (ms *Set) ofStrip(strip store.StripID) (from, to int) {
	if n := len(ms.List); n == 0 || CompareStrips(ms.List[n-1].Strip, strip) < 0 {
		return n, n
	}
	from, _ = slices.BinarySearchFunc(ms.List, strip, compareToStrip)
	to = from
	for to < len(ms.List) && ms.List[to].Strip == strip {
		to++
	}
	return from, to
}

// Find returns the member that has a lane, or nil.
func (ms *Set) Find(at store.Lane) *Member {
	from, to := ms.ofStrip(at.Strip)
	for i := from; i < to; i++ {
		if ms.List[i].Lanes.Has(int(at.Lane)) {
			return &ms.List[i]
		}
	}
	return nil
}

// Arrival is some lanes of a strip that are about to become a member.
type Arrival struct {
	Strip   store.StripID
	Through int64
	Lanes   lane.Mask
	layout
}

// AppendArrival adds one series to a list of arrivals. Its labels are kept unless they are empty.
func AppendArrival(list []Arrival, at store.Lane, through int64, group int32, lset labels.Labels) []Arrival {
	if n := len(list) - 1; n < 0 || list[n].Strip != at.Strip || list[n].Through != through {
		list = append(list, Arrival{Strip: at.Strip, Through: through})
	}
	a := &list[len(list)-1]
	a.Lanes |= lane.Only(int(at.Lane))
	a.groups[at.Lane] = group
	if !lset.IsEmpty() {
		if a.series == nil {
			a.series = new([lane.Count]labels.Labels)
		}
		a.series[at.Lane] = lset
	}
	return list
}

// Add takes in some lanes that are in no member.
func (ms *Set) Add(arrivals []Arrival) {
	if len(arrivals) == 0 {
		return
	}
	order := make([]*Arrival, len(arrivals))
	for i := range arrivals {
		order[i] = &arrivals[i]
	}
	slices.SortFunc(order, func(a, b *Arrival) int { return CompareStrips(a.Strip, b.Strip) })
	if len(ms.List) == 0 {
		ms.List = make([]Member, 0, len(arrivals))
	}
	known := map[layout]int32{}
	for _, a := range order {
		from, to := ms.ofStrip(a.Strip)
		groups := ms.layOut(ms.List[from:to], a, known)
		var capacity [lane.Count]Member
		joined := capacity[:0]
		for _, m := range ms.List[from:to] {
			m.groups = groups
			joined = append(joined, m)
		}
		ms.Replace(from, to, Append(joined, Member{a.Strip, a.Through, groups, a.Lanes}))
	}
}

// layOut returns Member.groups for a strip that has some members and gains an arrival. It shares the layouts that are known.
func (ms *Set) layOut(had []Member, a *Arrival, known map[layout]int32) int32 {
	l, lanes := a.layout, a.Lanes
	for k := range had {
		lanes |= had[k].Lanes
		for i := range had[k].Lanes.All() {
			l.groups[i] = ms.GroupOf(&had[k], i)
			if l.series != nil {
				l.series[i] = ms.SeriesOf(&had[k])[i]
			}
		}
	}
	group, uniform := l.groups[lanes.First()], l.series == nil
	for i := range lanes.All() {
		uniform = uniform && l.groups[i] == group
	}
	if uniform {
		return group
	}
	return ms.share(l, known)
}

// share returns Member.groups for a layout, which it adds unless it is known.
func (ms *Set) share(l layout, known map[layout]int32) int32 {
	place, ok := known[l]
	if !ok {
		place = int32(len(ms.layouts))
		known[l] = place
		ms.layouts = append(ms.layouts, l)
	}
	return ^place
}

// Append appends m to a list that is in order, or joins it with one of its strip that has its watermark.
func Append(list []Member, m Member) []Member {
	for i := len(list) - 1; i >= 0 && list[i].Strip == m.Strip; i-- {
		if list[i].Through == m.Through {
			list[i].Lanes |= m.Lanes
			return list
		}
	}
	return append(list, m)
}

// Replace puts some members in the place of List[from:to].
func (ms *Set) Replace(from, to int, with []Member) {
	if more := len(with) - (to - from); len(ms.List)+more > cap(ms.List) {
		ms.List = append(make([]Member, 0, len(ms.List)+more+len(ms.List)/32), ms.List...)
	}
	ms.List = slices.Replace(ms.List, from, to, with...)
}

// Retract takes the watermark of one of m's lanes back to the time given, if it is later.
func (ms *Set) Retract(m *Member, i int, through int64) {
	switch {
	case through >= m.Through:
	case m.Lanes == lane.Only(i):
		m.Through = through
	default:
		m.Lanes &^= lane.Only(i)
		_, end := ms.ofStrip(m.Strip)
		ms.Replace(end, end, []Member{{m.Strip, through, m.groups, lane.Only(i)}})
	}
}

// Snapshot returns a set that later changes do not touch. It has the lanes that pick returns of each member.
func (ms *Set) Snapshot(pick func(*Member) lane.Mask) Set {
	picked := Set{List: make([]Member, 0, len(ms.List)), layouts: slices.Clip(ms.layouts)}
	for i := range ms.List {
		m := ms.List[i]
		m.Lanes = pick(&ms.List[i])
		if m.Lanes != 0 {
			picked.List = append(picked.List, m)
		}
	}
	return picked
}

// Compact drops the members that have no lanes left, and makes those with equal layouts share them. It gives each group the
// number that renumbered has for it, unless that is nil.
func (ms *Set) Compact(renumbered []int32) {
	ms.List = tight.Shrink(slices.DeleteFunc(ms.List, func(m Member) bool { return m.Lanes == 0 }))
	if renumbered == nil && len(ms.layouts) == ms.shared {
		return
	}
	renumber := func(group int32) int32 {
		if renumbered == nil {
			return group
		}
		return max(renumbered[group], 0) // A lane that has retired may have had a group that is gone.
	}
	old, known := ms.layouts, map[layout]int32{}
	ms.layouts = nil // A snapshot may still have them.
	for i := range ms.List {
		m := &ms.List[i]
		if m.groups >= 0 {
			m.groups = renumber(m.groups)
			continue
		}
		l := old[^m.groups]
		for k, group := range l.groups {
			l.groups[k] = renumber(group)
		}
		m.groups = ms.share(l, known)
	}
	ms.layouts = tight.Shrink(ms.layouts)
	ms.shared = len(ms.layouts)
}
