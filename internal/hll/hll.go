// Package hll counts distinct hashes with HyperLogLog.
package hll

import (
	"math"
	"math/bits"
)

const (
	registerBits = 14
	// Registers is the size of every sketch.
	Registers = 1 << registerBits
	// MaxRank is the most that a register holds.
	MaxRank = 64 - registerBits + 1
	// Bound is a count's relative error: three standard errors, each 1.04 over the root of Registers.
	Bound = 3 * 1.04 / (1 << (registerBits / 2))
)

// Split reduces a hash to all that a sketch keeps of it.
func Split(hash uint64) (register int, rank uint8) {
	return int(hash >> (64 - registerBits)), uint8(min(bits.LeadingZeros64(hash<<registerBits)+1, MaxRank))
}

// Weight is what an occupied register adds to the sum that Estimate takes.
func Weight(rank uint8) float64 { return 1 / float64(uint64(1)<<rank) }

// Estimate is the improved estimator of Ertl (2017), which needs no table of biases. Its term for saturated registers
// is left out, since they take some 2^50 members.
func Estimate(occupied int, weight float64) float64 {
	x := 1 - float64(occupied)/Registers
	sigma := x
	for factor, last := 1.0, -1.0; sigma != last; factor *= 2 {
		x *= x
		last, sigma = sigma, sigma+x*factor
	}
	return math.Round(Registers * Registers / (2 * math.Ln2) / (Registers*sigma + weight))
}

// Sketch holds each register's highest rank.
type Sketch [Registers]uint8

// Add counts a hash.
func (s *Sketch) Add(hash uint64) {
	register, rank := Split(hash)
	s[register] = max(s[register], rank)
}

// Merge counts all that o has counted.
func (s *Sketch) Merge(o *Sketch) {
	for i, rank := range o {
		s[i] = max(s[i], rank)
	}
}

// Count estimates how many distinct hashes s has. It needs at least one.
func (s *Sketch) Count() float64 {
	occupied, weight := 0, 0.0
	for _, rank := range s {
		if rank > 0 {
			occupied, weight = occupied+1, weight+Weight(rank)
		}
	}
	return Estimate(occupied, weight)
}
