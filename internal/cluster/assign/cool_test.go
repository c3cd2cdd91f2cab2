package assign

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// popularWorld is balanced by series. Its heat follows the series, but every 32nd bundle has five times as much.
func popularWorld(t *testing.T, seed uint64, nodes int) (w *world, heat []int64) {
	w = newWorld(t, seed, released, nodes, 3)
	w.fill()
	w.settle()
	w.copies = 0
	w.r.HeatLasts = true
	heat = make([]int64, len(w.r.Loads))
	for s, series := range w.r.Loads {
		heat[s] = series
		if s/w.m.Layout.Bundle()%32 == 7 {
			heat[s] = 5 * 12_000
		}
	}
	return w, heat
}

// mostHeat returns the hottest node's heat over the mean.
func (w *world) mostHeat() float64 {
	f := survey(w.m, w.r)
	var most int64
	for _, n := range f.nodes {
		most = max(most, n.heat)
	}
	return float64(most) / float64(f.meanHeat)
}

func TestThePopularShardsOfATeamAreParted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, heat := popularWorld(t, seed, 399)
		heaviest := max(w.figures().heaviest, 1.33)
		w.r.Heat = heat
		require.Greater(t, w.mostHeat(), 2.5)
		w.expect("heat is known", heaviest, 24)
		require.Less(t, w.mostHeat(), 1.8)
		require.Less(t, w.copies, 3*len(heat)/8)

		w.r.HeatLasts = false
		w.expect("a new leader", heaviest, 24)
		require.Zero(t, w.copies)
	}
}

func TestHeatMovesNothingWhereThatCannotHelp(t *testing.T) {
	for name, tune := range map[string]func(*world){
		"a nearly idle cluster": func(w *world) {
			for s := range w.r.Heat {
				w.r.Heat[s] /= 10
			}
		},
		"heat that is new": func(w *world) { w.r.HeatLasts = false },
		"an overloaded cluster": func(w *world) {
			w.r.Efforts = map[cluster.ID]cluster.Effort{}
			for _, id := range w.nodes() {
				w.r.Efforts[id] = cluster.Effort{Behind: true}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, heat := popularWorld(t, 1, 399)
			w.r.Heat = heat
			tune(w)
			w.settle()
			require.Zero(t, w.copies)
		})
	}
}

func TestMovesForHeatAndForSeriesComeToRest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := newWorld(t, seed, placement.Layout{Shards: 128, Spread: 24, Bundled: true}, 16+2*int(seed), int(seed%2)*3)
		w.r.Heat = make([]int64, len(w.r.Loads))
		w.r.HeatLasts = true
		for range 3 {
			for s := range w.r.Loads {
				w.r.Loads[s] = 1000 << w.rng.IntN(8)
				w.r.Heat[s] = 1000 << w.rng.IntN(10)
			}
			w.settle()
		}
		require.Zero(t, w.figures().sharedZones, "seed %d", seed)
	}
}

func TestOnlyLastingHeatCounts(t *testing.T) {
	w := newWorld(t, 1, small, cluster.LargeNodes, 0)
	var h LastingHeat
	now := time.Unix(1_700_000_000, 0)
	follow := func(d time.Duration, reads map[cluster.ShardID]int64) (heat []int64) {
		for end := now.Add(d); now.Before(end); now = now.Add(time.Second) {
			heat = h.Follow(w.m, map[cluster.ID]cluster.Effort{"a": {Reads: reads}, "b": {Reads: reads}}, now)
		}
		return heat
	}
	usual, other := map[cluster.ShardID]int64{0: 50_000}, map[cluster.ShardID]int64{1: 900_000}
	follow(time.Minute, usual)
	require.False(t, h.Lasts())
	require.Equal(t, []int64{100_000, 0}, follow(time.Hour, usual)[:2])
	require.True(t, h.Lasts())
	require.Equal(t, []int64{100_000, 0}, follow(20*time.Minute, other)[:2], "an incident")
	require.Equal(t, []int64{100_000, 0}, follow(8*time.Hour, nil)[:2], "a quiet night")
	require.Equal(t, []int64{0, 1_800_000}, follow(20*time.Minute, other)[:2])
}

func TestHeatMovesShardsOfFewNodesOnlyWhenItTakesMuchOfACore(t *testing.T) {
	t.Parallel()
	for heatOfShard, moves := range map[int64]bool{5000: false, 100_000: true} {
		w := newWorld(t, 1, small, 9, 3)
		w.settle()
		w.r.HeatLasts = true
		w.r.Heat = make([]int64, small.Shards)
		for s, sh := range w.m.Shards {
			if slices.Contains(sh.Replicas, "n0000") {
				w.r.Heat[s] = heatOfShard
			}
		}
		w.expect("one team has all the reads", 1.34, 2)
		require.Equal(t, moves, w.copies > 0)
		require.Equal(t, moves, w.mostHeat() < 2.2)
	}
}
