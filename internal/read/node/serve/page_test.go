package serve

import (
	"math"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

func TestASeriesLongerThanTheNodesMemoryBecomesAPivot(t *testing.T) {
	const memory, samples = 1 << 20, 1 << 19
	n, lset := newNode(t, 0, Config{Memory: memory, Cores: sched.New(1)}), labels.FromStrings("__name__", "long")
	for at := range int64(samples) {
		n.shards[0].Append(lset, at, 1)
	}
	read := func(end int64) *shardapi.PageResponse {
		q := n.newQuery(t.Context())
		defer q.held.release()
		resp, err := q.page(&shardapi.PageRequest{
			Matchers: [][]*labels.Matcher{matching("__name__", "long")}, Starts: []int64{0}, End: end,
			MaxBytes: 16 << 20, Pivots: page.LeastPivots, Shards: allShards(),
		})
		require.NoError(t, err)
		return resp
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	whole := read(math.MaxInt64)
	runtime.ReadMemStats(&after)
	require.Len(t, whole.Pivots, 1)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*memory))

	require.Len(t, read(10_000).Series, 1)
	require.Zero(t, n.memory.running.Used())
}
