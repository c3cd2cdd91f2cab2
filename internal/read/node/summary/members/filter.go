package members

import (
	"slices"

	"harborline.example/tidemark/internal/lane"
)

// Filter finds the lanes of a set that are in some groups. The zero value is ready for Reset.
type Filter struct {
	least, most int32    // of the groups
	bits        []uint64 // bit i is for group least+i
	// recent has the results for some members, since many have the same groups.
	recent [64]filtered
}

type filtered struct {
	groups        groupRef
	tried, wanted lane.Mask
}

// Reset readies f for one set, which must not change meanwhile.
func (f *Filter) Reset(groups []int32) {
	*f = Filter{most: -1, bits: f.bits[:0]}
	if len(groups) == 0 {
		return
	}
	f.least = slices.Min(groups)
	f.most = slices.Max(groups)
	f.bits = append(f.bits, make([]uint64, (f.most-f.least)/64+1)...)
	for _, group := range groups {
		i := uint32(group - f.least)
		f.bits[i/64] |= 1 << (i % 64)
	}
}

// Has reports whether a group is among f's.
func (f *Filter) Has(group int32) bool {
	i := uint32(group - f.least)
	return int(i/64) < len(f.bits) && f.bits[i/64]>>(i%64)&1 != 0
}

// Skip returns the place of the first member from i on that may have one of the groups, or the length of the list. A read of
// one pod passes over nearly all members here.
func (f *Filter) Skip(ms *Set, i int) int {
	for ; i < len(ms.List); i++ {
		l, base := ms.layoutOf(&ms.List[i])
		if base+l.least <= f.most && f.least <= base+l.most {
			break
		}
	}
	return i
}

// LanesIn returns the lanes of a member that are in the groups.
func (f *Filter) LanesIn(ms *Set, m *Member) lane.Mask {
	known := &f.recent[(uint32(m.groups.base())+uint32(m.groups.shape)<<16)*0x9e3779b1>>26]
	if known.groups != m.groups || m.Lanes&^known.tried != 0 {
		*known = filtered{m.groups, m.Lanes, f.tryLanes(ms, m)}
	}
	return known.wanted & m.Lanes
}

func (f *Filter) tryLanes(ms *Set, m *Member) (wanted lane.Mask) {
	l, base := ms.layoutOf(m)
	for i := range m.Lanes.All {
		if f.Has(base + l.offsets[i]) {
			wanted |= lane.Only(i)
		}
	}
	return wanted
}
