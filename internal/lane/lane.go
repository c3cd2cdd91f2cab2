// Package lane holds the types and the arithmetic for working on 16 series at once.
//
// Each series has a lane. A Row has one value for each lane, and a Mask says which lanes count. Values outside the
// mask are arbitrary, and work on them may be skipped four lanes at a time.
package lane

import (
	"math/bits"
)

const (
	// Count is the number of lanes.
	Count = 16
	// QuadLen lanes make a quad, which fills one AVX2 register.
	QuadLen = 4
)

// Row is one scrape, or one step, of 16 series.
type Row [Count]float64

// Mask is a set of lanes. Bit i stands for lane i.
type Mask uint16

// Full has every lane.
const Full Mask = 1<<Count - 1

// Only returns the mask of lane i.
func Only(i int) Mask { return 1 << (i & (Count - 1)) }

// Below returns the mask of the first n lanes.
func Below(n int) Mask { return Mask(uint32(1)<<n - 1) }

// Has reports whether lane i is in m.
func (m Mask) Has(i int) bool { return m&Only(i) != 0 }

// Len returns the number of lanes in m.
func (m Mask) Len() int { return bits.OnesCount16(uint16(m)) }

// First returns the lowest lane in m, which must not be empty.
func (m Mask) First() int { return bits.TrailingZeros16(uint16(m)) & (Count - 1) }

// End returns one more than the highest lane in m, or 0.
func (m Mask) End() int { return bits.Len16(uint16(m)) }

// All visits the lanes of m, lowest first: for l := range m.All. It returns no iter.Seq, because a profile-guided build
// would allocate that closure and the loop's body.
func (m Mask) All(visit func(int) bool) {
	for ; m != 0 && visit(m.First()); m &= m - 1 {
	}
}

// Quads returns the first lane of each quad in which m has a lane. For lanes 1, 2 and 13, those are 0 and 12.
func (m Mask) Quads() Mask {
	m |= m >> 1
	m |= m >> 2
	return m & 0x1111
}

// QuadRange returns the lanes [from, to) of the fewest neighbouring quads that hold m, which must not be empty.
func (m Mask) QuadRange() (from, to int) {
	return m.First() &^ (QuadLen - 1), (m.End() + QuadLen - 1) &^ (QuadLen - 1)
}
