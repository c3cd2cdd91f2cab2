package bucket

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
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

// mountOver puts one folder in the place of another. A node may make the latter again at any moment.
func mountOver(t *testing.T, content, point folder) {
	rig.Until(t, "the folder is in its place", func() bool {
		_ = os.Rename(string(point), string(newFolder(t))) // It may not exist.
		return os.Rename(string(content), string(point)) == nil
	})
}

func TestAClusterDoesNotRestoreItsOwnEmptyBackup(t *testing.T) {
	rig.Parallel(t)
	b, point := newFolder(t), newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	old.Write(gauges("m", end-hour, end)...)
	syncBucket(old.Client)
	destroy(old)

	c := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(point.url())})
	syncBucket(c.Client)
	fail(c.Client, 2, "this very cluster", "restore", point.url())
	mountOver(t, b, point)
	restore(c, point.url(), old.Acked)
	checkMetric(c.Client, "m", end-hour, end)
}

// loseDisksAndMount returns a cluster that has accepted the loss of all disks, while its bucket's content lies elsewhere.
func loseDisksAndMount(t *testing.T, end int64) (c *rig.Cluster, point, content folder) {
	point, content = newFolder(t), newFolder(t)
	c = rig.Start(t, rig.Options{Shards: 2, Spread: 2, Flags: saving(point.url())})
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)
	for _, node := range c.Nodes {
		node.Kill()
	}
	require.NoError(t, os.Rename(string(point), string(content)))
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
	rig.Until(t, "the shards wait for the bucket", func() bool {
		c.Run("accept-loss", "--yes")
		return strings.Contains(c.Run("status").Out, "file system is not mounted")
	})
	return c, point, content
}

func TestALossWaitsForTheBucketsMount(t *testing.T) {
	rig.Parallel(t)
	end := rig.Now(minute)
	c, point, content := loseDisksAndMount(t, end)
	mountOver(t, content, point)
	c.AwaitHealthy()
	checkMetric(c.Client, "m", end-hour, end)
	syncBucket(c.Client)
}

func TestShardsThatWentOnWithoutTheBucketDoNotReplaceIt(t *testing.T) {
	rig.Parallel(t)
	end := rig.Now(minute)
	c, point, content := loseDisksAndMount(t, end)
	succeed(c.Client, "bucket", "sync", "--overwrite")
	c.AwaitHealthy()
	c.Close()
	mountOver(t, content, point)
	c.Restart(c.All()...)
	fail(c.Client, 3, "writes that this cluster has lost", "bucket", "sync")
	destroy(c)
	other := rig.Start(t, rig.Options{Nodes: 1, Shards: 2, Spread: 2})
	restore(other, point.url(), c.Acked)
	checkMetric(other.Client, "m", end-hour, end)
}

