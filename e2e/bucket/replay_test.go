package bucket

import (
	"net/http"
	"os"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// The log has a horizon, and then writes and a deletion among samples that the peers have only in the bucket.
func TestAnEmptyNodeReplaysTheLogWhileTheBucketIsDown(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	flags := offloading(b.url(), "2d")
	delete(flags, "node") // With the usual periods, the log keeps its first entry.
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: flags})
	old, samples := history(1)
	rig.NewClient(t, c.URL).Write(old[0])
	c.Write(old[1:]...)
	rig.Until(t, "the samples are remote", func() bool {
		syncBucket(c.Client)
		return sumOverNodes(c, "tidemark_store_remote_samples") == float64(3*samples)
	})
	sample := func(at int64) promql.Series {
		return rig.Series(old[1].Metric.String(), at, at, 1, func(int) float64 { return 0.5 })
	}
	c.Write(old[2], sample(old[1].Floats[0].T+1))
	require.Equal(t, http.StatusBadRequest, c.TryWrite(sample(old[1].Floats[1].T)).Code)
	succeed(c.Client, "delete", old[0].Metric.String(), "--yes")

	c.Close()
	shards := string(b) + "/shards"
	require.NoError(t, os.Rename(shards, shards+".away"))
	require.NoError(t, os.WriteFile(shards, nil, 0o600))
	for _, p := range c.All() {
		require.NoError(t, p.Start())
	}
	awaitReady := func() {
		for _, p := range c.All() {
			rig.Until(t, p.ID+" is ready", func() bool { return c.At(p.HTTP).Get("/-/ready").Code == http.StatusOK })
		}
	}
	awaitReady()
	require.ErrorContains(t, refusalOf(t, c.Ask(allHistory())), "bucket")
	for _, node := range c.Nodes { // so that only replayed copies are left to answer
		node.Kill()
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
		awaitReady()
	}
	require.Zero(t, sumOverNodes(c, "tidemark_store_remote_samples"), "a node has copied a checkpoint")
	c.Check(allHistory())
}
