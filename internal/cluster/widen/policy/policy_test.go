package policy_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suite"
)

// layouts are today's, and those of clusters that earlier releases made.
var layouts = map[string]placement.Layout{
	"default": placement.Default(), "0.3.0": {Shards: 1024, Spread: 24, Bundled: true}, "0.1.0": {Shards: 1024, Spread: 24},
}

func TestOneGrowingSourceLeavesTheNodesEven(t *testing.T) {
	for name, layout := range layouts {
		for _, pods := range []int{0, 1, 1000} {
			t.Run(fmt.Sprint(name, " with pods: ", pods), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, layout, 24)
				w.addFleet(30_000, 50)
				for range 20 {
					w.addSource("huge", "state", "exporter", 30_000, pods)
					w.settle()
				}
				t.Logf("the fullest node has %.2f times the median, after %d moves to %d shards", w.skew(), w.moves, w.m.Directory().SpreadOf("huge"))
				require.Less(t, w.skew(), 1.5)
				require.LessOrEqual(t, w.moves, 5)
				require.Len(t, w.m.Grids, 1, "a small metric has moved")
			})
		}
	}
}

func TestAClusterThatHasGrownIsAsGoodAsOneMadeAtItsSize(t *testing.T) {
	suite.Large(t)
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const nodes, seriesPerNode = 400, 30_000
			made, grown := newWorld(t, layout, nodes), newWorld(t, layout, 3)
			made.addFleet(nodes*seriesPerNode, 500)
			made.balance()
			unwidened := made.skew()
			made.settle()
			for _, size := range []int{3, 6, 12, 25, 50, 100, 200, nodes} {
				grown.growTo(size)
				grown.series, grown.parts = map[string][]labels.Labels{}, map[string]map[cluster.ShardID]int64{}
				grown.addFleet(size*seriesPerNode, 500)
				grown.settle()
			}
			t.Logf("fullest over median: %.2f unwidened, %.2f made, %.2f grown; shards asked: %.1f, %.1f; moves: %d, %d",
				unwidened, made.skew(), grown.skew(), made.shardsAsked(), grown.shardsAsked(), made.moves, grown.moves)
			require.Less(t, grown.skew(), min(1.2*made.skew(), 1.5))
			require.Less(t, grown.shardsAsked(), 1.2*made.shardsAsked())
		})
	}
}

func TestAHeavyNodeDividesNoMetricWhileSmallShardsCanEvenItOut(t *testing.T) {
	f := newWorld(t, placement.Default(), 24).fleet()
	node := f.Map.Shards[0].Replicas[0]
	for i, s := range f.Map.Shards {
		f.Loads[i] = 1000
		if slices.Contains(s.Replicas, node) {
			f.Loads[i] = 2000
		}
	}
	shard := f.Map.ShardsFor(cluster.Whole("m"))[0]
	f.Map.Shards[shard].Replicas = f.Map.Shards[0].Replicas
	f.Loads[shard] = 80_000 // half of a mean node
	f.Parts = []policy.Part{{Metric: "m", Shard: shard, Series: f.Loads[shard]}}
	require.Empty(t, policy.Outgrown(f))
}

// The nodes are so large that the part is a small share of one.
func TestAMetricIsWidenedWhileItsPartsCanStillMove(t *testing.T) {
	f := newWorld(t, placement.Default(), 24).fleet()
	for i := range f.Loads {
		f.Loads[i] = 300_000
	}
	f.Parts = []policy.Part{{Metric: "m", Shard: f.Map.ShardsFor(cluster.Whole("m"))[0], Series: 3_000_000}}
	require.Empty(t, policy.Outgrown(f))
	f.Parts[0].Series = 4_100_000
	needs := policy.Outgrown(f)
	require.Len(t, needs, 1)
	plan, err := policy.Propose(f, roomOf(f), needs[0], policy.Census{Sources: []policy.Source{{Job: 1, Series: 4 * 4_100_000}}, LargestPart: 4_100_000})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(plan.Move.To.Shards), 11, "cells of 1.5 million")
}

