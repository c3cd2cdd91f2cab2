// Package tiletest makes rows of every kind of value, for tests.
package tiletest

import (
	"math"
	"math/rand/v2"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
)

// Stale is the stale marker.
func Stale() float64 { return math.Float64frombits(value.StaleNaN) }

// Series returns a source of one series' values. It may be a constant, a counter or a gauge, of any size, pace and precision.
func Series(r *rand.Rand) func() float64 {
	scale := math.Pow10([...]int{0, 0, 0, 2, 3, 9}[r.IntN(6)])
	factor := [...]int64{1, 1, 1, 2, 4096, 1e9}[r.IntN(6)]
	noise := int64(1) << r.IntN(30)
	slope := r.Int64N(1 << r.IntN(24))
	x := r.Int64N(1 << r.IntN(55))
	oddities := [...]float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, 5e-324, 1 << 53, -1 << 62, 0.1 + 0.2}
	kind := r.IntN(12)
	constant := oddities[r.IntN(len(oddities))]
	return func() float64 {
		switch kind {
		case 0:
			return constant
		case 1: // constant
		case 2: // gauge
			return float64(x+factor*(r.Int64N(noise)-noise/2)) / scale
		case 3:
			return float64(x) * (1 + r.Float64())
		case 4: // seldom moves
			if r.IntN(40) == 0 {
				x += factor * r.Int64N(noise)
			}
		case 5: // resets
			x += slope + r.Int64N(noise)
			if r.IntN(100) == 0 {
				x = 0
			}
		case 6:
			if r.IntN(30) == 0 {
				return oddities[r.IntN(len(oddities))]
			}
			x += r.Int64N(noise)
		case 7:
			x -= slope + r.Int64N(noise)
		case 8:
			x += r.Int64N(noise)
			return float64(x) * 0.001
		default:
			x += factor * (slope + r.Int64N(noise))
		}
		return float64(x) / scale
	}
}

// Rows returns n rows, and the lanes that each lacks. In half of all cases series join, leave, miss scrapes and go stale.
func Rows(r *rand.Rand, n int) (rows []lane.Row, absent []lane.Mask) {
	rows = make([]lane.Row, n)
	absent = make([]lane.Mask, n)
	troubled := r.IntN(2) == 0
	for l := range lane.Count {
		next := Series(r)
		from, to, trouble := 0, n, -1
		if troubled {
			trouble = r.IntN(8)
		}
		if trouble == 0 {
			from = r.IntN(n + 1)
		}
		if trouble == 1 {
			to = r.IntN(n + 1)
		}
		for j := range rows {
			rows[j][l] = next()
			if (trouble == 1 && j == to-1) || (trouble == 2 && r.IntN(10) == 0) {
				rows[j][l] = Stale()
			}
			if j < from || j >= to || (trouble == 3 && r.IntN(10) == 0) {
				absent[j] |= lane.Only(l)
			}
		}
	}
	return rows, absent
}
