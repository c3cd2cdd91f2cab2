package plan

import (
	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
)

// AffinityOf is the same for all leaves of one metric and per-series expression.
func AffinityOf(l *leaf.Leaf) cluster.Affinity {
	return cluster.Affinity(xxhash.Sum64String(l.Metric()) ^ xxhash.Sum64String(l.Series))
}

// KeptBy returns the affinity that picks a summary's keepers in a cluster.Division. A summary of instants has no steps to
// store or backfill, and does its work when it is read. So all keep it, and share its reads.
func KeptBy(l *leaf.Leaf, w Window) cluster.Affinity {
	if w.Step == 0 {
		return cluster.Everywhere
	}
	return AffinityOf(l)
}
