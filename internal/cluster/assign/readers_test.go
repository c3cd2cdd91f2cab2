package assign

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// measure has the nodes report: a tenth of a core for a million series held, and an equal part of the reads of each shard that they keep warm.
func (w *world) measure() {
	w.r.Efforts = map[cluster.ID]cluster.Effort{}
	for _, id := range w.nodes() {
		w.r.Efforts[id] = cluster.Effort{CPU: 5000, Reads: map[cluster.ShardID]int64{}, Behind: w.behind}
	}
	for s, sh := range w.m.Shards {
		serving := slices.DeleteFunc(slices.Clone(sh.Warm), func(id cluster.ID) bool { return !w.warm[replica{id, cluster.ShardID(s)}] })
		for _, id := range sh.View.InSync {
			e, member := w.r.Efforts[id]
			if !member {
				continue
			}
			e.CPU += w.r.Loads[s] / 10
			if slices.Contains(serving, id) {
				e.Reads[cluster.ShardID(s)] = w.readCPU[s] / int64(len(serving))
				e.CPU += e.Reads[cluster.ShardID(s)]
			}
			if w.keepCPU != nil && slices.Contains(sh.Warm, id) {
				e.CPU += w.keepCPU[s]
			}
			w.r.Efforts[id] = e
		}
	}
	if w.exactCPU != nil {
		w.shareExactReads()
	}
}

// shareExactReads finds the shares at which the gateways and the nodes' averages come to rest.
func (w *world) shareExactReads() {
	cpu := map[cluster.ID]float64{}
	each := func(visit func(id cluster.ID, s int, cpu float64)) {
		for s, sh := range w.m.Shards {
			weights, sum := make([]float64, len(sh.View.InSync)), 0.0
			for i, id := range sh.View.InSync {
				weights[i] = 1
				if w.byHeat {
					weights[i] = cluster.ReadShare(int64(cpu[id]))
				}
				sum += weights[i]
			}
			for i, id := range sh.View.InSync {
				visit(id, s, float64(w.exactCPU[s])*weights[i]/sum)
			}
		}
	}
	for round := range 12 {
		next := map[cluster.ID]float64{}
		each(func(id cluster.ID, _ int, part float64) { next[id] += part })
		for id, e := range w.r.Efforts {
			cpu[id] += (float64(e.CPU) + next[id] - cpu[id]) / float64(min(round+1, 3))
		}
	}
	each(func(id cluster.ID, s int, part float64) {
		e := w.r.Efforts[id]
		e.CPU += int64(part)
		e.Reads[cluster.ShardID(s)] += int64(part)
		w.r.Efforts[id] = e
	})
}

// query makes the shards' reads cost so many cores in all, and more than in proportion to their series.
func (w *world) query(cores float64) {
	var sum float64
	for _, series := range w.r.Loads {
		sum += math.Pow(float64(series), 1.3)
	}
	w.readCPU = make([]int64, len(w.r.Loads))
	for s, series := range w.r.Loads {
		w.readCPU[s] = int64(1e6 * cores * math.Pow(float64(series), 1.3) / sum)
	}
}

// hottest returns the busiest node's CPU over the median's, and the copies that are held only for reading.
func (w *world) hottest() (ratio float64, extra int) {
	w.measure()
	var cpu []int64
	for _, e := range w.r.Efforts {
		cpu = append(cpu, e.CPU)
	}
	slices.Sort(cpu)
	for _, sh := range w.m.Shards {
		extra += len(sh.Holders()) - len(sh.Replicas)
	}
	return float64(cpu[len(cpu)-1]) / float64(cpu[len(cpu)/2]), extra
}

func hotWorld(t *testing.T, nodes, zones int, cores float64) *world {
	w := newWorld(t, 9, released, nodes, zones)
	w.fill()
	w.settle()
	w.query(cores)
	w.maxSeries = 1_200_000
	return w
}

func TestReadersCoolTheHottestNodes(t *testing.T) {
	t.Parallel()
	w := hotWorld(t, 400, 100, 60)
	before, _ := w.hottest()
	w.settle()
	after, extra := w.hottest()
	t.Logf("the busiest node over the median: %.2f, then %.2f with %d more copies", before, after, extra)
	require.Greater(t, before, 3.0)
	require.Less(t, after, 1.7)

	peak := w.readCPU
	w.query(1)
	w.m.Clock += (12 * time.Hour).Milliseconds()
	w.settle()
	w.readCPU, w.copies = peak, 0
	w.m.Clock += (12 * time.Hour).Milliseconds()
	w.settle()
	require.Zero(t, w.copies, "the next day's peak finds its readers in place")

	w.query(1)
	w.m.Clock += (27 * time.Hour).Milliseconds()
	w.settle()
	for _, sh := range w.m.Shards {
		require.Empty(t, sh.Readers)
		require.Len(t, sh.View.InSync, 3)
		require.Len(t, sh.Warm, 2)
	}
}

