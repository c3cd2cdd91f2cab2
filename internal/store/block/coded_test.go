package block

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// wandering returns integers whose steps, or the changes of whose steps, have a few usual lengths and some outliers.
func wandering(r *rand.Rand) []int64 {
	xs := make([]int64, 1+r.IntN(MaxSamples))
	order, usual, still := r.IntN(3), r.IntN(56), r.Float64()
	x, step, slope := int64(r.Uint64()), int64(0), r.Int64N(1<<r.IntN(40))
	for i := range xs {
		noise := r.Int64N(1<<(usual+r.IntN(3))) * int64(1-2*r.IntN(2)*(usual%2))
		if r.Float64() < still {
			noise = 0
		}
		if r.IntN(300) == 0 {
			noise = int64(r.Uint64()) >> r.IntN(64)
		}
		switch order {
		case 0:
			xs[i] = x + noise
			continue
		case 1:
			step = slope + noise
		default:
			step += noise
		}
		x += step
		xs[i] = x
	}
	return xs
}

func TestCodedColumnsComeBack(t *testing.T) {
	dense, methods := packer{Dense: true}, map[byte]int{}
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 1))
		xs := wandering(r)
		data := dense.appendColumn(nil, xs)
		if data[0] == modeCoded {
			in := NewInput(data[1:])
			in.Varint()
			methods[in.Byte()]++
		}
		var got Column
		in, to := NewInput(slices.Clip(data)), 1+r.IntN(len(xs))
		got.read(&in, xs[0], len(xs), 0, to)
		require.NoError(t, in.Err())
		require.Zero(t, in.Len())
		require.Equal(t, xs[:to], got[:to], "seed %d", seed)

		data[r.IntN(min(len(data), 4<<r.IntN(8)))] = byte(r.Uint32())
		in = NewInput(slices.Clip(data))
		got.read(&in, xs[0], len(xs), 0, len(xs)) // which may give anything but a panic
	}
	require.Len(t, methods, 5)
}

func TestACounterThatSeldomMovesTakesAFractionOfABit(t *testing.T) {
	r, xs := rand.New(rand.NewPCG(1, 1)), make([]int64, MaxSamples)
	for i := 1; i < len(xs); i++ {
		xs[i] = xs[i-1] + int64(r.IntN(20)/19)
	}
	require.Less(t, len((&packer{Dense: true}).appendColumn(nil, xs)), MaxSamples*3/4/8)
}
