package leader_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func (f *fleet) capacity(id cluster.ID) *cluster.Capacity {
	c := &cluster.Capacity{Shards: map[cluster.ShardID]cluster.Size{}, FreeBytes: cmp.Or(f.disk, 1<<30)}
	for i, s := range f.log.Map.Shards {
		if s.View.Has(id) {
			c.Shards[cluster.ShardID(i)] = cluster.Size{Bytes: 100}
			c.FreeBytes -= 100
		}
	}
	return c
}

func TestStatusWarnsOfALossThatWouldNotFitAndThenSaysWhatToAdd(t *testing.T) {
	f := newFleet(t, 4, 0) // with twelve shards each
	require.Zero(t, f.Status(f.now).Headroom.AfterLoss)
	f.disk = 1600
	f.pass(10 * time.Second)
	want := cluster.Shortage{Copies: 9, DiskBytes: 1385}
	require.Equal(t, want, f.Status(f.now).Headroom.AfterLoss)
	require.Zero(t, f.Status(f.now).Headroom.Now)

	f.down["n0000"] = true
	f.pass(rebuildAfter + time.Minute)
	f.elect()
	f.pass(time.Minute)
	require.Equal(t, want, f.Status(f.now).Headroom.Now)
	require.Zero(t, leader.Moves(f.log.Map))

	f.add("new")
	f.pass(time.Minute)
	require.True(t, f.whole())
	require.Zero(t, f.Status(f.now).Headroom.Now)
}
