package batch_test

import (
	"testing"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// tickShards is about how many shards a primary of a large cluster leads.
const tickShards = 8

func BenchmarkWriteFrame(b *testing.B) {
	var frame batch.Frame
	for id := range cluster.ShardID(tickShards) {
		frame = append(frame, batch.Entry{Shard: 300 + id, Data: make([]byte, 400)})
	}
	var buf []byte
	for b.Loop() {
		buf = frame.Append(buf[:0])
		if err := new(batch.Frame).Decode(buf); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(buf)), "bytes")
}

func BenchmarkWriteReply(b *testing.B) {
	var reply batch.Reply
	for range tickShards {
		reply = append(reply, batch.Outcome{Status: batch.Committed, Sent: 1_800_000_000_000_000, Position: cluster.Position{Epoch: 3, Index: 1_000_000}})
	}
	var buf []byte
	for b.Loop() {
		buf = reply.Append(buf[:0])
		if err := new(batch.Reply).Decode(buf); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(buf)), "bytes")
}
