package feed

import (
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

func BenchmarkMapOf400Nodes(b *testing.B) {
	const nodes = 400
	node := func(i int) cluster.ID { return cluster.ID(fmt.Sprint("node-", i%nodes)) }
	m := &cluster.Map{Cluster: "c", Version: 1, Layout: placement.Default(), Members: map[cluster.ID]cluster.Member{}}
	for i := range nodes {
		m.Members[node(i)] = cluster.Member{ID: node(i), Role: cluster.Node, Address: fmt.Sprint("host-", i, ":9391"), State: cluster.Up, PID: i}
	}
	for i := range m.Layout.Shards {
		ids := []cluster.ID{node(i), node(i + 1), node(i + 2)}
		view := cluster.View{Epoch: 3, Primary: ids[0], InSync: ids, Tokens: []uint64{1 << 60, 1 << 61, 1 << 62}}
		m.Shards = append(m.Shards, cluster.Shard{Replicas: ids, Warm: ids[:2], View: view})
	}
	next := m.Clone()
	for i := range 8 {
		next.Shards[i].View.Epoch++
	}
	for name, d := range map[string]cluster.MapDelta{"whole": cluster.Diff(nil, m), "failover": cluster.Diff(m, next)} {
		raw := EncodeMap(d)
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				EncodeMap(d)
			}
		})
		b.Run(name+"/decode", func(b *testing.B) {
			for b.Loop() {
				if _, err := decodeMap(raw); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
