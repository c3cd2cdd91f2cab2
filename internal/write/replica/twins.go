package replica

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// A shard that moves within a zone has two of its four members there, which is more than a cluster.Minority. So the joiner and
// the member of its zone are made twins. They never grant each other leases, and can therefore be dropped together.

// nameTwins fills in the twins of the view that is to follow the present one.
func (n *Node) nameTwins(s *shard, next *cluster.View) {
	old := &s.view
	forgotten := func(id cluster.ID) bool {
		return !next.Has(id) && !next.Dropped.Has(id) && !slices.Contains(next.Prior, id)
	}
	if old.Twins != nil && !slices.ContainsFunc(old.Twins, forgotten) && (!old.Parting || !s.opened()) {
		// With another number of members, they would be short of grantors.
		next.Twins, next.Parting = old.Twins, old.Parting || (next.Has(old.Twins[0]) && next.Has(old.Twins[1]) && len(next.InSync) != 4)
		return
	}
	if !s.committed() || len(old.InSync) != 3 || len(next.InSync) != 4 || len(next.Dropped) > 0 {
		return
	}
	joiner := next.InSync[slices.IndexFunc(next.InSync, func(id cluster.ID) bool { return !old.Has(id) })]
	if together := n.inZoneOf(joiner, next.InSync); len(together) == 2 {
		next.Twins = together
	}
}

// apart reports whether two members must not grant each other leases.
func (s *shard) apart(a, b cluster.ID) bool {
	return s.view.Twins.Has(a) && s.view.Twins.Has(b) && s.twinsAreApart()
}

// twinsAreApart reports whether any two members are. A view names parted twins until the next one, which may never come.
func (s *shard) twinsAreApart() bool {
	return len(s.view.Twins) > 0 && (!s.view.Parting || !s.opened())
}
