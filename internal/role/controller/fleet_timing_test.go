package controller_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/role/controller"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/suite"
)

// The benchmark's controllers are child processes, so that their CPU can be told from the agents' and they can be killed.
const childVariable = "TIDEMARK_TEST_CONTROLLER"

func TestMain(m *testing.M) {
	suite.MostlyWaits()
	if id := os.Getenv(childVariable); id != "" {
		if err := runChild(cluster.ID(id)); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
		return
	}
	m.Run()
}

// remotePlanner lets the parent ask for a version, and for the CPU time of the process.
type remotePlanner struct{ *fleet }

func (remotePlanner) Observe(cluster.Member, []byte) []byte { return nil }

func (r remotePlanner) Ask(req []byte, p *plan.Plan, _ plan.Fleet) ([]byte, error) {
	if adds, err := strconv.ParseInt(string(req), 10, 64); err == nil {
		r.adds.Store(adds)
		r.wanted.Store(p.Version + 1)
	}
	return []byte(cpuTime().String()), nil
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// runChild prints its address, reads its settings, and serves until its input ends.
func runChild(id cluster.ID) error {
	f := &fleet{}
	secure(f)
	server, err := rpc.Listen("127.0.0.1:0", f.security)
	if err != nil {
		return err
	}
	fmt.Println(server.Addr())
	cfg := controller.Config{
		ID: id, Dir: os.Args[1], Server: server, Pool: rpc.NewPool(f.security), Peers: make([]string, 3),
		NewPlanner: func(func() time.Duration, []byte) controller.Planner { return remotePlanner{f} },
	}
	cfg.InitUntil = time.Now().Add(time.Hour)
	if _, err := fmt.Scan(&cfg.ExpectNodes, &cfg.Peers[0], &cfg.Peers[1], &cfg.Peers[2]); err != nil {
		return err
	}
	if _, err := controller.Start(cfg); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func startChildren(f *fleet, nodes int) {
	var inputs []io.Writer
	for i := range 3 {
		cmd := exec.Command(os.Args[0], f.t.TempDir())
		cmd.Env, cmd.Stderr = append(os.Environ(), fmt.Sprint(childVariable, "=c", i), "GOMAXPROCS=1"), os.Stderr
		in, err := cmd.StdinPipe()
		f.must(err)
		out, err := cmd.StdoutPipe()
		f.must(err)
		f.must(cmd.Start())
		f.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		addr, err := bufio.NewReader(out).ReadString('\n')
		f.must(err)
		f.peers, inputs = append(f.peers, strings.TrimSpace(addr)), append(inputs, in)
	}
	for _, in := range inputs {
		fmt.Fprintln(in, nodes, strings.Join(f.peers, " "))
	}
}

// ask returns the leader's CPU time.
func (f *fleet) ask(req string) (cpu time.Duration) {
	f.until("the leader to answer", func() bool {
		reply, err := f.members[0].Ask(context.Background(), []byte(req))
		cpu, _ = time.ParseDuration(string(reply))
		return err == nil
	})
	return cpu
}

// push publishes a version, and returns the time from the planner's round to its use on the last member.
func (f *fleet) push(adds int) time.Duration {
	version := f.members[0].Plan().Version + 1
	f.ask(strconv.Itoa(adds))
	f.awaitPlan(version)
	history := f.members[0].Plan().History
	return time.Since(time.UnixMilli(history[len(history)-1].Time))
}

// failOver signals the leader, and returns the time until another has committed a view.
func (f *fleet) failOver(signal syscall.Signal) (took time.Duration, pid int) {
	n := f.members[0]
	f.until("the leader's status", func() bool {
		st := n.Cluster(context.Background())
		i := slices.IndexFunc(st.Members, func(mb controlapi.MemberStatus) bool { return mb.ID == st.Leader })
		if i >= 0 {
			pid = st.Members[i].PID
		}
		return i >= 0
	})
	began := time.Now()
	f.must(syscall.Kill(pid, signal))
	f.setView(n, views(n.Map())+1)
	return time.Since(began), pid
}

// BenchmarkFleet runs three controller processes of one core against many agents in this one, with TLS and real disks.
func BenchmarkFleet(b *testing.B) {
	for _, nodes := range []int{400, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			f := &fleet{t: b}
			secure(f)
			startChildren(f, nodes)
			for i := range nodes {
				f.members = append(f.members, f.newProcess(cluster.ID(fmt.Sprint("n", i)), cluster.Node))
			}
			time.Sleep(3 * time.Second) // for the first election
			began := time.Now()
			var starting sync.WaitGroup
			for _, p := range f.members {
				p.hooks = member.Hooks{Telemetry: func(bool, []byte) []byte { return make([]byte, 200) }}
				starting.Go(func() { f.start(p); f.replicate(p) })
			}
			starting.Wait()
			f.awaitPlan(0)
			f.awaitMap("a view of every shard", func(m *cluster.Map) bool {
				return !slices.ContainsFunc(m.Shards, func(s cluster.Shard) bool { return s.View.Epoch == 0 })
			})
			figures := map[string]float64{"cold-start-s": time.Since(began).Seconds(), "cold-start-cpu-s": f.ask("").Seconds()}

			time.Sleep(3 * time.Second)
			figures["cold-start-reigns"] = float64(f.members[0].Map().Ballot.Count())
			leader, agents := f.ask(""), cpuTime()
			time.Sleep(10 * time.Second)
			figures["idle-leader-cores"] = (f.ask("") - leader).Seconds() / 10
			figures["idle-agent-%core"] = (cpuTime() - agents).Seconds() * 10 / float64(nodes)

			var pushes []time.Duration
			for leader = f.ask(""); b.Loop(); {
				pushes = append(pushes, f.push(100))
			}
			slices.Sort(pushes)
			figures["push-median-s"], figures["push-worst-s"] = pushes[len(pushes)/2].Seconds(), slices.Max(pushes).Seconds()
			figures["push-cpu-s"] = (f.ask("") - leader).Seconds() / float64(len(pushes))

			paused, pid := f.failOver(syscall.SIGSTOP)
			f.must(syscall.Kill(pid, syscall.SIGCONT))
			time.Sleep(5 * time.Second)
			killed, _ := f.failOver(syscall.SIGKILL)
			figures["failover-paused-s"], figures["failover-killed-s"] = paused.Seconds(), killed.Seconds()
			f.push(1)
			figures["map-versions"] = float64(f.members[0].Map().Version)
			for unit, value := range figures {
				b.ReportMetric(value, unit)
			}
		})
	}
}

// BenchmarkHalfPush times the rest of a push that had reached 230 of 400 nodes when the leader stopped.
func BenchmarkHalfPush(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		f, version := halfPush(b, 400, 230, func(f *fleet) { f.config.Layout = placement.Default() })
		b.StartTimer()
		f.awaitPlan(version)
	}
}
