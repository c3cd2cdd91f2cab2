package leader_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func TestANewClusterSpreadsItsMetricsAsItsNodesNeed(t *testing.T) {
	const small, large = 2 << 30, 26 << 30
	for _, c := range []struct {
		nodes      int
		memory     int64
		isChosen   bool // by an operator
		spread     int
		hasBundles bool
	}{
		{9, large, false, 8, true},
		{12, large, false, 8, false},
		{60, large, false, 48, false},
		{60, large, true, 8, false},
		{60, small, false, 8, true},
	} {
		w := &world{T: t, now: time.Unix(1e9, 0), log: feed.Empty(), have: map[cluster.ID]feed.Stamp{}}
		for i := range c.nodes {
			w.ids = append(w.ids, cluster.ID(fmt.Sprint("n", i)))
			w.have[w.ids[i]] = w.log.Stamp()
		}
		w.tune = func(b *controlapi.Beat) { b.Member.Memory = c.memory }
		w.Leader = leader.New(leader.Config{
			Self: cluster.Member{ID: "c", Role: cluster.Controller}, ExpectNodes: c.nodes, Layout: placement.Default(), FitsSpread: !c.isChosen,
			RebuildAfter: rebuildAfter, Random: rand.New(rand.NewPCG(1, 1)).Uint64,
		}, w.now, w.log, 0, nil)
		w.pass(3 * time.Second)
		m := w.log.Map
		require.Equal(t, c.spread, m.Layout.Spread, "%+v", c)
		require.Equal(t, c.hasBundles, slices.Equal(m.Shards[0].Replicas, m.Shards[1].Replicas), "%+v", c)
		require.Equal(t, level.Oldest, m.Level())
		require.Equal(t, m.Large(), m.TeamsShareAPrimary(), "as 0.5.0 has it")
	}
}
