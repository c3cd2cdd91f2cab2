package uploader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/write/host"
)

// Both shards are keepers and members. Each drops the other's cell once that has gathered it.
func TestHalfASalvageIsNoBackup(t *testing.T) {
	bucket, err := object.Open(t.Context(), "file://"+t.TempDir())
	require.NoError(t, err)
	m := new(cluster.Map)
	m.Layout.Shards = 2
	g := &cluster.Grid{Metric: "m", Version: cluster.GridVersion{Generation: 2}, Shards: []cluster.ShardID{0, 1}}
	g.Shape.Bands, g.Shape.Rows = 1, 2
	var (
		states [2]widen.State
		index  uint64
	)
	apply := func(id cluster.ShardID, step widen.Step) {
		index++
		entry := widen.Entry{Step: step, Metric: "m", Version: g.Version, Grid: g, Member: true, InLayout: true}
		states[id], _, _ = states[id].Apply(cluster.Position{Epoch: 1, Index: index}, entry)
	}
	save := func(id cluster.ShardID) *chain.Manifest {
		c, d := chain.New(bucket, id), chain.Draft{Cluster: "c", Checkpoint: movesOf(states[id]).Checkpoint}
		d.Position, d.Settings = cluster.Position{Epoch: 1, Index: index}, m.Settings()
		head, err := c.Head(t.Context())
		require.NoError(t, err)
		saved, err := c.Append(t.Context(), head, d)
		require.NoError(t, err)
		return saved
	}
	apply(0, widen.Salvage)
	half := save(0)
	apply(0, widen.Gathered)
	for _, step := range []widen.Step{widen.Salvage, widen.Gathered, widen.Discard} {
		apply(1, step)
	}
	require.NotEmpty(t, save(1).Awaits)
	_, err = chain.ReadCut(t.Context(), bucket, false)
	require.ErrorContains(t, err, "no whole backup")

	require.True(t, hasMovedSince(half, states[0], m))
	require.False(t, hasMovedSince(save(0), states[0], m))
	require.Empty(t, save(1).Awaits)
	_, err = chain.ReadCut(t.Context(), bucket, false)
	require.NoError(t, err)
}

func TestALostShardWaitsForAMoveThatOnlyAnotherShardsHeadKnowsOf(t *testing.T) {
	u, dir := startAlone(t)
	m := u.cfg.Control.Map()
	m.Cluster, m.Bucket.URL = "c", "file://"+dir
	m.Layout.Shards, m.Layout.Spread = 2, 1
	m.Shards = make([]cluster.Shard, 2)
	source := m.Directory().Route(cluster.Whole("m")).Shards[0]
	target := 1 - source
	g := &cluster.Grid{Metric: "m", Version: cluster.GridVersion{Generation: 1}, Shards: []cluster.ShardID{target}}
	g.Shape.Bands, g.Shape.Rows = 1, 1
	save := func(id cluster.ShardID, grids ...*cluster.Grid) {
		c := chain.New(u.placeAt(m.Bucket.URL), id)
		head, err := c.Head(t.Context())
		require.NoError(t, err)
		_, err = c.Append(t.Context(), head, chain.Draft{Cluster: "c", Checkpoint: chain.Checkpoint{Lineage: "c", Grids: grids}})
		require.NoError(t, err)
	}
	lose := func(epoch uint32) error {
		next := m.Clone()
		next.Shards[target].View = cluster.View{Epoch: epoch, Fresh: true}
		return u.Seed(t.Context(), host.Seeding{Shard: target, Map: next})
	}
	save(0)
	save(1)
	require.NoError(t, lose(2))
	save(source, g)
	require.ErrorContains(t, lose(5), "m has moved since the last save")

	m.Grids = u.SavedGrids()
	require.NoError(t, lose(5))
	require.Len(t, m.Grids, 1)
}

// The metric went from shard 0 to shard 1, and on to shard 2. In a loss, shard 1 has forgotten that it ever had it.
func TestAManifestAwaitsNoGridThatItsMembersHaveLost(t *testing.T) {
	u, dir := startAlone(t)
	m, bucket := u.cfg.Control.Map(), u.placeAt("file://"+dir)
	m.Layout.Shards = 3
	on := func(id cluster.ShardID) []*cluster.Grid {
		g := &cluster.Grid{Metric: "m", Version: cluster.GridVersion{Generation: uint64(id)}, Shards: []cluster.ShardID{id}}
		g.Shape.Bands, g.Shape.Rows = 1, 1
		return []*cluster.Grid{g}
	}
	save := func(id cluster.ShardID, own []*cluster.Grid) *chain.Manifest {
		c := chain.New(bucket, id)
		head, err := c.Head(t.Context())
		require.NoError(t, err)
		saved, err := c.Append(t.Context(), head, chain.Draft{Cluster: "c", Checkpoint: chain.Checkpoint{Grids: latestGrids(own, id, m), Settings: m.Settings()}})
		require.NoError(t, err)
		return saved
	}
	m.Grids = on(2)
	require.NotEmpty(t, save(0, on(1)).Awaits, "no copy is saved yet")
	save(1, nil)
	save(2, on(2))
	last := save(0, on(1))
	require.Empty(t, last.Awaits)
	cut, err := chain.ReadCut(t.Context(), bucket, false)
	require.NoError(t, err)
	require.Equal(t, last.Number, cut.Manifests[0].Number)
	require.Equal(t, on(1), latestGrids(on(1), 2, m), "a member would claim a copy that it lacks")
	require.Equal(t, on(1), latestGrids(on(1), 1, m), "it still has its series")
}
