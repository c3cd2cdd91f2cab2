package adopt

import (
	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
)

// Wards returns the members in whose Circle a node is.
//
// It does not compute each Circle, which would be quadratic in nodes. A Circle is filled in passes: each pass takes the best
// remaining node of every zone, in order of score, and the member's own zone sits out the first pass. So it is enough to count
// the nodes that come before self, and to stop at circleSize. For most members that takes a few dozen scores.
func Wards(m *cluster.Map, self cluster.ID) []cluster.ID {
	if m.Members[self].Role != cluster.Node {
		return nil
	}
	own, others := groupByZone(m, self)
	selfHash := xxhash.Sum64String(string(self))

	var wards []cluster.ID
	for id, mb := range m.Members {
		w := ward{Member: mb, hash: xxhash.Sum64String(string(id))}
		if mb.Role != cluster.Controller && id != self && w.chooses(selfHash, own, others) {
			wards = append(wards, id)
		}
	}
	return wards
}

// zoneGroup is the hashed ids of one zone's nodes. A node without a zone is a group by itself.
type zoneGroup struct {
	name   string
	hashes []uint64
}

func groupByZone(m *cluster.Map, self cluster.ID) (own *zoneGroup, others []*zoneGroup) {
	own = &zoneGroup{name: m.Members[self].Zone}
	named := map[string]*zoneGroup{own.name: own}
	for id, mb := range m.Members {
		if mb.Role != cluster.Node || id == self {
			continue
		}
		group := named[mb.Zone]
		if group == nil || mb.Zone == "" {
			group = &zoneGroup{name: mb.Zone}
			named[mb.Zone] = group
			others = append(others, group)
		}
		group.hashes = append(group.hashes, xxhash.Sum64String(string(id)))
	}
	return own, others
}

// ward is a member whose Circle is in question.
type ward struct {
	cluster.Member
	hash uint64
}

// chooses reports whether the ward's Circle has a node. own holds the other nodes of that node's zone.
func (w ward) chooses(node uint64, own *zoneGroup, others []*zoneGroup) bool {
	nodeScore := score(node, w.hash)
	before := w.countBetter(own, nodeScore, circleSize)
	pass := before + w.firstPass(own)
	for _, group := range others {
		if before >= circleSize {
			return false
		}
		earlierPasses := pass - w.firstPass(group)
		if earlierPasses < 0 {
			continue
		}
		before += min(earlierPasses, w.candidates(group))
		if w.countBetter(group, nodeScore, earlierPasses+1) > earlierPasses { // it comes first in the node's own pass too
			before++
		}
	}
	return before < circleSize
}

// firstPass is 1 for the ward's own zone, and 0 for any other.
func (w ward) firstPass(group *zoneGroup) int {
	if group.name != "" && group.name == w.Zone {
		return 1
	}
	return 0
}

// candidates counts a group's nodes, without the ward itself.
func (w ward) candidates(group *zoneGroup) int {
	inGroup := w.Role == cluster.Node && (w.firstPass(group) == 1 || group.hashes[0] == w.hash)
	if inGroup {
		return len(group.hashes) - 1
	}
	return len(group.hashes)
}

// countBetter counts a group's nodes that score below than, up to limit.
func (w ward) countBetter(group *zoneGroup, than uint64, limit int) int {
	n := 0
	for _, hash := range group.hashes {
		if hash != w.hash && score(hash, w.hash) < than {
			n++
		}
		if n == limit {
			break
		}
	}
	return n
}
