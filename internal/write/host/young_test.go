package host

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// The peers' logs reach back to the shard's first write, and are several times its size.
func TestAYoungShardTakesNoMoreRoomThanItsSize(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1, nil)
	for range 100 {
		r.write()
	}
	r.heal()
	r.host(0).measureFootprint()
	promised := r.host(0).Capacity().Shards[0].Bytes
	r.control.edit(func(m *cluster.Map) {
		m.Shards[0].Replicas = append(slices.Clone(m.Shards[0].Replicas), "n3")
		m.Shards[0].Joining = "n3"
	})
	r.heal()
	require.LessOrEqual(t, r.host(3).log.Backlog(0, 0).Bytes, promised)
}
