package assign

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/suite"
)

// released is the default layout of 0.3.0. No metric is too large for it, so it shows what moves and readers achieve with no widening.
var released = placement.Layout{Shards: 1024, Spread: 24, Bundled: true}

var small = placement.Layout{Shards: 64, Spread: 32}

func TestFirstAssignmentIsBalancedAndStaysPut(t *testing.T) {
	for _, c := range []struct{ nodes, zones int }{{1, 0}, {2, 0}, {3, 0}, {4, 0}, {5, 0}, {6, 3}, {7, 0}, {25, 0}, {100, 25}, {400, 100}, {399, 3}, {1000, 250}} {
		t.Run(fmt.Sprint(c.nodes), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, placement.Default(), c.nodes, c.zones)
			if w.m.Copies != min(c.nodes, 3) {
				t.Errorf("%d copies", w.m.Copies)
			}
			mean := float64(1024*w.m.Copies) / float64(c.nodes)
			w.expect("empty", max(1.08, math.Ceil(mean)/mean+0.01), 12)
			if w.copies > 0 {
				t.Errorf("%d replicas moved, with nothing changed since the first assignment", w.copies)
			}
		})
	}
}

func TestGrowAndShrinkUnderSkewedLoad(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	w := newWorld(t, 2, released, 3, 0)
	w.fill()
	w.expect("three nodes", 1.01, 2)
	w.add(1)
	w.expect("one added", 1.08, 3)
	w.add(26)
	w.expect("grown", 1.1, 16)
	w.add(270)
	w.expect("grown again", 1.25, 24)
	w.m.Leaving = w.nodes()[3:]
	w.expect("back", 1.01, 2)
	if len(w.m.Members) != 3 {
		t.Errorf("%d nodes are left", len(w.m.Members))
	}
}

// With no widening, the largest shard bounds the balance. Otherwise it must be as good as that of the released layout.
func TestTheDefaultLayoutGrowsEvenlyWithNoWidening(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	w := newWorld(t, 2, placement.Default(), 3, 0)
	w.fill()
	w.expect("three nodes", 1.01, 2)
	w.add(1)
	w.expect("one added", 1.08, 3)
	w.add(26)
	w.expect("grown", 1.1, 16)
	w.add(270)
	largestShard := float64(slices.Max(w.r.Loads)+emptyWeight) / float64(survey(w.m, w.r).mean)
	w.expect("grown again", max(largestShard+0.01, 1.25), 24)
}

func TestFullLoad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, placement.Default(), 400, 100)
	w.fill()
	floor := float64(slices.Max(w.r.Loads)+emptyWeight) / float64(survey(w.m, w.r).mean) // the largest shard, alone on its nodes
	limit := max(floor+0.01, 1.25)
	t.Logf("before: %+v; the largest shard is %.2f of a node", w.figures(), floor)
	w.expect("loads measured", limit, 24)

	for s := range w.r.Loads {
		w.r.Loads[s] += w.r.Loads[s] * int64(w.rng.IntN(5)-2) / 100
	}
	w.expect("loads drift by 2%", limit*1.02, 24)
	if w.copies > 30 {
		t.Errorf("noise moved %d replicas", w.copies)
	}
	for _, mb := range w.m.WithRole(cluster.Node) {
		if mb.Zone == "z7" {
			w.lose(mb.ID)
		}
	}
	w.expect("a machine lost", limit*1.02, 24)
	w.add(4)
	w.expect("a machine added", limit*1.02, 24)
}

func TestCopiesRiseOnlyOnceEveryShardHasThem(t *testing.T) {
	w := newWorld(t, 4, small, 1, 0)
	for want := 2; want <= 3; want++ {
		for w.add(1); w.round(); {
			if slices.ContainsFunc(w.m.Shards, func(s cluster.Shard) bool { return len(s.View.InSync) < w.m.Copies }) {
				t.Fatalf("Copies is %d before every shard has that many", w.m.Copies)
			}
		}
		w.expect("grown", 1.01, 2)
		if w.m.Copies != want {
			t.Fatalf("%d copies on %d nodes", w.m.Copies, want)
		}
	}
}

