package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// WriteMethod carries a Frame from a gateway to a node and returns a Reply.
var WriteMethod = rpc.Method{Name: "write", Lane: rpc.Write}

// PhasedMethod is WriteMethod for a frame that is sent at the node's phase, as those of other gateways will be,
// or that has samples of a sender which is behind. A node holds it only briefly for others to join.
var PhasedMethod = rpc.Method{Name: "write.phased", Lane: rpc.Write}

// RelayMethod carries a Relay to a node, which passes its frame on and returns the Reply.
var RelayMethod = rpc.Method{Name: "write.relay", Lane: rpc.Write}

// Relay is an encoded Frame for a node that the gateway cannot reach itself.
type Relay struct {
	To    cluster.ID
	Frame []byte
}

// The fields of a Relay.
const (
	relayTo    wire.Field = 1
	relayFrame wire.Field = 2
)

// Append encodes the relay onto b.
func (r Relay) Append(b []byte) []byte {
	b = relayTo.AppendText(b, string(r.To))
	return relayFrame.AppendBytes(b, r.Frame)
}

// Decode replaces r with the relay in b. The frame points into b.
func (r *Relay) Decode(b []byte) error {
	*r = Relay{}
	in := wire.NewReader(b)
	for f := range in.Fields() {
		switch f {
		case relayTo:
			r.To = cluster.ID(in.Text())
		case relayFrame:
			r.Frame = in.Rest()
		default:
			in.Skip(f)
		}
	}
	return finish(in, "relay")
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

// The field of a Frame, and those that follow the shard and the data of an Entry in it.
const (
	frameEntry wire.Field = 1 // repeated

	entryFence  wire.Field = 1
	entryTicket wire.Field = 2
)

// Append appends the encoding of f to dst.
func (f Frame) Append(dst []byte) []byte {
	for i := range f {
		dst = frameEntry.AppendLarge(dst, len(f[i].Data), f[i].append)
	}
	return dst
}

// Decode replaces f with what Append wrote. The entries point into data and are
// not yet checked.
func (f *Frame) Decode(data []byte) error {
	keys, err := f.DecodeKeyed(data)
	if err == nil && keys != nil {
		return errors.New("write frame: it may not be keyed")
	}
	return err
}

// DecodeKeyed is Decode for a frame that Keys may have extended. It returns nil if they have not.
func (f *Frame) DecodeKeyed(data []byte) (*Keys, error) {
	in := wire.NewReader(data)
	entries := make([]Entry, 0, in.CountOf(frameEntry))
	var keys *Keys
	for field := range in.Fields() {
		if keys == nil && slices.Contains([]wire.Field{frameChecks, frameLesson, frameTime, frameLookup}, field) {
			keys = new(Keys)
		}
		switch field {
		case frameEntry:
			wire.Extend(&entries).read(in)
		case frameChecks:
			keys.Checks = readList(in, (*wire.Reader).Uvarint)
		case frameTime:
			keys.Time = in.Varint()
		case frameLookup:
			keys.Lookup = readLookup(in)
		case frameLesson:
			wire.Extend(&keys.Lessons).read(in)
		default:
			in.Skip(field)
		}
	}
	*f = entries
	return keys, finish(in, "write frame")
}

func (e *Entry) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(e.Shard))
	dst = wire.AppendBytes(dst, e.Data)
	dst = entryFence.AppendUint(dst, e.Fence)
	return entryTicket.AppendUint(dst, e.Ticket)
}

