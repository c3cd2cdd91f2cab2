package operate

import (
	"archive/zip"
	"encoding/json"
	"fmt"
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

func makeFixture(t *testing.T, path string) {
	// The bucket's path is stored in the map, so it must tell nothing of this machine.
	dir, err := os.MkdirTemp("/tmp", "tidemark-fixture-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
	facts := &fixtureFacts{Senders: true, Records: true, MadeAt: rig.Now(minute), ActiveSince: map[string]time.Time{}, dir: dir}
	for _, f := range storedFeatures() {
		facts.Features = append(facts.Features, f.name)
	}
	writeCheckpoints(t, facts)
	writeLogs(t, facts)
	text, err := json.Marshal(facts)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "facts.json"), text, 0o600))

	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(dir)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
	require.NoError(t, os.RemoveAll(dir)) // so that no test can read the bucket at its old path
}

// writeCheckpoints leaves a cluster that has all up to fixtureTail in its checkpoints and its bucket.
func writeCheckpoints(t *testing.T, facts *fixtureFacts) {
	c := rig.Start(t, rig.Options{Shards: fixtureShards, Spread: fixtureSpread, Flags: map[string][]string{
		"controller": facts.controllerFlags(), "node": {"--test-checkpoint-every", "1s", "--test-keep-manifests", "1s"},
	}})
	moveWide(c.Client, *facts)
	c.Write(variety(fixtureStart, fixtureTail)...)
	describeMetric(c.Client)
	c.Steer("pin", rig.Query{Expr: pinnedExpr})
	succeed(c.Client, "bucket", "sync") // which puts those in files of their own
	c.Write(remoteSeries()...)
	for _, node := range c.Nodes {
		rig.Until(t, "the old samples are only in the bucket", func() bool {
			return c.At(node.HTTP).Metric("tidemark_store_remote_samples") == float64(count(remoteSeries()))
		})
	}
	facts.writeFeatures(c.Client, fixtureTail)
	writeRecords(c.Client, fixtureTail)
	writeAsSenders(c.Client, fixtureTail)
	succeed(c.Client, "bucket", "sync")
	time.Sleep(3 * time.Second) // for each shard's next checkpoint; no metric shows that of a tentative sample
	c.Close()
	for _, p := range c.All() {
		require.NoError(t, os.CopyFS(filepath.Join(facts.dir, "cluster", p.ID), os.DirFS(p.Dir)))
	}
}

// awaitSnapshot fills the controller's log until that takes a snapshot.
func awaitSnapshot(c rig.Client, dir string) {
	for range 130 {
		c.Steer("freeze", rig.Query{})
		c.Steer("unfreeze", rig.Query{})
	}
	rig.Until(c.T, "the controller has a snapshot", func() bool {
		found, _ := filepath.Glob(filepath.Join(dir, "snapshots", "*[0-9]", "state.bin"))
		return len(found) > 0
	})
}

// writeLogs adds all up to fixtureEnd, takes a backup, and crashes the cluster.
func writeLogs(t *testing.T, facts *fixtureFacts) {
	data := filepath.Join(facts.dir, "cluster")
	backup := filepath.Join(facts.dir, "backup")
	c := rig.Up(t, data, facts.controllerFlags()...)
	c.AwaitHealthy()
	awaitSnapshot(c.Client, filepath.Join(data, "controller-1"))
	facts.writeFeatures(c.Client, fixtureEnd)
	writeRecords(c.Client, fixtureEnd)
	c.Write(variety(fixtureStart, fixtureEnd)...)
	writeAsSenders(c.Client, fixtureEnd)
	succeed(c.Client, "backup", backup)
	// The logs get the runs of a restore, and of its sources.
	load(c.Client, 0, "restore", backup, "--from", fmt.Sprint((fixtureEnd-10*minute)/second), "--to", fmt.Sprint((fixtureEnd-5*minute)/second))
	status, plan := c.Status(), c.Plan()
	pinned := slices.IndexFunc(plan.Summaries, func(s planner.SummaryReport) bool { return s.Pinned })
	facts.Cluster = status.Cluster
	facts.PlanVersion = plan.Version
	facts.Summary = uint64(plan.Summaries[pinned].ID)

	// A crash leaves the newest samples in the logs. The supervisor is paused so that it restarts nothing.
	c.Up.Signal(syscall.SIGSTOP)
	for _, m := range slices.Backward(status.Members) {
		require.NoError(t, syscall.Kill(m.PID, syscall.SIGKILL))
	}
	c.Up.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(data, "logs")))
}
