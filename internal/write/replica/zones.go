package replica

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// A view that has grown keeps the slack of the smaller view until it is known to have committed. If a, b and c are joined by d and e,
// only one member may be dropped at first. But a and d may share a zone, and the loss of that zone would then stop writes.
//
// So the grown view names the zones that may be dropped whole: those whose members both views could drop at once. That is safe
// because a member follows the lease rules of one view at a time. Until it has seen the new view open, a needs a lease from b or c,
// and d gets none. After that each needs two. Either way a and d need a lease from outside their zone.

// droppableZones returns View.Zones for the view that is to follow the present one.
func (n *Node) droppableZones(s *shard, next *cluster.View, drop cluster.IDs) (zones []cluster.IDs) {
	old := &s.view
	// Until a commit, a zone stays droppable only while no member outside it is dropped.
	if !s.committed() {
		for _, zone := range old.Zones {
			if zone.HasAll(drop) {
				zones = append(zones, zone)
			}
		}
		return zones
	}
	if len(drop) > 0 {
		return nil
	}
	for _, id := range next.InSync {
		zone := n.inZoneOf(id, next.InSync)
		if len(zone) <= next.Slack || zone[0] != id {
			continue
		}
		earlier := slices.DeleteFunc(slices.Clone(zone), func(id cluster.ID) bool { return !old.Has(id) })
		oldAllows := len(earlier) <= s.slack() || old.OnlyTwins(earlier)
		if oldAllows && len(zone) <= cluster.Minority(len(next.InSync)) {
			zones = append(zones, zone)
		}
	}
	return zones
}

// inZoneOf returns the members that are in a node's zone, or none if the node has no zone.
func (n *Node) inZoneOf(id cluster.ID, members []cluster.ID) cluster.IDs {
	zone := n.m.Members[id].Zone
	if zone == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(members), func(other cluster.ID) bool { return n.m.Members[other].Zone != zone })
}

// commitsFirst reports whether joiners must wait for the present view to commit, since only then can the next name twins and zones.
// A view that is short of working copies cannot wait: it may never commit until a joiner has replaced a failing member.
func (n *Node) commitsFirst(s *shard) bool {
	if len(s.wanted) <= 3 || s.committed() {
		return false
	}
	var failing cluster.IDs
	for _, l := range s.links {
		if l.member && n.failing(s, l) {
			failing = append(failing, l.peer.id)
		}
	}
	return n.spared(s, failing...)
}
