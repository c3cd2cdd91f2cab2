package operate

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/wire"
)

// What a fixture has from feature level 3 on.

// grownFacts are the parts of it that differ each time that one is written.
type grownFacts struct {
	Repaired int64  // a time for which a rule recorded 1, and its repair 2
	Ledger   string // the URL path of an unfinished import's ledger
}

const (
	blockedExpr = `sum by (user) (runaway)`
	// Sections of a segment, as in docs/internals/formats/segment.md.
	sectionCompressedPages, sectionTotals wire.Field = 840, 1670
)

// longCounters span enough for their files to have totals. They end before variety begins, and must never change either.
func longCounters() (all []promql.Series) {
	for i, name := range []string{`long_total{code="200"}`, `long_total{code="500"}`, `long_total{job="alone"}`} {
		all = append(all, rig.Series(name, fixtureStart-14*hour, fixtureStart, 30*second, func(n int) float64 { return float64(n%700*(i+1)) / 4 }))
	}
	return all
}

// churned has enough ended series on one shard to pass for a rollout, so that they retire within two minutes.
func churned() (all []promql.Series) {
	for i := range 1100 {
		values := []float64{float64(i), math.Float64frombits(value.StaleNaN)}
		name := fmt.Sprintf(`churned{job="batch",instance="i",task="nightly-report-%04d"}`, i)
		all = append(all, rig.Series(name, fixtureStart-3*hour, fixtureStart-3*hour+minute, minute, func(n int) float64 { return values[n] }))
	}
	return all
}

// writeGrownFiles returns once every node has a file with totals, and one with compressed pages. It needs frequent checkpoints.
func writeGrownFiles(c *rig.Cluster) {
	c.Write(longCounters()...)
	c.Write(churned()...)
	at := int64(fixtureStart)
	for _, node := range c.Nodes {
		rig.Until(c.T, "the ended series have retired", func() bool { return c.At(node.HTTP).Metric("tidemark_store_live_series") < 1000 })
	}
	for _, node := range c.Nodes {
		rig.Until(c.T, "a merge has compressed their labels", func() bool {
			at += second // Only further files bring a merge about.
			c.Write(rig.Series(`churned{job="batch",instance="i"}`, at, at, 1, one))
			return hasSection(node.Dir, sectionCompressedPages)
		})
		require.True(c.T, hasSection(node.Dir, sectionTotals))
	}
}

