package replica_test

import (
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

func BenchmarkReplicationFrame(b *testing.B) {
	var entries, acks []replica.Message
	for id := range cluster.ShardID(8) {
		at := cluster.Position{Epoch: 3, Index: 1_000_000}
		entries = append(entries, replica.Message{Kind: replica.KindEntry, Shard: 300 + id, Pos: at, N: at.Index - 1, Data: make([]byte, 400)})
		acks = append(acks, replica.Message{Kind: replica.KindAck, Shard: 300 + id, N: at.Index})
	}
	for name, messages := range map[string][]replica.Message{"heartbeat": nil, "entries": entries, "acks": acks} {
		b.Run(name, func(b *testing.B) {
			frame := replica.Frame{
				Cluster: "0123456789abcdef", From: "10.0.3.17:9391", To: "10.0.4.21:9391", Network: "fedcba9876543210", Folder: 1_800_000_000_000_000,
				Boot: 1 << 63, ToBoot: 1 << 62, Stream: 2, Seq: 500_000, Want: 2, Drained: 1 << 33,
				Sent: 30 * time.Hour, Echo: 20 * time.Hour, Grant: 20 * time.Hour, Pace: 2 * time.Millisecond, Messages: messages,
			}
			var buf []byte
			var got replica.Frame
			for b.Loop() {
				frame.From, frame.To = frame.To, frame.From // A node decodes the frames of several peers into one Frame.
				buf = frame.Append(buf[:0])
				if err := got.Decode(buf); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(buf)), "bytes")
		})
	}
}
