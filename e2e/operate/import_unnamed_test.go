package operate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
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

func TestKnownAReplicaExactlyMidwayPassesForLateSamples(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	c.Write(unnamedScrapes(end, second))
	out := c.Run("import", unnamedBlock(t, end, 31*second))
	require.Zero(t, out.Code, out.Err)
	require.Contains(t, out.Err, "If they are a second replica's, both now count")
	knownbug.Open(t, "midway-replica-passes-for-late", doubling(c.Client, end))
}

// The other replica's scrapes arrive after the import has chosen its stream, and before its first write.
func TestKnownReplicasLoadedAtOnceWithNoNameBothCount(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	gateway, err := url.Parse(c.URL)
	require.NoError(t, err)
	var race sync.Once
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			race.Do(func() { c.TryWrite(unnamedScrapes(end, 8*second)) })
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	through := c.Client
	through.URL = proxy.URL
	out := through.Run("import", unnamedBlock(t, end, second))
	require.Equal(t, 1, out.Code, out.Err)
	require.Contains(t, out.Err, "so both now count")
	knownbug.Open(t, "unnamed-loads-at-once", doubling(c.Client, end))
}

func doubling(c rig.Client, end int64) error {
	if got := c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values()[0]; got > 10 {
		return fmt.Errorf("10 scrapes have %v samples", got)
	}
	return nil
}

// Without up, an import compares only a few of its series with the cluster. The one series that the cluster has is not among them.
func TestKnownAnUnnamedImportWithoutUpCanCountTwiceInSilence(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	c.Write(unnamedScrapes(end, second), rig.Series("other", end, end, minute, one))
	imported := []promql.Series{unnamedScrapes(end, 8*second)}
	for i := range 2000 {
		imported = append(imported, rig.Series(fmt.Sprintf(`other{instance="%d"}`, i), end-10*minute+8*second, end, minute, one))
	}
	loaded, _ := load(c.Client, 0, "import", writeBlock(t, t.TempDir(), imported, nil))
	var broken error
	if loaded.Doubtful == "" && loaded.Uncompared == "" {
		broken = doubling(c.Client, end)
	}
	knownbug.Open(t, "unnamed-import-without-up", broken)
}
