package bucket

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// quick makes checkpoints, compactions and the collection of garbage happen within a test.
var quick = []string{"--test-checkpoint-every", "1s", "--test-keep-manifests", "3s"}

// sender writes one step of gauges after another, each until it is acknowledged.
type sender struct {
	start   int64
	ackedAt []time.Time // by step
	stop    func()
}

var sentMetrics = []string{"a", "b"}

func (s *sender) step(i int) (all []promql.Series) {
	t := s.start + int64(i)*15*second
	for _, metric := range sentMetrics {
		all = append(all, gauges(metric, t, t)...)
	}
	return all
}

// startSender returns once the first step is acknowledged.
func startSender(c rig.Client) *sender {
	var stopped atomic.Bool
	var running sync.WaitGroup
	s := &sender{start: rig.Now(minute) - 48*hour}
	c.Write(s.step(0)...)
	s.ackedAt = append(s.ackedAt, time.Now())
	running.Go(func() {
		for ; !stopped.Load(); time.Sleep(50 * time.Millisecond) {
			if c.TryWrite(s.step(len(s.ackedAt))...).Code == http.StatusNoContent {
				s.ackedAt = append(s.ackedAt, time.Now())
			}
		}
	})
	s.stop = func() {
		stopped.Store(true)
		running.Wait()
	}
	c.T.Cleanup(s.stop)
	return s
}

// awaitSaved waits, with no sync, until the bucket is reported to have all that is acknowledged by now.
func awaitSaved(c rig.Client) {
	now := time.Now()
	rig.Until(c.T, "the bucket catches up", func() bool { return status(c).Through.After(now) })
}

func TestAllThatWasReportedAsSavedSurvivesTheCluster(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 4, Shards: 32, Spread: 4, Flags: saving(b.url(), quick...)})
	s := startSender(old.Client)
	awaitSaved(old.Client)
	early := b.segments(t) // The state of an idle shard stays in use.
	require.NotEmpty(t, early)

	old.Nodes[0].Signal(syscall.SIGSTOP)
	awaitSaved(old.Client)
	rig.Until(t, "garbage is collected", func() bool {
		return !slices.ContainsFunc(b.glob(t, "shards/*/objects/*"), func(path string) bool { return slices.Contains(early, path) })
	})
	old.Nodes[0].Signal(syscall.SIGCONT)
	old.AwaitWhole()
	succeed(old.Client, "widen", "a")
	old.Nodes[1].Kill()
	require.NoError(t, os.RemoveAll(old.Nodes[1].Dir))
	old.Restart(old.Nodes[1])
	awaitSaved(old.Client)
	succeed(old.Client, "widen", "b") // The end comes while only some shards are saved with the new grid.
	var through time.Time
	rig.Until(t, "all primaries report", func() bool { through = status(old.Client).Through; return !through.IsZero() })
	destroy(old)
	s.stop()

	c := rig.Start(t, rig.Options{Nodes: 3, Shards: 32, Spread: 4, Flags: saving(b.url(), quick...)})
	restore(c, b.url(), old.Acked)
	saved, _ := slices.BinarySearchFunc(s.ackedAt, through, time.Time.Compare)
	require.Greater(t, saved, 10)
	for _, metric := range sentMetrics {
		checkMetric(c.Client, metric, s.start, s.start+int64(saved-1)*15*second)
	}
	for i := saved; i <= len(s.ackedAt); i++ {
		c.Write(s.step(i)...)
	}
	succeed(c.Client, "widen", "b")
	for _, metric := range sentMetrics {
		checkMetric(c.Client, metric, s.start, s.start+int64(len(s.ackedAt))*15*second)
	}
	syncBucket(c.Client)
}

func TestWritesGoOnWhileTheBucketFailsAndLostObjectsAreSavedAgain(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	require.NoError(t, os.WriteFile(string(b), nil, 0o600)) // where the folder should be
	c := rig.Start(t, rig.Options{Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	rig.Until(t, "status names the problem", func() bool { return strings.Contains(c.Run("status").Out, "not a directory") })
	fail(c.Client, 3, "degraded", "bucket")
	require.Zero(t, status(c.Client).Through)
	var lag float64
	for _, node := range c.Nodes {
		lag += c.At(node.HTTP).Metric("tidemark_bucket_lag_seconds")
	}
	require.Positive(t, lag)

	require.NoError(t, os.Remove(string(b)))
	syncBucket(c.Client)
	segments := b.segments(t)
	require.NoError(t, os.Remove(segments[0]))
	require.NoError(t, os.Truncate(segments[1], 10))
	for _, path := range b.lastManifest(t, "0003") {
		flipByte(t, path)
	}
	require.NotZero(t, rig.Run(t, "restore", "--check", b.url()).Code)
	syncBucket(c.Client)
	succeed(c.Client, "restore", "--check", b.url())

	require.NoError(t, os.Rename(string(b), string(b)+".gone"))
	syncBucket(c.Client)
	other := rig.Start(t, rig.Options{Nodes: 1})
	restore(other, b.url(), c.Acked)
	checkMetric(other.Client, "m", end-hour, end)
}

func TestShardsThatLoseEveryCopyComeBackFromTheBucket(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Flags: saving(b.url())})
	end := rig.Now(minute) - 10*minute
	c.Write(gauges("m", end-hour, end)...)
	rig.NewClient(t, c.URL).Write(gauges("mistake", end-hour, end)...)
	syncBucket(c.Client)
	succeed(c.Client, "delete", "mistake", "--yes") // Only the gateway will know of this.
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
	rig.Until(t, "the shards go on", func() bool { c.Run("accept-loss", "--yes"); return c.Run("status").Code == 0 })
	c.Write(gauges("m", end, end+5*minute)...)
	syncBucket(c.Client)

	other := rig.Start(t, rig.Options{Nodes: 1})
	restore(other, b.url(), c.Acked)
	for _, metric := range []string{"m", "mistake"} {
		checkMetric(c.Client, metric, end-hour, end+5*minute)
		checkMetric(other.Client, metric, end-hour, end+5*minute)
	}
}

// A lone node has no peer to tell it that its disk is old.
func TestAClusterThatGoesBackDoesNotTakeItsBucketAlong(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(b.url())})
	node := c.Nodes[0]
	node.Kill()
	require.NoError(t, os.CopyFS(node.Dir+".old", os.DirFS(node.Dir)))
	c.Restart(node)
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)

	node.Kill()
	require.NoError(t, os.RemoveAll(node.Dir))
	require.NoError(t, os.Rename(node.Dir+".old", node.Dir))
	c.Restart(node)
	fail(c.Client, 3, "writes that this cluster has lost", "bucket", "sync")

	other := rig.Start(t, rig.Options{Nodes: 1})
	restore(other, b.url(), c.Acked)
	checkMetric(other.Client, "m", end-hour, end)

	c.Acked = new(rig.Record)
	c.Write(gauges("m", end-minute, end)...)
	succeed(c.Client, "bucket", "sync", "--overwrite")
	third := rig.Start(t, rig.Options{Nodes: 1})
	restore(third, b.url(), c.Acked)
	checkMetric(third.Client, "m", end-hour, end)
}
