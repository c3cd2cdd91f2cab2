package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// d shares a zone with a, and e with b. Either zone is lost at any moment, perhaps with the leading controller.
func TestAZoneMayBeLostJustAsAHotShardsReadersGo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		w := newWorld(seed, 5, 3, 1, bugs{})
		w.logFaults()
		w.requireHealthy()
		s := scene{world: w, t: t}
		s.useZones()
		s.publish(func(m *cluster.Map) { m.Shards[0].Readers = []cluster.ID{"d", "e"} })
		s.await("the readers have joined", s.healthy)
		s.commit()
		s.publish(func(m *cluster.Map) { m.Shards[0].Readers = nil })
		s.await("they are dropped", func() bool { return slices.Contains(s.view(0).Dropped, "e") })
		s.run(time.Duration(seed/4) * ms)
		s.nodes[seed%2].kill(true)
		s.nodes[seed%2+3].kill(true)
		if seed%4 > 1 {
			s.elect(nil)
		}
		require.True(t, s.write(0, time.Minute), "seed %d: %v; the view is %+v", seed, s.err, s.view(0))
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// sceneWithPartedTwins has two readers join one after the other. It ends just as the view of five has committed.
func sceneWithPartedTwins(t *testing.T, seed uint64) scene {
	w := newWorld(seed, 5, 3, 1, bugs{})
	w.requireHealthy()
	s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
	s.useZones()
	for _, reader := range []cluster.ID{"d", "e"} {
		s.commit()
		s.publish(func(m *cluster.Map) { m.Shards[0].Readers = append(slices.Clone(m.Shards[0].Readers), reader) })
		s.await("the reader has joined", s.healthy)
	}
	s.commit()
	require.ElementsMatch(t, []cluster.ID{"a", "d"}, s.view(0).Twins, "seed %d", seed)
	return s
}

func TestTheNewsConfirmsReadsOfAShardWithPartedTwins(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := sceneWithPartedTwins(t, seed)
		s.run(time.Second)
		for _, n := range s.nodes {
			require.Equal(t, s.view(0).Epoch, n.proc.permits[0].Epoch, "seed %d", seed)
		}
		s.cutOffTwins()
		require.True(t, s.write(0, time.Minute), "seed %d: %v; the view is %+v", seed, s.err, s.view(0))
		s.a.proc.checkEpoch(0)
		s.d.proc.checkEpoch(0)
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// The backups have yet to hear that the view of five has committed.
func TestAZoneMayBeLostJustAsASecondReaderJoins(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := sceneWithPartedTwins(t, seed)
		s.cutOffTwins()
		s.must(s.write(0, 5*time.Second), "writes go on")
	}
}

// Each list has the numbers of readers that a shard is given in turn. Those of one step join in any order.
var growths = [][]int{{2}, {1, 2}, {3}, {2, 3}, {3, 4}, {3, 5}}

// loseAZoneAsReadersJoin loses any zone just after any of the views of a growth's last step, perhaps with the leading controller.
// Uneven links leave the members at different stages of that view.
func loseAZoneAsReadersJoin(seed uint64, tell func(string, ...any)) *world {
	w := newWorld(seed, 8, 3, 1, bugs{})
	w.story = tell
	w.logFaults()
	w.useZones()
	for _, count := range growths[w.rng.IntN(len(growths))] {
		w.requireHealthy()
		w.publish(func(m *cluster.Map) { m.Shards[0].Readers = []cluster.ID{"d", "e", "f", "g", "h"}[:count] })
	}
	w.latency = map[[2]int]time.Duration{}
	for range w.rng.IntN(30) {
		w.latency[[2]int{w.rng.IntN(len(w.nodes) + 1), w.rng.IntN(len(w.nodes))}] = w.between(0, 100*ms)
	}
	for range 1 + w.rng.IntN(3) {
		epoch := w.view(0).Epoch
		w.runUntil(2*time.Second, func() bool { return w.view(0).Epoch > epoch })
	}
	w.run(w.between(0, []time.Duration{60 * ms, 300 * ms, time.Second}[w.rng.IntN(3)]))
	w.loseZone(w.nodes[w.rng.IntN(3)].zone())
	if w.chance(0.5) {
		w.elect(nil)
	}
	lostAt := w.now
	if !w.write(0, 8*time.Second) {
		w.failf("no write commits under %+v", w.view(0))
	}
	w.count["slowest failover, ms"] = int((w.now - lostAt) / ms)
	w.heal()
	return w
}

func TestRandomLossesOfAZoneAsReadersJoin(t *testing.T) {
	runWorlds(t, loseAZoneAsReadersJoin)
}

func (s scene) cutOffTwins() {
	for _, twin := range []*node{s.a, s.d} {
		s.cut(twin.index, s.b.index, s.c.index, s.node("e").index, s.controller())
	}
}

// In both runs a node is written off within seconds of its death, while a replica that is cut off still holds its grant.
func TestTheLastGrantsOfANodeThatIsWrittenOffAreOutwaited(t *testing.T) {
	for _, seed := range []uint64{2353, 16806} {
		require.NoError(t, simulateWide((*world).operatorFaults, seed, bugs{}, nil).err, "seed %d", seed)
	}
}

// The view of a and b cannot commit while one of their disks hangs, and cannot spare that member until c is back.
func TestACopyReturnsToAHotShardWhoseViewCannotCommit(t *testing.T) {
	play(t, func(s scene) {
		s.publish(func(m *cluster.Map) { m.Shards[0].Readers = []cluster.ID{"d"} })
		s.await("the reader has joined", s.healthy)
		for _, n := range []*node{s.c, s.d} {
			n.kill(true)
			s.commit()
		}
		s.run(5 * time.Second)
		s.hangDisk(s.a, 40*time.Second)
		s.offer(0)
		s.run(100 * ms)
		s.c.start()
		s.commit()
	})
}
