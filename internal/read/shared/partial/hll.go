package partial

import (
	"iter"
	"math"
	"math/bits"
)

const (
	registerBits = 14
	registers    = 1 << registerBits
	maxRank      = 64 - registerBits + 1
	rankBits     = 6

	// DistinctBound is the relative error of a distinct count that comes from a sketch: three of
	// HyperLogLog's standard errors, each 1.04 over the root of the number of registers.
	DistinctBound = 3 * 1.04 / (1 << (registerBits / 2))
)

// registerKey reduces a hash to all that HyperLogLog keeps of it: a register, then a rank.
func registerKey(hash uint64) uint64 {
	rank := min(bits.LeadingZeros64(hash<<registerBits)+1, maxRank)
	return hash>>(64-registerBits)<<rankBits | uint64(rank)
}

func validRegisterKey(key uint64) bool {
	rank := key & lowBits(rankBits)
	return key>>rankBits < registers && rank >= 1 && rank <= maxRank
}

// estimateBlock takes each register's highest rank at each sketched step, and estimates that step's count.
func estimateBlock(entries iter.Seq2[uint64, uint64], sketched uint64) (counts [blockSteps]float64) {
	var (
		occupied [blockSteps]int
		weight   [blockSteps]float64
	)
	for key, steps := range entries {
		w := 1 / float64(uint64(1)<<(key&lowBits(rankBits)))
		for steps &= sketched; steps != 0; steps &= steps - 1 {
			i := bits.TrailingZeros64(steps)
			occupied[i]++
			weight[i] += w
		}
	}
	for i, n := range occupied {
		if n > 0 {
			counts[i] = math.Round(estimate(n, weight[i]))
		}
	}
	return counts
}

// estimate is the improved estimator of Ertl (2017), which needs no table of biases. weight is
// the sum of 2^-rank over the occupied registers. Its term for saturated registers is left out,
// since they take some 2^50 members.
func estimate(occupied int, weight float64) float64 {
	x := 1 - float64(occupied)/registers
	sigma := x
	for factor, last := 1.0, -1.0; sigma != last; factor *= 2 {
		x *= x
		last, sigma = sigma, sigma+x*factor
	}
	return registers * registers / (2 * math.Ln2) / (registers*sigma + weight)
}
