package headroom

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/role/controller"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
)

// The controllers and one node are child processes of one core, so that each has its own figures.
const (
	childVariable = "TIDEMARK_TEST_CHILD"
	childMemory   = 2 << 30
	realNode      = "n0100-real"
)

var (
	profiles  = flag.String("profiles", "", "a folder for the logs and profiles of the child processes")
	firstCore = flag.Int("first-core", 0, "the child processes get this core and the next three, through taskset")
)

func TestMain(m *testing.M) {
	id := os.Getenv(childVariable)
	if id == "" {
		m.Run()
		return
	}
	if err := runChild(cluster.ID(id)); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func security() *rpc.Security {
	s, _ := rpc.NewSecurity(strings.Repeat("s", rpc.MinSecretLength)) // It fails only for a shorter secret.
	return s
}

// settings is what a child reads once all have printed their addresses.
type settings struct {
	Dir, Profiles string
	Nodes         int
	Controllers   []string
}

// usage is a child's answer to each further line.
type usage struct {
	CPU                  time.Duration
	LiveHeap, PeakMemory uint64
	SlowestCall          time.Duration // since the last answer
	Leads                bool
}

func runChild(id cluster.ID) error {
	debug.SetMemoryLimit(childMemory / 10 * 9)
	go process.PaceCollector(context.Background())
	server, err := rpc.Listen("127.0.0.1:0", security())
	if err != nil {
		return err
	}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	if err := out.Encode(server.Addr()); err != nil {
		return err
	}
	var s settings
	if err := in.Decode(&s); err != nil {
		return err
	}
	start := startController
	if id == realNode {
		start = startNode
	}
	leads, err := start(id, server, s)
	if err != nil {
		return err
	}
	var slowest atomic.Int64
	go keepCalling(server, &slowest)
	phases := make(chan string)
	go func() {
		defer close(phases)
		for phase := ""; in.Decode(&phase) == nil; {
			phases <- phase
		}
	}()
	for u := (usage{}); ; {
		u.measure()
		select {
		case <-time.After(250 * time.Millisecond):
		case phase, more := <-phases:
			if !more {
				return nil
			}
			u.measure()
			u.Leads = leads()
			u.SlowestCall = time.Duration(slowest.Load())
			if s.Profiles != "" {
				profile(filepath.Join(s.Profiles, string(id)+"-"+phase))
			}
			slowest.Store(0)
			if err := out.Encode(u); err != nil {
				return err
			}
		}
	}
}

// keepCalling times calls to the process itself. They wait for its core as Raft's heartbeats do.
func keepCalling(server *rpc.Server, slowest *atomic.Int64) {
	echo := rpc.Method{Name: "headroom.echo", Lane: rpc.Control}
	server.Handle(echo, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	for pool := rpc.NewPool(security()); ; time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		_, _ = pool.Call(context.Background(), server.Addr(), echo, nil)
		slowest.Store(max(slowest.Load(), int64(time.Since(began))))
	}
}

func (u *usage) measure() {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only on bad arguments.
	u.CPU = time.Duration(used.Utime.Nano() + used.Stime.Nano())
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	u.LiveHeap = samples[0].Value.Uint64()
	u.PeakMemory = max(u.PeakMemory, samples[1].Value.Uint64()-samples[2].Value.Uint64())
}

// profile writes the heap as a phase begins, and the CPU until the next does.
func profile(path string) {
	pprof.StopCPUProfile()
	runtime.GC()
	if f, err := os.Create(path + ".heap"); err == nil {
		_ = pprof.WriteHeapProfile(f)
		f.Close()
	}
	if f, err := os.Create(path + ".cpu"); err == nil {
		_ = pprof.StartCPUProfile(f)
	}
}

func startController(id cluster.ID, server *rpc.Server, s settings) (leads func() bool, _ error) {
	runtime.GOMAXPROCS(controller.LeastProcs)
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	if s.Profiles != "" {
		f, err := os.Create(filepath.Join(s.Profiles, string(id)+".log"))
		if err != nil {
			return nil, err
		}
		logger = slog.New(slog.NewTextHandler(f, nil))
	}
	cfg := controller.Config{
		ID: id, Dir: s.Dir, Server: server, Pool: rpc.NewPool(security()), Peers: s.Controllers, Archive: new(planner.Archive),
		InitUntil: time.Now().Add(time.Hour), ExpectNodes: s.Nodes, Layout: layout(), AutoWiden: true, Logger: logger,
	}
	cfg.NewPlanner = func(clock func() time.Duration, notes []byte) controller.Planner {
		return planner.New(planner.Config{Now: time.Now, Clock: clock, Notes: notes, Archive: cfg.Archive, Memory: childMemory, Logger: logger})
	}
	c, err := controller.Start(cfg)
	return c.Leads, err
}

// noShards makes a keeper follow the plan, with no samples to summarize.
type noShards struct{}

func (noShards) Held(cluster.ShardID) *store.Shard { return nil }

func (noShards) Damaged(cluster.ShardID, error) {}

// startNode runs the parts of a node that the plan costs: its agent, and its keeper.
func startNode(id cluster.ID, server *rpc.Server, s settings) (leads func() bool, _ error) {
	agent, err := member.Start(member.Config{
		Self: cluster.Member{ID: id, Role: cluster.Node}, Dir: s.Dir, Controllers: s.Controllers, Server: server, Pool: rpc.NewPool(security()),
	})
	if err != nil {
		return nil, err
	}
	keeper := summary.New(summary.Config{Self: id, Control: agent, Shards: noShards{}})
	agent.SetHooks(member.Hooks{Telemetry: func(_ bool, question []byte) []byte {
		rep := telemetry.Report{Budget: nodeBudget()}
		if census, err := telemetry.DecodeCensus(question); err == nil {
			rep.Answer(census, keeper.AllHoldings())
			for i := range rep.Holdings {
				rep.Holdings[i].Serving = true
			}
		} else {
			rep.NameChanged(keeper.ChangedHoldings())
		}
		return rep.Encode()
	}})
	return func() bool { return false }, nil
}

// child is the benchmark's end of a child process.
type child struct {
	*exec.Cmd
	addr string
	in   *json.Encoder
	out  *json.Decoder
}

func newChild(b *testing.B, id string, core int) *child {
	c := &child{Cmd: exec.Command("taskset", "-c", fmt.Sprint(core), os.Args[0])}
	c.Env = append(os.Environ(), childVariable+"="+id, "GOMAXPROCS=1")
	c.Stderr = os.Stderr
	in, err := c.StdinPipe()
	require.NoError(b, err)
	out, err := c.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, c.Start())
	b.Cleanup(func() { _, _ = c.Process.Kill(), c.Wait() })
	c.in = json.NewEncoder(in)
	c.out = json.NewDecoder(out)
	require.NoError(b, c.out.Decode(&c.addr))
	return c
}

// begin returns what the child has used up to a phase.
func (c *child) begin(b *testing.B, phase string) (u usage) {
	require.NoError(b, c.in.Encode(phase))
	require.NoError(b, c.out.Decode(&u))
	return u
}
