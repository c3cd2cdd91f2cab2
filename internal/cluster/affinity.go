package cluster

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// An Affinity is a key for rendezvous hashing: it ranks nodes, and every member gets the same order.
//
// A replica prepares an expression's steps only while they are read there, and once for all its summaries. So reads of one
// expression should stay on one replica, and a range read of a summary goes to the healthy warm replica that ranks highest.
type Affinity uint64

// Everywhere is the affinity of a summary that every keeper of a shard keeps.
const Everywhere Affinity = 0

// NodeHash returns what Rank takes.
func NodeHash(id ID) uint64 { return xxhash.Sum64String(string(id)) }

// Rank is higher for the node that is preferred.
func (a Affinity) Rank(node uint64) uint64 {
	hi, lo := bits.Mul64(node^uint64(a), 0x9e3779b97f4a7c15)
	return hi ^ lo
}