func TestNothingMovesWhereEveryNodeHoldsEverything(t *testing.T) {
	w := newWorld(t, placement.Default(), 3)
	w.addSource("huge", "state", "exporter", 600_000, 0)
	require.Empty(t, policy.Outgrown(w.fleet()))
}

func TestARunawayMetricIsNotSpreadOverTheFleet(t *testing.T) {
	w := newWorld(t, placement.Default(), 24)
	w.maxSeries = 200_000
	w.addSource("runaway", "api", "one", 500_000, 0)
	w.settle()
	require.Zero(t, w.moves)
	require.ErrorContains(t, w.refusals[0], "of all nodes' series limits")
}

func TestNoCellGoesToANodeWithoutRoomOrAShardThatIsShort(t *testing.T) {
	w := newWorld(t, placement.Default(), 12)
	w.addSource("huge", "state", "exporter", 100_000, 0)
	down := w.m.Members["n0000"]
	down.State = cluster.Down
	w.m.Members[down.ID] = down
	f := w.fleet()
	f.Capacities["n0003"] = cluster.Capacity{MaxMemory: 1000, Shards: map[cluster.ShardID]cluster.Size{0: {Memory: 601}}, FreeBytes: 1 << 40}
	f.Capacities["n0006"] = cluster.Capacity{MaxMemory: 1 << 30, Shards: map[cluster.ShardID]cluster.Size{0: {Bytes: 90}}, FreeBytes: 10}
	require.NoError(t, w.widen(f, policy.Ordered(f, "huge", 0)))
	for _, shard := range w.m.Grids[0].Shards {
		for _, unfit := range []cluster.ID{"n0000", "n0003", "n0006"} {
			require.NotContains(t, w.m.Shards[shard].Replicas, unfit)
		}
	}
	f = w.fleet()
	for id := range f.Capacities {
		f.Capacities[id] = cluster.Capacity{MaxMemory: 1000}
	}
	require.ErrorContains(t, w.widen(f, policy.Ordered(f, "huge", 0)), "nodes with room")
}

func TestAnEvenlyFullFleetWidensAMetricWhileItsNodesStaySafe(t *testing.T) {
	widenAt := func(percent int64) error {
		w := newWorld(t, placement.Default(), 12)
		w.addSource("huge", "state", "exporter", 100_000, 0)
		f := w.fleet()
		for id := range f.Capacities {
			held := map[cluster.ShardID]cluster.Size{0: {Memory: percent * 10_000}}
			f.Capacities[id] = cluster.Capacity{MaxMemory: 1_000_000, Shards: held, FreeBytes: 1 << 40}
		}
		return w.widen(f, policy.Ordered(f, "huge", 0))
	}
	require.NoError(t, widenAt(75))
	require.ErrorContains(t, widenAt(84), "under 85% of the series limit")
}

// Nodes with cheap series have room for many more of those, and for few of a pair's.
func TestACellNeedsRoomForItsBytesAndNotForItsCount(t *testing.T) {
	w := newWorld(t, placement.Default(), 12)
	w.maxSeries = 1_000_000
	w.addSource("huge", "state", "exporter", 400_000, 0)
	f, census := w.fleet(), w.census("huge")
	_, err := policy.Propose(f, roomOf(f), policy.Ordered(f, "huge", 8), census)
	require.NoError(t, err)
	census.Memory *= 6
	_, err = policy.Propose(f, roomOf(f), policy.Ordered(f, "huge", 8), census)
	require.ErrorContains(t, err, "nodes with room")
}

