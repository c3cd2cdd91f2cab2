package controller_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestControllerWithOldOrEmptyDiskAdoptsTheFleet(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 3)
			c, n := f.controllers[0], f.members[0]
			f.awaitPlan(1)
			f.kill(c)
			restore := f.backUp(c)
			f.start(c)
			f.awaitPlan(3)
			f.setView(n, 1)
			f.setView(n, 2)
			name, epoch, first := n.Map().Cluster, n.Map().Shards[0].View.Epoch, n.Plan().All()

			f.kill(c)
			restore()
			if disk == "empty" {
				f.wipe(c)
			}
			f.wanted.Store(4) // a planner that would fork at once if it were let
			f.start(c)
			f.awaitPlan(4)
			if m := c.control.Map(); m.Cluster != name || m.Shards[0].View.Epoch != epoch {
				t.Fatalf("cluster %s at epoch %d, want %s at %d", m.Cluster, m.Shards[0].View.Epoch, name, epoch)
			}
			for _, s := range first {
				if c.control.Plan().Get(s.ID).Leaf.Key() != s.Leaf.Key() {
					t.Errorf("summary %d changed its meaning", s.ID)
				}
			}
			f.setView(n, 3)
		})
	}
}

func TestEmptyControllerDoesNotVoteUntilCaughtUp(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 1)
	f.awaitPlan(1)
	leader := f.leader()
	rest := slices.DeleteFunc(slices.Clone(f.controllers), func(p *process) bool { return p == leader })
	behind, wiped := rest[0], rest[1]
	f.until("the followers to vote", func() bool { return behind.control.Ready() && wiped.control.Ready() })
	f.kill(behind)
	f.awaitPlan(2) // on the disks of leader and wiped
	f.kill(leader, wiped, f.members[0])
	f.wipe(wiped)

	f.start(behind, wiped)
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if behind.control.Leads() || wiped.control.Leads() {
			t.Fatal("a controller that lacks a committed entry was elected with the vote of an empty disk")
		}
	}
	f.start(leader)
	f.until("every controller to have version 2", func() bool {
		return !slices.ContainsFunc(f.controllers, func(p *process) bool { return p.control.Plan().Version != 2 || !p.control.Ready() })
	})
}

func TestTwoControllersRecoverFromPowerCut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	f.awaitPlan(2)
	f.until("the log to be on every disk", func() bool {
		return !slices.ContainsFunc(f.controllers, func(p *process) bool { return p.control.Plan().Version != 2 })
	})
	f.kill(slices.Concat(f.controllers, f.members)...)
	f.start(slices.Concat(f.controllers[1:], f.members[1:])...)
	f.awaitPlan(3)
}

func TestControllerIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	f.awaitPlan(1)
	old := f.leader()
	f.until("every controller to vote", func() bool {
		return !slices.ContainsFunc(f.controllers, func(p *process) bool { return !p.control.Ready() })
	})
	f.kill(old)
	fresh := f.newProcess("c3", cluster.Controller)
	f.controllers = append(f.controllers, fresh)
	f.start(fresh)
	f.until("the new controller to catch up", func() bool { return fresh.control.Ready() })
	f.until("the old one to be removed", func() bool {
		return f.members[0].Remove(t.Context(), controlapi.Remove{Member: old.id, Controller: true}) == nil
	})
	f.awaitMap("the new group", func(m *cluster.Map) bool { return m.Live("c3") && len(m.WithRole(cluster.Controller)) == 3 })

	// Without the newcomer's vote there would be no majority now.
	f.kill(f.controllers[slices.IndexFunc(f.controllers, func(p *process) bool { return p.running })])
	f.awaitPlan(2)
}

func TestMembersRestartWithEveryControllerDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	g, n := f.add("g0", cluster.Gateway), f.members[0]
	f.awaitPlan(1)
	f.kill(g, n)
	restoreGateway, restoreNode := f.backUp(g), f.backUp(n)
	f.start(g, n)
	f.awaitPlan(4)
	f.setView(n, 1)
	f.awaitMap("epoch 1", func(m *cluster.Map) bool { return views(m) == 1 })
	epoch := n.Map().Shards[0].View.Epoch
	f.kill(f.controllers[0], f.members[4])

	restart := func(p *process, disk func()) {
		t.Helper()
		f.kill(p)
		disk()
		f.start(p)
		f.until(string(p.id)+" to catch up", func() bool { return p.Plan() != nil })
		if p.Plan().Version != 4 || p.Map().Shards[0].View.Epoch != epoch {
			t.Fatalf("%s came back at plan %d and epoch %d", p.id, p.Plan().Version, p.Map().Shards[0].View.Epoch)
		}
	}
	restart(n, func() {})
	restart(n, restoreNode)
	restart(g, restoreGateway)
	f.peers = append(f.peers, f.members[1].addr)
	restart(n, func() { f.wipe(n) })
	if st := g.Cluster(t.Context()); st.Leader != "" || len(st.Members) != 7 {
		t.Errorf("status without a controller: %+v", st)
	}
}

