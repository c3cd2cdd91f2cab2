package policy_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen/policy"
)

// weight is how many series each label set of a world stands for at first.
const weight = 100

// A world runs the policy beside package assign. Copies and moves take one round.
type world struct {
	t         *testing.T
	m         *cluster.Map
	series    map[string][]labels.Labels
	parts     map[string]map[cluster.ShardID]int64
	weight    int64
	maxSeries int64
	moves     int
	refusals  []error
}

func newWorld(t *testing.T, layout placement.Layout, nodes int) *world {
	w := &world{t: t, series: map[string][]labels.Labels{}, parts: map[string]map[cluster.ShardID]int64{}, weight: weight, maxSeries: 100_000_000}
	w.m = &cluster.Map{Layout: layout, Members: map[cluster.ID]cluster.Member{}}
	w.growTo(nodes)
	assign.First(w.m)
	w.syncViews()
	return w
}

func (w *world) growTo(nodes int) {
	for i := len(w.m.Members); i < nodes; i++ {
		id := cluster.ID(fmt.Sprintf("n%04d", i))
		w.m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up}
	}
}

// addSource gives a source more series. With no pods they have no pod label.
func (w *world) addSource(metric, job, instance string, series, pods int) {
	for i := range series / weight {
		b := labels.NewBuilder(labels.FromStrings("__name__", metric, "job", job, "instance", instance, "id", fmt.Sprint(len(w.series[metric]))))
		if pods > 0 {
			b.Set("pod", fmt.Sprint(instance, "-", i%pods))
		}
		w.series[metric] = append(w.series[metric], b.Labels())
	}
	delete(w.parts, metric)
}

// addFleet adds metrics and jobs whose sizes fall off as in real fleets.
func (w *world) addFleet(series, metrics int) {
	rng := rand.New(rand.NewPCG(1, 2))
	metricOf, jobOf := rand.NewZipf(rng, 1.1, 3, uint64(metrics)), rand.NewZipf(rng, 1.2, 2, 200)
	for range series / weight {
		job := fmt.Sprint("job", jobOf.Uint64())
		w.addSource(fmt.Sprint("m", metricOf.Uint64()), job, fmt.Sprint(job, ":", rng.IntN(300)), weight, 1)
	}
}

func (w *world) partsOf(metric string) map[cluster.ShardID]int64 {
	if w.parts[metric] == nil {
		w.parts[metric] = map[cluster.ShardID]int64{}
		for _, ls := range w.series[metric] {
			w.parts[metric][w.m.ShardOf(ls)] += w.weight
		}
	}
	return w.parts[metric]
}

func (w *world) fleet() *policy.Fleet {
	f := &policy.Fleet{Map: w.m, Loads: make([]int64, len(w.m.Shards)), Capacities: map[cluster.ID]cluster.Capacity{}}
	for metric := range w.series {
		for shard, series := range w.partsOf(metric) {
			f.Loads[shard] += series
			if series >= policy.LeastPart {
				f.Parts = append(f.Parts, policy.Part{Metric: metric, Shard: shard, Series: series})
			}
		}
	}
	for id := range w.m.Members {
		f.Capacities[id] = cluster.Capacity{MaxMemory: w.maxSeries, FreeBytes: 1 << 40, Shards: map[cluster.ShardID]cluster.Size{}}
	}
	for i, s := range w.m.Shards {
		for _, id := range s.Replicas {
			f.Capacities[id].Shards[cluster.ShardID(i)] = cluster.Size{Memory: f.Loads[i]}
		}
	}
	return f
}

func roomOf(f *policy.Fleet) policy.Room { return assign.RoomOf(f.Map, f.Capacities, f.Arriving) }

func (w *world) census(metric string) (total policy.Census) {
	counters := map[cluster.ShardID]*policy.Counter{}
	for _, ls := range w.series[metric] {
		shard := w.m.ShardOf(ls)
		if counters[shard] == nil {
			counters[shard] = &policy.Counter{}
		}
		counters[shard].Add(placement.PodOf(ls.Get))
	}
	for _, c := range counters {
		census := c.Census()
		census.LargestPart *= w.weight
		for i := range census.Sources {
			census.Sources[i].Series *= w.weight
			census.Sources[i].LargestPod *= w.weight
		}
		census.Memory = census.Series() // as in fleet
		total = total.Plus(census)
	}
	return total
}

func (w *world) widen(f *policy.Fleet, need policy.Need) error {
	plan, err := policy.Propose(f, roomOf(f), need, w.census(need.Metric))
	if err != nil {
		return err
	}
	grid := *plan.Move.To
	grid.Version.Generation = plan.Move.From.Generation + 1
	w.m = w.m.Learn([]*cluster.Grid{&grid})
	delete(w.parts, need.Metric)
	w.moves++
	return nil
}

func (w *world) syncViews() {
	for i := range w.m.Shards {
		s := &w.m.Shards[i]
		s.View = cluster.View{Epoch: 1, Primary: s.Replicas[0], InSync: s.Replicas}
	}
}

// balance runs assign until it is content.
func (w *world) balance() {
	for range 2000 {
		f, before := w.fleet(), w.m
		w.m = w.m.Clone()
		assign.Next(w.m, assign.Reports{Loads: f.Loads, Capacities: f.Capacities, Steady: true, Warm: func(cluster.ID, cluster.ShardID) bool { return true }})
		w.syncViews()
		same := func(a, b cluster.Shard) bool { return slices.Equal(a.Replicas, b.Replicas) && b.Target == nil }
		if slices.EqualFunc(before.Shards, w.m.Shards, same) {
			return
		}
	}
	require.Fail(w.t, "the shards never came to rest")
}

// settle widens and balances until neither has anything to do.
func (w *world) settle() {
	for range 20 {
		w.balance()
		moves := w.moves
		w.refusals = nil
		for _, need := range policy.Outgrown(w.fleet()) {
			if err := w.widen(w.fleet(), need); err != nil {
				w.refusals = append(w.refusals, err)
			}
		}
		if w.moves == moves {
			return
		}
	}
	require.Fail(w.t, "the policy never came to rest")
}

// skew returns the fullest node's series over the median node's.
func (w *world) skew() float64 {
	var all []int64
	for _, c := range w.fleet().Capacities {
		var series int64
		for _, size := range c.Shards {
			series += size.Memory
		}
		all = append(all, series)
	}
	slices.Sort(all)
	return float64(all[len(all)-1]) / math.Max(float64(all[len(all)/2]), 1)
}

// shardsAsked returns how many shards a query of one job asks. A metric counts by its series.
func (w *world) shardsAsked() float64 {
	var asked, all int
	for metric, series := range w.series {
		asked += len(series) * len(w.m.ShardsFor(append(cluster.Whole(metric), labels.MustNewMatcher(labels.MatchEqual, "job", "job0"))))
		all += len(series)
	}
	return float64(asked) / float64(all)
}
