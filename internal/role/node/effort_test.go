package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen/policy"
)

func TestEffortFollowsTheLoad(t *testing.T) {
	now, cpu := time.Unix(0, 0), time.Duration(0)
	m := newEffortMeter(now, cpu)
	run := func(seconds int, used time.Duration, reads map[cluster.ShardID]time.Duration) (e cluster.Effort) {
		for range seconds {
			for id, worked := range reads {
				m.read(id, "m", worked)
			}
			now, cpu = now.Add(time.Second), cpu+used
			e = m.measure(now, cpu)
		}
		return e
	}
	const ms = time.Millisecond
	require.Less(t, run(1, time.Second, nil).CPU, int64(20_000), "a busy start is not yet a load")

	e := run(1200, 500*ms, map[cluster.ShardID]time.Duration{1: 300 * ms, 2: ms})
	require.InEpsilon(t, 500_000, e.CPU, 0.01)
	require.InEpsilon(t, 300_000, e.Reads[1], 0.01)
	require.Len(t, e.Reads, 1)
	require.Equal(t, []policy.Part{{Metric: "m", Shard: 1, CPU: e.Reads[1]}}, m.hottest())

	e = run(1200, 200*ms, map[cluster.ShardID]time.Duration{2: 600 * ms, 3: 200 * ms})
	require.InEpsilon(t, 150_000, e.Reads[2], 0.01, "reads cannot have used more than the process")
	require.NotContains(t, e.Reads, cluster.ShardID(1))
}
