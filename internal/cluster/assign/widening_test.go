package assign

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	bench "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen/policy"
)

func TestAGridsShardsStayApartAsAClusterGrows(t *testing.T) {
	// meetings counts the pairs of copies of one grid's shards that share a node.
	meetings := func(knowsGrids bool) (pairs int) {
		w := newWorld(t, 1, placement.Layout{Shards: 256, Spread: 8}, 3, 0)
		for s := range w.r.Loads {
			w.r.Loads[s] = 5000 + w.rng.Int64N(10_000)
		}
		var grids []*cluster.Grid
		for i := range 4 {
			grid := &cluster.Grid{Metric: fmt.Sprint(i), Shape: placement.Shape{Bands: 1, Rows: 12}}
			for _, s := range w.rng.Perm(len(w.r.Loads))[:12] {
				grid.Shards = append(grid.Shards, cluster.ShardID(s))
			}
			grids = append(grids, grid)
		}
		if knowsGrids {
			w.m.Grids = grids
		}
		w.add(45)
		w.expect("grown", 1.15, 48)
		for _, grid := range grids {
			held := map[cluster.ID]int{}
			for _, s := range grid.Shards {
				for _, id := range w.m.Shards[s].Replicas {
					pairs += held[id]
					held[id]++
				}
			}
		}
		return pairs
	}
	with, without := meetings(true), meetings(false)
	t.Logf("%d pairs meet, and %d if the grids are not known", with, without)
	require.Less(t, with, without/2)
}

// A wideningWorld runs the policy that widens metrics over the benchmark's fleet. A move takes no time.
type wideningWorld struct {
	*world
	*filling
	data    *bench.World
	queries [][]*selector
	times   float64 // the benchmark's rate of queries
	moves   int
	copied  int
}

func (x *wideningWorld) eachSeries(metric string, visit func(labels.Labels)) {
	for _, s := range x.data.Sources {
		source := s.Labels(0)
		for _, t := range s.Service.Templates {
			if t.Labels.Get("__name__") == metric {
				visit(bench.SeriesLabels(source, t))
			}
		}
	}
}

// fleet spends the cores of a profile at full load, as TestHeatOfTheBenchmark does, and returns what the nodes would report.
func (x *wideningWorld) fleet() *policy.Fleet {
	asked := slices.Concat(x.queries...)
	seen := map[*selector]bool{}
	kept := slices.DeleteFunc(slices.Clone(asked), func(s *selector) (again bool) { again, seen[s] = seen[s], true; return again })
	x.r.Loads = x.loads
	x.readCPU, x.exactCPU, x.keepCPU = x.spend(2*x.times, asked), x.spend(8.4*x.times, asked), x.spend(7.8/warmCopies*x.times, kept)
	x.measure()
	x.reportCapacities()
	byMetric, selected, all := map[string][]*selector{}, map[string]float64{}, 0.0
	for _, s := range asked {
		byMetric[s.metric] = append(byMetric[s.metric], s)
		selected[s.metric] += float64(s.series)
		all += float64(s.series)
	}
	f := &policy.Fleet{Map: x.m, Loads: x.loads, Efforts: x.r.Efforts, Capacities: x.r.Capacities}
	for metric, parts := range x.metrics {
		cpu := make([]int64, len(x.loads))
		if selected[metric] > 0 {
			cpu = x.spend(10.4*x.times*selected[metric]/all, byMetric[metric])
		}
		for shard, series := range parts {
			f.Parts = append(f.Parts, policy.Part{Metric: metric, Shard: cluster.ShardID(shard), Series: int64(series), CPU: cpu[shard]})
		}
	}
	return f
}

func (x *wideningWorld) widen(f *policy.Fleet, need policy.Need) bool {
	counters := map[cluster.ShardID]*policy.Counter{}
	x.eachSeries(need.Metric, func(ls labels.Labels) {
		shard := x.m.ShardOf(ls)
		if counters[shard] == nil {
			counters[shard] = &policy.Counter{}
		}
		counters[shard].Add(placement.PodOf(ls.Get))
	})
	var census policy.Census
	for _, c := range counters {
		census = census.Plus(c.Census())
	}
	census.Memory = census.Series() // as in sizeOf
	f.Map = x.m
	x.reportCapacities()
	plan, err := policy.Propose(f, RoomOf(f.Map, f.Capacities, nil), need, census)
	if err != nil {
		return false
	}
	grid := *plan.Move.To
	grid.Version.Generation = plan.Move.From.Generation + 1
	x.m = x.m.Learn([]*cluster.Grid{&grid})
	x.grids = x.m.Grids
	for shard, series := range x.metrics[need.Metric] {
		x.loads[shard] -= int64(series)
	}
	clear(x.metrics[need.Metric])
	x.eachSeries(need.Metric, func(ls labels.Labels) {
		shard := x.m.ShardOf(ls)
		x.metrics[need.Metric][int(shard)]++
		x.loads[shard]++
		x.copied++
	})
	x.moves++
	return true
}

func (x *wideningWorld) widenAll() {
	for range 6 {
		x.fleet()
		x.settle()
		moves, f := x.moves, x.fleet()
		for _, need := range policy.Outgrown(f) {
			x.widen(f, need)
		}
		if x.moves == moves {
			return
		}
	}
	require.Fail(x.t, "the policy never came to rest")
}

func (x *wideningWorld) describe() string {
	x.fleet()
	x.settle()
	hottest, readers := x.hottest()
	return fmt.Sprintf("held %.2f, CPU %.2f with %d readers, %d moves of %.1f million series, %s",
		x.figures().heaviest, hottest, readers, x.moves, float64(x.copied)/1e6, x.reads(x.filling, x.queries))
}

// TestWideningTheBenchmark logs the fullest node's series over the mean, and the busiest node's CPU over the median, at five times the queries.
func TestWideningTheBenchmark(t *testing.T) {
	if !*raceLayouts {
		t.Skip("give -layouts")
	}
	for _, seed := range []uint64{1, 2} {
		for _, shape := range []string{"", bench.Huge, bench.Bare, bench.OneJob, bench.Federated} {
			t.Run(fmt.Sprint(seed, "/", shape, "fleet"), func(t *testing.T) {
				t.Parallel()
				data, err := bench.New(bench.Config{Seed: seed, Scale: 1, Shape: shape})
				require.NoError(t, err)
				queries := selectors(t, data)
				for _, c := range []struct {
					made, nodes int
					layout      placement.Layout
				}{{400, 400, placement.Default()}, {3, 400, placement.Default()}, {1000, 1000, placement.For(1000)}, {400, 400, released}} {
					f := fill(data, c.layout)[0]
					x := &wideningWorld{world: newWorld(t, seed, f.Layout, c.made, 100), filling: f, data: data, queries: queries, times: 5}
					x.maxSeries = 1_200_000 * int64(400/min(c.made, 400))
					x.byHeat = true
					x.r.Loads = f.loads
					x.add(c.nodes - c.made)
					x.settle()
					x.maxSeries = 1_200_000
					before := x.describe()
					x.widenAll()
					t.Logf("%q %v, %d nodes, made with %d:\n  before: %s\n  after:  %s", shape, f.Layout, c.nodes, c.made, before, x.describe())
				}
			})
		}
	}
}
