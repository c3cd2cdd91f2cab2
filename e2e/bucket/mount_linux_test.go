package bucket

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// The URL leads through each node's working directory, which stands in for a mount.
func TestANodeThatLacksTheMountDoesNotCountAsSaved(t *testing.T) {
	rig.Parallel(t)
	mounted, bare := t.TempDir(), t.TempDir()
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"node": quick}})
	c.Controllers[0].Args = append(c.Controllers[0].Args, "--bucket", "file:///proc/self/cwd/bucket")
	for _, node := range c.Nodes {
		node.Args = append([]string{"env", "-C", mounted}, node.Args...)
	}
	c.Restart(c.All()...)
	syncBucket(c.Client)

	require.NoError(t, os.CopyFS(bare+"/bucket/owners", os.DirFS(mounted+"/bucket/owners"))) // as if the node had led shard 0
	c.Nodes[0].Args[2] = bare
	c.Restart(c.All()...)
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	const complaint = "node-1 does not use its file:///proc/self/cwd/bucket: the other nodes see another folder"
	rig.Until(t, "status names the node", func() bool { return strings.Contains(c.Run("status").Out, complaint) })
	require.Positive(t, c.At(c.Nodes[0].HTTP).Metric("tidemark_bucket_failing_shards"))
	fail(c.Client, 3, complaint, "bucket", "sync")
	require.Zero(t, status(c.Client).Through)
	require.Empty(t, folder(bare).glob(t, "bucket/shards"), "the node has saved on its own disk")

	c.Nodes[0].Args[2] = mounted
	c.Restart(c.Nodes[0])
	syncBucket(c.Client)
	destroy(c)
	other := rig.Start(t, rig.Options{Nodes: 1})
	restore(other, "file://"+mounted+"/bucket", c.Acked)
	checkMetric(other.Client, "m", end-hour, end)
}