func TestGatewayLearnsNewerMapFromNodes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	f.kill(f.controllers[0])
	f.peers = []string{f.members[0].addr} // so the gateway's first map comes from a node
	g := f.add("g0", cluster.Gateway)
	f.awaitPlan(0)
	f.kill(g)

	f.peers = []string{f.controllers[0].addr}
	f.start(f.controllers[0])
	f.setView(f.members[2], 1)
	f.kill(f.controllers[0])
	f.start(g)
	f.awaitMap("epoch 1", func(m *cluster.Map) bool { return views(m) == 1 })
}

func TestControllerWithFlippedBitsServesNothingWrong(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	c := f.controllers[0]
	f.awaitPlan(2)
	want := c.control.Plan().Hash()
	f.kill(c)
	path := filepath.Join(c.dir, "raft.db")
	db, err := os.ReadFile(path)
	f.must(err)
	damaged := bytes.ReplaceAll(db, []byte("metric_"), []byte("metrik_"))
	if bytes.Equal(db, damaged) {
		t.Fatal("the log has no metric name to damage")
	}
	f.must(os.WriteFile(path, damaged, 0o600))
	f.start(c)
	f.until("the controller to have version 2", func() bool { return c.control.Plan().Version == 2 })
	if c.control.Plan().Hash() != want {
		t.Fatal("the controller has a version 2 that it never committed")
	}
	f.awaitPlan(3)
}

// Two controllers that never hear of each other's versions is more than the faults we survive, but it must heal.
func TestForkedMemberRejoinsAtALaterVersion(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	c, n := f.controllers[0], f.members[0]
	f.awaitPlan(1)
	everyone := slices.Concat(f.controllers, f.members)
	f.kill(everyone...)
	var restores []func()
	for _, p := range everyone {
		if p != n {
			restores = append(restores, f.backUp(p))
		}
	}
	f.start(everyone...)
	f.awaitPlan(2)
	own := n.Plan().Hash()
	f.kill(everyone...)
	for _, restore := range restores {
		restore()
	}
	f.start(c)
	f.start(f.members[1:]...)
	f.awaitPlan(3)

	f.start(n)
	f.until("the member to use the controller's plan", func() bool {
		p := n.Plan()
		if p != nil && p.Version <= 2 && p.Hash() != own {
			t.Fatalf("the member went to version %d of another history", p.Version)
		}
		return p != nil && p.Hash() == c.control.Plan().Hash()
	})
	f.setView(f.members[1], 1)
	f.awaitMap("epoch 1", func(m *cluster.Map) bool { return views(m) == 1 })
	f.awaitPlan(4)
	if slices.ContainsFunc(n.Cluster(t.Context()).Members, func(mb controlapi.MemberStatus) bool { return mb.Forked }) {
		t.Error("the status still shows a fork")
	}
	f.kill(c, n)
	f.start(n)
	f.until("the member to start from its own disk", func() bool { return n.Plan() != nil && n.Plan().Hash() == c.control.Plan().Hash() })
}

// The third view reaches only its proposer before the controller goes back to an old disk.
func TestLostViewSharesItsEpochWithNoOther(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	c, holder, rest := f.controllers[0], f.members[0], f.members[1:]
	f.setView(holder, 1)
	f.awaitMap("epoch 1", func(m *cluster.Map) bool { return views(m) == 1 })
	f.kill(c)
	restore := f.backUp(c)
	f.start(c)
	f.setView(holder, 2)
	f.awaitMap("epoch 2", func(m *cluster.Map) bool { return views(m) == 2 })
	f.kill(rest...)
	f.setView(holder, 3)
	lost := holder.Map().Shards[0].View
	f.kill(c, holder)

	restore()
	f.start(c)
	f.start(rest...)
	f.until("another view", func() bool {
		m := rest[0].Map()
		if m == nil {
			return false
		}
		view := cluster.View{Epoch: m.Shards[0].View.Epoch + 1, Primary: rest[0].id, InSync: lost.InSync}
		return rest[0].Propose(t.Context(), []cluster.Proposal{{View: view}}) == nil && rest[0].Map().Shards[0].View.Primary == rest[0].id
	})
	if view := rest[0].Map().Shards[0].View; view.Epoch <= lost.Epoch {
		t.Fatalf("%+v has taken the epoch of %+v", view, lost)
	}
	f.start(holder)
	f.awaitMap("one view", func(m *cluster.Map) bool { return m.Shards[0].View.Primary == rest[0].id })
}

func TestEmptiedControllerWithoutPeersFoundsNoRival(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 1)
	f.awaitMap("three controllers", func(m *cluster.Map) bool { return len(m.WithRole(cluster.Controller)) == 3 })
	f.awaitPlan(1)
	f.kill(f.controllers...)
	lone, peers := f.controllers[0], f.peers
	f.wipe(lone)
	f.peers = nil
	f.start(lone)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if lone.control.Map() != nil {
			t.Fatal("one controller of three took the cluster over")
		}
	}
	f.peers = peers
	f.start(f.controllers[1:]...)
	f.awaitPlan(2)
	f.until("the emptied controller to rejoin", func() bool { return lone.control.Ready() && lone.control.Plan().Version == 2 })
}

