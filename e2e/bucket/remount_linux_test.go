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

// startMounted returns a cluster that has saved an hour of m. The URL leads through each node's working directory, its Args[2].
func startMounted(t *testing.T, end int64) (c *rig.Cluster, mounted string) {
	mounted = t.TempDir()
	c = rig.Start(t, rig.Options{Shards: 4, Spread: 4})
	c.Controllers[0].Args = append(c.Controllers[0].Args, "--bucket", "file:///proc/self/cwd/bucket")
	for _, node := range c.Nodes {
		node.Args = append([]string{"env", "-C", mounted}, node.Args...)
	}
	c.Restart(c.All()...)
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)
	return c, mounted
}

func restartIn(c *rig.Cluster, dirs ...string) {
	for i, dir := range dirs {
		c.Nodes[i].Args[2] = dir
	}
	c.Close()
	c.Restart(c.All()...)
}

func TestOnlyAnOperatorTakesABareMountPointForTheBucket(t *testing.T) {
	rig.Parallel(t)
	end, bare := rig.Now(minute), t.TempDir()
	c, mounted := startMounted(t, end)

	restartIn(c, bare, bare, bare)
	fail(c.Client, 3, "file system is not mounted", "bucket", "sync")
	restartIn(c, bare, bare, mounted)
	rig.Until(t, "a node without the mount leads a shard", func() bool {
		return slices.ContainsFunc(status(c.Client).Problems, func(p string) bool { return strings.Contains(p, "see another folder") })
	})
	out := c.Run("bucket", "sync", "--overwrite")
	require.Regexp(t, "node-[12] does not use", out.Err)
	require.Empty(t, folder(bare).glob(t, "bucket/*/*"))

	restartIn(c, bare, bare, bare)
	succeed(c.Client, "bucket", "sync", "--overwrite")
	syncBucket(c.Client)
	succeed(c.Client, "restore", "--check", "file://"+bare+"/bucket")
}

func TestALossDoesNotTrustAMountPointThatHasBeenClaimed(t *testing.T) {
	rig.Parallel(t)
	end, bare := rig.Now(minute), t.TempDir()
	c, mounted := startMounted(t, end)
	require.NoError(t, os.CopyFS(filepath.Join(bare, "bucket/owners"), os.DirFS(filepath.Join(mounted, "bucket/owners"))))
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		node.Args[2] = bare
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
	rig.Until(t, "the shards wait for the bucket", func() bool {
		c.Run("accept-loss", "--yes")
		require.Empty(t, folder(bare).glob(t, "bucket/shards"), "the shards have gone on")
		return strings.Contains(c.Run("status").Out, "file system is not mounted")
	})
	mountOver(t, folder(mounted+"/bucket"), folder(bare+"/bucket"))
	c.AwaitHealthy()
	checkMetric(c.Client, "m", end-hour, end)
	syncBucket(c.Client)
}
