package batch

import (
	"encoding/binary"
	"fmt"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// WriteMethod carries a Frame from a gateway to a node and returns a Reply.
var WriteMethod = rpc.Method{Name: "write", Lane: rpc.Write}

// PhasedMethod is WriteMethod for a frame that is sent at the node's phase, as those of other gateways will be.
var PhasedMethod = rpc.Method{Name: "write.phased", Lane: rpc.Write}

// RelayMethod carries a Relay to a node, which passes its frame on and returns the Reply.
var RelayMethod = rpc.Method{Name: "write.relay", Lane: rpc.Write}

// Relay is an encoded Frame for a node that the gateway cannot reach itself.
type Relay struct {
	To    cluster.ID
	Frame []byte
}

// Append appends the encoding of r to dst.
func (r Relay) Append(dst []byte) []byte {
	return wire.AppendBytes(wire.AppendString(append(dst, version), string(r.To)), r.Frame)
}

// Decode replaces r with what Append wrote. The frame points into data.
func (r *Relay) Decode(data []byte) error {
	in := wire.NewReader(data)
	in.Version(version)
	*r = Relay{To: cluster.ID(in.String()), Frame: in.Bytes()}
	return in.Done()
}

// Entry is one shard's part of a frame.
type Entry struct {
	Shard cluster.ShardID
	Data  []byte // from Builder.Append
	Fence uint64 // the last Result.Fence of the shard that the gateway had while the entry's requests were open
	// Ticket, unless it is 0, is from the node, which refuses the entry once TicketTerm has passed.
	Ticket uint64
}

// Frame holds a gateway's entries for the shards that one node leads. A shard
// appears at most once.
type Frame []Entry

// Append appends the encoding of f to dst.
func (f Frame) Append(dst []byte) []byte {
	return appendList(append(dst, version), f, func(dst []byte, e Entry) []byte {
		dst = wire.AppendBytes(binary.AppendUvarint(dst, uint64(e.Shard)), e.Data)
		return binary.AppendUvarint(binary.AppendUvarint(dst, e.Fence), e.Ticket)
	})
}

// Decode replaces f with what Append wrote. The entries point into data and are
// not yet checked.
func (f *Frame) Decode(data []byte) (err error) {
	*f, err = decodeMessage("write frame", data, func(r *wire.Reader) Entry {
		return Entry{Shard: cluster.ShardID(r.Uvarint()), Data: r.Bytes(), Fence: r.Uvarint(), Ticket: r.Uvarint()}
	})
	return err
}

// Status says what became of an entry. After any but Committed the entry may or
// may not be stored, and it is safe to send again.
type Status uint8

const (
	// Committed means that the entry is durable and every in-sync replica can
	// answer with it.
	Committed Status = iota + 1
	// NotPrimary means that the node does not lead the shard, or stopped
	// leading it before the entry committed.
	NotPrimary
	// Refused means that the node cannot take the entry now.
	Refused
)

// Outcome answers one Entry.
type Outcome struct {
	Status   Status
	Sent     int64            // the node's clock, in Unix microseconds, or 0
	Result   Result           // if Committed
	Position cluster.Position // of the entry, likewise
	// Fence is the one that the entry was logged under. The primary moves it past deletions that select none of the entry's
	// series. Barred says that it knew of one which may.
	Fence  uint64
	Barred bool
	// Oldest is then the first fence from which it knows what each deletion selects. That is at least OldestAge old.
	Oldest    uint64
	OldestAge time.Duration
	Cause     string // if Refused; shown to the sender
}

// Reply has one Outcome for each entry of a Frame, in the same order.
type Reply []Outcome

// Append appends the encoding of r to dst.
func (r Reply) Append(dst []byte) []byte {
	return appendList(append(dst, version), r, func(dst []byte, o Outcome) []byte {
		dst = binary.AppendVarint(append(dst, byte(o.Status)), o.Sent)
		if o.Status == Committed {
			dst = wire.AppendBool(binary.AppendUvarint(o.Position.Append(o.Result.Append(dst)), o.Fence), o.Barred)
			if o.Barred {
				dst = binary.AppendVarint(binary.AppendUvarint(dst, o.Oldest), int64(o.OldestAge))
			}
			return dst
		}
		return wire.AppendString(dst, o.Cause)
	})
}

// Decode replaces r with what Append wrote.
func (r *Reply) Decode(data []byte) (err error) {
	*r, err = decodeMessage("write reply", data, func(in *wire.Reader) Outcome {
		o := Outcome{Status: Status(in.Byte()), Sent: in.Varint()}
		if o.Status == Committed {
			o.Result.read(in)
			o.Position, o.Fence, o.Barred = cluster.ReadPosition(in), in.Uvarint(), in.Bool()
			if o.Barred {
				o.Oldest, o.OldestAge = in.Uvarint(), time.Duration(in.Varint())
			}
		} else {
			o.Cause = in.String()
		}
		return o
	})
	return err
}

func decodeMessage[T any](what string, data []byte, readOne func(*wire.Reader) T) ([]T, error) {
	r := wire.NewReader(data)
	r.Version(version)
	n := r.Count()
	list := make([]T, 0, min(n, 1024))
	for ; n > 0 && r.Err() == nil; n-- {
		list = append(list, readOne(r))
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("%s: %w", what, err)
	}
	return list, nil
}
