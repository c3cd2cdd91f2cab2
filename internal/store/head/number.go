package head

import (
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// A Table stores floats as integers, since nearby integers differ in few bytes. With 2 decimal places, 12.34 is stored as 1234. A
// lane uses the fewest places that give all its values back bit for bit, or else the floats' raw bits.

// A kind says how a lane's floats become integers. Kinds 0 to 6 are numbers of decimal places.
type kind uint8

// kindBits takes the bits of a float, and so holds any.
const kindBits kind = 7

// scales is a constant: ten to the power of each number of places.
var scales = [8]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}

func (k kind) toFloat(x int64) float64 {
	switch k {
	case 0:
		return float64(x)
	case kindBits:
		return math.Float64frombits(uint64(x))
	}
	return float64(x) / scales[k&7]
}

// toNumber returns v as an integer, and whether toFloat gives it back bit for bit.
func (k kind) toNumber(v float64) (int64, bool) {
	raw := math.Float64bits(v)
	switch k {
	case 0:
		return int64(v), math.Float64bits(float64(int64(v))) == raw
	case kindBits:
		return int64(raw), true
	}
	x := int64(float64(v*scales[k&7]) + math.Copysign(0.5, v)) // The conversion forbids a fused multiply-add.
	return x, math.Float64bits(float64(x)/scales[k&7]) == raw
}

// bounds returns the least and the most of some values as integers, leaving out stale markers. It returns false unless all are exact.
func (k kind) bounds(values []float64) (least, most int64, exact bool) {
	least, most = math.MaxInt64, math.MinInt64
	for _, v := range slices.Backward(values) { // The newest is the likeliest to fail.
		if value.IsStaleNaN(v) {
			continue
		}
		x, exact := k.toNumber(v)
		if !exact {
			return 0, 0, false
		}
		least = min(least, x)
		most = max(most, x)
	}
	return least, most, true
}

func staleMarker() float64 { return math.Float64frombits(value.StaleNaN) }

// cut keeps so many low bytes of x, as a signed number.
func cut(x int64, width uint8) int64 {
	unused := -(8 * uint(width)) & 63
	return x << unused >> unused & (-int64(width) >> 63)
}

// widthOf returns the fewest bytes that hold x as a signed number.
func widthOf(x int64) uint8 {
	if x == 0 {
		return 0
	}
	return uint8(bits.Len64(uint64(x^x>>63))/8 + 1)
}
