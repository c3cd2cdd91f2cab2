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
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

var writeFixture = flag.String("write-fixture", "", "make TestStoredFolders write testdata/NAME.zip with this build, before it opens them all")

const (
	// forever is a retention under which a fixture's samples are kept on any date.
	forever = "250y"
	// A fixture has variety from fixtureStart to fixtureEnd, and that after fixtureTail is only in the nodes' logs.
	fixtureStart                 = 1_700_000_010_000
	fixtureTail, fixtureEnd      = fixtureStart + hour, fixtureStart + hour + 10*minute
	fixtureShards, fixtureSpread = 8, 2
	pinnedExpr                   = `sum by (job) (rate(requests_total[5m]))`
)

// fixtureFacts is what a fixture records besides the cluster and the backup.
type fixtureFacts struct {
	Cluster              string
	PlanVersion, Summary uint64
	// Senders says that it has what writeAsSenders wrote, at fixtureTail and fixtureEnd.
	Senders bool
	// Records says that it has what writeRecords wrote, at the same times.
	Records bool
	// Features names those of storedFeatures that it has. Such a fixture has a bucket too, which is complete up to fixtureTail.
	Features []string
	MadeAt   int64
	// ActiveSince has the start of each alert, by its name.
	ActiveSince map[string]time.Time

	dir  string // where it is unpacked
	from source
}

// A source is the part of a fixture that a cluster has its data from.
type source int

const (
	fromFolders source = iota
	fromBackup
	fromBucket
)

// times returns the times of the writes that the source has.
func (f fixtureFacts) times() []int64 {
	if f.from == fromBucket {
		return []int64{fixtureTail}
	}
	return []int64{fixtureTail, fixtureEnd}
}

func (f fixtureFacts) bucketURL() string { return "file://" + filepath.Join(f.dir, "bucket") }

func (f fixtureFacts) controllerFlags() []string {
	if len(f.Features) == 0 {
		return []string{"--retention", forever}
	}
	return []string{"--retention", forever, "--bucket", f.bucketURL(), "--local-retention", localRetention}
}

// TestStoredFolders opens what each release wrote: a three-node cluster after a crash, a backup, and a bucket.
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
			c := rig.Up(t, filepath.Join(dir, "cluster"), facts.controllerFlags()...)
			facts.check(c.Client)
			require.Equal(t, facts.Cluster, c.Status().Cluster)
			require.GreaterOrEqual(t, c.Plan().Version, facts.PlanVersion)
			require.True(t, c.Summary(facts.Summary).Pinned)

			now := rig.Now(second)
			c.Write(variety(now-10*minute, now)...)
			a := c.Await("summary", rig.Query{Expr: pinnedExpr})
			require.Len(t, a.Matrix, 2)
			c.AwaitHealthy()
			facts.check(c.Client)
			if facts.Records {
				checkRecords(c.Client, facts.times())
				checkStates(c.Client, filepath.Base(path), facts.times())
			}
			if len(facts.Features) > 0 {
				succeed(c.Client, "bucket", "sync")
			}
		})
		t.Run(filepath.Base(path)+"/backup", func(t *testing.T) {
			rig.Parallel(t)
			dir, facts := unpack(t, path)
			c := rig.Up(t, t.TempDir(), "--retention", forever, "--nodes", "1", "--shards", "8")
			load(c.Client, 0, "restore", filepath.Join(dir, "backup"))
			facts.from = fromBackup
			facts.check(c.Client)
			if facts.Records {
				checkRecords(c.Client, facts.times())
				checkRestoredImport(c.Client, filepath.Base(path))
			}
		})
		if _, facts := unpack(t, path); len(facts.Features) > 0 {
			t.Run(filepath.Base(path)+"/bucket read", func(t *testing.T) { restoreBucket(t, path, false) })
			t.Run(filepath.Base(path)+"/bucket taken over", func(t *testing.T) { restoreBucket(t, path, true) })
		}
	}
}

func restoreBucket(t *testing.T, path string, takeOver bool) {
	rig.Parallel(t)
	_, facts := unpack(t, path)
	facts.from = fromBucket
	flags := []string{"--retention", forever}
	if takeOver {
		flags = facts.controllerFlags()
	}
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: fixtureShards, Spread: fixtureSpread, Flags: map[string][]string{"controller": flags}})
	succeed(c.Client, "restore", "--check", facts.bucketURL())
	succeed(c.Client, "restore", facts.bucketURL())
	require.Equal(t, takeOver, c.At(c.Nodes[0].HTTP).Metric("tidemark_store_remote_samples") > 0)
	facts.check(c.Client)
	checkRecords(c.Client, facts.times())
	checkStates(c.Client, filepath.Base(path), facts.times())
}

func succeed(c rig.Client, args ...string) {
	c.T.Helper()
	out := c.Run(args...)
	require.Zero(c.T, out.Code, out.Err)
}

func (f fixtureFacts) check(c rig.Client) {
	end := slices.Max(f.times())
	c.Acked.Add(variety(fixtureStart, end)...)
	checkVariety(c, fixtureStart, end)
	f.checkFeatures(c)
	if !f.Senders {
		checkMetadata(c)
		return
	}
	checkMetadata(c, `"pushed":[{"type":"gauge","help":"","unit":""}],`)
	for _, metric := range []string{"paired", "pushed"} {
		counted := c.Ask(rig.Query{Expr: "count_over_time(" + metric + "[1h])", End: end}).Values()
		require.Equal(c.T, []float64{float64(len(f.times()))}, counted, metric)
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
	text, err := fs.ReadFile(archive, "facts.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &facts))
	facts.dir = dir
	return dir, facts
}
