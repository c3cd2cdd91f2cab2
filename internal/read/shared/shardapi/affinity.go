package shardapi

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
)

// An Affinity orders nodes, alike on every member. A replica prepares an expression's steps only while they are read there, and
// once for all its summaries. So a range read of a summary goes to the warm replica that ranks highest, unless that is unwell.
type Affinity uint64

// AffinityOf is the same for all leaves of one metric and per-series expression.
func AffinityOf(l *leaf.Leaf) Affinity {
	return Affinity(xxhash.Sum64String(l.Metric()) ^ xxhash.Sum64String(l.Series))
}

// NodeHash returns what Rank takes.
func NodeHash(id cluster.ID) uint64 { return xxhash.Sum64String(string(id)) }

// Rank is higher for the node that is preferred.
func (a Affinity) Rank(node uint64) uint64 {
	hi, lo := bits.Mul64(node^uint64(a), 0x9e3779b97f4a7c15)
	return hi ^ lo
}
