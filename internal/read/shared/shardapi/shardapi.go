// Package shardapi defines the read messages between a gateway and a node.
//
// Every reply says, shard by shard, whether that shard is in the data, and the
// data is merged over exactly the shards that are. A caller needs one OK per
// shard, from any replica, before it may use the data.
//
// Decoders never panic, and allocate in proportion to their input. A decoded
// Answer's Table and a look-up's Strings alias the input; everything else is copied.
package shardapi

import (
	"encoding/binary"
	"fmt"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// The calls that a node answers.
var (
	// ReadMethod takes a Request and returns a Response.
	ReadMethod = rpc.Method{Name: "read.leaves", Lane: rpc.Read}
	// SamplesMethod takes a SamplesRequest and returns a SamplesResponse.
	SamplesMethod = rpc.Method{Name: "read.samples", Lane: rpc.Read}
	// LookupMethod takes a LookupRequest and returns a LookupResponse.
	LookupMethod = rpc.Method{Name: "read.lookup", Lane: rpc.Read}
)

// Status says whether a shard is in a reply's data, or why not.
type Status uint8

const (
	// Unavailable means that this replica is not in sync or has no lease. It is
	// the zero value, so that a shard is never counted by omission.
	Unavailable Status = iota
	// OK means that the shard is in the data.
	OK
	// NoSummary means that this replica does not hold the summary for the shard.
	NoSummary
	// NotCovered means that it holds the summary, but not for the whole range.
	NotCovered
	// OverBudget means that it has given the summary up, because its budget for summaries is full.
	OverBudget
	// Moved means that the shard knows a newer grid than the request's Pins, which is among the reply's Grids.
	// The caller must discard all replies to the read, and route it again.
	Moved
)

func (s Status) String() string {
	return [...]string{"unavailable", "ok", "no summary", "not covered", "over budget", "moved"}[s]
}

// FloorReach is how far above a shard's floor, in milliseconds, the choice among a pair's replicas can change as samples expire.
const FloorReach = 3610_000

// Attest is one shard's statement about a read.
type Attest struct {
	ID     cluster.ShardID
	Status Status
	// Position was taken before the read: the data reflects at least this much of the log.
	Position cluster.Position
	// Oldest is no later than the oldest sample of the leaf's metric written after
	// Ask.Since. It is MaxInt64 if there is none, and MinInt64 if Since is unknown.
	Oldest int64
	// Floor is the shard's retention floor.
	Floor int64
	// From and To are the summary's coverage, both inclusive: the evaluation times
	// that it answers on this replica. From > To if there are none. They are set
	// for a summary read whose status is OK or NotCovered.
	From, To int64
}

func appendAttests(b []byte, as []Attest) []byte {
	b = binary.AppendUvarint(b, uint64(len(as)))
	var prev Attest // the times of neighbouring shards are mostly equal, so deltas are one byte
	for _, a := range as {
		b = binary.AppendUvarint(b, uint64(a.ID))
		b = append(b, byte(a.Status))
		b = a.Position.Append(b)
		b = binary.AppendVarint(b, a.Oldest-prev.Oldest)
		b = binary.AppendVarint(b, a.Floor-prev.Floor)
		b = binary.AppendVarint(b, a.From-prev.From)
		b = binary.AppendVarint(b, a.To-prev.To)
		prev = a
	}
	return b
}

// decoder adds this package's parts to a wire.Reader.
type decoder struct{ *wire.Reader }

func newDecoder(b []byte) decoder { return decoder{wire.NewReader(b)} }

func (d decoder) finish(what string) error {
	if err := d.Done(); err != nil {
		return fmt.Errorf("decode %s: %w", what, err)
	}
	return nil
}

// list reads a count and that many items. It grows with the items that are
// really there, so a false count costs nothing.
func list[T any](d decoder, item func() T) []T {
	n := d.Count()
	if n == 0 {
		return nil
	}
	out := make([]T, 0, min(n, 64))
	for ; n > 0 && d.Err() == nil; n-- {
		out = append(out, item())
	}
	return out
}

func (d decoder) shard() cluster.ShardID { return cluster.ShardID(d.Uvarint()) }

func (d decoder) attests() []Attest {
	n := d.Count()
	if n == 0 {
		return nil
	}
	all := make([]Attest, 0, min(n, 64))
	var a Attest
	for ; n > 0 && d.Err() == nil; n-- {
		a.ID = d.shard()
		a.Status = wire.Enum(d.Reader, Moved)
		a.Position = cluster.ReadPosition(d.Reader)
		a.Oldest += d.Varint()
		a.Floor += d.Varint()
		a.From += d.Varint()
		a.To += d.Varint()
		all = append(all, a)
	}
	return all
}
