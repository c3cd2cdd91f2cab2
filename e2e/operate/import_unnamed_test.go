package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup/lease"
	"harborline.example/tidemark/internal/knownbug"
)

// unnamedScrapes returns ten scrapes of m, a minute apart, the last of them before end.
func unnamedScrapes(end, offset int64) promql.Series {
	return rig.Series("m", end-10*minute+offset, end, minute, one)
}

func unnamedBlock(t *testing.T, end, offset int64) string {
	return writeBlock(t, t.TempDir(), []promql.Series{unnamedScrapes(end, offset)}, nil)
}

// requireCounts checks how many samples of m are shown, and how many each stream has.
func requireCounts(c rig.Client, end int64, shown float64, streams ...float64) {
	c.T.Helper()
	require.Equal(c.T, []float64{shown}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
	require.ElementsMatch(c.T, streams, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end, EveryReplica: true}).Values())
}

func TestReplicasLoadedWithNoNameCountOnce(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	streams := map[int64][]string{8 * second: {"~unnamed-2"}, second + 1: {"~unnamed-3"}}
	for range 2 {
		for _, offset := range []int64{second, 8 * second, second + 1} {
			loaded, _ := load(c.Client, 0, "import", unnamedBlock(t, end, offset))
			require.Equal(t, streams[offset], loaded.Streams)
			require.Empty(t, loaded.Doubtful)
		}
		requireCounts(c.Client, end, 10, 10, 10, 10)
	}
}

func TestOneImportOfBothUnnamedReplicasCountsOnce(t *testing.T) {
	rig.Parallel(t)
	c, end, bucket := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	thanosBlock(t, bucket, `{"labels":{"replica":"a"}}`, unnamedScrapes(end, second))
	thanosBlock(t, bucket, `{"labels":{"replica":"b"}}`, unnamedScrapes(end, 8*second))
	load(c.Client, 0, "import", bucket, "--label", "replica=")
	requireCounts(c.Client, end, 10, 10, 10)
}

func TestARestoreKeepsUnnamedReplicasApart(t *testing.T) {
	rig.Parallel(t)
	start := func() rig.Client { return rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4").Client }
	from, to, end, saved := start(), start(), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	load(from, 0, "import", unnamedBlock(t, end, second), unnamedBlock(t, end, 3*second))
	require.Zero(t, from.Run("backup", saved).Code)
	load(to, 0, "import", unnamedBlock(t, end, 5*second), unnamedBlock(t, end, 7*second))
	for range 2 {
		load(to, 0, "restore", saved)
		requireCounts(to, end, 10, 10, 10, 10, 10)
	}
	load(from, 0, "restore", saved)
	requireCounts(from, end, 10, 10, 10)
}

func TestAnImportAsksWhoseTheSamplesExactlyMidwayAre(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	c.Write(unnamedScrapes(end, second))
	block := unnamedBlock(t, end, 31*second)
	out := c.Run("import", block)
	require.Equal(t, 2, out.Code, out.Out)
	require.Contains(t, out.Err, "--label __replica__=NAME")
	requireCounts(c.Client, end, 10, 10)
	load(c.Client, 0, "import", block, "--label", "__replica__=b")
	require.NoError(t, doubling(c.Client, end))
}

func TestKnownARestoredReplicaExactlyMidwayPassesForLateSamples(t *testing.T) {
	rig.Parallel(t)
	c, end, saved := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	c.Of("other").Write(unnamedScrapes(end, 31*second))
	require.Zero(t, c.Run("backup", saved, "--tenant", "other").Code)
	c.Write(unnamedScrapes(end, second))
	out := c.Run("restore", saved, "--tenant", "anonymous")
	require.Equal(t, 1, out.Code, out.Out)
	require.Contains(t, out.Err, "If they are a second replica's, both now count")
	knownbug.Limit(t, "midway-replica-passes-for-late", doubling(c.Client, end))
}

// watched returns a client whose requests call before, and whose replies call after.
func watched(c rig.Client, before func(*http.Request), after func(*http.Response)) rig.Client {
	gateway, err := url.Parse(c.URL)
	require.NoError(c.T, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			before(r.Out)
			r.SetURL(gateway)
		},
		ModifyResponse: func(r *http.Response) error {
			after(r)
			return nil
		},
	})
	c.T.Cleanup(proxy.Close)
	c.URL = proxy.URL
	return c
}

// beforeFirstWrite returns a client whose first write waits for do.
func beforeFirstWrite(c rig.Client, do func()) rig.Client {
	once := sync.OnceFunc(do)
	return watched(c, func(r *http.Request) {
		if r.URL.Path == "/api/v1/write" {
			once()
		}
	}, func(*http.Response) {})
}

