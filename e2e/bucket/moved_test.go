package bucket

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/suite"
)

// loseAfterUnsavedMove widens m while the bucket is down, and accepts what lose does to each node's folder.
func loseAfterUnsavedMove(t *testing.T, end int64, moves int, lose func(dir string, layout placement.Layout)) (*rig.Cluster, folder) {
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 8, Spread: 2, Flags: saving(b.url())})
	shards := string(b) + "/shards"
	c.Write(gauges("m", end-hour, end)...)
	rig.NewClient(t, c.URL).Write(rig.Series(`m{job="secret"}`, end-hour, end, minute, func(int) float64 { return 1 }))
	syncBucket(c.Client)
	require.NoError(t, os.Rename(shards, shards+".away"))
	require.NoError(t, os.WriteFile(shards, nil, 0o600))
	succeed(c.Client, "widen", "m")
	for range moves - 1 {
		succeed(c.Client, "widen", "m", "--shards", "2")
	}
	succeed(c.Client, "delete", `m{job="secret"}`, "--yes")
	c.Close()
	require.NoError(t, os.Remove(shards))
	require.NoError(t, os.Rename(shards+".away", shards))
	for _, node := range c.Nodes {
		lose(node.Dir, b.head(t).Settings.Layout)
	}
	for _, p := range c.All() {
		require.NoError(t, p.Start())
	}
	return c, b
}

// requireWholeAfterLoss accepts the loss, and checks both the cluster and a restore of its bucket.
func requireWholeAfterLoss(t *testing.T, c *rig.Cluster, b folder, end int64) {
	rig.Until(t, "the shards go on", func() bool {
		c.Run("accept-loss", "--yes")
		return c.Run("status").Code == 0 && c.Run("query", "count(m)").Code == 0
	})
	checkMetric(c.Client, "m", end-hour, end)
	syncBucket(c.Client)
	other := rig.Start(t, rig.Options{Nodes: 1, Shards: 8, Spread: 2})
	restore(other, b.url(), c.Acked)
	checkMetric(other.Client, `m{job!="secret"}`, end-hour, end)
}

func TestALossDoesNotUndoAMetricThatWasSavedBeforeItMoved(t *testing.T) {
	rig.Parallel(t)
	end := rig.Now(minute)
	c, b := loseAfterUnsavedMove(t, end, 1, func(dir string, _ placement.Layout) { require.NoError(t, os.RemoveAll(dir)) })
	requireWholeAfterLoss(t, c, b, end)
}

// The old shards survive, and have dropped the metric.
func TestAMovedMetricThatOnlyTheBucketHasComesBackWithoutWhatWasDeleted(t *testing.T) {
	rig.Parallel(t)
	end := rig.Now(minute)
	c, b := loseAfterUnsavedMove(t, end, 1, func(dir string, layout placement.Layout) {
		require.NoError(t, os.RemoveAll(dir+"/log"))
		for id := range cluster.ShardID(8) {
			if !widen.InLayout(layout, "m", id) {
				require.NoError(t, os.RemoveAll(fmt.Sprintf("%s/shards/%04d", dir, id)))
			}
		}
	})
	requireWholeAfterLoss(t, c, b, end)
}

func TestALossDoesNotUndoAMetricThatWasSavedBeforeTwoMoves(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	end := rig.Now(minute)
	c, b := loseAfterUnsavedMove(t, end, 2, func(dir string, _ placement.Layout) { require.NoError(t, os.RemoveAll(dir)) })
	requireWholeAfterLoss(t, c, b, end)
}
