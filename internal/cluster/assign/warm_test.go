package assign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// Zones a and b cannot reach each other, so a gateway in b can ask only c.
func TestAReplicaThatIsUpButShutOutGetsAStandIn(t *testing.T) {
	type ids = []cluster.ID
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"a": {State: cluster.Up}, "b": {State: cluster.Up}, "c": {State: cluster.Up}}}
	m.Shards = []cluster.Shard{{Replicas: ids{"a", "b", "c"}, Warm: ids{"a", "b"}, View: cluster.View{InSync: ids{"a", "c"}}}}
	r := Reports{Warm: func(cluster.ID, cluster.ShardID) bool { return true }}
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"a", "b"}, m.Shards[0].Warm, "b may only be restarting")

	r.Stuck = map[cluster.ID]bool{"b": true}
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"a", "b", "c"}, m.Shards[0].Warm)

	m.Shards[0].View.InSync = ids{"a", "b", "c"}
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"a", "b"}, m.Shards[0].Warm)
}

func TestAStandInStaysUntilTheReplicasThatWereAwayAreWarm(t *testing.T) {
	type ids = []cluster.ID
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"a": {State: cluster.Down}, "b": {State: cluster.Down}, "c": {State: cluster.Up}}}
	m.Shards = []cluster.Shard{{Replicas: ids{"a", "b", "c"}, Warm: ids{"a", "b"}, View: cluster.View{InSync: ids{"a", "b", "c"}}}}
	warm := map[cluster.ID]bool{}
	r := Reports{Away: map[cluster.ID]bool{"a": true, "b": true}, Steady: true, Warm: func(n cluster.ID, _ cluster.ShardID) bool { return warm[n] }}
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"a", "b", "c"}, m.Shards[0].Warm)
	require.Empty(t, m.Shards[0].Cold, "there is no better one to ask")

	warm["c"] = true
	m.Members["a"], m.Members["b"] = m.Members["c"], m.Members["c"]
	r.Away = nil
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"a", "b", "c"}, m.Shards[0].Warm)
	require.Equal(t, ids{"a", "b"}, m.Shards[0].Cold)

	warm["a"], warm["b"] = true, true
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"a", "b"}, m.Shards[0].Warm)
	require.Empty(t, m.Shards[0].Cold)
}

func TestANewLeaderTakesNoReadsFromAReplicaThatItHasNotHeard(t *testing.T) {
	type ids = []cluster.ID
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"a": {State: cluster.Up}, "b": {State: cluster.Up}, "c": {State: cluster.Up}}}
	m.Shards = []cluster.Shard{{Replicas: ids{"a", "b", "c"}, Warm: ids{"a", "b"}, View: cluster.View{InSync: ids{"a", "b", "c"}}}}
	r := Reports{Warm: func(n cluster.ID, _ cluster.ShardID) bool { return n == "a" }}
	chooseWarm(m, 0, r)
	require.Empty(t, m.Shards[0].Cold)

	r.Steady = true
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"b"}, m.Shards[0].Cold)

	r.Steady = false
	chooseWarm(m, 0, r)
	require.Equal(t, ids{"b"}, m.Shards[0].Cold, "nor does it give any back")
}
