package operate

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup"
)

// countingWrites returns a client that adds up the samples that its writes store.
func countingWrites(c rig.Client, sent *atomic.Int64) rig.Client {
	return watched(c, func(*http.Request) {}, func(r *http.Response) {
		samples, _ := strconv.ParseInt(r.Header.Get("X-Prometheus-Remote-Write-Samples-Written"), 10, 64)
		sent.Add(samples)
	})
}

// breakChunks damages a byte of a block's chunks, until mend is called.
func breakChunks(t *testing.T, block string) (mend func()) {
	path := filepath.Join(block, "chunks", "000001")
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	putFile(t, path, string(whole[:len(whole)-1])+string([]byte{^whole[len(whole)-1]}))
	return func() { putFile(t, path, string(whole)) }
}

// manySlices has enough samples in half an hour for a block to be cut into four slices.
func manySlices(end int64) (all []promql.Series) {
	for i := range 240 {
		all = append(all, rig.Series(fmt.Sprintf(`m{instance="%d"}`, i), end-30*minute+second, end, second, func(k int) float64 { return float64(k * i) }))
	}
	return all
}

// failedImport runs one that must fail, and returns the path of its ledger.
func failedImport(c rig.Client, command ...string) (ledger, stderr string) {
	var path atomic.Value
	_, stderr = load(watched(c, func(r *http.Request) {
		if strings.HasPrefix(r.URL.Path, backup.LedgerPath) {
			path.Store(r.URL.Path)
		}
	}, func(*http.Response) {}), 1, command...)
	return path.Load().(string), stderr
}

func TestAnImportResumesUnlessItsSamplesMayBeGone(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	writeBlock(t, dir, []promql.Series{rig.Series("m", end-59*minute, end-50*minute, minute, one)}, nil)
	last := writeBlock(t, dir, []promql.Series{rig.Series("m", end-4*minute, end, minute, one)}, nil)
	for name, one := range map[string]struct {
		first, again []string
		deletedIn    string
		sent         int64
	}{
		"same":      {sent: 5},
		"named":     {first: []string{"--label", "__replica__=a"}, again: []string{"--label", "__replica__=a"}, sent: 5},
		"narrower":  {again: []string{fmt.Sprint("--from=", (end-2*hour)/second)}, sent: 5},
		"wider":     {first: []string{fmt.Sprint("--from=", (end-55*minute)/second)}, sent: 15},
		"labelled":  {again: []string{"--label", "site=eu", "--keep-labels"}, sent: 15},
		"restart":   {again: []string{"--restart"}, sent: 15},
		"deleted":   {deletedIn: "deleted", sent: 15},
		"bystander": {deletedIn: "another", sent: 5},
	} {
		command := []string{"import", dir, "--tenant", name}
		mend := breakChunks(t, last)
		ledger, stderr := failedImport(c.Client, append(command, one.first...)...)
		require.Contains(t, stderr, last)
		mend()
		if one.deletedIn != "" {
			c.Of(one.deletedIn).Write(rig.Series(`m{live="1"}`, end, end, minute, func(int) float64 { return 1 }))
			require.Equal(t, http.StatusNoContent, c.Of(one.deletedIn).Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {"m"}}).Code)
			require.Contains(t, c.Of(name).Get(ledger).Body, "content", "a deletion does not need shard 0 to remove it")
		}
		var sent atomic.Int64
		loaded, _ := load(countingWrites(c.Client, &sent), 0, append(command, one.again...)...)
		require.Equal(t, []int64{15, one.sent, 15 - one.sent}, []int64{loaded.Stored, sent.Load(), loaded.Resumed}, name)
		require.Equal(t, []float64{15}, c.Of(name).Ask(rig.Query{Expr: "max(count_over_time(m[2h]))", End: end}).Values(), name)

		loaded, _ = load(c.Client, 0, append(command, one.again...)...)
		require.Zero(t, loaded.Resumed, "an import that has finished is forgotten")
	}
}

// The gateway writes its copy of the ledger into the emptied shard 0 again.
func TestAnImportResumesAfterARestartAndStartsAgainAfterAnAcceptedLoss(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Start(t, rig.Options{}), rig.Now(minute), t.TempDir()
	writeBlock(t, dir, []promql.Series{rig.Series("m", end-59*minute, end-50*minute, minute, one)}, nil)
	mend := breakChunks(t, writeBlock(t, dir, []promql.Series{rig.Series("m", end-4*minute, end, minute, one)}, nil))
	command := []string{"import", dir, "--label", "__replica__=a"}
	ledger, _ := failedImport(c.Client, command...)

	c.Restart(c.Nodes...)
	loaded, _ := load(c.Client, 1, command...)
	require.EqualValues(t, 10, loaded.Resumed)

	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes {
		require.NoError(t, os.RemoveAll(n.Dir))
		require.NoError(t, n.Start())
	}
	rig.Until(t, "the command names a loss", func() bool {
		out := c.Run("accept-loss")
		return strings.Contains(out.Out+out.Err, "add --yes")
	})
	rig.Until(t, "the shards go on", func() bool { c.Run("accept-loss", "--yes"); return c.Run("status").Code == 0 })
	rig.Until(t, "the ledger is back", func() bool { return strings.Contains(c.Get(ledger).Body, "content") })
	mend()
	loaded, _ = load(c.Client, 0, command...)
	require.Zero(t, loaded.Resumed)
	require.Equal(t, []float64{15}, c.Ask(rig.Query{Expr: "count_over_time(m[2h])", End: end}).Values())
}

