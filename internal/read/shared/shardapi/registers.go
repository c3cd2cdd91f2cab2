package shardapi

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// RegistersMethod takes a RegistersRequest to a replica, and returns register.Changes. They include every put that had
// committed when the request was sent.
var RegistersMethod = rpc.Method{Name: "read.registers", Lane: rpc.Read}

// ClockMethod takes nothing, and returns the node's time as a varint of Unix microseconds.
var ClockMethod = rpc.Method{Name: "read.clock", Lane: rpc.Read}

// RegistersRequest asks for the registers that a shard has written after a revision.
type RegistersRequest struct {
	Shard cluster.ShardID
	Since uint64
}

const (
	registersShardField wire.Field = 1
	registersSinceField wire.Field = 2
)

// Append encodes the request onto b.
func (r RegistersRequest) Append(b []byte) []byte {
	b = registersShardField.AppendUint(b, uint64(r.Shard))
	return registersSinceField.AppendUint(b, r.Since)
}

// Decode replaces r with the request in b.
func (r *RegistersRequest) Decode(b []byte) error {
	*r = RegistersRequest{}
	in := wire.NewReader(b)
	for f := range in.Fields() {
		switch f {
		case registersShardField:
			r.Shard = cluster.ShardID(in.Uvarint())
		case registersSinceField:
			r.Since = in.Uvarint()
		default:
			in.Skip(f)
		}
	}
	return in.Err()
}