func (e *Entry) read(in *wire.Reader) {
	e.Shard = cluster.ShardID(in.Uvarint())
	e.Data = in.Bytes()
	for f := range in.Fields() {
		switch f {
		case entryFence:
			e.Fence = in.Uvarint()
		case entryTicket:
			e.Ticket = in.Uvarint()
		default:
			in.Skip(f)
		}
	}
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
	Epoch    uint32           // from which on every replica has it: that of Position, or a later one
	// Fence is the one that the entry was logged under. The primary moves it past deletions that select none of the entry's
	// series. Barred says that it knew of one which may.
	Fence  uint64
	Barred bool
	// Oldest is then the first fence from which it would have moved the entry. That is at least OldestAge old.
	Oldest    uint64
	OldestAge time.Duration
	Cause     string // if Refused; shown to the sender
	// Recall, unless it is 0, says that the primary has resolved keys which it took from its store. The gateway adds
	// placement.NewsOfRecall to the news before it acknowledges the entry, and then says so in a Lesson.
	Recall uint32
}

// Reply has one Outcome for each entry of a Frame, in the same order.
type Reply []Outcome

// The field of a Reply, and those that follow the status, clock and position of an Outcome in it.
const (
	replyOutcome wire.Field = 1 // repeated

	outcomeResult wire.Field = 1
	outcomeFence  wire.Field = 2
	outcomeBarred wire.Field = 3 // Oldest and OldestAge
	outcomeCause  wire.Field = 4
	outcomeEpoch  wire.Field = 5 // unless it is the position's
	outcomeRecall wire.Field = 642
)

// Append appends the encoding of r to dst.
func (r Reply) Append(dst []byte) []byte {
	const usualOutcome = 24 // bytes
	dst = slices.Grow(dst, usualOutcome*len(r))
	for i := range r {
		dst = replyOutcome.Append(dst, r[i].append)
	}
	return dst
}

// Decode replaces r with what Append wrote, and reuses its memory.
func (r *Reply) Decode(data []byte) error {
	in := wire.NewReader(data)
	outcomes := slices.Grow([]Outcome(*r)[:0], in.CountOf(replyOutcome))
	for f := range in.Fields() {
		switch f {
		case replyOutcome:
			outcomes = append(outcomes, Outcome{})
			outcomes[len(outcomes)-1].read(in)
		case replyPlain:
			for in.Len() > 0 && in.Err() == nil {
				outcomes = append(outcomes, Outcome{})
				outcomes[len(outcomes)-1].readPlain(in)
			}
		default:
			in.Skip(f)
		}
	}
	*r = outcomes
	return finish(in, "write reply")
}

func (o *Outcome) append(dst []byte) []byte {
	dst = append(dst, byte(o.Status))
	dst = protowire.AppendVarint(dst, protowire.EncodeZigZag(o.Sent))
	dst = o.Position.Append(dst)
	dst = outcomeResult.Append(dst, o.Result.Append)
	dst = outcomeFence.AppendUint(dst, o.Fence)
	if o.Barred {
		dst = outcomeBarred.Append(dst, func(dst []byte) []byte {
			return binary.AppendVarint(binary.AppendUvarint(dst, o.Oldest), int64(o.OldestAge))
		})
	}
	dst = outcomeCause.AppendText(dst, o.Cause)
	dst = outcomeRecall.AppendUint(dst, uint64(o.Recall))
	if o.Epoch > o.Position.Epoch {
		dst = outcomeEpoch.AppendUint(dst, uint64(o.Epoch))
	}
	return dst
}

func (o *Outcome) read(in *wire.Reader) {
	o.Status = wire.Enum(in, Refused)
	o.Sent = in.Varint()
	o.Position = cluster.ReadPosition(in)
	o.Epoch = o.Position.Epoch
	for f := range in.Fields() {
		switch f {
		case outcomeResult:
			o.Result.read(in)
		case outcomeFence:
			o.Fence = in.Uvarint()
		case outcomeBarred:
			o.Barred = true
			o.Oldest = in.Uvarint()
			o.OldestAge = time.Duration(in.Varint())
		case outcomeCause:
			o.Cause = in.Text()
		case outcomeRecall:
			o.Recall = uint32(in.Uvarint())
		case outcomeEpoch:
			o.Epoch = max(o.Epoch, uint32(in.Uvarint()))
		default:
			in.Skip(f)
		}
	}
}

func finish(in *wire.Reader, what string) error {
	if err := in.Done(); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
