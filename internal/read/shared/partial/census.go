package partial

import (
	"encoding/binary"
	"math"
	"slices"
)

// A census is the optional middle round of a Sieve (sieve.go). Each shard sends a small histogram of its values over the
// band. The merged counts show which slice of the band holds the quantile, so the last round sends only the values of a
// slice or two.

// censusSlices is into how many equal slices a census cuts its band.
const censusSlices = 16

// A bandCounts counts values by their place in a finite band: below it or NaN, at its lower end, in each of its slices,
// at its upper end, and above it. It tells where a quantile is at the price of a few bytes.
type bandCounts [censusSlices + 4]uint32

const firstSlice, censusAtHi, censusAbove = 2, censusSlices + 2, censusSlices + 3

// censusBand returns the band for a census of the values of which a sample is given, whose order it changes. It is tight
// and misses now and then, since a census also tells on which side.
func censusBand(q float64, sample []float64) Band {
	const deviations, ranks = 3.3, 4
	n := len(sample)
	lo, hi := ranksAround(q, deviations*math.Sqrt(q*(1-q)/float64(n))+ranks/float64(n), n)
	for _, x := range sample {
		if !(x > math.Inf(-1)) {
			lo, hi = lo-1, hi-1
		}
	}
	finite := slices.DeleteFunc(sample, func(x float64) bool { return math.IsNaN(x - x) })
	if len(finite) == 0 {
		return Band{}
	}
	at := func(rank int) float64 {
		rank = min(max(rank, 0), len(finite)-1)
		placeRank(finite, rank)
		return finite[rank]
	}
	return Band{at(lo), at(hi)}
}

// countOutside is as a Tally's.
func (c *bandCounts) countOutside(b Band, x float64) bool {
	below, above := outside(b, x)
	c[0] += uint32(below)
	c[censusAbove] += uint32(above)
	return below+above > 0
}

// countWithin counts n times a value that is neither below the band nor above it.
func (c *bandCounts) countWithin(b Band, x float64, n uint32) {
	switch {
	case x > b.Lo && x < b.Hi:
		c[firstSlice+min(uint((x-b.Lo)/(b.Hi-b.Lo)*censusSlices), censusSlices-1)] += n
	case x == b.Lo:
		c[1] += n
	case x == b.Hi:
		c[censusAtHi] += n
	case !IsAbsent(x):
		c[0] += n
	}
}

func (c *bandCounts) addDistribution(b Band, d *distribution) {
	for _, x := range d.values {
		if !c.countOutside(b, x) {
			c.countWithin(b, x, 1)
		}
	}
	for _, k := range d.knots {
		x := valueOf(k.key)
		below, above := outside(b, x)
		c[0], c[censusAbove] = c[0]+uint32(below)*k.down, c[censusAbove]+uint32(above)*k.down
		if below+above == 0 {
			c.countWithin(b, x, k.down)
		}
	}
}

func (c *bandCounts) merge(o *bandCounts) {
	for i, n := range o {
		c[i] += n
	}
}

// narrow returns the part of the number line that has the q-quantile, with some room for writes that come meanwhile.
func (c *bandCounts) narrow(b Band, q float64) Band {
	n := 0
	for _, count := range c {
		n += int(count)
	}
	rank, _ := rankOf(q, n)
	capacity := 2 + int(math.Sqrt(float64(n))/4)
	return Band{c.placeOf(b, rank-capacity).Lo, c.placeOf(b, rank+capacity).Hi}
}

// placeOf returns the band of the place that has a rank. Ranks that no value has are below or above all.
func (c *bandCounts) placeOf(b Band, rank int) Band {
	place := 0
	for ; place < censusAbove && rank >= int(c[place]); place++ {
		rank -= int(c[place])
	}
	switch place {
	case 0:
		return Band{math.Inf(-1), b.Lo}
	case 1:
		return Band{b.Lo, b.Lo}
	case censusAtHi:
		return Band{b.Hi, b.Hi}
	case censusAbove:
		return Band{b.Hi, math.Inf(1)}
	}
	edge := func(slices float64) float64 {
		return min(max(interpolate(b.Lo, b.Hi, slices/censusSlices), b.Lo), b.Hi)
	}
	const rounding = 1e-3
	return Band{edge(float64(place-firstSlice) - rounding), edge(float64(place-firstSlice+1) + rounding)}
}

func (c *bandCounts) append(b []byte) []byte {
	for _, n := range c {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func (d *decoder) census() *bandCounts {
	c := new(bandCounts)
	for i := range c {
		c[i] = uint32(d.upTo(math.MaxUint32))
	}
	return c
}
