package summary

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/partial"
)

// members maps series to groups. Each member has a hold on its series' number, and is known by its place in these lists.
type members struct {
	numbers, groups list
	lagging         bitmap
	labels          []labels.Labels // if the summary needs them
}

func (m *members) len() int { return m.numbers.len() }

func (m *members) bytes() int {
	return m.numbers.bytes() + m.groups.bytes() + sizeOf(m.lagging) + sizeOf(m.labels)
}

// laggard is a member whose watermark is before the part's.
type laggard struct {
	member  int32
	through int64
}

// group outlives its members for as long as its steps are in the window.
type group struct {
	labels labels.Labels
	last   int64 // it has no stored step after this time
	size   int32 // members
	// row is where it is in the pane with that serial.
	row, pane int32
}

type groupList struct{ *part }

func (l groupList) count() int                        { return len(l.groups) }
func (l groupList) key(i int) labels.Labels           { return l.groups[i].labels }
func (l groupList) is(i int, lset labels.Labels) bool { return labels.Equal(l.groups[i].labels, lset) }

// admitLocked adds a member that has the part's watermark, and returns its place. It takes over a hold on the number.
func (p *part) admitLocked(number int32, lset labels.Labels, group int32) int32 {
	m := &p.members
	p.groups[group].size++
	m.numbers.add(number)
	m.groups.add(group)
	if p.summary.needsLabels {
		m.labels = appendTight(m.labels, lset)
	}
	return int32(m.len() - 1)
}

func (p *part) groupOfLocked(series labels.Labels) int32 {
	p.summary.kind.Note(partial.KindOf(series))
	return p.groupLocked(p.summary.leaf.GroupLabels(series))
}

func (p *part) groupLocked(lset labels.Labels) int32 {
	if g, ok := find(p.groupIndex, groupList{p}, lset); ok {
		return int32(g)
	}
	p.groups = appendTight(p.groups, group{labels: lset, last: never})
	p.groupIndex = extend(p.groupIndex, groupList{p})
	p.labelBytes += int64(lset.ByteSize())
	return int32(len(p.groups) - 1)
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

// membersAmongLocked returns the places of the members that some news is about, by number.
func (p *part) membersAmongLocked(inbox []*news) map[int32]int32 {
	var named bitmap
	for _, n := range inbox {
		if n.kind != rewritten {
			named.set(n.number)
		}
	}
	places := map[int32]int32{}
	for i := range int32(p.members.len()) {
		if n := p.members.numbers.at(i); named.has(n) {
			places[n] = i
		}
	}
	return places
}

// watermarkLocked is that of member i, unless it lags.
func (p *part) watermarkLocked(i int32) int64 {
	if int(i) < p.cursor {
		return p.sealing
	}
	return p.sealed
}

// lagLocked gives a member that does not lag a watermark of its own, if that is earlier than the one it has.
func (p *part) lagLocked(i int32, through int64) {
	if through < p.watermarkLocked(i) && p.summary.window.Step > 0 {
		p.members.lagging.set(i)
		p.laggards = append(p.laggards, laggard{i, through})
	}
}

// retractLocked takes some members' watermarks back to the times given. The steps in between must be dirty.
func (p *part) retractLocked(to map[int32]int64) {
	if len(to) == 0 {
		return
	}
	for k, l := range p.laggards {
		if t, ok := to[l.member]; ok {
			p.laggards[k].through = min(l.through, t)
			delete(to, l.member)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(to)) {
		p.lagLocked(i, to[i])
	}
}

// dropDeadLocked forgets the retired members that are in the panes in full and out of an instant's reach, and then the groups
// that have left the window. It renumbers both, so only upkeep may call it, between seals.
func (p *part) dropDeadLocked() {
	if p.lo < p.from { // a run of backfill knows the members by their numbers
		return
	}
	s := p.summary
	done := min(p.sealed, s.openFrom())
	if s.window.Until != 0 {
		done = p.sealed
		if done+s.window.Step > s.window.Until {
			done = forever
		}
	}
	if dead := p.feed.roster.retiredAmong(&p.members, done-s.leaf.Reach); len(dead) > 0 {
		p.dropMembersLocked(dead)
	}
	start := s.start()
	expired := func(g group) bool { return g.size == 0 && g.last < start }
	if p.dirty == nil && count(p.groups, expired) > len(p.groups)/16 {
		p.dropGroupsLocked(expired)
	}
}

func count[T any](list []T, is func(T) bool) (n int) {
	for _, x := range list {
		if is(x) {
			n++
		}
	}
	return n
}

// retiredAmong returns, in order, the places of the members that do not lag and retired with no sample after the time given.
func (r *roster) retiredAmong(m *members, by int64) (places []int32) {
	for first := 0; first < m.len(); first += longBatch {
		r.mu.Hold(func() {
			for i := int32(first); i < int32(min(first+longBatch, m.len())); i++ {
				if e := &r.entries[m.numbers.at(i)]; e.is(retired) && e.seen <= by && !m.lagging.has(i) {
					places = append(places, i)
				}
			}
		})
	}
	return places
}

func (p *part) dropMembersLocked(places []int32) {
	m := &p.members
	m.lagging = nil
	for k := range p.laggards {
		before, _ := slices.BinarySearch(places, p.laggards[k].member)
		p.laggards[k].member -= int32(before)
		m.lagging.set(p.laggards[k].member)
	}
	numbers := make([]int32, len(places))
	for k, i := range places {
		numbers[k] = m.numbers.at(i)
		p.groups[m.groups.at(i)].size--
	}
	m.numbers.remove(places)
	m.groups.remove(places)
	if p.summary.needsLabels {
		m.labels = without(m.labels, places)
	}
	p.feed.roster.letGo(numbers...)
}

func (p *part) dropGroupsLocked(expired func(group) bool) {
	renumbered, kept := make([]int32, len(p.groups)), int32(0)
	for g := range p.groups {
		renumbered[g] = kept
		if expired(p.groups[g]) {
			renumbered[g], p.labelBytes = -1, p.labelBytes-int64(p.groups[g].labels.ByteSize())
		} else {
			kept++
		}
	}
	for _, sl := range p.slabs {
		sl.renumber(func(g int32) int32 { return renumbered[g] })
	}
	p.edits++
	was := p.members.groups
	p.members.groups = newList(was.len())
	for i := range int32(was.len()) {
		p.members.groups.add(renumbered[was.at(i)])
	}
	p.groups = shrink(slices.DeleteFunc(p.groups, expired))
	p.groupIndex = extend(nil, groupList{p})
	p.postings.Store(nil)
}
