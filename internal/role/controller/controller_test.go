package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/role/controller"
	"harborline.example/tidemark/internal/rpc"
)

func secure(f *fleet) {
	var err error
	f.security, err = rpc.NewSecurity(strings.Repeat("s", rpc.MinSecretLength))
	f.must(err)
}

func TestMapPlanAndStatusReachEveryMember(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 4, secure)
	g := f.add("g0", cluster.Gateway)
	f.awaitPlan(2)
	f.adds.Store(4000) // too large for a beat's reply
	f.awaitPlan(3)
	if m := g.Map(); m.Copies != 3 || len(m.Shards) != 16 || len(m.Shards[0].Replicas) != 3 || len(m.Shards[0].Warm) != 2 {
		t.Fatalf("first map: %+v", m)
	}
	var reply []byte
	err := whenLed(func() (err error) { reply, err = g.Ask(t.Context(), []byte("hello")); return err })
	if err != nil || string(reply) != "hello: version 3, 5 members" {
		t.Fatalf("Ask = %q, %v", reply, err)
	}
	f.until("a status with every member up at version 3", func() bool {
		st := g.Cluster(t.Context())
		for _, mb := range st.Members {
			if mb.PlanVersion != 3 || mb.State != cluster.Up || mb.PID == 0 {
				return false
			}
		}
		return len(st.Members) == 8 && len(st.Shards) == 16 && st.Leader == f.leader().id
	})
}

func TestOneOfRivalProposalsWins(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	var rivals sync.WaitGroup
	winners := make([]cluster.ID, 3)
	for i, p := range f.members {
		rivals.Go(func() {
			view := cluster.View{Epoch: 1, Primary: p.id, InSync: []cluster.ID{p.id}}
			skipping := cluster.Proposal{Shard: 1, View: cluster.View{Epoch: 2, Primary: p.id}}
			if err := whenLed(func() error { return p.Propose(t.Context(), []cluster.Proposal{{View: view}, skipping}) }); err != nil {
				t.Error(err)
			}
			winners[i] = p.Map().Shards[0].View.Primary
		})
	}
	rivals.Wait()
	if winners[0] == "" || len(slices.Compact(winners)) != 1 || f.members[0].Map().Shards[1].View.Epoch != 0 {
		t.Fatalf("winners %v, shard 1 %+v", winners, f.members[0].Map().Shards[1])
	}
	err := whenLed(func() error { return f.members[0].Propose(t.Context(), []cluster.Proposal{{Shard: 16}}) })
	if fault.KindOf(err) != fault.KindInvalid {
		t.Fatalf("a shard that does not exist: %v", err)
	}
}

func TestTelemetryIsFullForEachLeader(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	f.members[0].SetHooks(member.Hooks{Telemetry: func(full bool, _ []byte) []byte { return fmt.Append(nil, full) }})
	f.kill(f.controllers...)
	f.mu.Lock()
	clear(f.seen)
	f.mu.Unlock()
	f.start(f.controllers...)
	var seen []string
	f.until("a full report and then a difference", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		seen = f.seen["n0"]
		return slices.Contains(seen, "false")
	})
	if seen[0] != "true" {
		t.Fatalf("reports were full: %v", seen)
	}
}

// A node joins before it has opened its shards, and so before it has any telemetry. Only a full report states its budget, without
// which the planner adds no summary.
func TestTelemetryThatBeginsAfterTheFirstHeartbeatsBeginsInFull(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	n := f.members[0]
	var reports atomic.Int64
	n.SetHooks(member.Hooks{Troubles: func() []string { reports.Add(1); return nil }})
	f.until("three reports without telemetry", func() bool { return reports.Load() >= 3 })

	n.SetHooks(member.Hooks{Telemetry: func(full bool, _ []byte) []byte { return fmt.Append(nil, full) }})
	f.until("telemetry", func() bool { return len(f.reports(n.id)) > 0 })
	if seen := f.reports(n.id); seen[0] != "true" {
		t.Fatalf("reports were full: %v", seen)
	}
}

// halfPush returns once the leader has given a version to some of the nodes and been killed.
func halfPush(t testing.TB, nodes, reach int, tune ...func(*fleet)) (_ *fleet, version uint64) {
	reached := make(chan uint64, 1)
	var armed atomic.Bool
	f := newFleet(t, 3, nodes, append(tune, func(f *fleet) {
		f.config.Halt = &controller.Halt{
			At: func(plan.Delta) bool { return armed.Swap(false) }, Nodes: reach, Reached: func(v uint64) { reached <- v },
		}
	})...)
	f.awaitPlan(1)
	version = 1
	f.until("a push to halt", func() bool {
		// If a stall of the machine unseats the leader before it halts, the next one pushes that version to all.
		if n, _ := f.at(version); n == nodes && len(reached) == 0 {
			version++
			armed.Store(true)
			f.wanted.Store(version)
		}
		return len(reached) > 0
	})
	newer, _ := f.at(version)
	if older, _ := f.at(version - 1); newer != reach || older != nodes-reach {
		t.Fatalf("%d nodes have the new version and %d the old one, want %d and %d", newer, older, reach, nodes-reach)
	}
	f.kill(f.leader())
	return f, version
}

