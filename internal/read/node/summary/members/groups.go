package members

import (
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/store"
)

// ByGroup lists the strips that have, or have had, a lane of each group. With it, a read of one job does not walk the members
// of the whole fleet. The zero value is empty.
type ByGroup struct {
	strips tight.Lists[store.StripID]
	built  int // strips.Len() when it had no strip that has gone
}

// ByGroup indexes the members. The caller must give the result all later arrivals.
func (ms *Set) ByGroup() *ByGroup {
	x := &ByGroup{}
	var uniform [lane.Count]int32
	for i := range ms.List {
		m := &ms.List[i]
		x.note(m.Strip, m.Lanes, ms.GroupsOf(m, &uniform))
	}
	x.strips.Pack()
	x.built = x.strips.Len()
	return x
}

// Add lists the strips of some arrivals.
func (x *ByGroup) Add(arrivals []Arrival) {
	for i := range arrivals {
		a := &arrivals[i]
		x.note(a.Strip, a.Lanes, &a.groups)
	}
}

func (x *ByGroup) note(strip store.StripID, lanes lane.Mask, groups *[lane.Count]int32) {
	for i := range lanes.All() {
		known := x.strips.Of(groups[i])
		if len(known) == 0 || known[len(known)-1] != strip {
			x.strips.Add(groups[i], strip)
		}
	}
}

// Outgrown reports whether so many strips have come that it is worth dropping those that have gone.
func (x *ByGroup) Outgrown() bool { return x.strips.Len() > x.built+x.built/4 }

// Bytes returns the memory of the index, which may be nil.
func (x *ByGroup) Bytes() int {
	if x == nil {
		return 0
	}
	return x.strips.Bytes()
}

// Strips replaces dst with the strips of some groups, in the order of Set.List and without repeats.
func (x *ByGroup) Strips(dst []store.StripID, groups []int32) []store.StripID {
	dst = dst[:0]
	for _, g := range groups {
		for _, strip := range x.strips.Of(g) {
			if len(dst) == 0 || dst[len(dst)-1] != strip {
				dst = append(dst, strip)
			}
		}
	}
	slices.SortFunc(dst, CompareStrips)
	return slices.Compact(dst)
}

// AppendPlaces appends where List has the members of some strips, which are in its order.
func (ms *Set) AppendPlaces(dst []int32, strips []store.StripID) []int32 {
	at := 0
	for _, strip := range strips {
		// A job's strips are mostly neighbours, so the search begins with short strides.
		stride := 1
		for at+stride < len(ms.List) && CompareStrips(ms.List[at+stride].Strip, strip) < 0 {
			at += stride
			stride *= 8
		}
		ahead, _ := slices.BinarySearchFunc(ms.List[at:min(at+stride, len(ms.List))], strip, compareToStrip)
		for at += ahead; at < len(ms.List) && ms.List[at].Strip == strip; at++ {
			dst = append(dst, int32(at))
		}
	}
	return dst
}

func compareToStrip(m Member, strip store.StripID) int { return CompareStrips(m.Strip, strip) }
