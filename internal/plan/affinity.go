package plan

import (
	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
)

// An affinity is a hash by which all members rank nodes alike (rendezvous hashing), so that the same work keeps going to the same
// node. A hot shard has extra copies, and its cluster.Division gives each summary to only two of them, the keepers.

// AffinityOf is the same for all leaves of one metric and per-series expression.
func AffinityOf(l *leaf.Leaf) cluster.Affinity {
	return cluster.Affinity(xxhash.Sum64String(l.Metric()) ^ xxhash.Sum64String(l.Series))
}

// KeptBy returns the affinity that picks a summary's keepers in a cluster.Division. It hashes the whole leaf: most reads of a hot
// shard are of one expression, so AffinityOf would give them all to the same keepers.
//
// A summary of instants has no steps to store or backfill, and does its work when it is read. So every keeper has it, and they
// share its reads.
func KeptBy(l *leaf.Leaf, w Window) cluster.Affinity {
	if w.Step == 0 {
		return cluster.Everywhere
	}
	return cluster.Affinity(xxhash.Sum64String(l.Key()))
}
