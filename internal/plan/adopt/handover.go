package adopt

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// A member records its plan version on a circle of nodes (witness.go), and the circle changes when nodes join or leave. A process
// that restarts from an old disk asks the old circle, which would know nothing of later versions. So the member uses no further
// version until a quorum of the old circle has saved a map that names the new one, and can send it on. The anchor is the last
// circle for which that is complete.

// handover is the progress from a member's former circle to its present one.
type handover struct {
	former []cluster.ID // the anchor, without the nodes that have left the cluster
	needed int
	circle []cluster.ID
	since  uint64                // the map version from which circle has been the member's
	maps   map[cluster.ID]uint64 // the map version that each of former has on disk
}

// quorum is how many nodes of a circle must hold a record, so that a restart finds it although one is silent.
func quorum(circle []cluster.ID) int { return (min(len(circle), maxWitnesses) + 1) / 2 }

// Succeed follows Surround. It names the map that gave that circle, and the Anchor that is saved with it.
func (m *Member) Succeed(anchor []cluster.ID, mp *cluster.Map) {
	h := &m.handover
	if !sameNodes(h.circle, m.circle) {
		h.circle = m.circle
		h.since = mp.Version
	}
	h.former = nil
	h.needed = 0
	if sameNodes(anchor, m.circle) {
		h.maps = nil
		return
	}
	h.former = slices.DeleteFunc(slices.Clone(anchor), func(id cluster.ID) bool { return mp.Members[id].Role != cluster.Node })
	h.needed = min(quorum(anchor), len(h.former))
	if h.maps == nil {
		h.maps = map[cluster.ID]uint64{}
	}
}

// Shown reports the map version that a witness has on disk, before its answer. It returns false if the witness must be asked again.
func (m *Member) Shown(witness cluster.ID, version uint64) bool {
	h := &m.handover
	if slices.Contains(h.former, witness) {
		h.maps[witness] = max(h.maps[witness], version)
	}
	return !h.awaits(witness)
}

// Anchor returns the circle to save with the next map, given the one that was saved last.
func (m *Member) Anchor(last []cluster.ID) []cluster.ID {
	if m.handover.done() {
		return m.circle
	}
	return last
}

func (h *handover) done() bool {
	told := 0
	for _, id := range h.former {
		if h.maps[id] >= h.since {
			told++
		}
	}
	return told >= h.needed
}

func (h *handover) awaits(id cluster.ID) bool {
	return slices.Contains(h.former, id) && h.maps[id] < h.since && !h.done()
}

func sameNodes(a, b []cluster.ID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id cluster.ID) bool { return !slices.Contains(b, id) })
}
