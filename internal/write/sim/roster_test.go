package sim

// Here the controller also marks nodes down and up, and an operator decommissions them and misplaces their volumes.

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
)

const downAfter = 4 * time.Second

// keepRoster has the controller follow heartbeats from here on.
func (w *world) keepRoster() {
	w.heard = make([]time.Duration, len(w.nodes))
	var round func()
	round = func() {
		for _, n := range w.nodes {
			if w.down {
				w.heard[n.index] = w.now
			} else {
				w.callRoll(n)
			}
		}
		w.after(250*ms, round)
	}
	round()
}

func (w *world) callRoll(n *node) {
	if n.proc != nil && w.now >= n.pausedUntil {
		w.transmit(n.index, w.controller(), func() { w.welcome(n) })
	}
	switch m := w.current(); {
	case slices.Contains(m.Leaving, n.id) && slices.Contains(assign.Unused(m), n.id):
		w.note("departure", n.id)
		w.publish(func(m *cluster.Map) {
			delete(m.Members, n.id)
			m.Leaving, m.Departed = without(m.Leaving, n.id), append(slices.Clone(m.Departed), n.id)
		})
		n.kill(false)
		w.after(w.lasting(), n.start)
	case m.Live(n.id) && w.now-w.heard[n.index] >= downAfter:
		w.note("marked down", n.id)
		w.publish(func(m *cluster.Map) {
			mb := m.Members[n.id]
			mb.State = cluster.Down
			m.Members[n.id] = mb
		})
	}
}

func (w *world) welcome(n *node) {
	w.heard[n.index] = w.now
	if !w.down && !w.current().Live(n.id) {
		w.note("marked up", n.id)
		w.publish(func(m *cluster.Map) { m.Members[n.id], m.Departed = n.member(), without(m.Departed, n.id) })
	}
}

func without(ids []cluster.ID, id cluster.ID) []cluster.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(other cluster.ID) bool { return other == id })
}

// decommission takes one or two nodes out that the controller has up, and moves their shards where there is room.
func (w *world) decommission(first *node) {
	for _, n := range []*node{first, w.nodes[w.rng.IntN(len(w.nodes))]} {
		if w.current().Live(n.id) && !w.down {
			w.note("decommission", n.id)
			w.publish(func(m *cluster.Map) { m.Decommission(n.id) })
			w.after(w.lasting(), func() { w.vacate(n) })
		}
	}
}

func (w *world) vacate(n *node) {
	w.publish(func(m *cluster.Map) {
		for id := range m.Shards {
			s, to := &m.Shards[id], w.nodes[w.rng.IntN(len(w.nodes))].id
			if i := slices.Index(s.Replicas, n.id); i >= 0 && !slices.Contains(s.Holders(), to) {
				s.Replicas = slices.Clone(s.Replicas)
				s.Replicas[i] = to
			}
		}
	})
}

// bury has a node die with its disk, and the operator say so. A node with its name and an empty disk comes later.
func (w *world) bury(n *node) {
	if !w.wound(n) {
		return
	}
	n.kill(true)
	n.disk = newDisk(len(w.ledgers))
	if w.runUntil(2*downAfter, func() bool { return n.proc != nil || !w.current().Live(n.id) }) && n.proc == nil {
		if _, listed := w.current().Members[n.id]; listed {
			w.note("write-off", n.id)
			w.publish(func(m *cluster.Map) { m.Decommission(n.id) })
			w.vacate(n)
		}
	}
	w.after(w.lasting(), n.start)
}

// recordCommits has a node report what it has committed, and the controller put that in the map.
func (w *world) recordCommits(n *node) {
	if n.proc != nil {
		commits := n.proc.core.Commits()
		w.transmit(n.index, w.controller(), func() {
			w.publish(func(m *cluster.Map) {
				for id, pos := range commits {
					m.Shards[id].View.RaiseBase(pos)
				}
			})
		})
	}
}

