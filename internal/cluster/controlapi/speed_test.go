package controlapi

import (
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
)

func BenchmarkBeat(b *testing.B) {
	beat := Beat{
		From:   From{ID: "node-17", Boot: 1 << 63, Have: feed.Empty().Stamp()},
		Member: cluster.Member{ID: "node-17", Role: cluster.Node, Address: "10.0.3.17:9391", HTTP: "10.0.3.17:9390", PID: 4000},
		Clock:  1_800_000_000_000, Hold: time.Second, Joined: true, Applied: 900, Report: &Report{Number: 5000},
	}
	for b.Loop() {
		if _, err := Decode(Encode(beat, nil), new(Beat)); err != nil {
			b.Fatal(err)
		}
	}
}
