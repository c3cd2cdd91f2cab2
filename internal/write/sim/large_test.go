package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestInALargeClusterATeamHasOnePrimary(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(seed, 3, 3, 6, bugs{})
		primaries := func() (ids []cluster.ID) {
			for _, id := range w.shards() {
				require.True(t, w.write(id, 20*time.Second), "seed %d: %v", seed, w.err)
				ids = append(ids, w.view(id).Primary)
			}
			slices.Sort(ids)
			return slices.Compact(ids)
		}
		w.requireHealthy()
		require.Len(t, primaries(), 3)

		w.publish(func(m *cluster.Map) {
			for i := range 16 {
				m.Members[cluster.ID(fmt.Sprint(i))] = cluster.Member{Role: cluster.Node, State: cluster.Up}
			}
		})
		w.requireHealthy()
		first := primaries()
		require.Len(t, first, 1, "seed %d", seed)

		w.node(first[0]).kill(false)
		next := primaries()
		require.Len(t, next, 1, "seed %d: its shards stay together", seed)
		require.NotEqual(t, first, next)

		w.heal()
		require.NoError(t, w.err, "seed %d", seed)
		require.Equal(t, first, primaries(), "seed %d", seed)
	}
}