func TestNextLeaderFinishesHalfPush(t *testing.T) {
	t.Parallel()
	f, version := halfPush(t, 12, 7)
	i := slices.IndexFunc(f.members, func(p *process) bool { return p.Plan().Version == version })
	pushed := f.members[i].Plan().Hash()
	f.awaitPlan(version)
	for _, p := range f.members {
		if p.Plan().Hash() != pushed {
			t.Errorf("%s has another version %d", p.id, version)
		}
	}
	f.awaitPlan(version + 1)
	f.setView(f.members[0], 1)
}

func TestStrangersCannotJoin(t *testing.T) {
	t.Parallel()
	f, other := newFleet(t, 1, 3), newFleet(t, 1, 1)
	turnedAway := func(p *process, why string) {
		t.Helper()
		f.until(string(p.id)+" to be turned away", func() bool { return p.Err() != nil })
		if !strings.Contains(p.Err().Error(), why) {
			t.Errorf("%s: %v", p.id, p.Err())
		}
	}
	twin := f.newProcess("n1", cluster.Node)
	f.start(twin)
	turnedAway(twin, "already running")
	if twin.Map() != nil || twin.Plan() != nil {
		t.Error("the twin was given a map")
	}

	stray := other.add("stray", cluster.Node)
	other.awaitPlan(0)
	other.kill(stray, other.controllers[0])
	f.start(stray)
	turnedAway(stray, "has the data of cluster")

	impostor := f.newProcess("c0", cluster.Gateway)
	f.start(impostor)
	turnedAway(impostor, "belongs to a controller")

	f.start(other.controllers[0])
	f.awaitPlan(1)
	if m := f.members[0].Map(); len(m.Members) != 4 || m.Members["n1"].Address != f.members[1].addr || m.Members["c0"].Address != f.controllers[0].addr {
		t.Errorf("members: %+v", m.Members)
	}
}

func TestNodeMayRestartAtAnotherAddress(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	p := f.members[0]
	f.kill(p)
	p.addr = f.newAddress()
	f.start(p)
	f.awaitMap("the new address", func(m *cluster.Map) bool { return m.Members[p.id].Address == p.addr })
	f.awaitPlan(1)
}

func TestGrowLoseAndDecommission(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1, func(f *fleet) { f.config.RebuildAfter = time.Second })
	f.replicate(f.members[0])
	for i := 1; i < 5; i++ {
		f.replicate(f.add(cluster.ID(fmt.Sprint("n", i)), cluster.Node))
	}
	settledOn := func(nodes int) func(*cluster.Map) bool {
		return func(m *cluster.Map) bool {
			holders := map[cluster.ID]bool{}
			for _, s := range m.Shards {
				if len(s.View.InSync) != 3 || s.Target != nil || !slices.Equal(s.Replicas, s.View.InSync) {
					return false
				}
				for _, id := range s.Replicas {
					holders[id] = true
				}
			}
			return m.Copies == 3 && len(holders) == nodes && len(m.WithRole(cluster.Node)) == nodes
		}
	}
	f.awaitMap("three copies on five nodes", settledOn(5))

	lost, leaving := f.members[0], f.members[1]
	f.kill(lost)
	remove := func(id cluster.ID) error {
		return whenLed(func() error { return f.members[2].Remove(t.Context(), controlapi.Remove{Member: id}) })
	}
	f.must(remove(leaving.id))
	f.until("the leaving node to be told to go", func() bool { return leaving.Err() != nil })
	f.kill(leaving)
	f.awaitMap("three copies on three nodes", settledOn(3))
	if err := remove("n3"); fault.KindOf(err) != fault.KindInvalid {
		t.Errorf("decommissioning one of the last three nodes: %v", err)
	}

	f.start(leaving)
	f.until("the decommissioned node to be turned away", func() bool { return leaving.Err() != nil })
	f.kill(leaving)
	f.wipe(leaving)
	f.start(leaving, lost)
	f.awaitMap("both to rejoin", func(m *cluster.Map) bool { return m.Live(leaving.id) && m.Live(lost.id) })
}

func TestClockJumpDoesNotMoveTheFloor(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3, func(f *fleet) { f.config.Retention = time.Minute })
	for _, p := range f.members {
		p.skew.Store(int64(1000 * time.Hour))
	}
	for range 3 {
		floor := f.members[0].Map().Floor
		f.awaitMap("the floor to move", func(m *cluster.Map) bool { return m.Floor > floor })
	}
	if floor, limit := f.members[0].Map().Floor, time.Now().Add(-time.Minute).UnixMilli(); floor > limit {
		t.Fatalf("the floor is %d ms ahead of the retention", floor-limit)
	}
}

func TestStrangeControllersCannotJoin(t *testing.T) {
	t.Parallel()
	f, other := newFleet(t, 1, 1), newFleet(t, 1, 1)
	stray := other.controllers[0]
	other.kill(stray)
	twin, fresh := f.newProcess("c0", cluster.Controller), f.newProcess("c1", cluster.Controller)
	stray.id = "stray"
	f.start(stray, twin, fresh)
	f.awaitMap("a controller that may join", func(m *cluster.Map) bool { return m.Live("c1") })
	f.awaitPlan(1)
	m := f.members[0].Map()
	if got := m.WithRole(cluster.Controller); len(got) != 2 || got[0].Address != f.controllers[0].addr {
		t.Errorf("controllers: %+v", got)
	}
	if twin.control.Map() != nil || stray.control.Plan().Version != 0 {
		t.Error("a stranger was given the log")
	}
}
