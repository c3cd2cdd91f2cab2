package host

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// In a cluster of placement.HintNodes or more, gateways cache lists of each shard's pods, so that queries can skip shards
// (docs/internals/hints.md). A list is safe only if every later series is announced to the gateways. So a shard turns lists on
// with two log entries: Announced, from which on new series are announced, and, once that has committed, Listed.

// nextListing returns the stage that a led shard should move on to now, or batch.Unlisted for none.
func (h *Host) nextListing(s *slot, sh *store.Shard, nodes int) batch.Listing {
	switch stage := sh.Listing(); {
	case stage == batch.Listed || nodes < placement.HintNodes:
		return batch.Unlisted
	case stage == batch.Unlisted:
		return batch.Announced
	}
	var done, possible bool
	if s.announcedBy != (cluster.Position{}) {
		h.step(func(n *replica.Node) { done, possible = n.Committed(s.id, s.announcedBy) })
	}
	if done {
		return batch.Listed
	}
	if !possible {
		s.announcedBy = sh.Position()
	}
	return batch.Unlisted
}
