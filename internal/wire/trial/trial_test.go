package trial

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/batch"
)

//go:generate go run ./gen

type message interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

// each runs a benchmark with both generators. send encodes one message into a reused buffer, and decodes it into another.
func each(b *testing.B, run func(send func(from, to message))) {
	var buf []byte
	b.Run("protobuf", func(b *testing.B) {
		for b.Loop() {
			run(func(from, to message) {
				buf, _ = proto.MarshalOptions{}.MarshalAppend(buf[:0], from)
				if err := proto.Unmarshal(buf, to); err != nil {
					b.Fatal(err)
				}
			})
		}
	})
	b.Run("vtprotobuf", func(b *testing.B) {
		for b.Loop() {
			run(func(from, to message) {
				size := from.SizeVT()
				buf = slices.Grow(buf[:0], size)[:size]
				_, _ = from.MarshalToSizedBufferVT(buf)
				if err := to.UnmarshalVTUnsafe(buf); err != nil {
					b.Fatal(err)
				}
			})
		}
	})
}

func BenchmarkWriteFrame(b *testing.B) {
	frame := slices.Repeat(batch.Frame{{Shard: 300, Data: make([]byte, 400)}}, 8)
	var out batch.Frame
	each(b, func(send func(from, to message)) {
		entries := make([]Entry, len(frame))
		sent, got := &Frame{Entries: make([]*Entry, len(frame))}, new(Frame)
		for i, e := range frame {
			entries[i] = Entry{Shard: uint32(e.Shard), Data: e.Data, Fence: e.Fence, Ticket: e.Ticket}
			sent.Entries[i] = &entries[i]
		}
		send(sent, got)
		out = make(batch.Frame, len(got.Entries))
		for i, e := range got.Entries {
			out[i] = batch.Entry{Shard: cluster.ShardID(e.Shard), Data: e.Data, Fence: e.Fence, Ticket: e.Ticket}
		}
	})
}

func BenchmarkWriteReply(b *testing.B) {
	reply := slices.Repeat(batch.Reply{{Status: batch.Committed, Sent: 1_800_000_000_000_000, Position: cluster.Position{Epoch: 3, Index: 1_000_000}}}, 8)
	var out batch.Reply
	each(b, func(send func(from, to message)) {
		outcomes := make([]Outcome, len(reply))
		sent, got := &Reply{Outcomes: make([]*Outcome, len(reply))}, new(Reply)
		for i := range reply {
			o := &reply[i]
			outcomes[i] = Outcome{Status: uint32(o.Status), Sent: o.Sent, Epoch: o.Position.Epoch, Index: o.Position.Index, Fence: o.Fence, Cause: o.Cause}
			sent.Outcomes[i] = &outcomes[i]
		}
		send(sent, got)
		out = make(batch.Reply, len(got.Outcomes))
		for i, o := range got.Outcomes {
			out[i] = batch.Outcome{Status: batch.Status(o.Status), Sent: o.Sent, Position: cluster.Position{Epoch: o.Epoch, Index: o.Index}, Fence: o.Fence, Cause: o.Cause}
		}
	})
}
