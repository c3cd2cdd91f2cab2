package cluster

import (
	"math"
	"slices"
)

// A shard never resumes from a log that lacks acknowledged writes. If every copy of those writes is gone, it waits for ever,
// until an operator runs "tidemark accept-loss". This file has the steps of that. Hopeless finds such shards, and GiveUp makes
// the view that resumes from the best log left. That log may also lack deletions, so the shard is Redoing until its primary has
// logged them again. A node is stranded if it waits for a peer with a better disk.

// Hopeless reports whether a shard waits for writes that no node is left to bring. Each node that could have them is written
// off or up, and each member of the view that is up says that it is stranded.
func (m *Map) Hopeless(id ShardID, stranded func(ID) bool) bool {
	s := &m.Shards[id]
	awaited := func(n ID) bool {
		mb, listed := m.Members[n]
		return listed && !mb.WrittenOff && (mb.State == Down || (s.View.Has(n) && !stranded(n)))
	}
	return s.View.Epoch > 0 && !s.View.GivesUp() && !slices.ContainsFunc(slices.Concat(s.View.InSync, s.Holders()), awaited)
}

// GiveUp returns the view under which a Hopeless shard goes on from the best log that any node has left. It is the only view
// that no node proposes. It trusts none of its members, so they recover as after a power cut. Those are the ones that
// the caller adds, and every node that by the map may have a log of it: a joiner's, or that of a member which was just replaced, can be the best.
func (m *Map) GiveUp(id ShardID, more ...ID) Proposal {
	s := &m.Shards[id]
	v := View{Epoch: s.View.Epoch + 1, Fresh: true, LastFresh: s.View.Epoch, Prior: s.View.InSync, Resumed: s.View.Resumed}
	for _, n := range slices.Concat(more, s.Holders(), s.View.InSync, s.View.Dropped) {
		if m.Live(n) && !v.Has(n) {
			v.InSync = append(v.InSync, n)
		}
	}
	if len(v.InSync) > 0 {
		v.Primary = v.InSync[0]
	}
	return Proposal{Shard: id, View: v}
}

// GivesUp reports whether the view comes from GiveUp.
func (v *View) GivesUp() bool { return v.Fresh && len(v.Tokens) == 0 }

// Redoing reports whether the shard's log may lack deletions after a loss. It then takes neither reads nor writes.
func (v *View) Redoing() bool { return v.Resumed != Position{} }

// Repair says that a log which ends at a position is to get the later deletions again, under an epoch.
type Repair struct {
	End   Position `json:"end"`
	Epoch uint32   `json:"epoch"`
}

// Repair returns the repair of a view that is Redoing.
func (v *View) Repair() Repair { return Repair{v.Resumed, v.Epoch} }

// Done returns a position that a log passes only once it has the deletions again. A log that ends between End and Done has taken
// no write since the loss.
func (r Repair) Done() Position { return Position{Epoch: r.Epoch, Index: math.MaxUint64} }
