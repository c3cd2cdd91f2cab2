package bucket

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/suite"
)

func TestAClusterOfAnotherSizeIsRestoredFromS3(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	s3 := objecttest.StartS3(t, rig.Ports())
	first, second := s3.URL("first"), s3.URL("second")
	flags := saving(first)
	flags["controller"] = append(flags["controller"], "--retention", "90d", "--default-tenant", "shop")
	old := rig.Start(t, rig.Options{Shards: 32, Spread: 4, Flags: flags})

	end := rig.Now(minute) - 10*minute
	longAgo := end - 60*24*hour
	old.Write(gauges("ancient", longAgo-hour, longAgo)...)
	old.Write(gauges("m", end-30*minute, end)...)
	old.Write(gauges("wide", end-hour, end)...)
	rig.NewClient(t, old.URL).Write(gauges("mistake", end-hour, end)...)
	syncBucket(old.Client)

	old.Write(gauges("m", end-hour, end-31*minute)...) // late
	succeed(old.Client, "delete", "mistake", "--yes")
	succeed(old.Client, "widen", "wide")
	old.Write(gauges("wide", end, end+5*minute)...)
	succeed(old.Client, "rules", "load", rig.File(t, "kept.yml", `groups: [{name: g, rules: [{record: one, expr: "vector(1)"}]}]`))
	before := time.Now().Truncate(time.Millisecond)
	require.False(t, syncBucket(old.Client).Through.Before(before))
	destroy(old)
	require.Zero(t, rig.Run(t, "restore", "--check", first).Code)

	checkAll := func(c rig.Client) {
		t.Helper()
		checkMetric(c, "ancient", longAgo-hour, longAgo)
		for _, metric := range []string{"m", "wide", "mistake"} {
			checkMetric(c, metric, end-hour, end+10*minute)
		}
	}
	larger := rig.Start(t, rig.Options{Nodes: 5, Shards: 32, Spread: 4, Flags: saving(second)})
	panel := rig.Query{Expr: `sum by (job) (m)`, Start: end - 30*minute, End: end + 10*minute, Step: minute}
	larger.Pin(panel) // Summaries and caches of the empty cluster must not outlive it.
	checkMetric(larger.Client, "m", end-hour, end+10*minute)
	restore(larger, first, old.Acked)
	larger.Await(engine.PathSummary, panel)
	checkAll(larger.Client)
	require.Equal(t, "shop", larger.Status().DefaultTenant)
	rig.Until(t, "the rules are back", func() bool { return strings.Contains(larger.Run("rules", "list").Out, "kept") })

	larger.Write(gauges("wide", end+5*minute, end+8*minute)...)
	succeed(larger.Client, "restore", first) // changes nothing
	larger.Restart(larger.All()...)
	checkAll(larger.Client)
	syncBucket(larger.Client)
	destroy(larger)

	alone := rig.Start(t, rig.Options{Nodes: 1, Shards: 32, Spread: 4})
	restore(alone, second, old.Acked)
	checkAll(alone.Client)
}

func TestOnlyARestoreHandsAPrefixToAnotherCluster(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	options := rig.Options{Flags: saving(b.url(), "--test-checkpoint-every", "4s")}
	old := rig.Start(t, options)
	end := rig.Now(minute) - 10*minute
	old.Write(gauges("m", end-hour, end)...)
	syncBucket(old.Client)

	next := rig.Start(t, options)
	fail(next.Client, 3, "belongs to cluster "+old.Status().Cluster, "bucket", "sync")
	fail(next.Client, 2, "still writes to this bucket", "restore", b.url())
	syncBucket(old.Client)

	for _, p := range old.All() {
		p.Kill()
	}
	restore(next, b.url(), old.Acked)
	next.Write(gauges("m", end, end+5*minute)...)
	syncBucket(next.Client)

	old.Restart(old.All()...)
	rig.NewClient(t, old.URL).Write(gauges("m", end+6*minute, end+8*minute)...)
	fail(old.Client, 3, "belongs to cluster "+next.Status().Cluster, "bucket", "sync")

	third := rig.Start(t, rig.Options{Nodes: 2})
	restore(third, b.url(), next.Acked)
	checkMetric(third.Client, "m", end-hour, end+10*minute)
}

