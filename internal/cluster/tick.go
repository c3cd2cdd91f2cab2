package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// In a large cluster a write costs what its frames, wake-ups and fsyncs do, whatever its samples. So nodes that share
// their shards have one primary for all of them, and under steady load every gateway sends it one frame at the same
// instant of each tick. Primaries have different instants, which spreads the work of gateways and of machines.
const (
	// WriteTick is the time between a gateway's frames to one node, under steady load.
	WriteTick = 250 * time.Millisecond
	// WritePhases is the number of instants in a tick.
	WritePhases = 32

	// ShortTick takes the place of WriteTick in a cluster that is not Large, whose primaries all have the same instant.
	ShortTick = 20 * time.Millisecond

	largeNodes = 16
)

// Large reports whether the cluster has nodes enough for that.
func (m *Map) Large() bool {
	nodes := 0
	for _, mb := range m.Members {
		if mb.Role == Node {
			nodes++
			if nodes == largeNodes {
				return true
			}
		}
	}
	return false
}

// WritePhase returns the instant at which a primary gets its frames: that many WritePhases of a WriteTick after each
// multiple of it on the wall clock.
func (id ID) WritePhase() int { return int(id.hash() % WritePhases) }

func (id ID) hash() uint64 { return xxhash.Sum64String(string(id)) }

// Preference orders a shard's wanted replicas as its primaries, in a cluster that is Large or not.
func Preference[S ~string](replicas []S, large bool) []S {
	if large {
		replicas = slices.Clone(replicas)
		slices.SortFunc(replicas, func(a, b S) int { return cmp.Compare(ID(a).hash(), ID(b).hash()) })
	}
	return replicas
}
