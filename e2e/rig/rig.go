// Package rig is the harness of the end-to-end tests. It builds the program once, starts real processes on loopback,
// and talks to them over HTTP only. It remembers every acknowledged sample, so that any answer can be compared with
// that of Prometheus' engine. A test package must call Main from its TestMain.
package rig

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/fleet"
	_ "harborline.example/tidemark/internal/cli" // so that a change to the program voids cached test results
)

// Timeout bounds every wait. It is there to end a hung test, and says nothing about speed.
const Timeout = 150 * time.Second

// shared is what the tests of one package have in common. Only Main sets it.
var shared struct {
	program string
	ports   fleet.Ports
	seats   chan struct{} // one for each test that runs clusters
}

// Main builds the program and runs the tests. They mostly wait, so more run at once than there are cores. But several
// packages run side by side, and even an idle cluster takes some CPU.
func Main(m *testing.M) {
	dir, err := os.MkdirTemp("", "tidemark-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	shared.program, shared.seats = filepath.Join(dir, "tidemark"), make(chan struct{}, min(runtime.GOMAXPROCS(0)+2, 12))
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", shared.program, "harborline.example/tidemark/cmd/tidemark").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build: %v\n%s", err, out))
	}
	if err := flag.Set("test.parallel", "100"); err != nil {
		panic(err)
	}
	m.Run()
}

// Parallel is for a test that starts clusters. It lets it run beside others, but not too many for the machine.
func Parallel(t *testing.T) {
	t.Parallel()
	shared.seats <- struct{}{}
	t.Cleanup(func() { <-shared.seats })
}

// WithACore is Parallel for a test that cannot pass with less than a core. Where the seats leave none for each, it runs alone.
func WithACore(t *testing.T) {
	if runtime.GOMAXPROCS(0) >= cap(shared.seats) {
		Parallel(t)
	}
}

// Program returns the path of the tidemark program.
func Program() string { return shared.program }

// Ports returns the source of free addresses.
func Ports() *fleet.Ports { return &shared.ports }

// Cluster is a running cluster and a client of its first gateway.
type Cluster struct {
	Client
	// Fleet holds the members of a cluster that Start made, and Up the supervisor of one that Up made.
	*fleet.Fleet
	Up *fleet.Process
}

// Options describe a cluster for Start. The zero value is one controller, three nodes and a gateway, with 16 shards.
type Options struct {
	Controllers, Nodes, Gateways int
	Shards, Spread               int
	Flags                        map[string][]string // as in fleet.Config
	Env                          []string
	Program                      string // by default this checkout's
	ByInit                       bool   // found it with `tidemark init`, and give the controllers no --init-until
}

// Start starts a cluster role by role, and waits until it is whole.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	flags := map[string][]string{
		"": {"--memory", "1GiB"}, "controller": {"--shards", fmt.Sprint(cmp.Or(o.Shards, 16)), "--spread", fmt.Sprint(cmp.Or(o.Spread, 8))},
	}
	for who, more := range o.Flags {
		flags[who] = append(flags[who], more...)
	}
	dir := t.TempDir()
	ports := new(fleet.Ports) // All packages share one range, which cannot hold the members of all their tests.
	t.Cleanup(ports.Release)
	f, err := fleet.Start(fleet.Config{
		Program: cmp.Or(o.Program, Program()), Dir: dir, Ports: ports, Flags: flags, Env: o.Env, AwaitInit: o.ByInit,
		Controllers: cmp.Or(o.Controllers, 1), Nodes: cmp.Or(o.Nodes, 3), Gateways: cmp.Or(o.Gateways, 1),
	})
	require.NoError(t, err)
	t.Cleanup(func() { f.Close(); showLogs(t, dir) })
	c := &Cluster{Client: NewClient(t, "http://"+f.Gateways[0].HTTP), Fleet: f}
	if o.ByInit {
		founded := c.Run("init")
		require.Zero(t, founded.Code, founded.Err)
	}
	c.AwaitWhole()
	return c
}

// Up runs `tidemark up` on a data folder, and waits until it says that it is ready.
func Up(t testing.TB, dir string, flags ...string) *Cluster {
	t.Helper()
	listen, err := Ports().Next(4)
	require.NoError(t, err)
	up := &fleet.Process{ID: "up", HTTP: listen, Dir: dir, LogPath: filepath.Join(t.TempDir(), "up.log"),
		Args: append([]string{Program(), "up", "--supervised", "--data", dir, "--listen", listen, "--memory", "4GiB"}, flags...)}
	require.NoError(t, up.Start())
	t.Cleanup(func() {
		up.Signal(syscall.SIGTERM)
		up.ExitCode()
		showLogs(t, filepath.Dir(up.LogPath))
		showLogs(t, filepath.Join(dir, "logs"))
	})
	Until(t, "up is ready", func() bool { return up.Exited() || strings.Contains(up.Log(), "Tidemark is ready at") })
	require.False(t, up.Exited(), up.Log())
	return &Cluster{Client: NewClient(t, "http://"+listen), Up: up}
}

// For returns the cluster as a subtest sees it: failures go to that subtest.
func (c *Cluster) For(t testing.TB) *Cluster {
	view := *c
	view.T = t
	return &view
}

// Restart kills members if they run, starts them again, and waits until the cluster is whole.
func (c *Cluster) Restart(members ...*fleet.Process) {
	c.T.Helper()
	for _, p := range members {
		p.Kill()
	}
	for _, p := range members {
		require.NoError(c.T, p.Start())
	}
	c.AwaitWhole()
}

// AwaitWhole waits until every member is ready, a controller leads, and every shard has all its copies.
func (c *Cluster) AwaitWhole() {
	c.T.Helper()
	for _, p := range c.All() {
		member := c.At(p.HTTP)
		Until(c.T, p.ID+" is ready", func() bool { return p.Exited() || member.Get("/-/ready").Code == http.StatusOK })
		require.False(c.T, p.Exited(), "%s has ended", p.ID)
	}
	c.AwaitHealthy()
}

// AwaitHealthy waits until `tidemark status` finds nothing wrong.
func (c Client) AwaitHealthy() {
	c.T.Helper()
	Until(c.T, "the cluster is healthy", func() bool { return c.Run("status").Code == 0 })
}

// Until polls a condition, and fails the test if it does not come true.
func Until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for pause, began := 20*time.Millisecond, time.Now(); !holds(); pause = min(2*pause, 500*time.Millisecond) {
		if time.Since(began) > Timeout {
			t.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(pause)
	}
}

// Output is what a command printed, and its exit code.
type Output struct {
	Code     int
	Out, Err string
}

// Run runs the program to its end.
func Run(t testing.TB, args ...string) Output {
	t.Helper()
	var out, errs strings.Builder
	cmd := exec.CommandContext(t.Context(), Program(), args...)
	cmd.Stdout, cmd.Stderr, cmd.Env = &out, &errs, fleet.Environ()
	require.NoError(t, cmd.Start())
	defer time.AfterFunc(Timeout, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait() // the exit code tells
	return Output{cmd.ProcessState.ExitCode(), out.String(), errs.String()}
}

// Run runs an operator's command against the client's gateway.
func (c Client) Run(args ...string) Output {
	c.T.Helper()
	if c.Tenant != "" {
		args = append(slices.Clip(args), "--tenant", c.Tenant)
	}
	return Run(c.T, slices.Concat(args, []string{"--url", c.URL, "--token", c.Token})...)
}

func showLogs(t testing.TB, dir string) {
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		t.Logf("the end of %s:\n%s", filepath.Base(path), text[max(len(text)-1500, 0):])
	}
}
