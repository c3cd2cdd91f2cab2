package summary

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// group outlives its series for as long as its steps are in the window.
type group struct {
	labels labels.Labels
	last   int64 // it has no stored step after this time
	size   int32 // its series, live or retired
	row    int32 // where it was in the last open pane that it was added to
}

type groupList struct{ *part }

func (l groupList) count() int              { return len(l.groups) }
func (l groupList) key(i int) labels.Labels { return l.groups[i].labels }
func (l groupList) is(i int, lset labels.Labels) bool {
	return labels.Equal(l.groups[i].labels, lset)
}

// countLocked accounts for a series that joins (+1) or leaves (-1) a group.
func (p *part) countLocked(group, sign int32) {
	p.groups[group].size += sign
	p.series += int(sign)
}

// groupOfLocked finds or adds the group of a series.
func (p *part) groupOfLocked(series labels.Labels, sc *scratch) int32 {
	p.summary.kind.Note(partial.KindOf(series))
	return p.groupLocked(sc.borrowGroup(p.summary.leaf, series))
}

// groupLocked finds or adds the group with some labels, of which it keeps a copy.
func (p *part) groupLocked(lset labels.Labels) int32 {
	if g, ok := find(p.groupIndex, groupList{p}, lset); ok {
		return int32(g)
	}
	lset = p.summary.interner.intern(lset, true)
	p.groups = tight.Append(p.groups, group{labels: lset, last: never})
	for _, c := range p.lookups.columns {
		c.add(lset.Get(c.name))
	}
	p.groupIndex = extend(p.groupIndex, groupList{p})
	p.labelBytes += int64(lset.ByteSize())
	return int32(len(p.groups) - 1)
}

// borrowGroup is l.GroupLabels until the next call. It does not allocate.
func (sc *scratch) borrowGroup(l *leaf.Leaf, series labels.Labels) labels.Labels {
	sc.builder.Reset()
	series.Range(func(label labels.Label) {
		if l.GroupsBy(label.Name) {
			sc.builder.Add(label.Name, label.Value)
		}
	})
	sc.builder.Overwrite(&sc.group)
	return sc.group
}

// groupsByHashLocked appends the groups whose labels have one of some hashes.
func (p *part) groupsByHashLocked(dst []int32, hashes partial.GroupSet) []int32 {
	x := p.groupIndex
	for g := 0; x == nil && g < len(p.groups); g++ {
		if hashes.Has(p.groups[g].labels.Hash()) {
			dst = append(dst, int32(g))
		}
	}
	for k := 0; x != nil && k < len(hashes); k++ {
		for h, mask := hashes[k], uint64(len(x)-1); x[h&mask] != 0; h++ {
			if g := x[h&mask] - 1; p.groups[g].labels.Hash() == hashes[k] {
				dst = append(dst, g)
			}
		}
	}
	return dst
}

// reinternLocked offers the labels of the groups again, if the interner has forgotten them.
func (p *part) reinternLocked() {
	in := p.summary.interner
	epoch := in.epoch.Load()
	for g := 0; epoch != p.interned && g < len(p.groups); g++ {
		p.groups[g].labels = in.intern(p.groups[g].labels, false)
	}
	p.interned = epoch
}

// reviewLocked forgets the series and then the groups that no longer matter. It renumbers the groups, so only upkeep may call it.
func (p *part) reviewLocked() {
	p.dropRetireesLocked()
	p.reinternLocked()
	start, expiredGroups := p.summary.start(), 0
	expired := func(g group) bool { return g.size == 0 && g.last < start }
	for _, g := range p.groups {
		if expired(g) {
			expiredGroups++
		}
	}
	if p.dirty != nil || expiredGroups <= len(p.groups)/16 {
		p.members.Compact(nil)
		p.reindexLocked(nil)
		return
	}
	renumbered, kept := make([]int32, len(p.groups)), int32(0)
	for g := range p.groups {
		if expired(p.groups[g]) {
			renumbered[g] = -1
			p.labelBytes -= int64(p.groups[g].labels.ByteSize())
		} else {
			renumbered[g] = kept
			kept++
		}
	}
	for _, sl := range p.slabs {
		sl.renumber(func(g int32) int32 { return renumbered[g] })
	}
	p.edits++
	p.members.Compact(renumbered)
	for i := range p.retired.list {
		r := &p.retired.list[i]
		r.group = renumbered[r.group]
	}
	p.rebuildRestingLocked(renumbered)
	p.groups = tight.Shrink(slices.DeleteFunc(p.groups, expired))
	p.groupIndex = extend(nil, groupList{p})
	p.reindexLocked(renumbered)
}