func TestNothingIsWarmedAgainWhileOneWarmReplicaServes(t *testing.T) {
	w := newWorld(t, 5, small, 6, 0)
	w.settle()
	before := w.m.Shards[0]
	away := before.Warm[0]
	w.copies = 0
	w.setState(away, cluster.Down)
	w.r.Away[away] = true
	w.settle()
	if !slices.Equal(w.m.Shards[0].Warm, before.Warm) || w.copies > 0 {
		t.Errorf("with one away: %+v after %d copies", w.m.Shards[0], w.copies)
	}
	w.setState(away, cluster.Up)
	w.round()
	if !slices.Equal(w.m.Shards[0].Cold, []cluster.ID{away}) {
		t.Errorf("it is asked first before it is warm again: %+v", w.m.Shards[0])
	}
	w.settle()
	if !slices.Equal(w.m.Shards[0].Warm, before.Warm) || w.m.Shards[0].Cold != nil {
		t.Errorf("after its return: %+v", w.m.Shards[0])
	}
}

func TestRebuildIsThrottled(t *testing.T) {
	w := newWorld(t, 6, placement.Default(), 30, 0)
	w.settle()
	for w.lose("n0000"); w.round(); {
		for _, n := range survey(w.m, w.r).nodes {
			if n.live && n.moves > 16 { // an eighth of its hundred or so shards
				t.Fatalf("%s takes part in %d moves", n.id, n.moves)
			}
		}
	}
	if _, ok := w.m.Members["n0000"]; ok {
		t.Error("the lost node is still needed")
	}
}

func TestARebuildIsCalledOffWhenTheLostNodeIsBackFirst(t *testing.T) {
	w := newWorld(t, 6, small, 9, 3)
	w.settle()
	before, moving := w.m.Clone(), 0
	w.lose("n0000")
	for range 3 { // while no copy ends
		w.m = w.m.Clone()
		Next(w.m, w.r)
	}
	for s := range w.m.Shards {
		if w.m.Shards[s].Joining != "" {
			moving++
		}
	}
	w.setState("n0000", cluster.Up)
	w.m = w.m.Clone()
	Next(w.m, w.r)
	for s, sh := range w.m.Shards {
		if moving == 0 || sh.Target != nil || !slices.Equal(sh.Replicas, before.Shards[s].Replicas) {
			t.Fatalf("after %d moves began, shard %d is %+v", moving, s, sh)
		}
	}
}

func TestZoneIsLostAndComesBack(t *testing.T) {
	w := newWorld(t, 7, small, 9, 3)
	for _, id := range []cluster.ID{"n0002", "n0005", "n0008"} {
		w.lose(id)
	}
	w.zones = 2
	if f := w.expect("two zones", 1.15, 5); f.sharedZones != 64 {
		t.Errorf("%d pairs of replicas share a zone, want one in each shard", f.sharedZones)
	}
	w.zones = 3
	w.add(9)
	w.expect("three again", 22/12.8+1e-9, 14) // the best possible: one zone has 64 replicas on three nodes, and the mean is 12.8
}

func TestRandomHistoriesKeepTheRules(t *testing.T) {
	t.Parallel()
	for seed := range suite.Size[uint64](4, 20) {
		w := newWorld(t, seed, small, 6, 0)
		for range 40 {
			nodes := w.nodes()
			switch id := nodes[w.rng.IntN(len(nodes))]; w.rng.IntN(6) {
			case 0:
				w.add(1 + w.rng.IntN(3))
			case 1:
				w.lose(id)
				w.add(1)
			case 2:
				w.setState(id, cluster.Down)
			case 3:
				w.setState(id, cluster.Up)
			case 4:
				w.m.Leaving = append(slices.Clone(w.m.Leaving), id)
				w.add(1)
			case 5:
				w.r.Loads[w.rng.IntN(small.Shards)] = w.rng.Int64N(3000)
			}
			for range w.rng.IntN(8) {
				w.round()
			}
		}
		for _, id := range w.nodes() {
			w.setState(id, cluster.Up)
		}
		w.expect("healed", 1.5, 40)
	}
}

func BenchmarkSettledRound(b *testing.B) {
	for _, nodes := range []int{400, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			w := newWorld(b, 1, placement.Default(), nodes, nodes/4)
			w.fill()
			w.expect("loads measured", math.Inf(1), math.MaxInt)
			for b.Loop() {
				Next(w.m.Clone(), w.r)
			}
		})
	}
}

