package replica

import (
	"encoding/binary"
	"math"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

const frameVersion = 6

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
	Behind            bool // its disk is busy with entries that it had missed, perhaps from other peers
	Asks              bool // a read waits for a grant on this frame

	Pace time.Duration // what the sender's disk takes over a Work, in whole milliseconds
	Slow bool          // that has long been too much

	Late   bool        // some of the receiver's frames have lately been held up on their way
	Misses cluster.IDs // the peers that the sender does not hear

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
	Trusted  Flags = 1 << iota // it holds all that has committed
	Vouches                    // it counts the receiver as a member, so its grants cover this shard
	Ready                      // no grant of its to the dropped member is alive
	Serving                    // it is the primary and takes followers
	Intact                     // nothing suggests that it has lost data
	Unusable                   // its log cannot be read at present
	Yields                     // it has lost touch with a member, and its own links are the likelier cause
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

// Append appends the encoding of f to b.
func (f *Frame) Append(b []byte) []byte {
	b = append(b, frameVersion)
	for _, s := range [...]string{f.Cluster, string(f.From), string(f.To), f.Network} {
		b = wire.AppendString(b, s)
	}
	for _, u := range [...]uint64{f.Boot, f.ToBoot, f.Stream, f.Seq, f.Want, f.Drained, f.Progress, uint64(f.Sent), uint64(f.Echo), uint64(f.Echo - f.Grant), uint64(f.Pace / time.Millisecond), uint64(f.Folder)} {
		b = binary.AppendUvarint(b, u)
	}
	for _, on := range [...]bool{f.First, f.Unfit, f.Leaving, f.Behind, f.Asks, f.Slow, f.Late} {
		b = wire.AppendBool(b, on)
	}
	b = binary.AppendUvarint(b, uint64(len(f.Misses)))
	for _, id := range f.Misses {
		b = wire.AppendString(b, string(id))
	}
	b = binary.AppendUvarint(b, uint64(len(f.Messages)))
	for i := range f.Messages {
		b = f.Messages[i].append(b)
	}
	return b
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
	r := wire.NewReader(b)
	f.readHeader(r)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		f.Misses = append(f.Misses, cluster.ID(r.String()))
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		f.Messages = append(f.Messages, readMessage(r))
	}
	return r.Done()
}

// DecodeHeader replaces f with all but the lists of a frame, from its first bytes.
func (f *Frame) DecodeHeader(start []byte) error {
	r := wire.NewReader(start)
	f.readHeader(r)
	return r.Err()
}

func (f *Frame) readHeader(r *wire.Reader) {
	r.Version(frameVersion)
	*f = Frame{
		Cluster: r.String(), From: cluster.ID(r.String()), To: cluster.ID(r.String()), Network: r.String(),
		Boot: r.Uvarint(), ToBoot: r.Uvarint(), Stream: r.Uvarint(), Seq: r.Uvarint(), Want: r.Uvarint(), Drained: r.Uvarint(),
		Progress: r.Uvarint(), Sent: time.Duration(r.Uvarint()), Echo: time.Duration(r.Uvarint()), Messages: f.Messages[:0],
	}
	f.Grant, f.Pace = f.Echo-time.Duration(r.Uvarint()), time.Duration(read32(r))*time.Millisecond
	f.Folder = int64(r.Uvarint())
	f.First, f.Unfit, f.Leaving, f.Behind, f.Asks, f.Slow, f.Late = r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool()
}

func readMessage(r *wire.Reader) Message {
	m := Message{Kind: Kind(r.Byte()), Shard: cluster.ShardID(read32(r)), N: r.Uvarint()}
	if m.Kind < KindState || m.Kind > KindCommit {
		r.Failf("message of kind %d", m.Kind)
	}
	if m.Kind >= KindAck {
		return m
	}
	m.Pos = cluster.ReadPosition(r)
	if m.Kind == KindEntry {
		m.Data = r.Bytes()
	} else {
		m.Flags, m.Epoch = Flags(r.Byte()), read32(r)
	}
	return m
}

func read32(r *wire.Reader) uint32 {
	u := r.Uvarint()
	if u > math.MaxUint32 {
		r.Failf("%d does not fit 32 bits", u)
	}
	return uint32(u)
}
