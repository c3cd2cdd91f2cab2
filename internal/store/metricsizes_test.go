package store_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestAPairsMetricHasALargerShareOfItsShardsMemory(t *testing.T) {
	sh := storetest.New(t)
	sh.Write(func(b *batch.Builder) {
		for i := range 3000 {
			b.Float(b.Define(labels.FromStrings("__name__", "single", "instance", fmt.Sprint(i))), 1000, 1)
			for _, replica := range []string{"a", "b"} {
				b.Float(b.Define(labels.FromStrings("__name__", "paired", "instance", fmt.Sprint(i), batch.StreamLabel, replica)), 1000, 1)
			}
		}
	})
	require.InDelta(t, 0.25, sh.ShareOf("single"), 0.01)
	require.InDelta(t, 0.75, sh.ShareOf("paired"), 0.01)
	require.Zero(t, sh.ShareOf("absent"))
}

// The series limit goes by the shards' sum, and so does the room that a node reports.
func TestTheTextOfLabelsCountsHoweverAShardHasCome(t *testing.T) {
	const pods = 20_000
	source := storetest.Open(t, storetest.NewStore(t), 7)
	writeContainers(source, "sum", 0, pods)
	source.Flush()
	text := source.SeriesMemory().TextBytes
	require.Greater(t, text, int64(300*pods))
	requireText := func(sh *store.Shard, how string) {
		sh.Review(time.Now())
		require.InEpsilon(t, text, sh.SeriesMemory().TextBytes, 0.2, how)
	}

	node := storetest.NewStore(t)
	for _, how := range []string{"a copy", "a copy that replaces one"} {
		e, err := source.Export()
		require.NoError(t, err)
		copied, err := copyShard(t, e, node, nil)
		require.NoError(t, err)
		e.Close()
		requireText(copied, how)
	}

	second := storetest.Open(t, node, 8)
	writeContainers(second, "count", 0, pods)
	require.Less(t, second.SeriesMemory().TextBytes, text/100)
	require.InEpsilon(t, text, second.AllTextBytes(), 0.2)
	require.NoError(t, node.Drop(7))
	second.Sweep(math.MinInt64)
	requireText(second.Shard, "the shard that had it first has left")
}
