package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func (f *fleet) decommission(id cluster.ID) error {
	return f.round(leader.Decommission(f.now, controlapi.Remove{Member: id}))[0]
}

func (f *fleet) declareGone(id cluster.ID) error {
	return f.round(leader.Decommission(f.now, controlapi.Remove{Member: id, Gone: true}))[0]
}

// loseBackups takes down both backups of shard 0.
func (f *fleet) loseBackups() []cluster.ID {
	backups := f.log.Map.Shards[0].View.InSync[1:]
	for _, id := range backups {
		f.down[id] = true
	}
	f.pass(10 * time.Second)
	return backups
}

func TestWritingOffMostOfAShardTakesGone(t *testing.T) {
	f := newFleet(t, 5, 0)
	require.ErrorContains(t, f.declareGone("n0000"), "is running")
	f.edits = nil // a view cannot drop two members at once
	dead := f.loseBackups()
	require.ErrorContains(t, f.decommission(dead[0]), "--gone", "with one written off, the shard could drop both")
	require.Empty(t, f.log.Map.Leaving)
	require.NoError(t, f.declareGone(dead[0]))
	require.ErrorContains(t, f.decommission(dead[1]), "--gone")
	require.Equal(t, dead[:1], f.log.Map.Leaving)
	require.False(t, f.log.Map.Members[dead[1]].WrittenOff)

	require.NoError(t, f.declareGone(dead[1]))
	require.NoError(t, f.decommission(dead[1]), "to watch it leave needs no second word")
	f.edits = f.views
	f.pass(time.Minute)
	require.True(t, f.whole())
	require.ElementsMatch(t, dead, f.log.Map.Departed)
}

func TestWritingOffMostOfAShardOneByOneTakesGone(t *testing.T) {
	f := newFleet(t, 5, 0)
	backups := f.log.Map.Shards[0].View.InSync[1:]
	f.disk = 1 // so that nothing is rebuilt
	f.down[backups[0]] = true
	f.pass(10 * time.Second)
	require.NoError(t, f.decommission(backups[0]))
	f.down[backups[1]] = true
	f.pass(10 * time.Second)
	require.ErrorContains(t, f.decommission(backups[1]), "--gone")
}

func TestAWriteOffWaitsToLearnWhetherTheNodesPeersRun(t *testing.T) {
	f := newFleet(t, 5, 0)
	f.edits = nil
	backups := f.log.Map.Shards[0].View.InSync[1:]
	f.down[backups[0]] = true
	f.pass(leader.DownAfter)
	f.down[backups[1]] = true
	f.pass(time.Second)
	asked := f.now
	f.pass(time.Second)
	require.True(t, f.UpOrDown(backups[0], asked))
	require.False(t, f.PeersUpOrDown(backups[0], asked))
	f.pass(leader.DownAfter)
	require.True(t, f.PeersUpOrDown(backups[0], asked))
}

func TestADecommissionWaitsToLearnWhetherItsNodeRuns(t *testing.T) {
	f := newFleet(t, 5, 0)
	f.down["n0000"] = true
	f.pass(time.Second)
	asked := f.now.Add(time.Millisecond)
	f.beat("n0001")
	f.Effects()
	require.False(t, f.UpOrDown("n0001", asked))
	require.Equal(t, []cluster.ID{"n0001"}, f.Effects().Wake)
	f.pass(time.Second)
	require.True(t, f.UpOrDown("n0001", asked))
	require.False(t, f.UpOrDown("n0000", asked))
	f.pass(leader.DownAfter)
	require.True(t, f.UpOrDown("n0000", asked))
}

func TestADecommissionIsRefusedIfTheOtherNodesLackRoom(t *testing.T) {
	f := newFleet(t, 4, 0)
	f.disk = 1600
	f.pass(time.Second)
	require.ErrorContains(t, f.decommission("n0000"), "no room for 9 copies of shards; first add nodes with 1.4 kB of disk")
	require.Empty(t, f.log.Map.Leaving)
	f.add("new")
	f.pass(2 * time.Second)
	require.NoError(t, f.decommission("n0000"))
	f.pass(time.Minute)
	require.Contains(t, f.log.Map.Departed, cluster.ID("n0000"))
}

func TestADecommissionIsRefusedIfOnlyOtherZonesHaveRoom(t *testing.T) {
	f := newFleet(t, 6, 3) // with eight shards each
	f.disk = 1500
	f.pass(time.Second)
	require.ErrorContains(t, f.decommission("n0000"), "4 shards would get another copy in one zone")
	require.Empty(t, f.log.Map.Leaving)
	require.NoError(t, f.round(leader.Decommission(f.now, controlapi.Remove{Member: "n0000", ShareZones: true}))[0])
	require.NoError(t, f.decommission("n0000"), "to watch it leave needs no second word")
	f.pass(time.Minute)
	require.Contains(t, f.log.Map.Departed, cluster.ID("n0000"))
}

func TestANodeIsNotBlamedForAShardThatCannotFeedIt(t *testing.T) {
	f := newFleet(t, 3, 0)
	f.edits = nil // a view cannot drop two members at once
	f.loseBackups()
	f.add("new0")
	f.add("new1")
	for range 30 {
		f.pass(10 * time.Second)
		require.Empty(t, slices.Concat(f.troubles("new0"), f.troubles("new1")))
	}
	require.NotEmpty(t, f.log.Map.Shards[0].Joining)
}
