package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// A single step never takes the vector code.
func TestMomentsOfWindowsAbreastHaveTheBitsOfEachAlone(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	odd := []float64{math.NaN(), math.Inf(1), math.Inf(-1), partial.Absent(), 0, 5e-324, 1e100}
	for range 1000 {
		interval := 1 + r.Int64N(1<<r.IntN(28))
		w := &window{call: &call{params: []float64{r.NormFloat64() * 3600}, offset: r.Int64N(1<<30) - 1<<29}}
		grid := leaf.Grid{Start: r.Int64N(1<<42) - 1<<41, Step: 1 + r.Int64N(5*interval), N: 1 + r.IntN(50)}
		reach := 1 + r.Int64N(40*interval)
		var times []int64
		var values []float64
		at, level, x := grid.Start-r.Int64N(40*interval), math.Ldexp(r.NormFloat64(), r.IntN(50)), 0.0
		for range 1 + r.IntN(200) {
			switch draw := r.IntN(150); {
			case draw == 0:
				x = odd[r.IntN(len(odd))]
			case draw < 100:
				x = level + r.NormFloat64()
			}
			times = append(times, at)
			values = append(values, x)
			at += 1 + r.Int64N(2*interval)
		}
		for _, kernel := range []func(*frame) bool{stdvarOverTime, stddevOverTime, deriv, predictLinear} {
			on := func(g leaf.Grid) []uint64 {
				f := frame{window: w, grid: g, reach: reach, t: slices.Clone(times), v: slices.Clone(values), out: make([]float64, g.N)}
				require.True(t, kernel(&f))
				return bitsWithOneNaN(f.out)
			}
			var want []uint64
			for i := range grid.N {
				want = append(want, on(leaf.Instant(grid.At(i)))...)
			}
			require.Equal(t, want, on(grid))
		}
	}
}

func bitsWithOneNaN(values []float64) (bits []uint64) {
	for _, x := range values {
		if math.IsNaN(x) && !partial.IsAbsent(x) {
			x = math.NaN()
		}
		bits = append(bits, math.Float64bits(x))
	}
	return bits
}
