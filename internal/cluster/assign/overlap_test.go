package assign

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// Two nodes that are down together have their shards rescued, perhaps into a zone that has a copy already.
func TestShardsReturnToThreeZonesAfterOverlappingFaults(t *testing.T) {
	t.Parallel()
	for _, percent := range []int64{80, 88, 94} {
		for _, nodes := range []int{4, 5, 7} {
			t.Run(fmt.Sprint(nodes, " nodes, the fullest at ", percent, "%"), func(t *testing.T) {
				rescued := 0
				for seed := range uint64(10) {
					w := newWorld(t, seed, placement.Layout{Shards: 16, Spread: 4}, nodes, 3)
					for s := range w.r.Loads {
						w.r.Loads[s] = 100_000
					}
					w.r.Steady = true
					w.settle()
					var fullest int64
					for _, n := range survey(w.m, w.r).nodes {
						fullest = max(fullest, n.memory.used)
					}
					w.maxSeries = fullest * 100 / percent
					rescued += w.overlapFaults()
					for _, id := range w.nodes() {
						w.setState(id, cluster.Up)
					}
					w.settle()
					require.Zero(t, w.figures().sharedZones, "seed %d", seed)
				}
				require.NotZero(t, rescued)
			})
		}
	}
}

// overlapFaults takes nodes down and brings them back, with up to two down at once. It returns the most shards that
// were on their way to a zone that had them.
func (w *world) overlapFaults() (intoOneZone int) {
	var down []cluster.ID
	for range 6 {
		id := w.nodes()[w.rng.IntN(len(w.nodes()))]
		if len(down) == 2 {
			w.setState(down[0], cluster.Up)
			down = down[1:]
		}
		w.setState(id, cluster.Down)
		down = append(down, id)
		for range w.rng.IntN(10) {
			w.round()
			intoOneZone = max(intoOneZone, w.figures().sharedZones)
		}
	}
	return intoOneZone
}
