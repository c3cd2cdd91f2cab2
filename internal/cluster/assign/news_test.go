package assign

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/suite"
)

func TestTheNewsShardsOfALargeClusterShareNoNode(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed, placement.Layout{Shards: 128, Spread: 24, Bundled: seed%2 == 0}, 3, int(seed%3/2*3))
		w.fill()
		apart := func() {
			w.settle()
			news := placement.NewsShards[uint32](w.m.Layout)
			for _, id := range w.m.Shards[news[0]].Replicas {
				require.NotContains(t, w.m.Shards[news[1]].Replicas, id)
			}
		}
		w.add(12)
		apart()
		for range 3 {
			w.lose(w.m.Shards[0].Replicas[w.rng.IntN(3)])
			apart()
		}
	}
}

func TestTheNewsShardsStayApartWhenALargeClusterShrinks(t *testing.T) {
	suite.Large(t)
	for seed := range uint64(40) {
		w := newWorld(t, seed, placement.Layout{Shards: 128, Spread: 24, Bundled: seed%2 == 0}, 12, int(seed/2%2*3))
		w.fill()
		w.settle()
		news := placement.NewsShards[uint32](w.m.Layout)
		for _, leaving := range []uint32{news[1], news[0]} {
			w.m.Leaving = slices.Clone(w.m.Shards[leaving].Replicas)
			w.settle()
			for _, id := range w.m.Shards[news[0]].Replicas {
				require.NotContains(t, w.m.Shards[news[1]].Replicas, id, "seed %d, %d nodes", seed, len(w.nodes()))
			}
		}
	}
}