func TestARestoreThatCannotWorkChangesNothing(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(b.url())})
	syncBucket(old.Client)

	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 8})
	fail(c.Client, 2, "has no bucket", "bucket", "sync")
	fail(c.Client, 2, "s3://BUCKET/PREFIX", "restore", "gs://elsewhere")
	fail(c.Client, 2, "no whole backup", "restore", b.url()+"/typo")
	fail(c.Client, 2, "--shards 16 --spread 8", "restore", b.url())
	require.NoDirExists(t, string(b)+"/typo")

	end := rig.Now(minute)
	c.Write(gauges("own", end-hour, end)...)
	fail(c.Client, 2, "already holds samples", "restore", b.url())
	checkMetric(c.Client, "own", end-hour, end)
}

// Either the write comes first and the restore is refused, or the write lands in the restored cluster.
func TestARestoreLosesNoWriteThatRacesIt(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(b.url())})
	syncBucket(old.Client)
	destroy(old)
	end := rig.Now(minute)
	for _, delay := range []time.Duration{0, 3 * time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond} {
		c := rig.Start(t, rig.Options{})
		begun := make(chan rig.Reply)
		go func() { begun <- c.Post("/api/v1/admin/bucket/restore", url.Values{"url": {b.url()}}) }()
		time.Sleep(delay)
		c.Write(gauges("m", end-minute, end)...)
		reply := <-begun
		t.Log(delay, reply.Code)
		require.Contains(t, []int{http.StatusOK, http.StatusBadRequest}, reply.Code, reply.Body)
		c.AwaitHealthy()
		checkMetric(c.Client, "m", end-minute, end)
		destroy(c)
	}
}

// segments returns the paths of the objects that hold samples.
func (f folder) segments(t *testing.T) []string {
	return slices.DeleteFunc(f.glob(t, "shards/*/objects/*"), func(path string) bool {
		content, _ := os.ReadFile(path) // It may have been collected meanwhile.
		return !strings.HasPrefix(string(content), "TM")
	})
}

func flipByte(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestARestoreNamesDamageAndResumesAfterACrash(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	syncBucket(old.Client)
	old.Write(gauges("m", end-hour, end)...)
	syncBucket(old.Client)
	destroy(old)
	segments := b.segments(t)
	flipped, moved := segments[0], segments[len(segments)-1]
	flipByte(t, flipped)
	require.NoError(t, os.Rename(moved, string(b)+"/aside"))
	namesBoth := func(out rig.Output) {
		t.Helper()
		require.Equal(t, 1, out.Code, out.Err)
		require.Contains(t, out.Err, filepath.Base(flipped)+" is damaged")
		require.Contains(t, out.Err, filepath.Base(moved)+" is missing")
	}
	namesBoth(rig.Run(t, "restore", "--check", b.url()))

	hasty := rig.Start(t, rig.Options{})
	namesBoth(hasty.Run("restore", "--skip-damaged", b.url()))
	hasty.AwaitHealthy()
	count := rig.Query{Expr: "count(m)", End: end}
	require.Less(t, hasty.Ask(count).Values()[0], 40.0)
	destroy(hasty)

	c := rig.Start(t, rig.Options{})
	namesBoth(c.Run("restore", b.url()))
	require.Equal(t, http.StatusServiceUnavailable, c.Ask(count).Code)
	// After a crash, a view that had dropped a slow node rightly waits for both of its members.
	rig.Until(t, "every view has all three nodes", func() bool { st := c.Status(); return st.Leader != "" && st.Short() == 0 })
	for _, p := range c.All() {
		p.Kill()
	}
	flipByte(t, flipped)
	require.NoError(t, os.Rename(string(b)+"/aside", moved))
	late := c.Nodes[0] // It misses the rest of the restore, and must copy from its peers.
	for _, p := range c.All() {
		if p != late {
			require.NoError(t, p.Start())
		}
	}
	rig.Until(t, "the restore ends", func() bool { return c.Run("restore", b.url()).Code == 0 })
	c.Acked = old.Acked
	checkMetric(c.Client, "m", end-hour, end)
	c.Restart(late)
	for _, p := range c.Nodes[1:] {
		p.Kill()
		require.NoError(t, os.RemoveAll(p.Dir))
		c.Restart(p)
	}
	checkMetric(c.Client, "m", end-hour, end)
}
