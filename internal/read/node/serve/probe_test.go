package serve

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
)

func TestOnlyAGatewaysProbeLeavesDeferredEntriesUnapplied(t *testing.T) {
	var (
		n      *node
		probes int
	)
	n = newNode(t, 2, Config{BeginProbe: func(id cluster.ShardID) (*store.Shard, uint64, bool) {
		probes++
		return n.BeginRead(id)
	}})
	probe := shardapi.Read{Leaf: leaf.New(leaf.Leaf{Series: leaf.Placeholder, Reach: 1}), Cover: leaf.Instant(0), Shards: asksOf([]cluster.ShardID{0})}
	panel := shardapi.Read{Leaf: rateBy(leaf.Sum), Cover: leaf.Instant(0), Shards: asksOf([]cluster.ShardID{0, 1})}
	q := n.newQuery(t.Context())
	defer q.held.release()
	resp, err := q.read(&shardapi.Request{Reads: []shardapi.Read{probe, panel}})
	require.NoError(t, err)
	for _, a := range resp.Answers {
		require.NoError(t, a.Err)
		require.Equal(t, shardapi.OK, a.Shards[0].Status)
	}
	require.Equal(t, 1, probes)
}
