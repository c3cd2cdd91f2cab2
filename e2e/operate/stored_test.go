package operate

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/plan/planner"
)

var writeFixture = flag.String("write-fixture", "", "make TestStoredFolders write testdata/NAME.zip with this build, before it opens them all")

const (
	// forever is a retention under which a fixture's samples are kept on any date.
	forever = "250y"
	// A fixture has variety from fixtureStart to fixtureEnd, and that after fixtureTail is only in the nodes' logs.
	fixtureStart            = 1_700_000_010_000
	fixtureTail, fixtureEnd = fixtureStart + hour, fixtureStart + hour + 10*minute
	// raiseLevel lets this release open the folders of releases before 0.5.0.
	raiseLevel = "--raise-level=2"
	pinnedExpr = `sum by (job) (rate(requests_total[5m]))`
)

// fixtureFacts is what a fixture records besides the cluster and the backup.
type fixtureFacts struct {
	Cluster              string
	PlanVersion, Summary uint64
	// Senders says that it has what writeAsSenders wrote, at fixtureTail and fixtureEnd.
	Senders bool
	// Records says that it has what writeRecords wrote, at the same times.
	Records bool
	// Grown is nil below feature level 3. Such a fixture has no bucket either.
	Grown *grownFacts
}

// TestStoredFolders opens what each release wrote: a three-node cluster after a crash, a backup, and from level 3 a bucket.
func TestStoredFolders(t *testing.T) {
	if *writeFixture != "" {
		makeFixture(t, filepath.Join("testdata", *writeFixture+".zip"))
	}
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	t.Parallel()
	for _, path := range paths {
		t.Run(filepath.Base(path)+"/cluster", func(t *testing.T) {
			rig.Parallel(t)
			dir, facts := unpack(t, path)
			c := rig.Up(t, filepath.Join(dir, "cluster"), "--retention", forever, raiseLevel)
			facts.check(c.Client)
			require.Equal(t, facts.Cluster, c.Status().Cluster)
			require.GreaterOrEqual(t, c.Plan().Version, facts.PlanVersion)
			require.True(t, c.Summary(facts.Summary).Pinned)
			if facts.Grown != nil {
				facts.Grown.checkLedger(c.Client)
			}

			now := rig.Now(second)
			c.Write(variety(now-10*minute, now)...)
			a := c.Await("summary", rig.Query{Expr: pinnedExpr})
			require.Len(t, a.Matrix, 2)
			c.AwaitHealthy()
			facts.check(c.Client)
			if facts.Records {
				checkRecords(c.Client)
				checkJoinedImport(c.Client, filepath.Base(path))
				checkStates(c.Client)
			}
		})
		t.Run(filepath.Base(path)+"/backup", func(t *testing.T) {
			rig.Parallel(t)
			dir, facts := unpack(t, path)
			c := rig.Up(t, t.TempDir(), "--retention", forever, "--nodes", "1", "--shards", "8")
			load(c.Client, 0, "restore", filepath.Join(dir, "backup"))
			facts.check(c.Client)
			if facts.Records {
				checkRecords(c.Client)
				checkJoinedImport(c.Client, filepath.Base(path))
			}
		})
		if readFacts(t, path).Grown != nil {
			t.Run(filepath.Base(path)+"/bucket", func(t *testing.T) { restoreStoredBucket(t, path) })
		}
	}
}

func restoreStoredBucket(t *testing.T, path string) {
	rig.Parallel(t)
	dir, facts := unpack(t, path)
	bucket := filepath.Join(dir, "bucket")
	checked := rig.Run(t, "restore", "--check", "file://"+bucket)
	require.Zero(t, checked.Code, checked.Err)

	keepOnlySpares(t, bucket)
	c := rig.Up(t, t.TempDir(), "--retention", forever, "--nodes", "1", "--shards", "4", "--spread", "2")
	succeed(c.Client, "restore", "file://"+bucket)
	facts.check(c.Client)
	facts.Grown.checkLedger(c.Client)
	checkRecords(c.Client)
	checkJoinedImport(c.Client, filepath.Base(path))
}

