package assign

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// A new node gets no plan, and so never warms up, while the nodes that were its witnesses are lost but still in the map.
func TestLostReplicasAreReplacedThoughAMoveWaitsForWarmth(t *testing.T) {
	w := newWorld(t, 1, placement.Layout{Shards: 32, Spread: 8}, 3, 0)
	w.r.Warm = func(id cluster.ID, _ cluster.ShardID) bool { return id < "n0003" || len(w.m.Members) == 3 }
	w.add(2)
	w.settle()
	w.lose("n0001")
	w.lose("n0002")
	w.settle()
	require.Equal(t, []cluster.ID{"n0000", "n0003", "n0004"}, w.nodes())
}

// The view keeps its lost members until it has a second whole copy, so the next step must not wait for it to shrink.
func TestAShardThatLosesThreeOfFourMembersDuringAMoveGetsAJoiner(t *testing.T) {
	for survivor := range 4 {
		w := newWorld(t, 1, placement.Layout{Shards: 1, Spread: 1}, 3, 0)
		w.add(4)
		s, members := &w.m.Shards[0], append(slices.Clone(w.m.Shards[0].Replicas), "n0003")
		s.Replicas, s.View.InSync = members[1:], members
		for i, id := range members {
			if i != survivor {
				w.lose(id)
			}
		}
		for range 3 {
			Next(w.m, w.r)
		}
		require.NotEmpty(t, s.Joining, "beside %s", members[survivor])
	}
}