// hasSection reports whether one of a node's segments has a section.
func hasSection(nodeDir string, wanted wire.Field) bool {
	paths, _ := filepath.Glob(filepath.Join(nodeDir, "shards", "[0-9]*", "*.seg"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil { // It has been merged.
			continue
		}
		footer := len(data) - 60
		number := func(offset int) int { return int(binary.LittleEndian.Uint32(data[footer+offset:])) }
		tableBytes := func(entries int) int { return 20*entries + 4*((entries+15)/16) }
		sections := wire.NewReader(data[number(40)+tableBytes(number(44))+tableBytes(number(48)) : footer])
		for field := range sections.Fields() {
			if field == wanted {
				return true
			}
			sections.Rest()
		}
	}
	return false
}

// writeRepairedRule has a rule repaired and then edited, and returns a repaired time.
func writeRepairedRule(c rig.Client) (repaired int64) {
	now := rig.Now(second)
	c.Write(rig.Series(`worker{instance="early"}`, now-minute, now-minute, 1, one))
	putRules(c, "stored", `{record: workers, expr: count(worker)}`)
	rig.Until(c.T, "the rule has recorded a sample", func() bool {
		recorded := c.Ask(rig.Query{Expr: "workers[5m]"}).Matrix
		if len(recorded) > 0 {
			repaired = recorded[0].Floats[0].T
		}
		return repaired != 0
	})
	c.Write(rig.Series(`worker{instance="late"}`, now-minute, now-minute, 1, one))
	rig.Until(c.T, "it is repaired", func() bool { return len(c.Ask(rig.Query{Expr: "workers == 2", End: repaired}).Matrix) > 0 })

	// With this interval, the rule has little to make up for when the fixture is opened.
	const edited = `groups: [{name: g, interval: 1h, rules: [{record: workers, expr: 10 * count(worker)}]}]`
	require.Equal(c.T, http.StatusAccepted, c.Send(http.MethodPut, "/config/v1/rules/stored", edited).Code)
	return repaired
}

func writeSettings(c rig.Client) {
	succeed(c, "drop", "add", `runaway{user!=""}`, "--yes")
	succeed(c, "queries", "block", blockedExpr)
	succeed(c, "tenants", "set", "shop", "--series-per-metric", "12345")
	promote(c, "shop", "--promote-resource-attributes", "k8s.namespace.name")
}

// writeLedger leaves an import unfinished, and returns its ledger's path. A later deletion would remove the ledger.
func writeLedger(c rig.Client) string {
	t := c.T.(*testing.T)
	dir := t.TempDir()
	writeBlock(t, dir, []promql.Series{rig.Series("unfinished", fixtureStart, fixtureStart+9*minute, minute, one)}, nil)
	breakChunks(t, writeBlock(t, dir, []promql.Series{rig.Series("unfinished", fixtureTail, fixtureEnd, minute, one)}, nil))
	var path atomic.Value
	noteLedger := func(r *http.Request) {
		if strings.HasPrefix(r.URL.Path, backup.LedgerPath) {
			path.Store(r.URL.Path)
		}
	}
	load(watched(c, noteLedger, func(*http.Response) {}), 1, "import", dir)
	return path.Load().(string)
}

// scrapes are written one at a time, so that the log gets them as packed floats.
func scrapes() (all [][]promql.Series) {
	for n := range int64(8) {
		var scrape []promql.Series
		for i, v := range []float64{0, float64(n), float64(n << 40), float64(n) / 8, float64(n) / 3, -1.5, math.Inf(1)} {
			at := fixtureTail + n*15*second
			scrape = append(scrape, rig.Series(fmt.Sprintf(`scraped{i="%d"}`, i), at, at, 1, func(int) float64 { return v }))
		}
		all = append(all, scrape)
	}
	return all
}

// writeBucket saves a copy of a stopped cluster, since the cluster would remember the bucket's path.
func writeBucket(t *testing.T, data, bucket string) {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(data)))
	require.NoError(t, os.Mkdir(bucket, 0o755))
	c := rig.Up(t, copied, "--retention", forever, "--bucket", "file://"+bucket)
	succeed(c.Client, "bucket", "sync")
	c.Up.Signal(syscall.SIGTERM)
	require.Zero(t, c.Up.ExitCode())
}

// keepOnlySpares damages the first copy of each manifest, and of the owner's record.
func keepOnlySpares(t *testing.T, bucket string) {
	for _, pattern := range []string{"owners/*.spare", "shards/*/manifests/*.spare"} {
		spares, err := filepath.Glob(filepath.Join(bucket, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, spares)
		for _, spare := range spares {
			putFile(t, strings.TrimSuffix(spare, ".spare"), "damaged")
		}
	}
}

// check looks for what a backup has too.
func (g *grownFacts) check(c rig.Client) {
	c.Acked.Add(longCounters()...)
	c.Acked.Add(churned()...)
	for _, scrape := range scrapes() {
		c.Acked.Add(scrape...)
	}
	for _, function := range []string{"increase", "sum_over_time", "max_over_time", "count_over_time"} {
		require.Len(c.T, c.Check(rig.Query{Expr: function + "(long_total[1d])", End: fixtureEnd}).Matrix, 3)
	}
	require.Len(c.T, c.Check(rig.Query{Expr: `last_over_time(churned{task!=""}[1d])`, End: fixtureEnd}).Matrix, 1100)
	require.Equal(c.T, 56, checkSamples(c, "scraped", fixtureTail, fixtureEnd, 15*second))

	c.Acked.Add(rig.Series("workers", g.Repaired, g.Repaired, 1, func(int) float64 { return 2 }))
	require.Len(c.T, c.Check(rig.Query{Expr: "workers", End: g.Repaired}).Matrix, 1)
	awaitPrinted(c, "10 * count(worker)", "rules", "list", "--json")
	awaitPrinted(c, `runaway{user!=""}`, "drop", "list")
	awaitPrinted(c, blockedExpr, "queries", "blocked")
	awaitPrinted(c, "12345", "tenants", "--json")
	awaitPrinted(c, "k8s.namespace.name", "tenants", "--json")
}

// checkLedger looks for what a backup lacks. It must come before any import, which would remove a ledger of that age.
func (g *grownFacts) checkLedger(c rig.Client) {
	var reply rig.Reply
	rig.Until(c.T, "the ledger is read", func() bool {
		reply = c.Get(g.Ledger)
		return reply.Code == http.StatusOK
	})
	require.Contains(c.T, string(rig.Decode[backup.SavedLedger](c.T, reply).Content), `"stored":10`)
}
