package summary

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store"
)

// So many series are late that the shard cannot name them all. Some have retired by the time the summaries hear of it.
func TestSummariesKeepTheirCoverageWhenTheShardNamesNoSeries(t *testing.T) {
	const series = 700
	for _, retire := range []bool{false, true} {
		w := newWorld(t, 1, Config{})
		for i := range series {
			w.fill(pod(i), w.now()-2*minute, counter)
		}
		leaves := map[plan.ID]*leaf.Leaf{}
		for _, l := range []*leaf.Leaf{sumOf(false, "pod"), sumOf(true, "service"), filtered(sumOf(false), nil, equal("pod", "3"))} {
			leaves[w.add(l, anHour())] = l
		}
		w.settle()

		since := w.shards[0].Position()
		for i := range series {
			w.write(pod(i), w.now()-40*minute, 1)
			w.write(pod(i), w.now()-40*minute+20*second, float64(2+i))
		}
		if retire {
			w.shards[0].RetireAll()
			w.shards[0].Flush()
		}
		rewrites, _ := w.shards[0].Rewrites(nil, "m", since)
		require.True(t, slices.ContainsFunc(rewrites, func(r store.Rewrite) bool { return r.Any }))
		for id, l := range leaves {
			w.served(id, l, w.last(45*minute, 4*step))
		}
	}
}
