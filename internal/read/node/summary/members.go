package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store"
)

// member is the lanes of one strip that a part selects, and that have one watermark. A strip has several members only
// while some of its lanes lag.
type member struct {
	strip   store.StripID
	through int64 // the watermark
	// groups is the group of all the lanes if it is not negative, and else the complement of an index in members.layouts.
	// The members of a strip have the same.
	groups int32
	lanes  lane.Mask
}

func compareStrips(a, b store.StripID) int {
	return cmp.Compare(uint64(a.Number)<<32|uint64(a.Serial), uint64(b.Number)<<32|uint64(b.Serial))
}

// layout is the group of each lane. The pods of a job mostly have the same. It never changes.
type layout struct {
	groups [lane.Count]int32
	series *[lane.Count]labels.Labels // if the summary needs them
}

// members is the live series of a part.
type members struct {
	list    []member // by strip
	layouts []layout
	shared  int // how many layouts there were after the last compact
}

func (ms *members) bytes() int {
	n := sizeOf(ms.list) + sizeOf(ms.layouts)
	if len(ms.layouts) > 0 && ms.layouts[0].series != nil {
		n += len(ms.layouts) * sizeOf(ms.layouts[0].series[:])
	}
	return n
}

// groupsOf returns the groups of a member's lanes, in uniform if they have no layout.
func (ms *members) groupsOf(m *member, uniform *[lane.Count]int32) *[lane.Count]int32 {
	if m.groups < 0 {
		return &ms.layouts[^m.groups].groups
	}
	for i := range uniform {
		uniform[i] = m.groups
	}
	return uniform
}

func (ms *members) groupOf(m *member, i int) int32 {
	if m.groups < 0 {
		return ms.layouts[^m.groups].groups[i]
	}
	return m.groups
}

// seriesOf returns the labels of a member's lanes, or nil if the summary needs none.
func (ms *members) seriesOf(m *member) *[lane.Count]labels.Labels {
	if m.groups < 0 {
		return ms.layouts[^m.groups].series
	}
	return nil
}

// lanesIn returns the lanes of a member whose groups are wanted.
func (ms *members) lanesIn(m *member, wanted func(group int32) bool) (lanes lane.Mask) {
	if m.groups >= 0 {
		if wanted(m.groups) {
			return m.lanes
		}
		return 0
	}
	groups := &ms.layouts[^m.groups].groups
	for i := range m.lanes.All() {
		if wanted(groups[i]) {
			lanes |= lane.Only(i)
		}
	}
	return lanes
}

// ofStrip returns the range of list that has a strip's members.
func (ms *members) ofStrip(strip store.StripID) (from, to int) {
	if n := len(ms.list); n == 0 || compareStrips(ms.list[n-1].strip, strip) < 0 {
		return n, n
	}
	from, _ = slices.BinarySearchFunc(ms.list, strip, func(m member, id store.StripID) int { return compareStrips(m.strip, id) })
	to = from
	for to < len(ms.list) && ms.list[to].strip == strip {
		to++
	}
	return from, to
}

// find returns the member that has a lane, or nil.
func (ms *members) find(at store.Lane) *member {
	from, to := ms.ofStrip(at.Strip)
	for i := from; i < to; i++ {
		if ms.list[i].lanes.Has(int(at.Lane)) {
			return &ms.list[i]
		}
	}
	return nil
}

// arrival is some lanes of a strip that are about to become a member.
type arrival struct {
	strip   store.StripID
	through int64
	lanes   lane.Mask
	layout
}

// appendArrival adds one series to a list of arrivals. Its labels are kept unless they are empty.
func appendArrival(list []arrival, at store.Lane, through int64, group int32, lset labels.Labels) []arrival {
	if n := len(list) - 1; n < 0 || list[n].strip != at.Strip || list[n].through != through {
		list = append(list, arrival{strip: at.Strip, through: through})
	}
	a := &list[len(list)-1]
	a.lanes |= lane.Only(int(at.Lane))
	a.groups[at.Lane] = group
	if !lset.IsEmpty() {
		if a.series == nil {
			a.series = new([lane.Count]labels.Labels)
		}
		a.series[at.Lane] = lset
	}
	return list
}

// add takes in some lanes that are in no member.
func (ms *members) add(arrivals []arrival) {
	if len(arrivals) == 0 {
		return
	}
	order := make([]*arrival, len(arrivals))
	for i := range arrivals {
		order[i] = &arrivals[i]
	}
	slices.SortFunc(order, func(a, b *arrival) int { return compareStrips(a.strip, b.strip) })
	if len(ms.list) == 0 {
		ms.list = make([]member, 0, len(arrivals))
	}
	known := map[layout]int32{}
	for _, a := range order {
		from, to := ms.ofStrip(a.strip)
		groups := ms.layOut(ms.list[from:to], a, known)
		var capacity [lane.Count]member
		joined := capacity[:0]
		for _, m := range ms.list[from:to] {
			m.groups = groups
			joined = append(joined, m)
		}
		ms.replace(from, to, appendMember(joined, member{a.strip, a.through, groups, a.lanes}))
	}
}

// layOut returns member.groups for a strip that has some members and gains an arrival. It shares the layouts that are known.
func (ms *members) layOut(had []member, a *arrival, known map[layout]int32) int32 {
	l, lanes := a.layout, a.lanes
	for k := range had {
		lanes |= had[k].lanes
		for i := range had[k].lanes.All() {
			l.groups[i] = ms.groupOf(&had[k], i)
			if l.series != nil {
				l.series[i] = ms.seriesOf(&had[k])[i]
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

// share returns member.groups for a layout, which it adds unless it is known.
func (ms *members) share(l layout, known map[layout]int32) int32 {
	place, ok := known[l]
	if !ok {
		place = int32(len(ms.layouts))
		known[l] = place
		ms.layouts = append(ms.layouts, l)
	}
	return ^place
}

// appendMember appends m to a list that is in order, or joins it with one of its strip that has its watermark.
func appendMember(list []member, m member) []member {
	for i := len(list) - 1; i >= 0 && list[i].strip == m.strip; i-- {
		if list[i].through == m.through {
			list[i].lanes |= m.lanes
			return list
		}
	}
	return append(list, m)
}

// replace puts some members in the place of list[from:to].
func (ms *members) replace(from, to int, with []member) {
	if more := len(with) - (to - from); len(ms.list)+more > cap(ms.list) {
		ms.list = append(make([]member, 0, len(ms.list)+more+len(ms.list)/8), ms.list...)
	}
	ms.list = slices.Replace(ms.list, from, to, with...)
}

// retract takes the watermark of one of m's lanes back to the time given, if it is later.
func (ms *members) retract(m *member, i int, through int64) {
	switch {
	case through >= m.through:
	case m.lanes == lane.Only(i):
		m.through = through
	default:
		m.lanes &^= lane.Only(i)
		_, end := ms.ofStrip(m.strip)
		ms.replace(end, end, []member{{m.strip, through, m.groups, lane.Only(i)}})
	}
}

// compact drops the members that have no lanes left, and makes those with equal layouts share them. It gives each group the
// number that renumbered has for it, unless that is nil.
func (ms *members) compact(renumbered []int32) {
	ms.list = shrink(slices.DeleteFunc(ms.list, func(m member) bool { return m.lanes == 0 }))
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
	ms.layouts = nil // A run may still be reading them.
	for i := range ms.list {
		m := &ms.list[i]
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
	ms.layouts = shrink(ms.layouts)
	ms.shared = len(ms.layouts)
}
