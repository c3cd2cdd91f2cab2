package bucket

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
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

const day = 24 * rig.Hour

var faults = flag.Int("remote-faults", 3, "how many nodes fail while files leave them")

// link stands between the nodes and an S3 server.
type link struct {
	url   string // of the bucket
	down  atomic.Bool
	delay atomic.Int64 // for each request, in nanoseconds
}

func startBucket(t testing.TB) *link {
	g := startGate(t)
	l := &link{url: g.url("remote")}
	g.set(func(w http.ResponseWriter, _ *http.Request) bool {
		time.Sleep(time.Duration(l.delay.Load()))
		isDown := l.down.Load()
		if isDown {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return isDown
	})
	return l
}

func sumOverNodes(c *rig.Cluster, metric string) (sum float64) {
	for _, p := range c.Nodes {
		sum += c.At(p.HTTP).Metric(metric)
	}
	return sum
}

// awaitRemote waits until each of the three replicas has so many samples in remote files.
func awaitRemote(c *rig.Cluster, samples int) {
	c.T.Helper()
	rig.Until(c.T, fmt.Sprint(samples, " samples are remote"), func() bool {
		return sumOverNodes(c, "tidemark_store_remote_samples") == float64(3*samples)
	})
}

// history returns counters that each live for one of some days, which end a week ago.
func history(days int) (series []promql.Series, samples int) {
	for d := range days {
		start := rig.Now(day) - int64(7+days-d)*day
		for pod := range 8 {
			name := fmt.Sprintf(`old_total{job="j%d",instance="i%d",pod="p%d-%d"}`, pod%2, pod/4, d, pod)
			s := rig.Series(name, start, start+day-1, 5*rig.Minute, func(i int) float64 { return float64(i * (pod + d + 1)) })
			series = append(series, s)
			samples += len(s.Floats)
		}
	}
	return series, samples
}

func TestOldSamplesLiveOnlyInTheBucket(t *testing.T) {
	rig.Parallel(t)
	bucket := startBucket(t)
	c := rig.Start(t, rig.Options{Shards: 4, Spread: 2, Flags: map[string][]string{
		"controller": {"--bucket", bucket.url, "--retention", "400d", "--local-retention", "2d"}, "node": {"--test-checkpoint-every", "4s"},
	}})
	old, samples := history(30)
	c.Write(old...)
	firstLogs := folder(filepath.Dir(c.Nodes[0].Dir)).glob(t, "node-*/log/*.wal")
	require.NotEmpty(t, firstLogs)
	awaitRemote(c, samples)
	require.Zero(t, sumOverNodes(c, "tidemark_store_file_samples"))
	now := rig.Now(rig.Hour)
	long := rig.Query{Expr: `sum by (job) (rate(old_total[1h]))`, Start: now - 40*day, End: now, Step: rig.Hour}
	recent := rig.Query{Expr: `sum(old_total)`, Start: now - rig.Hour, End: now, Step: rig.Minute}
	first := old[0].Floats[0].T
	late := rig.Series(old[0].Metric.String(), first+rig.Minute, first+rig.Minute, 1, func(int) float64 { return 0.5 })

	t.Run("while the bucket is down", func(t *testing.T) {
		c := c.For(t)
		bucket.down.Store(true)
		defer bucket.down.Store(false)
		for _, q := range []rig.Query{long, long.Exactly(), {Expr: "old_total[1h]", End: first + rig.Hour}} {
			a := c.Ask(q)
			require.Equal(t, http.StatusServiceUnavailable, a.Code, a.Body)
			require.Contains(t, a.Body, "cannot read from the bucket")
		}
		require.Equal(t, http.StatusServiceUnavailable, c.Export("old_total", 60*day, now).Code)
		c.Write(rig.Series(old[0].Metric.String(), now-rig.Hour, now, rig.Minute, func(i int) float64 { return float64(i) }))
		require.NoError(t, c.Acked.Verify(c.Ask(recent)))
		require.Contains(t, c.Get(fmt.Sprint("/api/v1/label/pod/values?start=", first/1000)).Body, "p29-7")
		refusal := c.TryWrite(late)
		require.Equal(t, http.StatusServiceUnavailable, refusal.Code)
		require.Contains(t, refusal.Body, "bucket")
	})

	// Until then a node with an empty disk would replay its peers' logs, and get local files in the place of stubs.
	for _, path := range firstLogs {
		rig.Until(t, "the logs no longer have the first write", func() bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		})
	}

	t.Run("late samples", func(t *testing.T) {
		c := c.For(t)
		c.Write(old[1], late)
		c.Check(long)
		c.Pin(long)
		conflict := rig.Series(old[2].Metric.String(), first, first, 1, func(int) float64 { return 7 })
		require.Equal(t, http.StatusBadRequest, c.TryWrite(conflict).Code)
		c.Check(rig.Query{Expr: `sum(count_over_time(old_total[60d]) + stdvar_over_time(old_total[60d]))`, End: now, Exact: true})
		require.NoError(t, c.Acked.VerifyExport(c.Export("old_total", 60*day, now)))
	})

	t.Run("a crash and a lost disk", func(t *testing.T) {
		c := c.For(t)
		c.Restart(c.All()...)
		c.Nodes[0].Kill()
		require.NoError(t, os.RemoveAll(c.Nodes[0].Dir))
		bucket.down.Store(true) // so that the stubs can only come from the peers
		require.NoError(t, c.Nodes[0].Start())
		node := c.At(c.Nodes[0].HTTP)
		rig.Until(t, "the node has the remote files", func() bool {
			return node.Get("/-/ready").Code == http.StatusOK && node.Metric("tidemark_store_remote_samples") >= float64(samples)
		})
		bucket.down.Store(false)
		c.AwaitWhole()
		c.Check(long.Exactly())
		c.Await("summary", long)
	})

	t.Run("a deletion", func(t *testing.T) {
		c := c.For(t)
		var reply rig.Reply
		rig.Until(t, "the deletion is not refused", func() bool { // The rebuilt node may be taking its shards back.
			reply = c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {`old_total{pod=~".*[0145]"}`}})
			return reply.Code != http.StatusServiceUnavailable
		})
		require.Equal(t, http.StatusNoContent, reply.Code, reply.Body)
		kept := long
		kept.Expr = `sum by (job) (rate(old_total{pod=~".*[2367]"}[1h]))`
		check := func() {
			a := c.Ask(long)
			a.Query = kept
			require.NoError(t, c.Acked.Verify(a))
		}
		check()
		awaitRemote(c, samples/2)
		check()
	})
}

