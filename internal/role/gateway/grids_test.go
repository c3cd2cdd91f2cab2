package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

type routesBy []*cluster.Grid

func (r routesBy) Grids() []*cluster.Grid { return r }

func TestAGatewayReportsAMoveThatALossHasUndone(t *testing.T) {
	m := &cluster.Map{Shards: make([]cluster.Shard, 2)}
	m.Layout.Shards = 2
	var atlas cluster.Atlas
	atlas.Learn(m, []*cluster.Grid{{Metric: "m", Version: cluster.GridVersion{Generation: 1}, Shards: []cluster.ShardID{1}}})
	m = m.Clone()
	m.Shards[1].View = m.GiveUp(1).View
	used := routesBy(atlas.Map(m).Grids)
	require.Len(t, used, 1)
	require.Equal(t, used.Grids(), unpublishedGrids(m, used))
}
