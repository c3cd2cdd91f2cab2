package bucket

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

func TestACrashJustAfterATakeoverLeavesTheBackupWhole(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	g := startGate(t)
	settle := g.trackRequests(t)
	options := rig.Options{Shards: 4, Spread: 4, Flags: saving(g.url("p"), quick...)}
	old := rig.Start(t, options)
	end := rig.Now(minute)
	old.Write(gauges("m", end-hour, end)...)
	syncBucket(old.Client)
	destroy(old)

	c := rig.Start(t, options)
	settle() // A beat of the old cluster that lands during the takeover would refuse it.
	var fenced atomic.Int32
	g.set(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "/manifests/") {
			return false
		}
		g.proxy.ServeHTTP(httptest.NewRecorder(), r)
		fenced.Add(1)
		<-r.Context().Done()
		return true
	})
	ended := make(chan rig.Reply, 1)
	go func() { ended <- c.Post("/api/v1/admin/bucket/restore", url.Values{"url": {g.url("p")}}) }()
	rig.Until(t, "every chain is taken over", func() bool { return fenced.Load() == 4 || len(ended) > 0 })
	if len(ended) > 0 {
		require.FailNow(t, "the request has ended before the takeover", (<-ended).Body)
	}
	c.Close()
	g.open()
	c.Restart(c.All()...)
	fail(c.Client, 3, "has not loaded", "bucket", "sync")
	restore(c, g.url("p"), old.Acked)
	checkMetric(c.Client, "m", end-hour, end)
}

func setBucket(c *rig.Cluster, url string) {
	for _, p := range c.Controllers {
		p.Kill()
		p.Args[slices.Index(p.Args, "--bucket")+1] = url
		require.NoError(c.T, p.Start())
	}
	rig.Until(c.T, "the bucket changes", func() bool { return status(c.Client).URL == url })
}

func TestAnOutdatedCopyOfTheBucketCostsNoSample(t *testing.T) {
	t.Parallel()
	t.Run("WithTheFormerInReach", func(t *testing.T) { useAnOutdatedCopy(t, true) })
	t.Run("WithoutTheFormer", func(t *testing.T) { useAnOutdatedCopy(t, false) })
}

func useAnOutdatedCopy(t *testing.T, reachesFormer bool) {
	rig.Parallel(t)
	b, outdated := newFolder(t), newFolder(t)
	flags := offloading(b.url(), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s", "--test-keep-manifests", "200s"}
	c := rig.Start(t, rig.Options{Shards: 2, Spread: 2, Flags: flags})
	old, samples := history(4)
	c.Write(old[:len(old)/2]...)
	awaitRemote(c, samples/2)
	c.Close()
	require.NoError(t, os.CopyFS(string(outdated), os.DirFS(string(b))))
	c.Restart(c.All()...)
	c.Write(old[len(old)/2:]...)
	awaitRemote(c, samples)

	now, unmounted := rig.Now(minute), newFolder(t)
	all := rig.Query{Expr: "sum(count_over_time(old_total[30d]) + " + everySample + ")", End: now, Exact: true}
	if reachesFormer {
		setBucket(c, outdated.url())
		c.Check(all)
		syncBucket(c.Client)
	} else {
		require.NoError(t, os.Rename(string(b), string(unmounted)))
		setBucket(c, outdated.url())
		rig.Until(t, "a missing object is named", func() bool { return strings.Contains(c.Run("bucket").Out, "the bucket lacks") })
	}
	for start := now - hour; start < now; start += 5 * minute { // Meanwhile every replica meets the older manifest.
		c.Write(gauges("recent", start, start+5*minute)...)
		checkMetric(c.Client, "recent", now-hour, now)
		time.Sleep(500 * time.Millisecond)
	}
	if !reachesFormer {
		mountOver(t, unmounted, b)
	}
	setBucket(c, b.url())
	syncBucket(c.Client)
	c.Check(all)
	require.Zero(t, sumOverNodes(c, "tidemark_store_damaged_shards_total"))
}

func TestAnHeirWithNoLocalRetentionCannotDropTheBucket(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Shards: 2, Spread: 2, Flags: offloading(b.url(), "2d")})
	series, samples := history(1)
	old.Write(series...)
	awaitRemote(old, samples)
	destroy(old)

	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 2, Spread: 2, Flags: saving(b.url(), quick...)})
	restore(c, b.url(), old.Acked)
	c.Controllers[0].Args = append(c.Controllers[0].Args, "--bucket", "none")
	c.Restart(c.All()...)
	rig.Until(t, "the flag is refused or followed", func() bool {
		return status(c.Client).URL == "" || strings.Contains(c.Run("status").Out, "none, has no effect")
	})
	require.Equal(t, b.url(), status(c.Client).URL)
	c.Check(rig.Query{Expr: "sum(count_over_time(old_total[30d]) + " + everySample + ")", Exact: true})
}
