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
	Through int64    // the watermark
	groups  groupRef // the same in all the members of a strip
	Lanes   lane.Mask
}

// CompareStrips gives the order of Set.List.
func CompareStrips(a, b store.StripID) int {
	return cmp.Compare(uint64(a.Number)<<32|uint64(a.Serial), uint64(b.Number)<<32|uint64(b.Serial))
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

// ofStrip returns the range of List that has a strip's members.
func (ms *Set) ofStrip(strip store.StripID) (from, to int) {
	if n := len(ms.List); n == 0 || CompareStrips(ms.List[n-1].Strip, strip) < 0 {
		return n, n
	}
	from, _ = slices.BinarySearchFunc(ms.List, strip, func(m Member, id store.StripID) int { return CompareStrips(m.Strip, id) })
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
	groups  [lane.Count]int32
	series  *[lane.Count]labels.Labels // if the summary needs them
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

// Add takes in some lanes that are in no member. It changes the arrivals.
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
		var capacity [lane.Count]Member
		joined := append(capacity[:0], ms.List[from:to]...)
		for i := range joined {
			ms.copyGroups(&a.groups, &joined[i])
			ms.copySeries(a.series, &joined[i])
		}
		joined = Append(joined, Member{Strip: a.Strip, Through: a.Through, Lanes: a.Lanes})
		ms.layOut(joined, &a.groups, a.series, known)
		ms.Replace(from, to, joined)
	}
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
	old := Set{layouts: ms.layouts}
	ms.layouts = nil // A snapshot may still have them.
	known := map[layout]int32{}
	for rest := ms.List; len(rest) > 0; {
		var groups [lane.Count]int32
		n := 0
		for ; n < len(rest) && rest[n].Strip == rest[0].Strip; n++ {
			old.copyGroups(&groups, &rest[n])
		}
		for i := 0; renumbered != nil && i < lane.Count; i++ {
			groups[i] = renumbered[groups[i]]
		}
		ms.layOut(rest[:n], &groups, old.SeriesOf(&rest[0]), known)
		rest = rest[n:]
	}
	ms.layouts = tight.Shrink(ms.layouts)
	ms.shared = len(ms.layouts)
}
