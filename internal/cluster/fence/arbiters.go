package fence

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// A view of a and b can add d and then drop a, with a knowing nothing. So a fenced a does not show that b has stood still.
// A cluster.Tiebreak gives the view quorums that meet without both members:
//
//   - To change the view, a term must have fenced a and b, or a and all arbiters of b.
//   - A term drops a only once a, or one arbiter of b, has a later view than those of the two.
//
// The same holds with a and b exchanged. Two terms that fence different members meet in an arbiter that those have in common.

// sharedArbiters is how many arbiters serve both members, where there are enough nodes. With more, a member could go on alone
// through more failures, and a new leader would have to hear more nodes.
const sharedArbiters = 2

// sighting says that every map of the term from a version on has a shard's view of some epoch, or a later one.
type sighting struct {
	epoch   uint32
	version uint64
}

// mayPart reports whether next may leave out a member of the present view's tiebreak.
func (t *Term) mayPart(m *cluster.Map, id cluster.ShardID, next *cluster.View) bool {
	v := &m.Shards[id].View
	tie := v.Tiebreak
	if tie == nil || tie.Outlived(next.Base) || cluster.IDs(next.InSync).HasAll(tie.Members) {
		return true
	}
	if t.sighted[id].epoch != v.Epoch {
		t.sighted[id] = sighting{v.Epoch, m.Version}
	}
	// One that is gone can never be fenced with an earlier view either.
	movedOn := func(node cluster.ID) bool {
		h, fenced := t.fenced[node]
		return isGone(m, node) || (fenced && v.Epoch > tie.Epoch && h.version >= t.sighted[id].version)
	}
	for i, member := range tie.Members {
		if next.Has(member) || movedOn(member) {
			continue
		}
		other := tie.Members[1-i]
		if !slices.ContainsFunc(tie.ArbitersOf(other), func(a cluster.Arbiter) bool { return movedOn(a.ID) }) {
			return false
		}
	}
	return true
}

// nextTiebreak returns the tiebreak of a view that is to follow a shard's present one, or nil.
func nextTiebreak(m *cluster.Map, s *cluster.Shard, next *cluster.View) *cluster.Tiebreak {
	members := cluster.IDs(next.InSync)
	areTheSame := func(ids []cluster.ID) bool { return len(ids) == len(members) && members.HasAll(ids) }
	switch old := s.View.Tiebreak; {
	case old.Covers(members):
		renewed := *old
		renewed.Epoch = next.Epoch
		if !areTheSame(s.View.InSync) {
			renewed.Since = next.Epoch
		}
		return &renewed
	case old != nil && members.HasAll(old.Members) && !old.Outlived(next.Base):
		return old
	case len(members) != 2 || m.Copies < 2:
		return nil
	case areTheSame(s.View.InSync) || areTheSame(next.PriorMembers()): // One may have gone on from that view with no arbiter.
		return nil
	}
	arbiters := chooseArbiters(m, s, members)
	if len(arbiters) == 0 {
		return nil
	}
	return &cluster.Tiebreak{Members: members, Epoch: next.Epoch, Since: next.Epoch, Arbiters: arbiters}
}

// chooseArbiters returns up to sharedArbiters nodes outside the members' zones, and one in the zone of each.
// The latter let a shard lose a node while the third zone is down.
func chooseArbiters(m *cluster.Map, s *cluster.Shard, members cluster.IDs) (arbiters []cluster.Arbiter) {
	doubt := func(mb cluster.Member) int {
		switch {
		case mb.State == cluster.Down || slices.Contains(m.Leaving, mb.ID):
			return 2
		case s.View.Has(mb.ID): // It is being dropped.
			return 1
		}
		return 0
	}
	nodes := slices.DeleteFunc(m.WithRole(cluster.Node), func(mb cluster.Member) bool { return members.Has(mb.ID) || mb.WrittenOff })
	slices.SortStableFunc(nodes, func(a, b cluster.Member) int { return cmp.Compare(doubt(a), doubt(b)) })
	vacancies := map[cluster.ID]int{"": sharedArbiters, members[0]: 1, members[1]: 1}
	memberIn := map[string]cluster.ID{m.Members[members[0]].Zone: members[0], m.Members[members[1]].Zone: members[1]}
	delete(memberIn, "")
	for _, mb := range nodes {
		if beside := memberIn[mb.Zone]; vacancies[beside] > 0 {
			vacancies[beside]--
			arbiters = append(arbiters, cluster.Arbiter{ID: mb.ID, Folder: mb.Folder, Beside: beside})
		}
	}
	if vacancies[""] == sharedArbiters { // There is no third zone.
		for i := range arbiters {
			arbiters[i].Beside = ""
		}
	}
	return arbiters
}