// The second import begins after the first has chosen its stream, and before its first write.
func TestReplicasLoadedAtOnceWithNoNameCountOnce(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	waitsOrHasEnded, goOn := context.WithCancel(t.Context())
	defer goOn()
	other := watched(c.Client, func(*http.Request) {}, func(r *http.Response) {
		if r.StatusCode == http.StatusConflict {
			goOn()
		}
	})
	block, code := unnamedBlock(t, end, 8*second), make(chan int, 1)
	first := beforeFirstWrite(c.Client, func() {
		go func() {
			code <- other.Run("import", block).Code
			goOn()
		}()
		<-waitsOrHasEnded.Done()
	})
	load(first, 0, "import", unnamedBlock(t, end, second))
	require.Zero(t, <-code)
	requireCounts(c.Client, end, 10, 10, 10)
}

// losingItsLease returns a client whose first write is on its way while another import takes the lease and ends.
// That write then calls arrives.
func losingItsLease(c rig.Client, block string, arrives func(*http.Request), after func(*http.Response)) rig.Client {
	var (
		holder atomic.Value
		once   sync.Once
	)
	return watched(c, func(r *http.Request) {
		switch r.URL.Path {
		case lease.Path + "/take":
			holder.Store(r.URL.RawQuery)
		case "/api/v1/write":
			once.Do(func() {
				reply, err := http.Post(fmt.Sprint(c.URL, lease.Path, "/release?", holder.Load()), "text/plain", nil)
				if assert.NoError(c.T, err) {
					assert.NoError(c.T, reply.Body.Close())
				}
				assert.Zero(c.T, c.Run("import", block).Code)
				arrives(r)
			})
		}
	}, after)
}

func TestAWriteThatOutlastsItsLeaseIsRefused(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	first := losingItsLease(c.Client, unnamedBlock(t, end, 8*second), func(*http.Request) {}, func(*http.Response) {})
	load(first, 0, "import", unnamedBlock(t, end, second))
	requireCounts(c.Client, end, 10, 10, 10)
}

// A write with no holder stands for one that has stalled in a gateway of 0.5.0, which takes no ticket. The command gets no reply to it.
func TestALoadReportsAWriteThatHasOutlastedItsLease(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	first := losingItsLease(c.Client, unnamedBlock(t, end, 8*second), func(r *http.Request) {
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "holder=", "checked=", 1) + "&stalls"
	}, func(r *http.Response) {
		if r.Request.URL.Query().Has("stalls") {
			<-r.Request.Context().Done()
		}
	})
	out := first.Run("import", unnamedBlock(t, end, second))
	require.Equal(t, 1, out.Code, out.Err)
	require.Contains(t, out.Err, "so both now count")
	require.Error(t, doubling(c.Client, end))
}

// The other replica's remote write arrives after the import has chosen its stream.
func TestKnownAnUnnamedBacklogJoinsAnImportOfTheOtherReplica(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	through := beforeFirstWrite(c.Client, func() { c.TryWrite(unnamedScrapes(end, 8*second)) })
	out := through.Run("import", unnamedBlock(t, end, second))
	require.Equal(t, 1, out.Code, out.Err)
	require.Contains(t, out.Err, "so both now count")
	knownbug.Open(t, "unnamed-loads-at-once", doubling(c.Client, end))
}

func TestARestoreIntoItsOwnClusterDoubtsNoLateSample(t *testing.T) {
	rig.Parallel(t)
	c, end, saved := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	c.Write(unnamedScrapes(end, second))
	require.Zero(t, c.Run("backup", saved).Code)
	c.Write(rig.Series("m", end-5*minute, end-5*minute, minute, one))
	loaded, _ := load(c.Client, 0, "restore", saved)
	require.Empty(t, loaded.Doubtful)
	requireCounts(c.Client, end, 11, 11)
}

func doubling(c rig.Client, end int64) error {
	if got := c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values()[0]; got > 10 {
		return fmt.Errorf("10 scrapes have %v samples", got)
	}
	return nil
}

func TestAnUnnamedImportFindsAnotherReplicaInAnyOfItsSeries(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	c.Write(unnamedScrapes(end, second), rig.Series("another", end, end, minute, one))
	imported := []promql.Series{unnamedScrapes(end, 8*second)}
	for i := range 2000 {
		imported = append(imported, rig.Series(fmt.Sprintf(`another{instance="%d"}`, i), end-10*minute+8*second, end, minute, one))
	}
	for range 2 {
		loaded, _ := load(c.Client, 0, "import", writeBlock(t, t.TempDir(), imported, nil))
		require.Empty(t, loaded.Doubtful+loaded.Uncompared)
		requireCounts(c.Client, end, 10, 10, 10)
	}
}
