package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestShardsAreDownOnlyIfADeadNodeOrASecondProbeSaysSo(t *testing.T) {
	m := &cluster.Map{Shards: make([]cluster.Shard, 4)}
	m.Shards[3].Replicas = []cluster.ID{"n3"}
	probes := 0
	missing := func(shards ...cluster.ShardID) func() []cluster.ShardID {
		return func() []cluster.ShardID {
			probes++
			return shards
		}
	}
	require.Nil(t, confirmedOutage(m, []cluster.ShardID{0, 1}, nil, missing()))
	require.Nil(t, confirmedOutage(m, []cluster.ShardID{0, 1}, nil, missing(2)))
	require.Equal(t, []cluster.ShardID{1}, confirmedOutage(m, []cluster.ShardID{0, 1}, nil, missing(1, 2)).Unreadable)
	require.Equal(t, 3, probes)

	require.Nil(t, confirmedOutage(m, nil, nil, missing(2)))
	o := confirmedOutage(m, []cluster.ShardID{3}, map[cluster.ID]bool{"n3": true}, missing())
	require.Equal(t, []cluster.ID{"n3"}, o.Missing)
	require.Equal(t, 3, probes)
}
