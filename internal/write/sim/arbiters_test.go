package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

func TestNodesThatWereStoppedInTurnStartWithoutAnyOneUnderANewLeader(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for missing := range 4 {
			t.Run(fmt.Sprint(order, " without ", missing), func(t *testing.T) {
				for seed := range uint64(5) {
					s := sceneWithAPast(t, seed, bugs{})
					s.stop(s.nodes[order[0]])
					s.commit()
					s.stop(s.nodes[order[1]])
					s.run(time.Duration(seed) * 2 * time.Second)
					s.stop(s.nodes[order[2]])
					s.stop(s.d)
					s.elect(nil)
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

// The first view of two names c as dropped. A second follows at once, which cannot open if a stops just then.
func TestASealCountsThoughTheLastViewOfTheSameTwoNeverOpened(t *testing.T) {
	for seed := range uint64(20) {
		s := sceneWithAPast(t, seed, bugs{})
		s.want("b", "a", "c")
		s.await("b leads", s.healthy)
		s.commit()
		s.c.kill(true)
		s.await("the second view of two is made", func() bool { return !s.view(0).Has("c") && len(s.view(0).Dropped) == 0 })
		s.a.seal()
		s.stop(s.b)
		s.elect(nil)
		s.a.start()
		s.c.start()
		s.commit()
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// Of three machines, one has stalled and is back, and then the leading controller's is lost.
func TestAViewOfTwoOutlastsTheLossOfAMemberWithTheLeader(t *testing.T) {
	for seed := range uint64(20) {
		s := sceneWithAPast(t, seed, bugs{})
		s.d.kill(true)
		s.publish(func(m *cluster.Map) { delete(m.Members, "d") })
		s.isolate(s.c)
		s.commit()
		s.run(time.Second)
		s.b.kill(true)
		clear(s.blocked)
		s.elect(nil)
		s.commit()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// rivalHalves takes a shard down to two members, and lets one try to go on with any others. Then the log goes back to any moment of
// that, and the second member tries the same.
func (w *world) rivalHalves(*node) {
	members := slices.Clone(w.view(0).InSync)
	if len(members) < 2 {
		return
	}
	w.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	want := func(ids ...cluster.ID) { w.publish(func(m *cluster.Map) { m.Shards[0].Replicas = ids }) }
	// goOn connects the controller with one of the two and most of the rest, and moves the shard there.
	goOn := func(member, without cluster.ID, log *cluster.Map) {
		side := []cluster.ID{member}
		for _, i := range w.rng.Perm(len(w.nodes)) {
			if id := w.nodes[i].id; id != member && id != without && w.chance(0.65) {
				side = append(side, id)
			}
		}
		inside := func(i int) bool { return i == w.controller() || slices.Contains(side, w.nodes[i].id) }
		for from := range w.controller() + 1 {
			for to := range w.controller() + 1 {
				w.blocked[[2]int{from, to}] = inside(from) != inside(to)
			}
		}
		w.run(50 * ms)
		if log != nil {
			w.lead(log)
		}
		if len(side) > 1 {
			want(side[:2]...)
		}
		w.run(w.between(2*time.Second, 12*time.Second))
		if log != nil && !w.view(0).Has(without) {
			w.note("one of two went on under a new leader")
		}
	}
	clear(w.blocked)
	want(members[:2]...)
	w.runUntil(10*time.Second, func() bool { return len(w.view(0).InSync) == 2 })
	first := len(w.maps) - 1
	w.run(w.between(0, []time.Duration{30 * ms, 2 * time.Second}[w.rng.IntN(2)]))
	goOn(members[0], members[1], nil)
	for turn := range 1 + w.rng.IntN(2) {
		goOn(members[1-turn], members[turn], w.maps[first+w.rng.IntN(len(w.maps)-first)])
	}
	clear(w.blocked)
}

func withRivalHalves(seed uint64, b bugs, tell func(string, ...any)) *world {
	w := newWorld(seed, 4+int(seed%4), 3, 1, b)
	w.story = tell
	faults := withStops((*world).logFaults)(w)
	if w.chance(0.5) {
		w.mixZones()
	}
	busy := true
	w.load(&busy)
	for range 2 {
		w.runUntil(20*time.Second, w.healthy)
		if w.chance(0.5) {
			faults[w.rng.IntN(len(faults))](w.nodes[w.rng.IntN(len(w.nodes))])
		}
		w.rivalHalves(nil)
	}
	w.run(2 * longestFault)
	w.heal()
	busy = false
	return w
}

func TestRandomRivalsFromAViewOfTwo(t *testing.T) {
	runWorlds(t, func(seed uint64, tell func(string, ...any)) *world { return withRivalHalves(seed, bugs{}, tell) },
		"one of two went on under a new leader")
}

func TestGoingOnWithNoArbiterIsCaught(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	for seed := range uint64(1500) {
		if err := withRivalHalves(seed, bugs{skipArbiters: true}, nil).err; err != nil {
			t.Logf("seed %d: %v", seed, err)
			require.NoError(t, withRivalHalves(seed, bugs{}, nil).err)
			return
		}
	}
	t.Fatal("no seed caught it")
}

// stopSlowly stops the nodes seconds apart, keeps their sealed disks as old ones, and starts all but one under a new leader.
// Now and then the nodes hear of no view meanwhile, and one of them restarts before it is stopped for good.
func (w *world) stopSlowly(late *node) {
	w.note("slow stop")
	if w.chance(0.4) {
		w.block("one-way partition", func(from, _ int) bool { return from == w.controller() })
	}
	for _, i := range w.rng.Perm(len(w.nodes)) {
		n := w.nodes[i]
		w.stop(n)
		w.backUp(n)
		if w.chance(0.3) {
			n.start()
			w.after(w.between(time.Second, 8*time.Second), n.seal)
			w.after(longestFault, n.start)
		}
		w.run(w.between(0, 5*time.Second))
	}
	w.elect(nil)
	for _, n := range w.nodes {
		if n == late {
			w.after(w.lasting(), n.start)
		} else {
			n.start()
		}
	}
}

func TestRandomSlowStopsWithElectionsAndOldDisks(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		w.logFaults()
		return append(withStops((*world).faults)(w), w.elect, w.stopSlowly, w.stopSlowly, w.stopSlowly)
	}, "slow stop", "old disk")
}

// Between two views of a and b lies one with c, which opens after b has proposed to drop c again. It confirms a's next process.
func TestASealProvesNothingOnceALargerViewHasComeBetween(t *testing.T) {
	for seed := range uint64(20) {
		s := sceneWithAPast(t, seed, bugs{})
		s.noGossip = true
		s.want("b", "a")
		s.await("b leads, with a alone", s.healthy)
		s.commit()
		s.want("b", "a", "c")
		s.await("c is added", func() bool { return s.view(0).Has("c") })
		s.c.pausedUntil = s.now + 4*time.Second
		s.run(100 * ms)
		for _, n := range s.nodes {
			s.blocked[[2]int{s.controller(), n.index}] = true
		}
		s.await("c is dropped", func() bool { return !s.view(0).Has("c") })
		s.must(s.view(0).Tiebreak.Covers(s.view(0).InSync), "the tiebreak is still that of a and b")
		s.down = true
		clear(s.blocked)
		s.cut(s.controller(), 0, 1, 2, 3)
		s.commit()

		s.a.seal()
		old := s.a.disk.snapshot()
		s.a.start()
		s.commit()

		s.a.kill(true)
		clear(s.blocked)
		s.isolate(s.b)
		s.isolate(s.c)
		s.run(time.Second)
		s.down = false
		s.requireAloneOn(old)
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}
