package bucket

import (
	"os"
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
	rig.Until(t, "the node saves on its own disk", func() bool { return len(folder(bare).glob(t, "bucket/identity")) > 0 })
	fail(c.Client, 3, "in another folder", "bucket", "sync")
	require.Zero(t, status(c.Client).Through)

	c.Nodes[0].Args[2] = mounted
	c.Restart(c.Nodes[0])
	syncBucket(c.Client)
	destroy(c)
	other := rig.Start(t, rig.Options{Nodes: 1})
	restore(other, "file://"+mounted+"/bucket", c.Acked)
	checkMetric(other.Client, "m", end-hour, end)
}
