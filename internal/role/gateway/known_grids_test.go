package gateway

import (
	"errors"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

type routesBy []*cluster.Grid

func (r routesBy) Grids() []*cluster.Grid { return r }

func TestKnownAGatewayKeepsALostMoveToItselfBeforeTheUpgradeIsFinalized(t *testing.T) {
	m := &cluster.Map{Shards: make([]cluster.Shard, 2)}
	m.Layout.Shards = 2
	var atlas cluster.Atlas
	atlas.Learn(m, []*cluster.Grid{{Metric: "m", Version: cluster.GridVersion{Generation: 1}, Shards: []cluster.ShardID{1}}})
	m = m.Clone()
	m.Shards[1].View = m.GiveUp(1).View
	used := routesBy(atlas.Map(m).Grids)
	var broken error
	if len(used) > len(unpublishedGrids(m, used)) {
		broken = errors.New("the gateway routes by a grid that no shard has, and does not report it")
	}
	knownbug.Open(t, "loss-leaves-metric-unreadable", broken)
}
