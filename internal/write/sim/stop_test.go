package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// seal ends the process as a clean stop does. What it has not synced may still be lost.
func (n *node) seal() {
	if n.proc == nil {
		return
	}
	n.w.note("seal", n.id)
	n.disk.seals = n.proc.core.Seals()
	n.kill(true)
}

// stop hands a node's shards over, for as long as a real node tries to, and seals it.
func (w *world) stop(n *node) {
	if p := n.proc; p != nil {
		p.after(0, p.core.Leave)
		w.run(ms)
		w.runUntil(5*time.Second, p.core.HandedOver)
		n.seal()
	}
}

// stopAll stops the nodes one by one. One of them stays away for long, and the others start under a new leader.
func (w *world) stopAll(late *node) {
	w.note("stop of all")
	for _, i := range w.rng.Perm(len(w.nodes)) {
		w.stop(w.nodes[i])
		if w.chance(0.5) { // Backups are often made of a stopped node.
			w.backUp(w.nodes[i])
		}
		w.run(w.between(0, 500*ms))
	}
	if w.past != nil {
		w.elect(nil)
	}
	for _, n := range w.nodes {
		if n == late {
			w.after(w.lasting(), n.start)
		} else {
			w.after(w.between(0, time.Second), n.start)
		}
	}
}

func withStops(kinds func(*world) []func(*node)) func(*world) []func(*node) {
	return func(w *world) []func(*node) {
		restart := func(n *node) {
			n.seal()
			w.backUp(n)
			w.after(w.lasting(), n.start)
		}
		return append(kinds(w), w.stopAll, w.stopAll, w.stopAll, restart, restart)
	}
}

func TestRandomStopsAndOldDisks(t *testing.T) {
	runSeeds(t, withStops((*world).faults), "stop of all", "old disk")
}

func TestRandomStopsAndLossesOfTheControllersLog(t *testing.T) {
	runSeeds(t, withStops((*world).logFaults), "stop of all", "log lost")
}

func TestNodesThatWereStoppedInTurnStartWithoutAnyOneUnderTheSameLeader(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for missing := range 3 {
			t.Run(fmt.Sprint(order, " without ", missing), func(t *testing.T) {
				for seed := range uint64(5) {
					s := sceneWithAPast(t, seed, bugs{})
					s.stop(s.nodes[order[0]])
					s.commit()
					s.stop(s.nodes[order[1]])
					s.stop(s.nodes[order[2]])
					for _, n := range slices.Delete(slices.Clone(s.nodes), missing, missing+1) {
						n.start()
					}
					s.commit()
					s.heal()
					require.NoError(t, s.err, "seed %d", seed)
				}
			})
		}
	}
}

func TestASealOfAnEarlierProcessProvesNothing(t *testing.T) {
	play(t, func(s scene) {
		s.stop(s.c)
		s.commit()
		s.a.seal()
		old := s.a.disk.snapshot()
		s.a.start()
		s.commit()
		s.requireAloneOn(old)
	})
}

// With no controller, the peers let a restarted backup acknowledge writes while the view still names its sealed token.
func TestASealProvesNothingInAViewOfThree(t *testing.T) {
	play(t, func(s scene) {
		s.want("b", "a", "c")
		s.await("b leads", s.healthy)
		s.commit()
		s.down = true
		s.a.seal()
		old := s.a.disk.snapshot()
		s.a.start()
		s.commit()
		s.a.kill(true)
		s.isolate(s.b)
		s.isolate(s.c)
		s.run(time.Second)
		s.down = false
		s.requireAloneOn(old)
	})
}

func TestASealShowsThatItsLogIsTorn(t *testing.T) {
	play(t, func(s scene) {
		s.stop(s.c)
		s.commit()
		s.run(time.Second)
		torn := s.a.disk.snapshot()
		s.commit()
		s.a.seal()
		torn.seals = s.a.disk.seals
		s.requireAloneOn(torn)
	})
}

// requireAloneOn restarts a on a disk that lacks a write, with only a spare node for company. The shard must wait.
func (s scene) requireAloneOn(old disk) {
	s.isolate(s.b)
	s.isolate(s.c)
	s.a.kill(true)
	s.a.disk = old
	s.wounded = s.a
	s.a.start()
	s.want("a", "b", "d")
	s.refuses("the shard waits")
}

// A new leader must not let one of two go on, since b may have gone on with another node.
func TestASealedCopyWaitsWhileTwoNodesAreUnheard(t *testing.T) {
	for seed := range uint64(20) {
		s := sceneWithAPast(t, seed, bugs{})
		s.stop(s.c)
		s.commit()
		s.run(time.Second)
		s.a.seal()
		old := s.current()
		s.want("b", "d")
		s.commit()
		s.a.start()
		s.c.start()
		s.comeBack(old, s.a, s.c)
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// The controller commits a view without c, and goes down before any node hears of that view. So the view of three goes on, and
// confirms a's next process. The view of two still names the sealed token when the controller returns.
func TestASealProvesNothingInAViewOfTwoThatNeverOpened(t *testing.T) {
	play(t, func(s scene) {
		s.want("b", "a", "c")
		s.await("b leads", s.healthy)
		s.commit()
		s.run(time.Second)
		for _, n := range s.nodes {
			s.blocked[[2]int{s.controller(), n.index}] = true
		}
		s.c.pausedUntil = s.now + 4*time.Second
		s.await("c is dropped", func() bool { return !s.view(0).Has("c") })
		s.down = true
		clear(s.blocked)
		s.commit()

		s.a.seal()
		old := s.a.disk.snapshot()
		s.a.start()
		s.commit()

		s.a.kill(true)
		s.isolate(s.b)
		s.isolate(s.c)
		s.run(time.Second)
		s.down = false
		s.requireAloneOn(old)
	})
}

// logForgetsANode has b try to go on with the new node d, while a is away and c is cut off. Then the log goes back to before d joined,
// and only a and c hear it. Of the nodes that the log knows, all but b are fenced.
//
// b gets that far only if the view has no arbiters, like one that a cluster has kept from before it was raised to level 2.
func logForgetsANode(t *testing.T, seed uint64, hasArbiters, stopsCleanly bool) scene {
	s := sceneWithAPast(t, seed, bugs{})
	s.d.kill(true)
	s.publish(func(m *cluster.Map) { delete(m.Members, "d") })
	s.pair()
	if !hasArbiters {
		s.publish(func(m *cluster.Map) { m.Shards[0].View.Tiebreak = nil })
	}
	s.run(time.Second)
	old := s.current()
	if stopsCleanly {
		s.a.seal()
	}
	s.isolate(s.a)
	s.isolate(s.c)
	s.publish(func(m *cluster.Map) { m.Members["d"] = s.d.member() })
	s.d.start()
	s.want("b", "d")
	if hasArbiters {
		s.refuses("b waits for a, or for c, its only arbiter")
	} else {
		s.commit()
	}
	s.a.start()
	s.comeBack(old, s.a, s.c)
	return s
}

func TestACopyWaitsThoughAllKnownNodesButOneAreFenced(t *testing.T) {
	for seed := range uint64(20) {
		for _, hasArbiters := range []bool{false, true} {
			require.NoError(t, logForgetsANode(t, seed, hasArbiters, false).err, "seed %d, arbiters %t, running", seed, hasArbiters)
			require.NoError(t, logForgetsANode(t, seed, hasArbiters, true).err, "seed %d, arbiters %t, sealed", seed, hasArbiters)
		}
	}
}