func TestAnOperatorGetsTheShardsAskedFor(t *testing.T) {
	w := newWorld(t, placement.Layout{Shards: 64, Spread: 8, Bundled: true}, 6)
	w.addFleet(50_000, 0)
	w.addSource("m0", "state", "exporter", 20_000, 50)
	require.NoError(t, w.widen(w.fleet(), policy.Ordered(w.fleet(), "m0", 0)))
	require.GreaterOrEqual(t, w.m.Directory().SpreadOf("m0"), 16)
	for _, cells := range []int{1, 2, 7, 13, 32, 32} {
		require.NoError(t, w.widen(w.fleet(), policy.Ordered(w.fleet(), "m0", cells)))
		require.Equal(t, cells, w.m.Directory().SpreadOf("m0"))
	}
	require.Equal(t, fault.KindInvalid, fault.KindOf(w.widen(w.fleet(), policy.Ordered(w.fleet(), "m0", 33))))
	require.Equal(t, fault.KindInvalid, fault.KindOf(w.widen(w.fleet(), policy.Ordered(w.fleet(), "typo", 0))))
}

func TestAHotMetricIsWidenedUnlessTheFleetIsOverloaded(t *testing.T) {
	w := newWorld(t, placement.Default(), 100)
	w.addFleet(100_000, 0)
	withHeat := func(times int64, behind int) *policy.Fleet {
		f := w.fleet()
		f.Parts = nil
		f.Loads[0] += 100_000_000 // so that the metric is small among the rest
		f.Efforts = map[cluster.ID]cluster.Effort{}
		for i, id := range slices.Sorted(maps.Keys(w.m.Members)) {
			f.Efforts[id] = cluster.Effort{CPU: 200_000, Behind: i < behind}
		}
		for shard, series := range w.partsOf("m0") {
			half := policy.Part{Metric: "m0", Shard: shard, Series: series, CPU: times * 100_000}
			f.Parts = append(f.Parts, half, half)
		}
		return f
	}
	require.Empty(t, policy.Outgrown(withHeat(2, 0)), "further readers are enough")
	require.Empty(t, policy.Outgrown(withHeat(8, 50)))
	largest := w.census("m0").LargestPart
	needs := policy.Outgrown(withHeat(8, 0))
	require.Len(t, needs, 1)
	require.True(t, needs[0].Hot)
	require.NoError(t, w.widen(withHeat(8, 0), needs[0]))
	require.Less(t, w.census("m0").LargestPart, largest/2)
}

func TestPartsThatAMoveHasLeftBehindDoNotCount(t *testing.T) {
	w := newWorld(t, placement.Default(), 24)
	w.addSource("huge", "state", "exporter", 600_000, 0)
	old := w.fleet().Parts
	w.settle()
	f := w.fleet()
	f.Parts = append(f.Parts, old...)
	require.Empty(t, policy.Outgrown(f))
}

func TestACensusKeepsEverySeriesAndItsLargestSources(t *testing.T) {
	var a, b policy.Counter
	for i := range uint64(20_000) {
		a.Add(placement.Pod{Job: i%3000 + 1, Instance: i + 2})
		b.Add(placement.Pod{Job: 1, Instance: 1, Name: i%2 + 1})
	}
	census := a.Census().Plus(b.Census())
	require.EqualValues(t, 40_000, census.Series())
	require.Contains(t, census.Sources, policy.Source{Job: 1, Instance: 1, Series: 20_000, LargestPod: 10_000})
	require.Less(t, len(census.Sources), 3000)
}

// nextAt asks a pacer every second, and returns when it first lets a move begin.
func nextAt(p *policy.Pacer, from time.Duration, d cluster.Directory, needs ...policy.Need) (time.Duration, string) {
	for now := from; ; now += time.Second {
		p.Observe(now, d)
		if need, ok := p.Next(now, needs, 24); ok {
			return now, need.Metric
		}
	}
}

