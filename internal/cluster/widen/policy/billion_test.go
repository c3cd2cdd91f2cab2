package policy_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/suite"
)

// The label sets are a sample of the estate's, and stand for more series at each step. The nodes grow with them.
func TestAClusterOfThreeNodesGrowsToABillionSeries(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	const (
		sampled, seriesPerNode = 100_000, 11_200_000
		// A part with more takes longer than widen.LongestFreeze to copy once, by BenchmarkCatchUp of package store/moves.
		mostMovable = 6_000_000
	)
	e, err := estate.New(estate.Config{Seed: 3, Scale: 1})
	require.NoError(t, err)
	w, rng := newWorld(t, placement.For(3), 3), rand.New(rand.NewPCG(3, 0))
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	for s := range e.Select(nil, 0, now-60_000, now) {
		if rng.IntN(e.Series/sampled) == 0 {
			ls := s.Labels()
			w.series[ls.Get("__name__")] = append(w.series[ls.Get("__name__")], ls)
		}
	}
	for _, nodes := range []int{3, 6, 9, 12, 15, 21, 27, 36, 48, 63, 78, 90} {
		w.growTo(nodes)
		w.weight = int64(nodes * seriesPerNode / sampled)
		clear(w.parts)
		var largestPart int64
		for _, p := range w.fleet().Parts {
			largestPart = max(largestPart, p.Series)
		}
		require.Less(t, largestPart, int64(mostMovable), "on %d nodes", nodes)
		w.settle()
		require.Empty(t, w.refusals)
		widest := 0
		for _, g := range w.m.Grids {
			widest = max(widest, len(g.Shards))
		}
		t.Logf("%2d nodes, %4d million series: the fullest has %.2f medians; %2d moves so far of %d metrics, to at most %3d shards; the largest shard has %.1f million",
			nodes, nodes*seriesPerNode/1e6, w.skew(), w.moves, len(w.m.Grids), widest, float64(slices.Max(w.fleet().Loads))/1e6)
		require.Less(t, w.skew(), 1.3)
	}
}
