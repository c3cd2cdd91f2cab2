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

func TestAStandInThatIsStillColdIsAskedLastAndStopsWhenTheReplicaIsBack(t *testing.T) {
	w := newWorld(t, 5, small, 6, 0)
	w.settle()
	replicas := w.m.Shards[0].Replicas
	w.setState(replicas[0], cluster.Down)
	w.settle()
	w.r.Away[replicas[0]] = true
	Next(w.m, w.r)
	require.Equal(t, replicas, w.m.Shards[0].Warm)
	require.Equal(t, replicas[2:], w.m.Shards[0].Cold)

	w.setState(replicas[0], cluster.Up)
	Next(w.m, w.r)
	require.Equal(t, replicas[:2], w.m.Shards[0].Warm)
}