func TestNoReadersWhereTheyCannotHelp(t *testing.T) {
	for name, tune := range map[string]func(*world){
		"a nearly idle cluster": func(w *world) { w.query(0.3) },
		"an overloaded cluster": func(w *world) { w.behind = true },
		"nodes without room":    func(w *world) { w.maxSeries = 100_000 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := hotWorld(t, 400, 100, 60)
			tune(w)
			w.settle()
			_, extra := w.hottest()
			require.Zero(t, extra)
		})
	}
}

func TestReadersGiveWay(t *testing.T) {
	t.Parallel()
	w := hotWorld(t, 400, 100, 60)
	w.settle()
	s := slices.IndexFunc(w.m.Shards, func(sh cluster.Shard) bool { return len(sh.Holders()) > 4 })
	lost, leaving := w.m.Shards[s].Holders()[3], w.m.Shards[s].Holders()[4]
	w.lose(lost)
	w.m.Leaving = []cluster.ID{leaving}
	w.settle()
	require.NotContains(t, w.m.Members, lost)
	require.NotContains(t, w.m.Members, leaving)

	w.maxSeries = 80_000
	w.settle()
	_, extra := w.hottest()
	require.Zero(t, extra, "a node near its series limit holds nothing that it need not")
}

func TestThreeZonesGetReadersAndSurviveTheLossOfAny(t *testing.T) {
	t.Parallel()
	w := hotWorld(t, 400, 3, 60)
	w.settle()
	after, extra := w.hottest()
	require.Less(t, after, 1.7)
	require.Positive(t, extra)
	requireMinorities := func() {
		for s, sh := range w.m.Shards {
			zones := map[string]int{}
			for _, id := range sh.Holders() {
				zones[w.m.Members[id].Zone]++
				require.LessOrEqual(t, zones[w.m.Members[id].Zone], cluster.Minority(len(sh.Holders())), "shard %d", s)
			}
		}
	}
	requireMinorities()

	s := slices.IndexFunc(w.m.Shards, func(sh cluster.Shard) bool { return len(sh.Holders()) == 5 })
	w.lose(w.m.Shards[s].Holders()[3])
	w.settle()
	requireMinorities()
}

func TestAHotShardThatMovesKeepsEachZoneAMinority(t *testing.T) {
	t.Parallel()
	w := hotWorld(t, 400, 3, 60)
	w.settle()
	s := slices.IndexFunc(w.m.Shards, func(sh cluster.Shard) bool { return len(sh.Holders()) == 5 })
	holders, zone := w.m.Shards[s].Holders(), func(id cluster.ID) string { return w.m.Members[id].Zone }
	crowded := zone(holders[4])
	w.m.Leaving = []cluster.ID{holders[slices.IndexFunc(holders, func(id cluster.ID) bool { return zone(id) == crowded })]}
	for w.round() && len(w.m.Leaving) > 0 {
		holders = w.m.Shards[s].Holders()
		together := slices.DeleteFunc(slices.Clone(holders), func(id cluster.ID) bool { return zone(id) != crowded })
		require.LessOrEqual(t, len(together), max(2, cluster.Minority(len(holders))), "%v", holders)
	}
	require.Empty(t, w.m.Leaving)
}

// Readers join one by one, as their copies end. With three holders in each of two zones, the sixth would make a zone half the view.
func TestReadersThatJoinInAnyOrderLeaveEachZoneDroppable(t *testing.T) {
	w := newWorld(t, 1, small, 30, 3)
	w.settle()
	for range 4 {
		sh := &w.m.Shards[9]
		sh.View.InSync = sh.Holders()
		w.r.Efforts = map[cluster.ID]cluster.Effort{}
		for _, id := range w.nodes() {
			w.r.Efforts[id] = cluster.Effort{CPU: 200_000, Behind: w.m.Members[id].Zone == "z1"}
		}
		for _, id := range sh.Holders() {
			w.warm[replica{id, 9}] = true
			w.r.Efforts[id] = cluster.Effort{CPU: 900_000, Reads: map[cluster.ShardID]int64{9: 880_000}}
		}
		Next(w.m, w.r)
	}
	require.Len(t, w.m.Shards[9].Holders(), 5)
}