// The rival is only beside the first block, which the second run does not compare.
func TestAResumedImportKeepsToItsStream(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	c.Write(unnamedScrapes(end-2*hour, second))
	writeBlock(t, dir, []promql.Series{unnamedScrapes(end-2*hour, 8*second)}, nil)
	mend := breakChunks(t, writeBlock(t, dir, []promql.Series{unnamedScrapes(end, 8*second)}, nil))
	load(c.Client, 1, "import", dir)
	mend()
	loaded, _ := load(c.Client, 0, "import", dir)
	require.Positive(t, loaded.Resumed)
	require.Equal(t, []string{"~unnamed-2"}, loaded.Streams)
}

func TestAResumedImportStartsAgainIfARivalHasComeIntoItsStream(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	writeBlock(t, dir, []promql.Series{unnamedScrapes(end-2*hour, 8*second)}, nil)
	mend := breakChunks(t, writeBlock(t, dir, []promql.Series{unnamedScrapes(end, 8*second)}, nil))
	load(c.Client, 1, "import", dir)
	mend()
	c.Write(unnamedScrapes(end, second))
	loaded, _ := load(c.Client, 0, "import", dir)
	require.Zero(t, loaded.Resumed)
	require.Equal(t, []string{"~unnamed-2"}, loaded.Streams)
}

// The rival has only the last of 300 series.
func TestAResumedImportFindsARivalInOneSeries(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	var all []promql.Series
	for i := range 300 {
		all = append(all, rig.Series(fmt.Sprintf(`m{i="%03d"}`, i), end-10*minute+8*second, end, minute, one))
	}
	writeBlock(t, dir, []promql.Series{rig.Series("earlier", end-20*minute, end-15*minute, minute, one)}, nil)
	mend := breakChunks(t, writeBlock(t, dir, all, nil))
	ledger, _ := failedImport(c.Client, "import", dir)
	require.Contains(t, c.Get(ledger).Body, "content")
	mend()
	c.Write(rig.Series(`m{i="299"}`, end-10*minute+second, end, minute, one))
	loaded, _ := load(c.Client, 0, "import", dir)
	require.Equal(t, []string{"~unnamed-2"}, loaded.Streams)
	require.Equal(t, []float64{10}, c.Ask(rig.Query{Expr: `count_over_time(m{i="299"}[1h])`, End: end}).Values())
}

// A panel has its summary and its cached result before the history comes. A node dies at the import's first write.
func TestAnImportOutlastsANodeAndShowsInSummariesAndCaches(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Start(t, rig.Options{}), rig.Now(minute), t.TempDir()
	history := manySlices(end - 10*minute)
	writeBlock(t, dir, history, nil)
	for _, s := range history[:100] {
		c.Write(promql.Series{Metric: s.Metric, Floats: []promql.FPoint{{T: end, F: 1e6}}})
	}
	panel := rig.Query{Expr: "sum(rate(m[2m]))", Start: end - hour, End: end, Step: minute}
	c.Pin(panel)

	var killing sync.Once
	loaded, _ := load(watched(c.Client, func(*http.Request) {}, func(r *http.Response) {
		if r.Request.URL.Path == "/api/v1/write" {
			killing.Do(c.Nodes[0].Kill)
		}
	}), 0, "import", dir)
	require.Equal(t, count(history), loaded.Stored)
	c.Acked.Add(history...)
	require.NotEmpty(t, c.Check(panel).Matrix)

	c.Restart(c.Nodes[0])
	c.AwaitWhole()
	c.Nodes[1].Kill()
	c.Await("summary", panel)
	require.Equal(t, []float64{float64(count(history) + 100)}, c.Check(rig.Query{Expr: "sum(count_over_time(m[1h]))", End: end}).Values())
}

// The second block begins a minute after the first, which the ledger lists.
func TestAResumedImportDoesNotCompareTheSeriesOfItsStoredBlocks(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	var all []promql.Series
	var last string
	for _, until := range []int64{end - 6*minute, end} {
		for i := range 1000 {
			all = append(all, rig.Series(fmt.Sprintf(`m{i="%d"}`, i), until-5*minute, until, minute, one))
		}
		last = writeBlock(t, dir, all[len(all)-1000:], nil)
	}
	mend := breakChunks(t, last)
	load(c.Client, 1, "import", dir)
	mend()
	var queries atomic.Int64
	loaded, _ := load(watched(c.Client, func(r *http.Request) {
		if r.URL.Path == "/api/v1/query" {
			queries.Add(1)
		}
	}, func(*http.Response) {}), 0, "import", dir)
	require.Equal(t, []int64{count(all), count(all) / 2}, []int64{loaded.Stored, loaded.Resumed})
	require.Less(t, queries.Load(), int64(1000))
}
