package bucket

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownALostShardWithADamagedBackupStaysDown(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)
	for _, node := range c.Nodes {
		node.Kill()
	}
	objects := b.glob(t, "shards/*/objects/*")
	require.NotEmpty(t, objects)
	for _, path := range objects {
		flipByte(t, path)
	}
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}

	var st rig.Output
	isNamed := func(path string) bool { return strings.Contains(st.Out, filepath.Base(path)) }
	rig.Until(t, "the shards go on, or the status names a damaged object", func() bool {
		c.Run("accept-loss", "--yes")
		st = c.Run("status")
		return st.Code == 0 || slices.ContainsFunc(objects, isNamed)
	})
	c.Run("accept-loss", "--yes")
	knownbug.Open(t, "loss-with-damaged-backup", refusalOf(t, c.Ask(rig.Query{Expr: "count(m)", End: end})))
}

// The nodes keep a replaced manifest's objects for a second, in place of a day.
func TestKnownAnOldSnapshotNeedsObjectsThatTheBucketHasDropped(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	flags := offloading(b.url(), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s", "--test-keep-manifests", "1s"}
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: flags})
	node := c.Nodes[0]
	old, samples := history(1)
	c.Write(old...)
	rig.Until(t, "the samples are remote", func() bool { return sumOverNodes(c, "tidemark_store_remote_samples") == float64(samples) })
	node.Kill()
	require.NoError(t, os.CopyFS(node.Dir+".old", os.DirFS(node.Dir)))
	needed := b.segments(t)
	require.NotEmpty(t, needed)
	c.Restart(node)

	// A deletion makes the node replace the objects.
	succeed(c.Client, "delete", old[0].Metric.String(), "--yes")
	rig.Until(t, "the bucket has dropped the snapshot's objects", func() bool {
		c.Write(gauges("m", rig.Now(1), rig.Now(1))...)
		syncBucket(c.Client)
		return !slices.ContainsFunc(b.segments(t), func(path string) bool { return slices.Contains(needed, path) })
	})
	node.Kill()
	require.NoError(t, os.RemoveAll(node.Dir))
	require.NoError(t, os.Rename(node.Dir+".old", node.Dir))
	c.Restart(node)

	answer := c.Ask(rig.Query{Expr: "sum(sum_over_time(old_total[30d]))", End: rig.Now(1), Exact: true})
	broken := refusalOf(t, answer)
	if broken != nil {
		require.ErrorContains(t, broken, "bucket")
	}
	knownbug.Open(t, "snapshot-outlives-objects", broken)
}

// refusalOf returns the text of a 503, or nil for a 200. Any other status fails the test.
func refusalOf(t *testing.T, a rig.Answer) error {
	if a.Code == http.StatusOK {
		return nil
	}
	require.Equal(t, http.StatusServiceUnavailable, a.Code, a.Body)
	return errors.New(a.Body)
}
