package assign

import (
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