// unmount starts every node on an empty folder, and then gives them their disks back, one at a time.
func (w *world) unmount(*node) {
	// Every volume must be whole. A late proposal may have added a node that had lost its data, or may yet.
	short := func(id cluster.ShardID) bool {
		acked := w.ledgers[id].acked
		return acked != nil && slices.ContainsFunc(w.view(id).InSync, func(m cluster.ID) bool { return !w.node(m).disk.has(id, acked) })
	}
	if w.wounded != nil || slices.ContainsFunc(w.shards(), short) || (w.woundedAt > 0 && w.now-w.woundedAt < longestFault) || w.current().Copies < 2 {
		return
	}
	w.note("all empty")
	w.unmounted = true
	volumes := map[*node]disk{}
	for _, n := range w.nodes {
		n.kill(true)
		volumes[n], n.disk = n.disk, newDisk(len(w.ledgers))
		w.after(w.lasting(), n.start)
	}
	// A disk that returns is an old one, so it waits for each shard that has begun to recover.
	recovering := func(id cluster.ShardID) bool {
		mounted := func(id cluster.ID) bool { _, away := volumes[w.node(id)]; return !away }
		behind := func(m cluster.ID) bool { n := w.node(m); return !n.answers(id) || n.proc.m != w.current() }
		v := w.view(id)
		return slices.ContainsFunc(v.InSync, mounted) && slices.ContainsFunc(v.InSync, behind)
	}
	for _, i := range w.rng.Perm(len(w.nodes)) {
		w.run(w.lasting())
		if !w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.shards(), recovering) }) {
			w.failf("a disk is back, but its shards are not: %+v", w.current().Shards)
		}
		n := w.nodes[i]
		w.note("disk back", n.id)
		n.kill(true)
		n.disk, w.wounded = volumes[n], n
		delete(volumes, n)
		n.start()
	}
	w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.shards(), recovering) })
	w.unmounted = false
}

func (w *world) operatorFaults() []func(*node) {
	w.keepRoster()
	return append(w.faults(), w.decommission, w.decommission, w.decommission, w.decommission, w.recordCommits, w.bury, w.unmount, w.unmount)
}

func (w *world) operatorLogFaults() []func(*node) {
	w.keepRoster()
	return append(w.logFaults(), w.decommission, w.decommission, w.decommission, w.decommission, w.recordCommits)
}

func TestRandomFaultsWithAnOperator(t *testing.T) {
	runSeeds(t, (*world).operatorFaults, "decommission", "departure", "write-off", "all empty", "marked down")
}

func TestRandomFaultsWithAnOperatorInWideViews(t *testing.T) {
	runWorlds(t, func(seed uint64, tell func(string, ...any)) *world {
		return simulateWide((*world).operatorFaults, seed, bugs{}, tell)
	}, "decommission")
}

func TestRandomLossesOfTheControllersLogWithAnOperator(t *testing.T) {
	runSeeds(t, (*world).operatorLogFaults, "decommission", "departure", "log lost")
}

// leaveLive decommissions nodes that are up.
func (s scene) leaveLive(nodes ...*node) {
	s.keepRoster()
	for _, n := range nodes {
		s.publish(func(m *cluster.Map) { m.Decommission(n.id) })
	}
	s.commit()
}

func TestLeavingNodesAreWaitedForAfterAPowerCut(t *testing.T) {
	play(t, func(s scene) {
		old := s.a.disk.snapshot()
		s.leaveLive(s.b, s.c)
		s.b.kill(true)
		s.c.kill(true)
		s.restartOn(s.a, old)
		s.wounded = s.a
		s.refuses("a's disk may be old")
		s.must(!s.a.answers(0), "a does not answer")
	})
}

func TestLeavingNodesThatAreCutOffAreNotBothDropped(t *testing.T) {
	play(t, func(s scene) {
		s.want("a", "b", "c", "d")
		s.await("d has joined", s.healthy)
		s.leaveLive(s.c, s.d)
		s.cut(s.c.index, s.a.index, s.b.index, s.controller())
		s.cut(s.d.index, s.a.index, s.b.index, s.controller())
		s.refuses("c and d are leasing each other")
	})
}

func TestAPrimaryThatCannotReachTheControllerIsReplaced(t *testing.T) {
	play(t, func(s scene) {
		s.keepRoster()
		s.cut(s.a.index, s.controller())
		s.run(10 * time.Second)
		s.must(s.view(0).Primary != "a" && s.view(0).Has("a"), "a is a backup")
		s.c.kill(true)
		s.commit()
	})
}

func TestTheLeaseOfAProcessThatIsReplacedAtAnotherAddressIsOutwaited(t *testing.T) {
	play(t, func(s scene) {
		former := s.c.proc
		s.c.kill(false)
		s.publish(func(m *cluster.Map) {
			m.Members["c"] = cluster.Member{ID: "c", Address: "elsewhere", State: cluster.Up}
		})
		s.await("a and b can reach it", func() bool { return s.a.proc.m == s.current() && s.b.proc.m == s.current() })
		s.c.start()
		s.commit()
		s.must(!former.permits[0].Valid(former.Now()), "the former process, if it still runs, does not answer")
	})
}