func TestThePacerRunsOneMoveAtATimeAndBacksOff(t *testing.T) {
	var p policy.Pacer
	a, b := policy.Need{Metric: "a"}, policy.Need{Metric: "b"}
	d := cluster.NewDirectory(placement.Default())
	now, metric := nextAt(&p, 0, d, a, b)
	require.Equal(t, "a", metric)
	for range 100 { // while the nodes report the move
		now += time.Second
		p.Began(now, "a", 1)
		p.Observe(now, d)
		_, ok := p.Next(now, []policy.Need{a, b}, 24)
		require.False(t, ok)
	}
	ended := now
	now, metric = nextAt(&p, now, d, a, b)
	require.Equal(t, "b", metric, "a was cancelled")
	require.Greater(t, now-ended, time.Second)
	require.NotEmpty(t, p.Failure("a"))

	var waits []time.Duration
	for range 10 {
		next, _ := nextAt(&p, now, d, a)
		waits = append(waits, next-now)
		now = next
		p.Began(now, "a", 1)
	}
	require.IsNonDecreasing(t, waits)
	require.InDelta(t, time.Hour, waits[9], float64(time.Minute))

	d = d.Learn([]*cluster.Grid{{Metric: "a", Version: cluster.GridVersion{Generation: 1}, Shards: []cluster.ShardID{1}}})
	a.Hot = true
	next, _ := nextAt(&p, now, d, a)
	require.Empty(t, p.Failure("a"))
	require.InDelta(t, 10*time.Minute, next-now, float64(time.Minute), "the averages of CPU need time")
}

func TestALargeFleetMovesSeveralMetricsAtOnce(t *testing.T) {
	var needs []policy.Need
	for i := range 30 {
		needs = append(needs, policy.Need{Metric: fmt.Sprint("m", i)})
	}
	movingAfterAMinute := func(nodes int, inherited ...string) int {
		var p policy.Pacer
		for now := time.Second; now < time.Minute; now += time.Second {
			for _, metric := range append(p.Moving(), inherited...) {
				p.Began(now, metric, 1)
			}
			p.Observe(now, cluster.NewDirectory(placement.Default()))
			if need, ok := p.Next(now, needs, nodes); ok {
				require.NotContains(t, p.Moving(), need.Metric)
				p.Planned(now, need.Metric, 1, policy.Copies{})
			}
		}
		return len(p.Moving())
	}
	require.Equal(t, 1, movingAfterAMinute(6))
	require.Equal(t, 4, movingAfterAMinute(100))
	require.Equal(t, 12, movingAfterAMinute(1000))
	require.Equal(t, 1, movingAfterAMinute(1000, "of the last leader"))
}

func TestMovesAtOnceDoNotCountOnTheSameRoom(t *testing.T) {
	w := newWorld(t, placement.Default(), 48)
	w.maxSeries = 100_000
	var metrics []string
	for i := range 12 {
		metrics = append(metrics, fmt.Sprint("m", i))
		w.addSource(metrics[i], "state", "exporter", 80_000, 0)
	}
	f := w.fleet()
	arriving := map[cluster.ID]int64{}
	for _, metric := range metrics {
		plan, err := policy.Propose(f, roomOf(f), policy.Ordered(f, metric, 8), w.census(metric))
		if err != nil {
			require.ErrorContains(t, err, "nodes with room")
			continue
		}
		copies := policy.CopiesOf(plan.Move.To, w.census(metric))
		f.Arriving = append(f.Arriving, copies)
		for _, shard := range copies.Targets {
			for _, node := range w.m.Shards[shard].Replicas {
				arriving[node] += copies.Each.Memory
				require.LessOrEqual(t, arriving[node], w.maxSeries*60/100)
			}
		}
	}
	require.Greater(t, len(f.Arriving), 1)
	require.Less(t, len(f.Arriving), len(metrics))
}

