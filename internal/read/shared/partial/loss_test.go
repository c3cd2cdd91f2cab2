package partial

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

// rowOverShards deals values to shards, packs each one's rows, and merges those. The vector code must give the same row as the portable.
func rowOverShards(t *testing.T, r *rand.Rand, op leaf.Op, values []float64) []float64 {
	const steps = 5
	rows := rowOpOf(op)
	all := slices.Repeat([]float64{Absent()}, steps*rows.width)
	r.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	for shard := range slices.Chunk(values, 1+r.IntN(len(values))) {
		var sent, received cells
		for _, v := range shard {
			rows.add(sent.rows.cover(0, steps, rows.width, Absent()), slices.Repeat([]float64{v}, steps))
		}
		require.True(t, received.read(sent.append(nil, &leaf.Leaf{Op: op}, nil), op, nil, steps, 0, steps))
		rows.merge(all, received.rows.v)
	}
	for i, x := range all {
		require.Equal(t, math.Float64bits(all[i%rows.width]), math.Float64bits(x), values)
	}
	return all[:rows.width]
}

func nearestQuotient(values []float64, n int) float64 {
	sum := new(big.Rat)
	for _, v := range values {
		sum.Add(sum, new(big.Rat).SetFloat64(v))
	}
	quotient, _ := sum.Quo(sum, big.NewRat(int64(n), 1)).Float64()
	return quotient
}

func TestASumOfHugeValuesThatCancelIsRightOrUnsure(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		var values []float64
		for range 1 + r.IntN(3) {
			huge := []float64{math.MaxFloat32, math.MaxFloat64, math.Ldexp(r.Float64(), r.IntN(120)), math.Ldexp(r.Float64(), r.IntN(1024))}[r.IntN(4)]
			values = append(values, huge, -huge)
		}
		for range r.IntN(16) {
			values = append(values, float64(r.IntN(400)-100)/10)
		}
		sum, mean := nearestQuotient(values, 1), nearestQuotient(values, len(values))
		if row := rowOverShards(t, r, leaf.Sum, values); !unsure(row) {
			require.Equal(t, sum, sumValue(row), values)
		}
		if row := rowOverShards(t, r, leaf.Avg, values); !unsure(row) {
			require.Equal(t, mean, avgValue(row), values)
		}
		var total Total
		for _, v := range values {
			total.Add(v)
		}
		term := func(i int) float64 { return values[i] }
		require.Equal(t, sum, total.Sum(len(values), term), values)
		require.Equal(t, mean, total.Mean(len(values), term), values)
	}
}

// An unsure sum brings the gateway every series.
func TestUsualSumsAreSure(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for name, value := range map[string]func(i int) float64{
		"tenths that cancel":      func(i int) float64 { return []float64{0.1, 0.2, -0.3}[i%3] },
		"averages that decay":     func(int) float64 { return math.Ldexp(r.Float64(), -r.IntN(1070)) },
		"no limit, of one sign":   func(i int) float64 { return []float64{math.MaxFloat32, r.Float64()}[i%2] },
		"slopes with some noise":  func(i int) float64 { return r.NormFloat64() * []float64{1, 1e-18}[i%2] },
		"some that are no number": func(i int) float64 { return []float64{math.NaN(), math.Inf(1), r.Float64()}[i%3] },
	} {
		for range 50 {
			values := make([]float64, 300)
			for i := range values {
				values[i] = value(i)
			}
			require.False(t, unsure(rowOverShards(t, r, leaf.Sum, values)), name)
			require.False(t, unsure(rowOverShards(t, r, leaf.Avg, values)), name)
		}
	}
}