func TestEmptiedControllerPrefersOldNodesToNewOnes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	c, old := f.controllers[0], f.members[0]
	name := old.Map().Cluster
	f.kill(c, old)
	f.wipe(c)
	f.start(c)
	fresh := f.add("fresh", cluster.Node)
	time.Sleep(500 * time.Millisecond) // the old node is the slower to call
	f.start(old)
	f.until("a map", func() bool { return fresh.Map() != nil })
	if got := fresh.Map().Cluster; got != name {
		t.Fatalf("the controller founded %s beside %s", got, name)
	}
}

func TestStatusNeverShowsAPlanVersionGoingBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	f.awaitPlan(3)
	viewer := f.members[0]
	notAt3 := func(mb controlapi.MemberStatus) bool { return mb.PlanVersion != 3 }
	f.until("six members at version 3", func() bool {
		st := viewer.Cluster(t.Context())
		return len(st.Members) == 6 && !slices.ContainsFunc(st.Members, notAt3)
	})
	leader := f.leader()
	f.kill(leader, f.members[1])
	f.start(leader, f.members[1])
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if st := viewer.Cluster(t.Context()); slices.ContainsFunc(st.Members, notAt3) {
			t.Fatalf("%+v", st.Members)
		}
	}
}

func TestLeaderThatHearsNoNodeHandsOver(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	f.until("every controller to vote", func() bool {
		return !slices.ContainsFunc(f.controllers, func(p *process) bool { return !p.control.Ready() })
	})
	deaf := f.leader()
	deaf.server.Handle(controlapi.BeatMethod, func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") })
	f.until("another leader", func() bool { return f.leader() != deaf })
	f.awaitPlan(1)
	f.setView(f.members[0], 1)
}

// The controller dies, one node falls silent, and the gateway and its other witnesses come back on old disks.
func TestOldDiskWaitsWhenItsWitnessesHaveLostDataToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	c, g := f.controllers[0], f.add("g0", cluster.Gateway)
	f.awaitPlan(1)
	forgetful := f.members[1:]
	f.kill(forgetful...)
	var restores []func()
	for _, p := range forgetful {
		restores = append(restores, f.backUp(p))
	}
	f.start(forgetful...)
	f.awaitPlan(2)
	f.kill(c)
	f.kill(f.members...)
	for _, restore := range restores {
		restore()
	}
	f.start(forgetful...)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if p := g.Plan(); p != nil {
			t.Fatalf("the gateway went from version 2 to %d", p.Version)
		}
	}
	f.start(c)
	f.awaitPlan(2)
}

// Each node restores its records from its wards, so restarts in turn need no controller.
func TestEveryMemberRestartsInTurnWithEveryControllerDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	f.add("g0", cluster.Gateway)
	f.awaitPlan(2)
	f.kill(f.controllers[0])
	for _, p := range slices.Concat(f.members, f.members) {
		f.kill(p)
		f.start(p)
		f.awaitPlan(2)
	}
}

// The gateway's only witnesses are down while others join, and it then comes back on a disk that knows only the first.
func TestOldDiskFromBeforeNodesJoinedNeverGoesBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	c, first := f.controllers[0], slices.Clone(f.members)
	g := f.add("g0", cluster.Gateway)
	f.awaitPlan(1)
	f.kill(g)
	restore := f.backUp(g)
	f.start(g)
	f.awaitPlan(1)
	f.kill(first...)
	later := []*process{f.add("n3", cluster.Node), f.add("n4", cluster.Node), f.add("n5", cluster.Node)}
	f.wanted.Store(2)
	f.until("version 2, and the first nodes to count as down", func() bool {
		return c.control.Plan().Version == 2 && !slices.ContainsFunc(first, func(p *process) bool { return g.Map().Live(p.id) })
	})
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end) && g.Plan().Version < 2; {
		time.Sleep(20 * time.Millisecond)
	}
	used := g.Plan().Version

	f.kill(append(later, c, g)...)
	restore()
	f.start(append(first, g)...)
	f.until("the gateway to catch up", func() bool { return g.Plan() != nil })
	if got := g.Plan().Version; got < used {
		t.Fatalf("the gateway went from version %d to %d", used, got)
	}
	f.start(append(later, c)...)
	f.awaitPlan(3)

	// Now the first circle has been told, and sends the old disk on to the second.
	f.kill(first...)
	f.awaitPlan(4)
	f.kill(c, g)
	restore()
	f.start(append(first, g)...)
	f.until("the gateway to catch up", func() bool { return g.Plan() != nil })
	if got := g.Plan().Version; got != 4 {
		t.Fatalf("the gateway went from version 4 to %d", got)
	}
}
