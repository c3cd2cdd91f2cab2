package summary

import (
	"slices"
	"sync"

	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/node/summary/tight"
)

// lookups lead from a filter to a part's groups, and from those to its series. Each is built by the first read that needs it,
// so a summary that nobody filters has none. From then on, whoever changes the part extends it.
type lookups struct {
	// building guards the fields under the part's shared lock. The exclusive lock is enough by itself.
	building sync.Mutex
	columns  []*column
	strips   *members.ByGroup
	// These have places, by group.
	retirees, resters *tight.Lists[int32]
}

func (l *lookups) bytes() int {
	l.building.Lock()
	defer l.building.Unlock()
	n := l.strips.Bytes() + l.retirees.Bytes() + l.resters.Bytes()
	for _, c := range l.columns {
		n += c.bytes()
	}
	return n
}

// columnLocked returns the index of one label. It needs only the shared lock, as do the next three.
func (p *part) columnLocked(name string) *column {
	l := &p.lookups
	l.building.Lock()
	defer l.building.Unlock()
	if i := slices.IndexFunc(l.columns, func(c *column) bool { return c.name == name }); i >= 0 {
		return l.columns[i]
	}
	c := newColumn(name, len(p.groups), func(g int) string { return p.groups[g].labels.Get(name) })
	l.columns = append(l.columns, c)
	return c
}

func (p *part) stripsByGroupLocked() *members.ByGroup {
	l := &p.lookups
	l.building.Lock()
	defer l.building.Unlock()
	if l.strips == nil {
		l.strips = p.members.ByGroup()
	}
	return l.strips
}

func (p *part) retireesByGroupLocked() *tight.Lists[int32] {
	return p.lookups.places(&p.lookups.retirees, len(p.retired.list), func(i int) int32 { return p.retired.list[i].group })
}

func (p *part) restersByGroupLocked() *tight.Lists[int32] {
	return p.lookups.places(&p.lookups.resters, len(p.resting.list), func(i int) int32 { return p.resting.list[i].group })
}

// places returns one of the lists of places. If that is missing, it builds it for so many series.
func (l *lookups) places(lists **tight.Lists[int32], n int, groupOf func(i int) int32) *tight.Lists[int32] {
	l.building.Lock()
	defer l.building.Unlock()
	if *lists == nil {
		built := new(tight.Lists[int32])
		for i := range n {
			if g := groupOf(i); g != returned {
				built.Add(g, int32(i))
			}
		}
		built.Pack()
		*lists = built
	}
	return *lists
}

// admitLocked makes members of some arrivals.
func (p *part) admitLocked(arrivals []members.Arrival) {
	p.members.Add(arrivals)
	if p.lookups.strips != nil {
		p.lookups.strips.Add(arrivals)
	}
}

// reindexLocked follows a review. renumbered has the new number of each group, or -1, and is nil if they have kept theirs.
func (p *part) reindexLocked(renumbered []int32) {
	l := &p.lookups
	if l.strips != nil && (renumbered != nil || l.strips.Outgrown()) {
		l.strips = p.members.ByGroup()
	}
	if renumbered == nil {
		for _, c := range l.columns {
			c.groups.Pack()
		}
		return
	}
	l.retirees = nil
	oldNumbers := make([]int32, len(p.groups))
	for old, g := range renumbered {
		if g >= 0 {
			oldNumbers[g] = int32(old)
		}
	}
	for i, c := range l.columns {
		l.columns[i] = newColumn(c.name, len(p.groups), func(g int) string { return c.values[c.valueOf[oldNumbers[g]]] })
	}
}

// setMembershipLocked replaces all series and groups.
func (p *part) setMembershipLocked(m membership) {
	p.membership = m
	p.lookups.columns = nil
	p.lookups.strips = nil
	p.lookups.retirees = nil
	p.lookups.resters = nil
}
