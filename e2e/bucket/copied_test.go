package bucket

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// startOnCopy lets samples leave the nodes, and starts the cluster again on a copy of its bucket that spoil has changed.
func startOnCopy(t *testing.T, spoil func(moved folder)) (c *rig.Cluster, former, moved folder) {
	former, moved = newFolder(t), newFolder(t)
	flags := offloading(former.url(), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s"}
	c = rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: flags})
	old, samples := history(1)
	c.Write(old...)
	rig.Until(t, "the samples are remote", func() bool { return sumOverNodes(c, "tidemark_store_remote_samples") == float64(3*samples) })
	syncBucket(c.Client)
	c.Close()
	require.NoError(t, os.CopyFS(string(moved), os.DirFS(string(former))))
	spoil(moved)
	controller := c.Controllers[0]
	controller.Args[slices.Index(controller.Args, "--bucket")+1] = moved.url()
	for _, node := range c.Nodes {
		node.Args[slices.Index(node.Args, "--test-checkpoint-every")+1] = "10m" // so that no scrub comes first
	}
	c.Restart(c.All()...)
	rig.Until(t, "the cluster uses the copy", func() bool { return status(c.Client).URL == moved.url() })
	return c, former, moved
}

func TestASyncMendsTheDamageOfACopiedBucket(t *testing.T) {
	rig.Parallel(t)
	c, former, moved := startOnCopy(t, func(moved folder) {
		for _, path := range moved.segments(t) {
			flipByte(t, path)
		}
	})
	syncBucket(c.Client)
	require.NoError(t, os.RemoveAll(string(former)))
	syncBucket(c.Client)
	require.Equal(t, moved.url(), moved.head(t).ReadBackFrom, "or each restart would read it all again")
	out := rig.Run(t, "restore", "--check", moved.url())
	require.Zero(t, out.Code, out.Err)
	all := rig.Query{Expr: "sum(" + everySample + ")", End: rig.Now(minute), Exact: true}
	for range 20 { // A backup may still know the damaged copy's key.
		require.NoError(t, refusalOf(t, c.Ask(all)))
	}
	c.Check(all)
}

// A link to itself cannot be listed. An idle shard's save needs no listing, and adds no object.
func TestASyncWaitsUntilTheObjectsHaveBeenListed(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: saving(b.url())})
	c.Write(gauges("m", rig.Now(minute)-hour, rig.Now(minute))...)
	syncBucket(c.Client)
	lost := slices.Max(b.segments(t))
	require.NoError(t, os.Remove(lost))
	objects := filepath.Dir(lost)
	require.NoError(t, os.Rename(objects, objects+".away"))
	require.NoError(t, os.Symlink(objects, objects))

	ended := make(chan rig.Output, 1)
	go func() { ended <- c.Run("bucket", "sync") }()
	rig.Until(t, "the sync has met the fault", func() bool {
		return len(ended) > 0 || strings.Contains(strings.Join(status(c.Client).Problems, ""), "objects")
	})
	require.Empty(t, ended)
	require.NoError(t, os.Symlink(objects+".away", objects+".link"))
	require.NoError(t, os.Rename(objects+".link", objects))
	require.Zero(t, (<-ended).Code)
	out := rig.Run(t, "restore", "--check", b.url())
	require.Zero(t, out.Code, out.Err)
}
