package partial

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The variance of a few large integers often lies exactly between two floats.
func TestTheVarianceOfIntegersIsRoundedOnceInAnyOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		values := make([]float64, 2+r.IntN(7))
		n, sum, squares := big.NewRat(int64(len(values)), 1), new(big.Rat), new(big.Rat)
		for i := range values {
			x := big.NewRat(50e6+r.Int64N(150e6), 1)
			values[i], _ = x.Float64()
			sum.Add(sum, x)
			squares.Add(squares, x.Mul(x, x))
		}
		mean := sum.Quo(sum, n)
		want, _ := squares.Quo(squares, n).Sub(squares, mean.Mul(mean, mean)).Float64()
		for range 4 {
			r.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
			row := []float64{Absent(), 0, 0, 0, 0}
			for _, v := range values {
				addMoments(row, []float64{v})
			}
			require.Equal(t, want, variance(row), values)
		}
	}
}

// So does that of a power of two of clocks, whose mean has few digits left for their spread.
func TestTheVarianceOfLargeCloseValuesIsRoundedOnceInAnyOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for round := range 90 {
		base := []float64{1.7e9, -1.7e9, 0x1p31 - 0.05}[round%3]
		values := make([]float64, 1024)
		n, sum, squares := big.NewRat(int64(len(values)), 1), new(big.Rat), new(big.Rat)
		for i := range values {
			values[i] = base + r.Float64()/10
			x := new(big.Rat).SetFloat64(values[i])
			sum.Add(sum, x)
			squares.Add(squares, x.Mul(x, x))
		}
		mean := sum.Quo(sum, n)
		want, _ := squares.Quo(squares, n).Sub(squares, mean.Mul(mean, mean)).Float64()
		for range 4 {
			r.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
			all := []float64{Absent(), 0, 0, 0, 0}
			for shard := range slices.Chunk(values, 1+r.IntN(len(values))) {
				row := []float64{Absent(), 0, 0, 0, 0}
				for _, v := range shard {
					addMoments(row, []float64{v})
				}
				mergeMoments(all, row)
			}
			require.Equal(t, want, variance(all), "round %d", round)
		}
	}
}
