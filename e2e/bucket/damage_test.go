package bucket

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

func TestACheckNamesAllDamage(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 4, Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end, end)...)
	syncBucket(c.Client)
	destroy(c)
	missing := slices.Max(b.segments(t))
	require.NoError(t, os.Remove(missing))
	for _, path := range b.glob(t, "shards/000[01]/manifests/*") {
		flipByte(t, path)
	}
	out := rig.Run(t, "restore", "--check", b.url())
	require.NotZero(t, out.Code)
	require.Regexp(t, `shards/0000/manifests/\d+ is damaged`, out.Err)
	require.Regexp(t, `shards/0001/manifests/\d+ is damaged`, out.Err)
	require.Contains(t, out.Err, filepath.Base(missing)+" is missing")
}

// mountOver puts one folder in the place of another, while the cluster is stopped.
func mountOver(c *rig.Cluster, content, point folder) {
	c.Close()
	require.NoError(c.T, os.RemoveAll(string(point)))
	require.NoError(c.T, os.Rename(string(content), string(point)))
	c.Restart(c.All()...)
}

func TestAClusterDoesNotRestoreItsOwnEmptyBackup(t *testing.T) {
	rig.Parallel(t)
	b, point := newFolder(t), newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	old.Write(gauges("m", end-hour, end)...)
	syncBucket(old.Client)
	destroy(old)

	c := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(point.url(), quick...)})
	syncBucket(c.Client)
	fail(c.Client, 2, "this very cluster", "restore", point.url())
	mountOver(c, b, point)
	restore(c, point.url(), old.Acked)
	checkMetric(c.Client, "m", end-hour, end)
}

func TestKnownALossTakesAnUnmountedBucketForAnEmptyOne(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)
	for _, node := range c.Nodes {
		node.Kill()
	}
	require.NoError(t, os.Rename(string(b), string(newFolder(t))))
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
	var broken error
	rig.Until(t, "the shard goes on, or waits for the bucket", func() bool {
		c.Run("accept-loss", "--yes")
		a := c.Ask(rig.Query{Expr: "count(m)", End: end, Exact: true})
		if refusalOf(t, a) == nil && len(a.Values()) == 0 {
			broken = errors.New("the shard has opened without its saved samples")
		}
		return broken != nil || strings.Contains(c.Run("status").Out, "wait to be loaded")
	})
	knownbug.Open(t, "loss-without-mount-empties-backup", broken)
}

func TestKnownSkippingAShardsStateUndoesADeletion(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	old.Write(gauges("secret", end-hour, end)...)
	syncBucket(old.Client)
	earlier := b.glob(t, "shards/*/objects/*")
	succeed(old.Client, "delete", "secret", "--yes")
	old.Write(gauges("m", end-hour, end)...)
	syncBucket(old.Client)
	destroy(old)
	sound := append(b.segments(t), earlier...)
	for _, path := range b.glob(t, "shards/*/objects/*") {
		if !slices.Contains(sound, path) {
			require.NoError(t, os.Remove(path))
		}
	}

	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1})
	require.Contains(t, c.Run("restore", "--skip-damaged", b.url()).Err, "is missing")
	c.AwaitHealthy()
	var broken error
	if len(c.Ask(rig.Query{Expr: "count(secret)", End: end, Exact: true}).Values()) > 0 {
		broken = errors.New("deleted samples are served again")
	}
	knownbug.Open(t, "skip-damaged-undoes-delete", broken)
}
