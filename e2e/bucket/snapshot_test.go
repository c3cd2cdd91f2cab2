package bucket

import (
	"os"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// startForgetful returns a cluster that keeps a replaced manifest's objects for a second, in place of a day.
func startForgetful(t *testing.T) (*rig.Cluster, folder) {
	b := newFolder(t)
	flags := offloading(b.url(), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s", "--test-keep-manifests", "1s"}
	return rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: flags}), b
}

func offload(c *rig.Cluster, client rig.Client, series ...promql.Series) {
	want := sumOverNodes(c, "tidemark_store_remote_samples")
	for _, s := range series {
		want += float64(len(s.Floats))
	}
	client.Write(series...)
	rig.Until(c.T, "the samples are remote", func() bool { return sumOverNodes(c, "tidemark_store_remote_samples") == want })
}

// undo puts the node back to before a change, once the bucket has dropped an object that it then needed.
func undo(t *testing.T, c *rig.Cluster, b folder, change func()) {
	node := c.Nodes[0]
	node.Kill()
	require.NoError(t, os.CopyFS(node.Dir+".old", os.DirFS(node.Dir)))
	needed := b.remoteObjects(t)
	c.Restart(node)
	change()
	rig.Until(t, "the bucket has dropped an object of the snapshot", func() bool {
		rig.NewClient(t, c.URL).Write(gauges("m", rig.Now(1), rig.Now(1))...)
		syncBucket(c.Client)
		stored := b.segments(t)
		return slices.ContainsFunc(needed, func(path string) bool { return !slices.Contains(stored, path) })
	})
	node.Kill()
	require.NoError(t, os.RemoveAll(node.Dir))
	require.NoError(t, os.Rename(node.Dir+".old", node.Dir))
	c.Restart(node)
}

// everySample cannot be answered without the bucket. A sum alone can, from the totals that a node keeps of each remote file.
const everySample = "sum_over_time(old_total[30d]) + stdvar_over_time(old_total[30d])"

func allHistory() rig.Query {
	return rig.Query{Expr: everySample, End: rig.Now(minute), Exact: true}
}

func requireRecovery(t *testing.T, c *rig.Cluster, b folder) {
	rig.Until(t, "the history can be read", func() bool { return refusalOf(t, c.Ask(allHistory())) == nil })
	c.Check(allHistory())
	succeed(c.Client, "bucket", "sync", "--overwrite")
	destroy(c)
	heir := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1})
	restore(heir, b.url(), c.Acked)
	heir.Check(allHistory())
}

func TestAnOldSnapshotFindsItsSamplesInMergedObjects(t *testing.T) {
	rig.Parallel(t)
	c, b := startForgetful(t)
	old, _ := history(1)
	offload(c, c.Client, old[:5]...)
	undo(t, c, b, func() {
		for _, s := range old[5:] { // Four files merge.
			offload(c, rig.NewClient(t, c.URL), s)
		}
	})
	requireRecovery(t, c, b)
}

func TestAnOldSnapshotWaitsUntilALostDeletionIsRepeated(t *testing.T) {
	rig.Parallel(t)
	c, b := startForgetful(t)
	old, _ := history(1)
	offload(c, rig.NewClient(t, c.URL), old...)
	c.Write(old[1:]...) // so that these are on record
	remove := func() { succeed(c.Client, "delete", old[0].Metric.String(), "--yes") }
	undo(t, c, b, remove)
	require.ErrorContains(t, refusalOf(t, c.Ask(allHistory())), "bucket", "the deleted samples are nowhere")
	remove()
	requireRecovery(t, c, b)
}
