// Package upgrade rolls a loaded cluster between two releases.
package upgrade

import (
	"encoding/json"
	"flag"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/suite"
)

var previous = flag.String("previous", "", "upgrade from this program to the checkout, and not from the checkout to a made-up next release")

func TestMain(m *testing.M) { rig.Main(m) }

func TestALoadedClusterRollsForwardAndBackAndFinalizes(t *testing.T) {
	older, newer := *previous, rig.Program()
	if older == "" {
		suite.Large(t) // It compiles most of the program again.
		older, newer = rig.Program(), buildNextRelease(t)
	}
	l := startLoad(rig.Start(t, rig.Options{
		Program: older, Controllers: 3, Nodes: 3, Gateways: 2, Shards: 8, Spread: 4,
		Flags: map[string][]string{"node": {"--test-checkpoint-every", "1s"}},
	}))
	l.awaitWarm()
	first := l.upgrade()
	require.Equal(t, "done", first.State)

	l.replace(0, newer, syscall.SIGTERM)
	mixed := l.upgrade()
	addsLevel := mixed.NewestLevel > first.Level
	require.True(t, addsLevel || *previous != "")
	if addsLevel {
		require.Equal(t, "rolling", mixed.State)
		early := l.Run("upgrade", "finalize")
		require.Equal(t, 2, early.Code)
		require.Contains(t, early.Err, "needs a later release on controller-2, controller-3, gateway-2, node-2, node-3")
	}
	l.replace(1, newer, syscall.SIGTERM)
	l.replace(2, newer, syscall.SIGTERM)
	require.Equal(t, first.Level, l.upgrade().Level)

	// A kill leaves each release the other's log to replay.
	for _, program := range []string{older, newer} {
		l.replace(0, program, syscall.SIGTERM)
		l.replace(1, program, syscall.SIGKILL)
		l.replace(2, program, syscall.SIGTERM)
	}

	if addsLevel {
		l.interruptFinalize(older, newer)
	}
	last := l.upgrade("finalize")
	require.Equal(t, report{State: "done", Level: mixed.NewestLevel, NewestLevel: mixed.NewestLevel}, last)
	require.Equal(t, last, l.upgrade("finalize"))
	for _, g := range l.Gateways {
		rig.Until(t, g.ID+" serves remote read", func() bool { return l.At(g.HTTP).Export("none", 1, 1).Code == http.StatusOK })
	}
	l.finalized.Store(true)
	l.requireProgress()
	if addsLevel {
		l.requireNoWayBack(older)
	}
	t.Logf("%d requests", l.turn.Load())
}

type report struct {
	State       string
	Level       int
	NewestLevel int `json:"newest_level"`
}

func (l *load) upgrade(args ...string) (r report) {
	l.T.Helper()
	out := l.Run(slices.Concat([]string{"upgrade"}, args, []string{"--json"})...)
	require.Zero(l.T, out.Code, out.Err)
	require.NoError(l.T, json.Unmarshal([]byte(out.Out), &r))
	return r
}

// stop ends the i-th member of each role together, as if they shared a machine.
func (l *load) stop(i int, signal syscall.Signal) []*fleet.Process {
	machine := []*fleet.Process{l.Controllers[i], l.Nodes[i]}
	if i < len(l.Gateways) {
		machine = append(machine, l.Gateways[i])
		l.drained.Store(l.Gateways[i])
		l.requireProgress() // so that no request is left on that gateway
	}
	for _, p := range machine {
		p.Signal(signal)
	}
	for _, p := range machine {
		rig.Until(l.T, p.ID+" has ended", p.Exited)
	}
	return machine
}

func (l *load) start(machine []*fleet.Process) {
	l.T.Helper()
	for _, p := range machine {
		require.NoError(l.T, p.Start())
	}
	l.awaitWarm()
	l.drained.Store(nil)
	l.requireProgress()
}

func (l *load) replace(i int, program string, signal syscall.Signal) {
	l.T.Helper()
	l.T.Logf("%s: machine %d is %v, and gets %s", time.Now().Format(time.StampMilli), i+1, signal, program)
	machine := l.stop(i, signal)
	for _, p := range machine {
		p.Args[0] = program
	}
	l.start(machine)
	if signal == syscall.SIGTERM && *previous == "" { // A real release may have another meaning.
		restored := l.At(l.Nodes[i].HTTP).Metric("tidemark_node_summary_restored_total")
		require.Positive(l.T, restored, "the panels' saved steps were not taken")
	}
}