func TestNothingLeavesTheNodesUntilAllControllersNameTheMovedBucket(t *testing.T) {
	rig.Parallel(t)
	former, moved := newFolder(t), newFolder(t)
	flags := offloading(former.url(), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s"}
	c := rig.Start(t, rig.Options{Controllers: 3, Nodes: 1, Shards: 1, Spread: 1, Flags: flags})
	syncBucket(c.Client)
	c.Close()
	require.NoError(t, os.CopyFS(string(moved), os.DirFS(string(former))))
	for _, p := range c.Controllers {
		p.Args[slices.Index(p.Args, "--bucket")+1] = moved.url()
	}
	late := c.Controllers[2]
	for _, p := range c.All() {
		if p != late {
			require.NoError(t, p.Start())
		}
	}
	rig.Until(t, "the gateway is ready", func() bool { return c.Get("/-/ready").Code == http.StatusOK })
	old, samples := history(1)
	c.Write(old...)
	syncBucket(c.Client) // so that they have a file of their own
	saves := func() int { return len(former.glob(t, "shards/0000/manifests/*[0-9]")) }
	enough := saves() + 8
	rig.Until(t, "the samples have had time to leave", func() bool {
		c.Write(rig.Series("m", rig.Now(1), rig.Now(1), 1, func(int) float64 { return 1 }))
		return saves() >= enough
	})
	require.Zero(t, sumOverNodes(c, "tidemark_store_remote_samples"))

	require.NoError(t, late.Start())
	rig.Until(t, "the samples are remote", func() bool { return sumOverNodes(c, "tidemark_store_remote_samples") == float64(samples) })
	require.Equal(t, moved.url(), syncBucket(c.Client).URL)
	c.Check(rig.Query{Expr: "sum(" + everySample + ")", End: rig.Now(minute), Exact: true})
}

func TestAMissingStateUndoesNoDeletion(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	rig.NewClient(t, old.URL).Write(gauges("secret", end-hour, end)...)
	syncBucket(old.Client)
	earlier := b.glob(t, "shards/*/objects/*")
	succeed(old.Client, "delete", "secret", "--yes")
	old.Write(gauges("m", end-hour, end)...)
	syncBucket(old.Client)
	destroy(old)
	for _, path := range b.glob(t, "shards/*/objects/*") {
		const zstdMagic = "\x28\xb5\x2f\xfd"
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.HasPrefix(string(content), zstdMagic) && !slices.Contains(earlier, path) {
			require.NoError(t, os.Remove(path))
		}
	}
	require.Contains(t, rig.Run(t, "restore", "--check", b.url()).Err, "is missing")
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1})
	restore(c, b.url(), old.Acked)
	checkMetric(c.Client, "secret", end-hour, end)
	checkMetric(c.Client, "m", end-hour, end)
}

func TestALostObjectIsSavedAgainFromTheReplicaThatHasItsSamples(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	flags := saving(b.url(), "--test-checkpoint-every", "4s")
	flags["controller"] = append(flags["controller"], "--retention", "400d")
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: flags})
	old, samples := history(1)
	c.Write(old...)
	rig.Until(t, "every replica has the file", func() bool { return sumOverNodes(c, "tidemark_store_file_samples") == float64(3*samples) })
	syncBucket(c.Client)
	primary := string(c.Status().Shards[0].Primary)
	away := c.Nodes[slices.IndexFunc(c.Nodes, func(p *fleet.Process) bool { return p.ID != primary })]
	away.Kill()
	c.Controllers[0].Kill()
	c.Controllers[0].Args = append(c.Controllers[0].Args, "--local-retention", "2d")
	require.NoError(t, c.Controllers[0].Start())
	var size float64
	for _, p := range c.Nodes {
		if p != away {
			rig.Until(t, "the samples are remote", func() bool { return c.At(p.HTTP).Metric("tidemark_store_remote_samples") == float64(samples) })
			size = c.At(p.HTTP).Metric("tidemark_store_remote_bytes")
		}
	}
	for _, path := range b.segments(t) {
		if info, err := os.Stat(path); err == nil && float64(info.Size()) == size {
			require.NoError(t, os.Remove(path))
		}
	}
	require.Contains(t, rig.Run(t, "restore", "--check", b.url()).Err, "is missing")

	require.NoError(t, away.Start())
	rig.Until(t, "the backup is whole again", func() bool {
		return c.Run("bucket", "sync").Code == 0 && rig.Run(t, "restore", "--check", b.url()).Code == 0
	})
	awaitRemote(c, samples)
	c.Check(rig.Query{Expr: "sum(" + everySample + ")", End: rig.Now(minute), Exact: true})
}

func TestFrequentSyncsDoNotKeepOldSamplesOnTheNodes(t *testing.T) {
	rig.Parallel(t)
	flags := offloading(newFolder(t).url(), "2d")
	delete(flags, "node") // With the usual periods, only the syncs cause saves.
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: flags})
	old, samples := history(1)
	c.Write(old...)
	rig.Until(t, "the samples are remote", func() bool {
		syncBucket(c.Client)
		return sumOverNodes(c, "tidemark_store_remote_samples") == float64(samples)
	})
}
