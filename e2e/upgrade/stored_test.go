package upgrade

import (
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/level"
)

var via = flag.String("via", "", "a later program that runs the cluster of -previous next, and does not finalize it")

const day = 24 * rig.Hour

// oldCluster is a cluster of an earlier release, with ten days of samples.
type oldCluster struct {
	*rig.Cluster
	program string
	bucket  string // "" if the release has none. It has the only copy of the old samples.
	end     int64
}

// TestTheDataOfAnEarlierReleaseOpensWhole takes any release as -previous.
func TestTheDataOfAnEarlierReleaseOpensWhole(t *testing.T) {
	if *previous == "" {
		t.Skip("needs -previous")
	}
	old := startOld(t, *previous)
	if *via != "" {
		old.restartAll(*via)
		old.Write(old.history("later")...)
	}
	t.Run("backup", func(t *testing.T) {
		backup := filepath.Join(t.TempDir(), "backup")
		old.run(t, "backup", backup)
		old.requireRestored(t, backup)
	})
	if old.bucket != "" {
		t.Run("bucket", func(t *testing.T) {
			old.run(t, "bucket", "sync")
			old.requireRestored(t, old.bucket)
		})
	}

	var flags []string
	if old.Status().Reached < level.Oldest {
		old.requireNoRoll()
		flags = []string{"--raise-level=2"}
	}
	old.restartAll(rig.Program(), flags...)
	old.requireHistory(old.Client)
	old.run(t, "upgrade", "finalize")
	require.Equal(t, level.Newest, old.Status().Reached)
	old.Write(old.history("new")...)
	old.requireHistory(old.Client)
	if old.bucket != "" {
		old.run(t, "bucket", "sync")
		old.requireRestored(t, old.bucket)
	}
}

func startOld(t *testing.T, program string) *oldCluster {
	old := &oldCluster{program: program, end: rig.Now(rig.Hour)}
	help, err := exec.CommandContext(t.Context(), program, "controller", "--help").Output()
	require.NoError(t, err)
	flags := map[string][]string{"controller": {"--retention", "30d"}, "node": {"--test-checkpoint-every", "1s"}}
	if strings.Contains(string(help), "--bucket") {
		old.bucket = "file://" + t.TempDir()
		flags["controller"] = append(flags["controller"], "--bucket", old.bucket, "--local-retention", "2d")
	}
	old.Cluster = rig.Start(t, rig.Options{Program: program, Shards: 4, Spread: 2, Flags: flags})
	old.Write(old.history("first")...)
	if old.bucket != "" {
		for _, node := range old.Nodes {
			rig.Until(t, "old samples have left "+node.ID, func() bool { return old.At(node.HTTP).Metric("tidemark_store_remote_samples") > 0 })
		}
	}
	return old
}

// history returns the samples of a job. They end before the local retention begins, so that they leave the nodes.
func (old *oldCluster) history(job string) (all []promql.Series) {
	for _, instance := range []string{"a", "b", "c", "d"} {
		name := `old_total{job="` + job + `",instance="` + instance + `"}`
		all = append(all, rig.Series(name, old.end-13*day, old.end-3*day, 10*rig.Minute, func(i int) float64 { return float64(i * i) }))
	}
	return all
}

func (old *oldCluster) requireHistory(c rig.Client) {
	c.T.Helper()
	c.Acked = old.Acked
	c.Check(rig.Query{Expr: "old_total", Start: old.end - 13*day, End: old.end, Step: 10 * rig.Minute})
	c.Check(rig.Query{Expr: "sum(rate(old_total[1h]))", Start: old.end - 13*day, End: old.end, Step: rig.Hour})
}

// run gives a command with the program that the cluster runs.
func (old *oldCluster) run(t *testing.T, args ...string) {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), old.program, append(args, "--url", old.URL)...).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func (old *oldCluster) requireRestored(t *testing.T, source string) {
	t.Helper()
	to := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 2, Flags: map[string][]string{"controller": {"--retention", "30d"}}})
	restored := to.Run("restore", source)
	require.Zero(t, restored.Code, restored.Err)
	old.requireHistory(to.Client)
}

func (old *oldCluster) restartAll(program string, flags ...string) {
	stopAll(old.T, old.All())
	old.program = program
	for _, p := range old.All() {
		p.Args = slices.Concat([]string{program}, p.Args[1:], flags)
	}
	old.Restart(old.All()...)
}

// requireNoRoll tries this release on one member of each role, and on an empty folder, while the others run.
func (old *oldCluster) requireNoRoll() {
	const advice = "`tidemark upgrade finalize` first"
	machine := []*fleet.Process{old.Controllers[0], old.Nodes[0], old.Gateways[0]}
	stopAll(old.T, machine)
	for _, p := range machine {
		before := readFolder(old.T, p.Dir)
		require.Contains(old.T, failureOf(old.T, rig.Program(), p), advice)
		require.Equal(old.T, before, readFolder(old.T, p.Dir))
	}
	old.Restart(machine...)
	old.requireHistory(old.Client)
	if old.Status().Reached == 0 { // Releases up to 0.3.0 cannot say which they are.
		return
	}

	stopAll(old.T, old.Gateways)
	empty := &fleet.Process{
		Args:    slices.Concat([]string{rig.Program()}, old.Gateways[0].Args[1:], []string{"--data", old.T.TempDir(), "--id", "late"}),
		LogPath: filepath.Join(old.T.TempDir(), "log"),
	}
	require.NoError(old.T, empty.Start())
	defer empty.Kill()
	rig.Until(old.T, "it says why it cannot join", func() bool { return strings.Contains(empty.Log(), advice) })
}

func stopAll(t testing.TB, members []*fleet.Process) {
	for _, p := range members {
		p.Signal(syscall.SIGTERM)
	}
	for _, p := range members {
		rig.Until(t, p.ID+" has ended", p.Exited)
	}
}
