package members

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
)

// layout gives the group of each lane as an offset from a member's base. Groups are numbered as their series arrive, so even
// under by (pod, le), where no two strips share a group, nearly all strips share a layout. It never changes.
type layout struct {
	offsets     [lane.Count]int32          // 0 for a lane that is in no member
	least, most int32                      // of the offsets
	series      *[lane.Count]labels.Labels // if the summary needs them
}

// uniform is a constant: the layout of lanes that are all in one group.
var uniform layout

// groupRef is a base, and names a layout in one of three ways:
//
//	shape == 0, base >= 0   uniform
//	shape > 0               Set.layouts[shape-1]
//	base < 0                Set.layouts[^base], whose offsets count from 0, once shapes have run out
//
// The base is in halves so that a Member takes 24 bytes in four fields. The compiler keeps no larger struct in registers.
type groupRef struct{ baseLow, baseHigh, shape uint16 }

func (r groupRef) base() int32 { return int32(r.baseHigh)<<16 | int32(r.baseLow) }

func (ms *Set) layoutOf(m *Member) (l *layout, base int32) {
	base = m.groups.base()
	switch {
	case m.groups.shape > 0:
		return &ms.layouts[m.groups.shape-1], base
	case base < 0:
		return &ms.layouts[^base], 0
	}
	return &uniform, base
}

// GroupsOf sets the groups of a member's lanes in dst, and returns dst.
func (ms *Set) GroupsOf(m *Member, dst *[lane.Count]int32) *[lane.Count]int32 {
	l, base := ms.layoutOf(m)
	for i := range m.Lanes.End() {
		dst[i] = base + l.offsets[i]
	}
	return dst
}

// GroupOf returns the group of one lane.
func (ms *Set) GroupOf(m *Member, i int) int32 {
	l, base := ms.layoutOf(m)
	return base + l.offsets[i]
}

// SeriesOf returns the labels of a member's lanes, or nil if the summary needs none.
func (ms *Set) SeriesOf(m *Member) *[lane.Count]labels.Labels {
	l, _ := ms.layoutOf(m)
	return l.series
}

// copyGroups is GroupsOf, but leaves the other lanes of dst alone.
func (ms *Set) copyGroups(dst *[lane.Count]int32, m *Member) {
	for i := range m.Lanes.All {
		dst[i] = ms.GroupOf(m, i)
	}
}

// copySeries is copyGroups for the labels. dst is nil if the summary needs none.
func (ms *Set) copySeries(dst *[lane.Count]labels.Labels, m *Member) {
	if dst == nil {
		return
	}
	for i := range m.Lanes.All {
		dst[i] = ms.SeriesOf(m)[i]
	}
}

// layOut gives all the members of a strip some groups and labels. It adds their layout to the set unless that is known.
func (ms *Set) layOut(strip []Member, groups *[lane.Count]int32, series *[lane.Count]labels.Labels, known map[layout]int32) {
	var lanes lane.Mask
	for _, m := range strip {
		lanes |= m.Lanes
	}
	base := groups[lanes.First()]
	var shape uint16
	switch l := newLayout(lanes, groups, base, series); {
	case l == uniform:
	case len(ms.layouts) < math.MaxUint16:
		shape = uint16(ms.share(l, known) + 1)
	default:
		base = ^ms.share(newLayout(lanes, groups, 0, series), known)
	}
	for i := range strip {
		strip[i].groups = groupRef{uint16(base), uint16(base >> 16), shape}
	}
}

func newLayout(lanes lane.Mask, groups *[lane.Count]int32, base int32, series *[lane.Count]labels.Labels) layout {
	l := layout{series: series}
	for i := range lanes.All {
		l.offsets[i] = groups[i] - base
		l.least = min(l.least, l.offsets[i])
		l.most = max(l.most, l.offsets[i])
	}
	return l
}

// share returns the index of a layout, which it adds unless it is known.
func (ms *Set) share(l layout, known map[layout]int32) int32 {
	index, ok := known[l]
	if !ok {
		index = int32(len(ms.layouts))
		known[l] = index
		ms.layouts = append(ms.layouts, l)
	}
	return index
}
