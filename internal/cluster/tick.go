package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// In a large cluster, writes cost mainly frames, wake-ups and fsyncs, however few samples they have. So nodes that share their
// shards have one primary for all of them. Under steady load every gateway sends that primary one frame at the same instant of
// each tick, and one fsync serves them all. Primaries have different instants, which spreads the work of gateways and machines.
const (
	// WriteTick is the time between a gateway's frames to one node, under steady load.
	WriteTick = 250 * time.Millisecond
	// WritePhases is the number of instants in a tick.
	WritePhases = 32

	// ShortTick takes the place of WriteTick in a cluster that is not Large, whose primaries all have the same instant.
	ShortTick = 30 * time.Millisecond

	// LargeNodes is the fewest nodes of a cluster that is Large.
	LargeNodes = 16
)

// Large reports whether the cluster has at least LargeNodes nodes, up or down.
func (m *Map) Large() bool {
	nodes := 0
	for _, mb := range m.Members {
		if mb.Role == Node {
			nodes++
			if nodes == LargeNodes {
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

// Preference orders a shard's wanted replicas as its primaries, given Map.TeamsShareAPrimary.
func Preference[S ~string](replicas []S, teamsShare bool) []S {
	if teamsShare {
		replicas = slices.Clone(replicas)
		slices.SortFunc(replicas, func(a, b S) int { return cmp.Compare(ID(a).hash(), ID(b).hash()) })
	}
	return replicas
}