// awaitWarm waits as docs/operations.md says to before a node is killed.
func (l *load) awaitWarm() {
	l.T.Helper()
	l.AwaitWhole()
	rig.Until(l.T, "no shard is warming", func() bool {
		st := l.Status()
		return st.Leader != "" && !slices.ContainsFunc(st.Members, func(m controlapi.MemberStatus) bool { return m.Warming > 0 })
	})
}

// interruptFinalize kills a node before it has recorded the new level, and takes it back to the older release for a while.
func (l *load) interruptFinalize(older, newer string) {
	node := l.Nodes[2]
	obstacle := filepath.Join(node.Dir, "level.tmp")
	require.NoError(l.T, os.Mkdir(obstacle, 0o700))
	before := l.upgrade()
	require.Equal(l.T, "ready", before.State)
	go l.Post("/api/v1/admin/upgrade/finalize", nil)
	rig.Until(l.T, "the node has failed to record the level", func() bool { return strings.Contains(node.Log(), "recording feature level") })

	node.Kill()
	require.NoError(l.T, os.Remove(obstacle))
	node.Args[0] = older
	l.start([]*fleet.Process{node})
	require.Equal(l.T, report{State: "finalizing", Level: before.Level, NewestLevel: before.NewestLevel}, l.upgrade())

	node.Signal(syscall.SIGTERM)
	require.Zero(l.T, node.ExitCode())
	node.Args[0] = newer
	l.start([]*fleet.Process{node})
	rig.Until(l.T, "the level has risen by itself", func() bool { return l.upgrade().Level == before.NewestLevel })
}

// requireNoWayBack tries the older release on a finalized cluster: on each role's folder, and on an empty one.
func (l *load) requireNoWayBack(older string) {
	machine := l.stop(0, syscall.SIGTERM)
	for _, p := range machine {
		before := readFolder(l.T, p.Dir)
		require.Contains(l.T, failureOf(l.T, older, p), "`tidemark upgrade finalize` has raised "+p.Dir)
		require.Equal(l.T, before, readFolder(l.T, p.Dir))
	}
	// A folder that has lost both of its records is still refused, by what is in it.
	node := l.Nodes[0]
	record := filepath.Join(node.Dir, "level")
	sound := readFolder(l.T, node.Dir)[record]
	require.NoError(l.T, os.Remove(record))
	require.NoError(l.T, os.WriteFile(record+".copy", nil, 0o600))
	require.Contains(l.T, failureOf(l.T, older, node), "a later release wrote it, with a feature level")
	if *previous == "" {
		requireCountedWrites(l.T, node)
	}
	l.start(machine)
	mended, err := os.ReadFile(record)
	require.NoError(l.T, err)
	require.Equal(l.T, sound, mended)

	late, err := l.Add("node")
	require.NoError(l.T, err)
	late.Args[0] = older
	require.NoError(l.T, late.Start())
	rig.Until(l.T, "it says why it cannot join", func() bool { return late.Exited() || strings.Contains(late.Log(), "a member of another release") })
	require.False(l.T, late.Exited())
	require.Equal(l.T, "done", l.upgrade().State)
	l.requireProgress()
}

// requireCountedWrites finds the section of nextRelease in a stopped node's checkpoints, which shows that all three of its formats were used.
func requireCountedWrites(t testing.TB, node *fleet.Process) {
	bare := *node
	bare.Dir = t.TempDir()
	bare.Args = append(slices.Clone(node.Args), "--data", bare.Dir)
	require.NoError(t, os.CopyFS(filepath.Join(bare.Dir, "shards"), os.DirFS(filepath.Join(node.Dir, "shards"))))
	require.Contains(t, failureOf(t, rig.Program(), &bare), "a required field (901)")
}

// failureOf runs another program in a stopped member's place, and returns its log once it has failed.
func failureOf(t testing.TB, program string, member *fleet.Process) string {
	t.Helper()
	p := &fleet.Process{Args: slices.Concat([]string{program}, member.Args[1:]), LogPath: filepath.Join(t.TempDir(), "log")}
	require.NoError(t, p.Start())
	defer p.Kill()
	rig.Until(t, "the program has refused the folder of "+member.ID, p.Exited)
	require.Equal(t, 1, p.ExitCode())
	return p.Log()
}

func readFolder(t testing.TB, dir string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}