func TestMoveGoesOnWhenAReplicaIsLostBetweenSteps(t *testing.T) {
	w := newWorld(t, 8, placement.Layout{Shards: 1, Spread: 1}, 3, 0)
	w.add(2)
	s := &w.m.Shards[0]
	s.Replicas, s.Target = []cluster.ID{"n0003", "n0001", "n0002"}, []cluster.ID{"n0003", "n0004", "n0002"}
	s.View.InSync = []cluster.ID{"n0000", "n0001", "n0002", "n0003"}
	w.lose("n0001")
	w.expect("one lost", math.Inf(1), 2)
}

func TestLightBundlesStayWholeAndHeavyOnesSpread(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, placement.Default(), 12, 0)
	size := w.m.Layout.Bundle()
	for s := range w.r.Loads {
		w.r.Loads[s] = 5000
		if s < size {
			w.r.Loads[s] = 300_000
		}
	}
	w.add(48)
	w.settle()
	w.lose("n0020")
	w.expect("grown, and one lost", 1.1, 24)
	whole := 0
	for first := 0; first < len(w.m.Shards); first += size {
		warm := map[string]bool{}
		for _, s := range w.m.Shards[first : first+size] {
			warm[fmt.Sprint(s.Warm)] = true
		}
		if len(warm) == 1 {
			whole++
		} else if first == 0 && len(warm) < size {
			t.Errorf("the heavy bundle is on %v", warm)
		}
	}
	if whole < 240 || whole == 256 {
		t.Errorf("%d of 256 bundles are whole", whole)
	}
}

// Here four nodes of a zone with consecutive names share a machine.
func TestTheNodesOfAMachineHaveTheirOtherCopiesOnDifferentMachines(t *testing.T) {
	const nodes, zones, perMachine = 396, 3, 4
	w := newWorld(t, 1, placement.Default(), nodes, zones)
	machineOf := map[cluster.ID]int{}
	for i, id := range w.nodes() {
		machineOf[id] = i/(zones*perMachine)*zones + i%zones
	}
	partners := map[[2]int]bool{}
	for _, s := range w.m.Shards {
		for i, a := range s.Replicas {
			for _, b := range s.Replicas[:i] {
				partners[[2]int{machineOf[a], machineOf[b]}] = true
				partners[[2]int{machineOf[b], machineOf[a]}] = true
			}
		}
	}
	if mean := float64(len(partners)) / (nodes / perMachine); mean < 7 {
		t.Errorf("a machine shares shards with %.1f others, of 8 at most", mean)
	}
}

// A write costs a node a message for each of its peers.
func TestNodesThatJoinOneByOneKeepFewPeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, placement.Default(), 3, 0)
	w.fill()
	for range suite.Size(13, 21) {
		w.add(1)
		w.expect("one added", 1.1, 12)
	}
	if f := w.figures(); f.meanPeers > 8.5 {
		t.Errorf("a mean node has %.1f peers", f.meanPeers)
	}
}

func TestOnlyMovesThatCanWaitAreHeldBackForQueries(t *testing.T) {
	t.Parallel()
	mostMoves := func(hasQueries bool, change func(*world)) (most int) {
		w := newWorld(t, 1, placement.Default(), 9, 3)
		w.r.Efforts = map[cluster.ID]cluster.Effort{}
		for _, id := range w.nodes() {
			if hasQueries {
				w.r.Efforts[id] = cluster.Effort{CPU: 50_000, Reads: map[cluster.ShardID]int64{0: 10_000}}
			}
		}
		change(w)
		Next(w.m, w.r)
		for _, n := range survey(w.m, w.r).nodes {
			if n.live {
				most = max(most, n.moves)
			}
		}
		w.expect("afterwards", 1.6, 12)
		return most
	}
	grow, shrink, lose := func(w *world) { w.add(9) }, func(w *world) { w.m.Leaving = w.nodes()[6:] }, func(w *world) { w.lose("n0000") }
	for name, change := range map[string]func(*world){"growing": grow, "shrinking": shrink} {
		if idle, serving := mostMoves(false, change), mostMoves(true, change); serving > gentleMoves || idle <= gentleMoves {
			t.Errorf("%s: a node takes part in %d moves, and in %d under queries", name, idle, serving)
		}
	}
	if idle, serving := mostMoves(false, lose), mostMoves(true, lose); serving != idle {
		t.Errorf("a lost node's copies are rebuilt %d at a time, but %d under queries", idle, serving)
	}
}
