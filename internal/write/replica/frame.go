package replica

import (
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// Frame is everything that one node has to say to another at one moment. An empty one is a heartbeat and renews leases.
type Frame struct {
	Cluster      string
	From, To     cluster.ID
	Boot, ToBoot uint64 // the two processes; ToBoot is 0 until the sender has heard from the receiver
	Folder       int64  // with Network, the sender's as a cluster.Member; the caller fills them in and checks them
	Network      string

	// The receiver chooses a stream's number, and asks for a new one when it misses a frame. The first frame of a
	// stream restates everything, so nothing is ever retransmitted.
	Stream, Seq uint64
	First       bool
	Want        uint64 // the stream that the sender expects in return
	Drained     uint64 // bytes of that stream's entries that the sender has dealt with
	Progress    uint64 // rises while a frame of that stream is slow to arrive

	// Echo is the latest Sent that the sender has seen from the receiver. Grant is that or an earlier one. It grants a
	// lease, from that moment on the receiver's clock, on the shards for which the sender vouches.
	Sent, Echo, Grant time.Duration
	Unfit             bool // the sender is stopping, or its disk has stalled
	Leaving           bool // it is stopping, so its next start follows no crash
	Behind            bool // it is gaining on entries that it has missed, perhaps from other peers
	Asks              bool // a read waits for a grant on this frame

	Pace time.Duration // what the sender's disk takes over a Work, in whole milliseconds
	Slow bool          // that has long been too much

	Late   bool        // some of the receiver's frames have lately been held up on their way
	Misses cluster.IDs // the peers that the sender does not hear

	ExemplarRoom int64 // the bytes of exemplars that the sender has room for in each shard, or 0; the caller fills it in

	Messages []Message
}

// Kind says what a Message means.
type Kind uint8

// The kinds of message.
const (
	KindState  Kind = iota + 1 // Epoch, Flags, N is the token and Pos the end of the log
	KindFollow                 // request N, in Epoch: send me what follows Pos
	KindStream                 // request N is granted; the source's log ends at Pos
	KindCut                    // request N is denied: our logs differ after Pos, if not before
	KindCopy                   // request N is denied or has ended: the entries are gone. Pos has committed
	KindEntry                  // Data at Pos; N is the commit index
	KindAck                    // my log is durable and applied up to index N
	KindCommit                 // N is the commit index
)

// Flags describe the sender's copy of a shard.
type Flags uint8

// The flags.
const (
	Trusted    Flags = 1 << iota // it holds all that has committed
	Vouches                      // it counts the receiver as a member, so its grants cover this shard
	Ready                        // no grant of its to the dropped member is alive
	Serving                      // it is the primary and takes followers
	Intact                       // nothing suggests that it has lost data
	Unusable                     // its log cannot be read at present
	Yields                       // it has lost touch with a member, and its own links are the likelier cause
	Unprepared                   // writes would wait if it were made the primary now
)

// Message concerns one shard. Kind says which fields matter.
type Message struct {
	Kind  Kind
	Flags Flags
	Shard cluster.ShardID
	Epoch uint32
	Pos   cluster.Position
	N     uint64
	Data  []byte
}

// The fields of a Frame, and of its header. What every frame has is packed into the header's first four.
const (
	frameHeader   wire.Field = 1
	frameMessages wire.Field = 2

	headerNames     wire.Field = 1
	headerProcesses wire.Field = 2
	headerStream    wire.Field = 3
	headerClocks    wire.Field = 4
	headerFirst     wire.Field = 5
	headerUnfit     wire.Field = 6
	headerLeaving   wire.Field = 7
	headerBehind    wire.Field = 8
	headerAsks      wire.Field = 9
	headerSlow      wire.Field = 10
	headerLate      wire.Field = 11
	headerMiss      wire.Field = 12 // repeated

	headerExemplarRoom = wire.Optional + 40
)

// Append appends the encoding of f to b.
func (f *Frame) Append(b []byte) []byte {
	b = frameHeader.Append(b, f.appendHeader)
	if len(f.Messages) == 0 {
		return b
	}
	const usualMessage = 8 // bytes, without its data
	size := 0
	for i := range f.Messages {
		size += usualMessage + len(f.Messages[i].Data)
	}
	return frameMessages.AppendLarge(b, size, func(b []byte) []byte {
		for i := range f.Messages {
			b = f.Messages[i].append(b)
		}
		return b
	})
}

func (f *Frame) appendHeader(b []byte) []byte {
	b = headerNames.Append(b, func(b []byte) []byte {
		for _, s := range [...]string{f.Cluster, string(f.From), string(f.To), f.Network} {
			b = wire.AppendString(b, s)
		}
		return b
	})
	b = appendNumbers(b, headerProcesses, f.Boot, f.ToBoot, uint64(f.Folder))
	b = appendNumbers(b, headerStream, f.Stream, f.Seq, f.Want, f.Drained, f.Progress)
	b = appendNumbers(b, headerClocks, uint64(f.Sent), uint64(f.Echo), uint64(f.Echo-f.Grant), uint64(f.Pace/time.Millisecond))
	b = headerFirst.AppendBool(b, f.First)
	b = headerUnfit.AppendBool(b, f.Unfit)
	b = headerLeaving.AppendBool(b, f.Leaving)
	b = headerBehind.AppendBool(b, f.Behind)
	b = headerAsks.AppendBool(b, f.Asks)
	b = headerSlow.AppendBool(b, f.Slow)
	b = headerLate.AppendBool(b, f.Late)
	b = headerExemplarRoom.AppendUint(b, uint64(f.ExemplarRoom))
	for _, id := range f.Misses {
		b = headerMiss.Append(b, func(b []byte) []byte { return append(b, id...) })
	}
	return b
}

func appendNumbers(b []byte, field wire.Field, numbers ...uint64) []byte {
	return field.Append(b, func(b []byte) []byte {
		for _, n := range numbers {
			b = protowire.AppendVarint(b, n)
		}
		return b
	})
}

func (m *Message) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(m.Kind)), uint64(m.Shard)), m.N)
	if m.Kind >= KindAck {
		return b
	}
	b = m.Pos.Append(b)
	if m.Kind == KindEntry {
		return wire.AppendBytes(b, m.Data)
	}
	return binary.AppendUvarint(append(b, byte(m.Flags)), uint64(m.Epoch))
}