func offloading(url, localRetention string) map[string][]string {
	return map[string][]string{
		"controller": {"--bucket", url, "--retention", "400d", "--local-retention", localRetention},
		"node":       {"--test-checkpoint-every", "2s", "--test-keep-manifests", "20s"},
	}
}

func TestRestoreOfRemoteFiles(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	url := newFolder(t).url()
	c := rig.Start(t, rig.Options{Shards: 4, Spread: 2, Flags: offloading(url, "2d")})
	old, samples := history(10)
	c.Write(old...)
	awaitRemote(c, samples)
	now := rig.Now(hour)
	c.Write(gauges("recent", now-hour, now)...)
	syncBucket(c.Client)
	destroy(c)
	check := func(c *rig.Cluster) {
		c.Check(rig.Query{Expr: "old_total", Start: now - 20*day, End: now, Step: 5 * minute})
		checkMetric(c.Client, "recent", now-hour, now)
	}

	plain := rig.Start(t, rig.Options{Shards: 4, Spread: 2, Flags: map[string][]string{"controller": {"--retention", "400d"}}})
	restore(plain, url, c.Acked)
	require.Zero(t, sumOverNodes(plain, "tidemark_store_remote_samples"))
	check(plain)
	destroy(plain)

	heir := rig.Start(t, rig.Options{Nodes: 4, Shards: 4, Spread: 2, Flags: offloading(url, "2d")})
	restore(heir, url, c.Acked)
	require.EqualValues(t, 3*samples, sumOverNodes(heir, "tidemark_store_remote_samples"))
	check(heir)
	late := rig.Series(old[0].Metric.String(), old[0].Floats[0].T+1, old[0].Floats[0].T+hour, minute, func(int) float64 { return 1 })
	heir.Write(late)
	awaitRemote(heir, samples+len(late.Floats))
	check(heir)
}

// Files leave within seconds, and garbage is collected soon after. Each round also resends a past minute, and fills in another.
func TestRemoteFilesStayExactWhileNodesFailUnderLoad(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 4, Shards: 4, Spread: 4, Flags: offloading(newFolder(t).url(), "1h")})
	start := rig.Now(hour) - 300*day
	var (
		writing sync.Mutex // so that a check meets no write in flight
		end     = start
	)
	stop := make(chan struct{})
	var load sync.WaitGroup
	load.Go(func() {
		rng := rand.New(rand.NewPCG(1, 0))
		for round := int64(1); ; round++ {
			select {
			case <-stop:
				return
			case <-time.After(100 * time.Millisecond):
			}
			writing.Lock()
			for _, from := range []int64{2 * round, 2 * rng.Int64N(round), 2*rng.Int64N(round) + 1} {
				c.Write(gauges("busy", start+from*minute, start+(from+1)*minute-1)...)
			}
			end = start + (2*round+1)*minute
			writing.Unlock()
		}
	})
	check := func() {
		writing.Lock()
		defer writing.Unlock()
		for _, expr := range []string{"sum by (job) (sum_over_time(busy[1m]))", "sum(count_over_time(busy[1m]))"} {
			c.Check(rig.Query{Expr: expr, Start: start, End: end, Step: minute, Exact: true})
		}
	}
	stopLoad := sync.OnceFunc(func() {
		close(stop)
		load.Wait()
	})
	defer stopLoad()
	for i := range *faults {
		time.Sleep(3 * time.Second)
		p := c.Nodes[i%len(c.Nodes)]
		if i%3 == 0 {
			p.Signal(syscall.SIGSTOP)
		} else {
			p.Kill()
		}
		time.Sleep(4 * time.Second)
		check()
		switch i % 3 {
		case 0:
			p.Signal(syscall.SIGCONT)
			c.AwaitWhole()
		case 1:
			c.Restart(p)
		case 2:
			require.NoError(t, os.RemoveAll(p.Dir))
			c.Restart(p)
		}
		check()
	}
	stopLoad()
	total := c.Check(rig.Query{Expr: "sum(count_over_time(busy[30d]))", End: end, Exact: true}).Values()[0]
	awaitRemote(c, int(total))
	require.Zero(t, sumOverNodes(c, "tidemark_store_file_samples"))
	require.Zero(t, sumOverNodes(c, "tidemark_store_damaged_shards_total"))
	check()
}
