package cluster

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// Permits tells in which epoch a node may read each of its shards. It is immutable.
//
// A replica that lacks an acknowledged write finds no quorum in its epoch, whatever the clocks say. So a gateway that gets the
// same epoch from a quorum of replicas, in replies to frames that it sent after a query came, knows that they are current.
type Permits struct {
	// Stamp is a hash of the other fields, and is never 0.
	Stamp uint64
	// Processes is the node's Map.Processes. Two nodes confirm each other only if they agree on it: a member can be replaced
	// within an epoch, and its former process may still run elsewhere.
	Processes uint64
	Shards    []Permit // by ShardID
}

// A Permit is zero if only the replica's peers can confirm its reads.
type Permit struct {
	Epoch  uint32
	Quorum uint8 // how many replicas of the epoch confirm each other, this one included
}

// NewPermits keeps shards.
func NewPermits(processes uint64, shards []Permit) *Permits {
	b := binary.AppendUvarint(nil, processes)
	for _, p := range shards {
		b = binary.AppendUvarint(b, uint64(p.Epoch))
		b = append(b, p.Quorum)
	}
	return &Permits{Stamp: max(xxhash.Sum64(b), 1), Processes: processes, Shards: shards}
}

// Of returns the permit for a shard.
func (p *Permits) Of(id ShardID) Permit {
	if int(id) >= len(p.Shards) {
		return Permit{}
	}
	return p.Shards[id]
}

// Agree reports whether two nodes confirm each other for a shard.
func (p *Permits) Agree(other *Permits, id ShardID) bool {
	return p.Processes == other.Processes && p.Of(id).Epoch == other.Of(id).Epoch
}

// Processes returns a hash that changes when another process takes the place of a node.
func (m *Map) Processes() (sum uint64) {
	for id, mb := range m.Members {
		if mb.Role == Node {
			sum += xxhash.Sum64(fmt.Appendln(nil, id, mb.Address, mb.Folder, mb.Network))
		}
	}
	return sum
}
