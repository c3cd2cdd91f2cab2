package partial

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
)

func TestEachWayOfSummingGivesTheSameBits(t *testing.T) {
	canVector, canAVX512 := lane.Vector, hasAVX512
	defer func() { lane.Vector, hasAVX512 = canVector, canAVX512 }()
	odd := []float64{Absent(), Absent(), math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), math.MaxFloat64}
	same := func(a, b float64) bool {
		bothNaN := math.IsNaN(a) && math.IsNaN(b) && IsAbsent(a) == IsAbsent(b)
		return bothNaN || math.Float64bits(a) == math.Float64bits(b)
	}
	for steps := 1; steps < 100; steps++ {
		sum := func(vector, avx512 bool) []float64 {
			lane.Vector, hasAVX512 = vector, avx512
			r := rand.New(rand.NewPCG(uint64(steps), 0))
			rows, values := slices.Repeat([]float64{Absent()}, steps*sumWidth), make([]float64, steps)
			for range 3 {
				for i := range values {
					values[i] = r.NormFloat64()
					if r.IntN(2) == 0 {
						values[i] = odd[r.IntN(len(odd))]
					}
				}
				addSum(rows, values)
			}
			return rows
		}
		want := sum(false, false)
		require.True(t, slices.EqualFunc(want, sum(canVector, false), same), "AVX2, %d steps", steps)
		require.True(t, slices.EqualFunc(want, sum(canVector, canAVX512), same), "AVX-512, %d steps", steps)
	}
}
