package shardapi

import (
	"encoding/binary"
	"time"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// WatchMethod takes a Poll and returns a Push. A session has one call at a time, and each acknowledges the last reply.
var WatchMethod = rpc.Method{Name: "read.watch", Lane: rpc.Read}

const (
	// WatchLease is how long after a Poll was sent its Push may be relied on.
	WatchLease = time.Second
	// WatchSteps is how many steps back a subscription is kept right.
	WatchSteps = 64
)

// Poll changes a session's subscriptions, and waits for news of them.
type Poll struct {
	Session uint64
	First   bool
	Notice  bool // a write ends the subscriptions that it touches, and they are not evaluated again
	Add     []Subscription
	Drop    []uint64
}

// Subscription is a summary's read, whose Grid goes on step by step as time passes. The node must lead its shards.
type Subscription struct {
	ID   uint64
	Read Read
}

// Push has what changed since the last one. Every subscription that it does not name still holds.
type Push struct {
	PlanVersion uint64
	Patches     []Patch
	Ended       []uint64
}

// Patch replaces a subscription's steps from the start of Grid on.
type Patch struct {
	ID     uint64
	Grid   leaf.Grid
	Answer Answer
}

// Append encodes the poll onto b.
func (p *Poll) Append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBool(binary.AppendUvarint(append(b, version), p.Session), p.First), p.Notice)
	b = binary.AppendUvarint(b, uint64(len(p.Add)))
	for _, s := range p.Add {
		b = wire.AppendBytes(binary.AppendUvarint(b, s.ID), (&Request{Reads: []Read{s.Read}}).Append(nil))
	}
	return appendIDs(b, p.Drop)
}

// Decode replaces p with the poll in b.
func (p *Poll) Decode(b []byte) error {
	d := newDecoder(b)
	*p = Poll{Session: d.Uvarint(), First: d.Bool(), Notice: d.Bool(), Add: list(d, d.subscription), Drop: list(d, d.Uvarint)}
	return d.finish("poll")
}

func (d decoder) subscription() Subscription {
	var one Request
	id := d.Uvarint()
	if err := one.Decode(d.Bytes()); err != nil || len(one.Reads) != 1 {
		d.Failf("a subscription is not one read")
		return Subscription{}
	}
	return Subscription{ID: id, Read: one.Reads[0]}
}

// Append encodes the push onto b.
func (p *Push) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, version), p.PlanVersion), uint64(len(p.Patches)))
	for _, c := range p.Patches {
		b = wire.AppendBytes(appendAttests(c.Grid.Append(binary.AppendUvarint(b, c.ID)), c.Answer.Shards), c.Answer.Table)
	}
	return appendIDs(b, p.Ended)
}

// Decode replaces p with the push in b.
func (p *Push) Decode(b []byte) error {
	d := newDecoder(b)
	*p = Push{PlanVersion: d.Uvarint(), Patches: list(d, d.patch), Ended: list(d, d.Uvarint)}
	return d.finish("push")
}

func (d decoder) patch() Patch {
	return Patch{ID: d.Uvarint(), Grid: leaf.ReadGrid(d.Reader), Answer: Answer{Shards: d.attests(), Table: d.Bytes()}}
}

func appendIDs(b []byte, ids []uint64) []byte {
	b = binary.AppendUvarint(b, uint64(len(ids)))
	for _, id := range ids {
		b = binary.AppendUvarint(b, id)
	}
	return b
}
