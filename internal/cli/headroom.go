package cli

import (
	"fmt"

	"harborline.example/tidemark/internal/cluster"
)

// printHeadroom says what to add, if some copies have no place or would have none after the loss of a node.
func printHeadroom(s *sheet, h cluster.Headroom) {
	if h.Now.Copies > 0 {
		s.line("No node has room for %d copies of lost or leaving nodes' shards: %s.", h.Now.Copies, h.Now.Advice())
	} else if h.AfterLoss.Copies > 0 {
		s.line("If %s were lost, %d of its shards could not be rebuilt: %s.", h.WorstLoss, h.AfterLoss.Copies, h.AfterLoss.Advice())
	}
	if h.SharingZone > 0 {
		s.line("%d shards have two copies in one zone, and would be down without it: add nodes to the smallest zone.", h.SharingZone)
	}
}

// fullnessOf gives a member's cells for its disk and its series limit.
func fullnessOf(h cluster.Headroom, id cluster.ID) (disk, series string) {
	f, known := h.Nodes[id]
	if !known {
		return "-", "-"
	}
	return fmt.Sprint(f.Disk, "%"), fmt.Sprint(f.Series, "%")
}
