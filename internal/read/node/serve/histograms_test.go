package serve

import (
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

func TestHistogramsAreChargedBeforeTheyFillTheMemory(t *testing.T) {
	const memory, width = 8 << 20, 5000
	n := newNode(t, 0, Config{Memory: memory, Cores: sched.New(1)})
	h := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: width}}, PositiveBuckets: slices.Repeat([]float64{1}, width)}
	for at := range int64(2000) {
		n.shards[0].AppendHistogram(labels.FromStrings("__name__", "long"), at*1000, nil, h)
	}
	for i := range 150 {
		n.shards[0].AppendHistogram(labels.FromStrings("__name__", "many", "i", strconv.Itoa(i)), 0, nil, h)
	}
	read := func(metric, series string, reach int64, g leaf.Grid) func() error {
		l := leaf.New(leaf.Leaf{Matchers: matching("__name__", metric), Series: series, Reach: reach, DropName: true})
		return func() error {
			return n.ask(t, sched.Fresh, shardapi.Read{Leaf: l, Grid: g, Shards: asksOf(allShards())})[0].Err
		}
	}
	for name, ask := range map[string]func() error{
		"a long window": read("long", "sum_over_time(_[1h])", hour, leaf.Instant(hour-1)),
		"many steps":    read("long", "_ * 2", lookback, leaf.Grid{Step: 1, N: 3000}),
		"many series":   read("many", "_ * 2", lookback, leaf.Grid{Step: 1, N: 20}),
		"raw samples": func() error {
			_, err := n.Samples(t.Context(), &shardapi.SamplesRequest{Matchers: matching("__name__", "long"), End: hour, Shards: allShards()})
			return err
		},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := ask()
		runtime.ReadMemStats(&after)
		require.Equal(t, fault.KindLimit, fault.KindOf(err), "%s: %v", name, err)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*memory), name)
	}
}