func (f fixtureFacts) check(c rig.Client) {
	c.Acked.Add(variety(fixtureStart, fixtureEnd)...)
	checkVariety(c, fixtureStart, fixtureEnd)
	if f.Grown != nil {
		f.Grown.check(c)
	}
	if !f.Senders {
		checkMetadata(c)
		return
	}
	checkMetadata(c, `"pushed":[{"type":"gauge","help":"","unit":""}],`)
	for _, metric := range []string{"paired", "pushed"} {
		require.Equal(c.T, []float64{2}, c.Ask(rig.Query{Expr: "count_over_time(" + metric + "[1h])", End: fixtureEnd}).Values(), metric)
	}
}

// writeAsSenders makes the shards keep the state of a pair and of an OTLP stream.
func writeAsSenders(c rig.Client, at int64) {
	for _, replica := range []string{"a", "b"} {
		r := c.TryWrite(rig.Series(`paired{__replica__="`+replica+`"}`, at, at, second, func(int) float64 { return 1 }))
		require.Less(c.T, r.Code, 300, r.Body)
	}
	r := c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"scope":{"name":"lib","version":"1"},"metrics":[{"name":"pushed",
		"gauge":{"dataPoints":[{"startTimeUnixNano":"1000","timeUnixNano":"%d000000","asInt":"1"}]}}]}]}]}`, at), "Content-Type", "application/json")
	require.Equal(c.T, http.StatusOK, r.Code, r.Body)
}

func unpack(t *testing.T, path string) (dir string, facts fixtureFacts) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	dir = t.TempDir()
	require.NoError(t, os.CopyFS(dir, archive))
	return dir, readFacts(t, path)
}

func readFacts(t *testing.T, path string) (facts fixtureFacts) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	text, err := fs.ReadFile(archive, "facts.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &facts))
	return facts
}

func makeFixture(t *testing.T, path string) {
	dir := t.TempDir()
	first := rig.Start(t, rig.Options{Shards: 4, Spread: 2, Flags: map[string][]string{
		"controller": {"--retention", forever}, "node": {"--test-checkpoint-every", "1s"},
	}})
	first.Write(variety(fixtureStart, fixtureTail)...)
	describeMetric(first.Client)
	first.Steer("pin", rig.Query{Expr: pinnedExpr})
	for _, node := range first.Nodes {
		rig.Until(t, "the samples are in segments", func() bool {
			return first.At(node.HTTP).Metric("tidemark_store_file_samples") == float64(count(variety(fixtureStart, fixtureTail)))
		})
	}
	writeGrownFiles(first)
	grown := grownFacts{Repaired: writeRepairedRule(first.Client)}
	writeSettings(first.Client)
	writeRecords(first.Client, fixtureTail)
	writeAsSenders(first.Client, fixtureTail)
	time.Sleep(3 * time.Second) // for each shard's next checkpoint; no metric shows that of a tentative sample
	first.Close()
	data := filepath.Join(dir, "cluster")
	for _, p := range first.All() {
		require.NoError(t, os.CopyFS(filepath.Join(data, p.ID), os.DirFS(p.Dir)))
	}

	c := rig.Up(t, data, "--retention", forever)
	writeRecords(c.Client, fixtureEnd)
	c.Write(variety(fixtureStart, fixtureEnd)...)
	writeAsSenders(c.Client, fixtureEnd)
	for _, scrape := range scrapes() {
		c.Write(scrape...)
	}
	grown.Ledger = writeLedger(c.Client)
	require.Zero(t, c.Run("backup", filepath.Join(dir, "backup")).Code)
	// The logs get the runs of a restore, and of its sources.
	load(c.Client, 0, "restore", filepath.Join(dir, "backup"), "--from", fmt.Sprint((fixtureEnd-10*minute)/second), "--to", fmt.Sprint((fixtureEnd-5*minute)/second))
	status, plan := c.Status(), c.Plan()
	pinned := slices.IndexFunc(plan.Summaries, func(s planner.SummaryReport) bool { return s.Pinned })
	facts, err := json.Marshal(fixtureFacts{status.Cluster, plan.Version, uint64(plan.Summaries[pinned].ID), true, true, &grown})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "facts.json"), facts, 0o600))

	// A crash leaves the newest samples in the logs. The supervisor is paused so that it restarts nothing.
	c.Up.Signal(syscall.SIGSTOP)
	for _, m := range slices.Backward(status.Members) {
		require.NoError(t, syscall.Kill(m.PID, syscall.SIGKILL))
	}
	c.Up.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(data, "logs")))
	writeBucket(t, data, filepath.Join(dir, "bucket"))

	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(dir)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}
