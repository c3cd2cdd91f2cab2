package partial

import (
	"math"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A row of stddev or stdvar is the mean and the sum of squared distances from it, both wide, and then the count.
// Unlike a sum of squares, that does not cancel when the spread is small beside the mean.
const momentsWidth = 5

func isMoments(op leaf.Op) bool { return op == leaf.Stddev || op == leaf.Stdvar }

func addMoments(rows, v []float64) {
	for i, x := range v {
		if !IsAbsent(x) {
			// One value has no spread, except that an infinity or NaN makes it NaN.
			momentsInto((*[momentsWidth]float64)(rows[i*momentsWidth:]), wide{hi: x}, wide{hi: math.Abs(x * 0)}, 1)
		}
	}
}

func mergeMoments(rows, src []float64) {
	for i := 0; i+momentsWidth <= len(src); i += momentsWidth {
		if row := src[i:]; !IsAbsent(row[0]) {
			momentsInto((*[momentsWidth]float64)(rows[i:]), wide{row[0], row[1]}, wide{row[2], row[3]}, row[4])
		}
	}
}

// momentsInto is the pairwise update of Chan, Golub and LeVeque.
func momentsInto(row *[momentsWidth]float64, mean, squares wide, n float64) {
	if !IsAbsent(row[0]) {
		before, had := wide{row[0], row[1]}, row[4]
		tail := tailOf(before, had)
		gap := wide{hi: mean.hi}.plus(wide{hi: -before.hi}).plus(tailOf(mean, n)).plus(wide{-tail.hi, -tail.lo})
		move := gap.over(had + n).times(wide{hi: n})
		mean, n = wide{hi: before.hi}.plus(tail.plus(move)), had+n
		squares = squares.plus(wide{row[2], row[3]}).plus(gap.times(move).times(wide{hi: had}))
	}
	*row = [momentsWidth]float64{mean.hi, mean.lo, squares.hi, squares.lo, n}
}

// tailOf returns mean.lo for a mean of n values, with the digits that a wide has no room for. Those matter only if the values are
// close together. Their sum is then a whole number of quarters of the mean's last place, which tells what was rounded off.
func tailOf(mean wide, n float64) wide {
	const exponent, quarterPlace, noise = 0x7ff << 52, 0x1p-54, 0x1p-46
	if mean.lo == 0 {
		return wide{}
	}
	unit := math.Float64frombits(math.Float64bits(mean.hi)&exponent) * quarterPlace
	units := mean.lo / unit * n
	if whole := math.RoundToEven(units); math.Abs(units-whole) <= n*noise {
		return wide{hi: whole * unit}.over(n)
	}
	return wide{hi: mean.lo}
}

// trustedBits of a variance are free of the noise that the order of its values leaves.
const trustedBits = 76

// variance drops that noise before it rounds. The variance of integers often lies exactly between two floats, and the noise
// would break the tie.
func variance(row []float64) float64 {
	v := widen(row[2], row[3]).over(row[4])
	_, exp := math.Frexp(v.hi)
	if v.lo != 0 && v.hi*0 == 0 {
		return v.hi + math.Ldexp(math.Round(math.Ldexp(v.lo, trustedBits-exp)), exp-trustedBits)
	}
	return v.hi + 0
}

func deviation(row []float64) float64 { return math.Sqrt(variance(row)) }