// Decode replaces f with what Append wrote. Entries point into b.
func (f *Frame) Decode(b []byte) error {
	*f = Frame{Messages: f.Messages[:0]}
	r := wire.NewReader(b)
	for field := range r.Fields() {
		switch field {
		case frameHeader:
			f.readHeader(r)
		case frameMessages:
			for r.Len() > 0 {
				f.Messages = append(f.Messages, Message{})
				f.Messages[len(f.Messages)-1].read(r)
			}
		default:
			r.Skip(field)
		}
	}
	return r.Done()
}

// DecodeHeader replaces f with all but the messages of a frame, from its first bytes.
func (f *Frame) DecodeHeader(start []byte) error {
	*f = Frame{}
	r := wire.NewReader(start)
	for field := range r.Fields() {
		if field == frameHeader {
			f.readHeader(r)
			break
		}
		r.Skip(field)
	}
	return r.Err()
}

func (f *Frame) readHeader(r *wire.Reader) {
	for field := range r.Fields() {
		switch field {
		case headerNames:
			f.readNames(r)
		case headerProcesses:
			f.Boot = r.Uvarint()
			f.ToBoot = r.Uvarint()
			f.Folder = int64(r.Uvarint())
		case headerStream:
			f.Stream = r.Uvarint()
			f.Seq = r.Uvarint()
			f.Want = r.Uvarint()
			f.Drained = r.Uvarint()
			f.Progress = r.Uvarint()
		case headerClocks:
			f.Sent = time.Duration(r.Uvarint())
			f.Echo = time.Duration(r.Uvarint())
			f.Grant = f.Echo - time.Duration(r.Uvarint())
			f.Pace = time.Duration(read32(r)) * time.Millisecond
		case headerFirst:
			f.First = r.Bool()
		case headerUnfit:
			f.Unfit = r.Bool()
		case headerLeaving:
			f.Leaving = r.Bool()
		case headerBehind:
			f.Behind = r.Bool()
		case headerAsks:
			f.Asks = r.Bool()
		case headerSlow:
			f.Slow = r.Bool()
		case headerLate:
			f.Late = r.Bool()
		case headerExemplarRoom:
			f.ExemplarRoom = int64(r.Uvarint())
		case headerMiss:
			f.Misses = append(f.Misses, cluster.ID(r.Text()))
		default:
			r.Skip(field)
		}
	}
}

// readNames cuts the four names from one copy, which saves three allocations a frame.
func (f *Frame) readNames(r *wire.Reader) {
	ahead := *r
	all := ahead.Text()
	next := func() string {
		size := len(r.Bytes())
		end := len(all) - r.Len()
		return all[end-size : end]
	}
	f.Cluster = next()
	f.From = cluster.ID(next())
	f.To = cluster.ID(next())
	f.Network = next()
}

func (m *Message) read(r *wire.Reader) {
	m.Kind = Kind(r.Byte())
	if m.Kind < KindState || m.Kind > KindCommit {
		r.Fail(wire.Unsupported("a message kind (%d)", m.Kind))
	}
	m.Shard = cluster.ShardID(read32(r))
	m.N = r.Uvarint()
	if m.Kind >= KindAck {
		return
	}
	m.Pos = cluster.ReadPosition(r)
	if m.Kind == KindEntry {
		m.Data = r.Bytes()
		return
	}
	m.Flags = Flags(r.Byte())
	m.Epoch = read32(r)
}

func read32(r *wire.Reader) uint32 {
	u := r.Uvarint()
	if u > math.MaxUint32 {
		r.Failf("%d does not fit 32 bits", u)
	}
	return uint32(u)
}
