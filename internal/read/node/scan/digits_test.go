package scan_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

// A window of hours comes from block headers as an instant, and from samples in a range. Neither that, nor where the
// blocks were cut, may show in any bit.
func TestLongWindowsAreRightInTheLastDigit(t *testing.T) {
	const samples, reach = 3000, 13 * 60 * minute
	for name, next := range map[string]func(r *rand.Rand, v float64) float64{
		"constant":       func(*rand.Rand, float64) float64 { return 99.95 },
		"integers":       func(r *rand.Rand, _ float64) float64 { return float64(r.IntN(1000)) },
		"large integers": func(r *rand.Rand, _ float64) float64 { return float64(r.Int64N(1 << 52)) },
		"decimals":       func(r *rand.Rand, _ float64) float64 { return float64(r.IntN(2001)-1000) / 100 },
		"noise":          func(r *rand.Rand, _ float64) float64 { return r.NormFloat64() },
		"restarts": func(r *rand.Rand, v float64) float64 {
			return math.Round(100*v*float64(min(r.IntN(150), 1))+float64(r.IntN(900))) / 100
		},
		"restarts of tenths": func(r *rand.Rand, v float64) float64 { return v*float64(min(r.IntN(150), 1)) + 0.1 },
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, seedCount(4), func(t *testing.T, r *rand.Rand) {
				values, v, sum := make([]float64, samples), 0.0, new(big.Rat)
				for i := range values {
					v = next(r, v)
					values[i] = v
					sum.Add(sum, new(big.Rat).SetFloat64(v))
				}
				total, _ := sum.Float64()
				mean, _ := sum.Quo(sum, big.NewRat(samples, 1)).Float64()
				f := newFleet(t, 1)
				f.add(0, floats(values, "__name__", "m"))
				f.shards[0].Flush()
				for _, steps := range []int{1, 100} {
					g := leaf.Grid{Start: epoch + samples*15_000, Step: 1000, N: steps}
					for _, series := range []string{"rate(_[W])", "increase(_[W])", "delta(_[W])", "sum_over_time(_[W])"} {
						f.check(t, r, leafOf(leaf.Leaf{Series: series, Reach: reach}), g, oracle.Tolerance{})
					}
					for series, want := range map[string]float64{"sum_over_time(_[W])": total, "avg_over_time(_[W])": mean} {
						got, err := f.answer(t, r, leafOf(leaf.Leaf{Series: series, Reach: reach}), g)
						require.NoError(t, err)
						require.Equal(t, want, got.Matrix[0].Floats[0].F, "%s, %d steps", series, steps)
					}
				}
			})
		})
	}
}
