package assign

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	bench "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster/placement"
)

// spend shares so many cores among the shards, in proportion to the series that some selectors have on each.
func (f *filling) spend(cores float64, selectors []*selector) []int64 {
	series, all := make([]float64, f.Shards), 0.0
	for _, s := range selectors {
		ids, _ := f.ask(s)
		sum := 1
		for _, id := range ids {
			sum += f.metrics[s.metric][int(id)]
		}
		for _, id := range ids {
			n := float64(s.series*f.metrics[s.metric][int(id)]) / float64(sum)
			series[id], all = series[id]+n, all+n
		}
	}
	cpu := make([]int64, f.Shards)
	for s := range cpu {
		cpu[s] = int64(1e6 * cores * series[s] / all)
	}
	return cpu
}

// TestHeatOfTheBenchmark logs the busiest node's CPU over the median's. The cores are those of a profile at full load.
func TestHeatOfTheBenchmark(t *testing.T) {
	if !*raceLayouts {
		t.Skip("give -layouts")
	}
	for _, seed := range []uint64{29, 97} {
		for _, shape := range []string{"", bench.Huge, bench.OneJob} {
			t.Run(fmt.Sprint(seed, "/", shape, "fleet"), func(t *testing.T) {
				t.Parallel()
				data, err := bench.New(bench.Config{Seed: seed, Scale: 1, Shape: shape})
				require.NoError(t, err)
				f, asked := fill(data, placement.Default())[0], slices.Concat(selectors(t, data)...)
				seen := map[*selector]bool{}
				kept := slices.DeleteFunc(slices.Clone(asked), func(s *selector) (again bool) { again, seen[s] = seen[s], true; return again })
				summary, exact, keep := f.spend(2, asked), f.spend(8.4, asked), f.spend(7.8/warmCopies, kept)
				for _, zones := range []int{100, 3} {
					for _, byHeat := range []bool{false, true} {
						w := newWorld(t, seed, f.Layout, 400, zones)
						w.r.Loads, w.maxSeries, w.byHeat = f.loads, 1_200_000, byHeat
						w.settle()
						w.readCPU, w.exactCPU, w.keepCPU = summary, exact, keep
						before, _ := w.hottest()
						w.settle()
						after, extra := w.hottest()
						var total int64
						for _, e := range w.r.Efforts {
							total += e.CPU
						}
						t.Logf("seed %d %q, %d zones, by heat %v: %.2f, and %.2f with %d more copies, on %.1f cores", seed, shape, zones, byHeat, before, after, extra, float64(total)/1e6)
					}
				}
			})
		}
	}
}
