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

func TestAShardThatIsDownIsCopiedAsSoonAsItsNodesAreMissed(t *testing.T) {
	f := newFleet(t, 6, 0)
	f.edits = nil // so that no move ends
	for _, id := range f.log.Map.Shards[0].Replicas[1:] {
		f.down[id] = true
	}
	f.pass(leader.DownAfter + 2*time.Second)
	require.NotEmpty(t, f.log.Map.Shards[0].Joining)

	clear(f.down)
	f.pass(2 * time.Second)
	require.Zero(t, leader.Moves(f.log.Map), "their return calls the copies off")
}

func TestNodesThatAreLateInAStartAreNotReplacedAtOnce(t *testing.T) {
	for name, restart := range map[string]func(*fleet){
		"with the controllers": func(f *fleet) { f.elect() },
		"under the same leader": func(f *fleet) {
			for _, id := range f.ids {
				f.down[id] = true
			}
			f.pass(time.Minute)
			clear(f.down)
		},
	} {
		f := newFleet(t, 6, 0)
		f.edits = nil
		restart(f)
		for _, id := range f.log.Map.Shards[0].Replicas[1:] {
			f.down[id] = true
		}
		f.pass(15 * time.Second)
		require.Zero(t, leader.Moves(f.log.Map), name)
		f.pass(15 * time.Second)
		require.NotEmpty(t, f.log.Map.Shards[0].Joining, name)
	}
}