func TestOnlyLastingHeatWidensAMetric(t *testing.T) {
	w := newWorld(t, placement.Default(), 100)
	w.addFleet(100_000, 0)
	f := w.fleet()
	f.Loads[0] += 100_000_000 // so that the metric is small among the rest
	f.Efforts = map[cluster.ID]cluster.Effort{}
	for id := range w.m.Members {
		f.Efforts[id] = cluster.Effort{CPU: 100_000}
	}
	widensAfter := func(burst time.Duration, medians, mediansAfter float64) (time.Duration, bool) {
		var p policy.Pacer
		average := 0.0 // as the nodes keep it
		for now := time.Second; now < 20*time.Minute; now += time.Second {
			if now > burst {
				medians = mediansAfter
			}
			average += (medians*100_000 - average) * (1 - math.Exp(-1.0/120))
			f.Parts = []policy.Part{{Metric: "m0", Shard: w.m.ShardsFor(cluster.Whole("m0"))[0], Series: 12_000, CPU: int64(average)}}
			if _, ok := p.Next(now, policy.Outgrown(f), f.Nodes()); ok {
				return now, true
			}
		}
		return 0, false
	}
	for _, medians := range []float64{20, 200, 2000} {
		_, widens := widensAfter(2*time.Minute, medians, 1)
		require.False(t, widens)
		after, widens := widensAfter(time.Hour, medians, 1)
		require.True(t, widens)
		require.Less(t, after, 4*time.Minute)
		_, widens = widensAfter(time.Minute, medians, 12)
		require.True(t, widens, "what is left after the burst is still too hot")
	}
}

func TestNoMetricMovesWhileANewClusterFills(t *testing.T) {
	const full = 40 * time.Second
	w := newWorld(t, placement.Default(), 48)
	w.addFleet(100_000, 0)
	f := w.fleet()
	shard := w.m.ShardsFor(cluster.Whole("m0"))[0]
	var p policy.Pacer
	for now := time.Second; now < 2*full; now += time.Second {
		f.Loads[shard] = 4_000_000 * int64(min(now, full)) / int64(full)
		f.Parts = []policy.Part{{Metric: "m0", Shard: shard, Series: f.Loads[shard]}}
		if _, ok := p.Next(now, policy.Outgrown(f), f.Nodes()); ok {
			require.Greater(t, now, full)
			return
		}
	}
	t.Fatal("the metric never moved")
}

func TestPodsWithNoInstanceAreNotTakenForOne(t *testing.T) {
	var total policy.Census
	for shard := range 4 {
		var counter policy.Counter
		for range 700 {
			counter.Add(placement.Pod{Job: 1, Name: uint64(shard + 1)})
		}
		total = total.Plus(counter.Census())
	}
	require.Equal(t, []policy.Source{{Job: 1, Series: 2800, LargestPod: 700}}, total.Sources)
}

// TestOnlyLastingHeatWidensAMetric shows that about three minutes of heat suffice.
func TestAMetricStaysWideAfterItsHeat(t *testing.T) {
	w := newWorld(t, placement.Default(), 100)
	w.addFleet(100_000, 0)
	withCPU := func(ofEachPart int64) *policy.Fleet {
		f := w.fleet()
		f.Loads[0] += 100_000_000 // so that the metric is small among the rest
		f.Efforts = map[cluster.ID]cluster.Effort{}
		for id := range w.m.Members {
			f.Efforts[id] = cluster.Effort{CPU: 100_000}
		}
		f.Parts = nil
		for shard, series := range w.partsOf("m0") {
			f.Parts = append(f.Parts, policy.Part{Metric: "m0", Shard: shard, Series: series, CPU: ofEachPart})
		}
		return f
	}
	shardsAfter := func(f *policy.Fleet) int {
		for _, need := range policy.Outgrown(f) {
			require.NoError(t, w.widen(f, need))
		}
		return len(w.partsOf("m0"))
	}
	before := shardsAfter(withCPU(0))
	wide := shardsAfter(withCPU(2_000_000))
	require.Greater(t, wide, before)
	require.Equal(t, wide, shardsAfter(withCPU(0)))
}
