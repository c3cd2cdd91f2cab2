package partial

import (
	"iter"
	"math/bits"

	"harborline.example/tidemark/internal/hll"
)

const (
	rankBits = 6

	// DistinctBound is the relative error of a distinct count that comes from a sketch.
	DistinctBound = hll.Bound
)

// registerKey reduces a hash to all that HyperLogLog keeps of it: a register, then a rank.
func registerKey(hash uint64) uint64 {
	register, rank := hll.Split(hash)
	return uint64(register)<<rankBits | uint64(rank)
}

func validRegisterKey(key uint64) bool {
	rank := key & lowBits(rankBits)
	return key>>rankBits < hll.Registers && rank >= 1 && rank <= hll.MaxRank
}

// estimateBlock takes each register's highest rank at each sketched step, and estimates that step's count.
func estimateBlock(entries iter.Seq2[uint64, uint64], sketched uint64) (counts [blockSteps]float64) {
	var (
		occupied [blockSteps]int
		weight   [blockSteps]float64
	)
	for key, steps := range entries {
		w := hll.Weight(uint8(key & lowBits(rankBits)))
		for steps &= sketched; steps != 0; steps &= steps - 1 {
			i := bits.TrailingZeros64(steps)
			occupied[i]++
			weight[i] += w
		}
	}
	for i, n := range occupied {
		if n > 0 {
			counts[i] = hll.Estimate(n, weight[i])
		}
	}
	return counts
}
