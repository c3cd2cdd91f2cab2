package partial

import (
	"math"

	"harborline.example/tidemark/internal/read/leaf"
)

// A row of stddev or stdvar is the mean, the sum of squared distances from it, and the count.
// Unlike a sum of squares, that does not cancel when the spread is small beside the mean.
const momentsWidth = 3

func isMoments(op leaf.Op) bool { return op == leaf.Stddev || op == leaf.Stdvar }

func addMoments(rows, v []float64) {
	for i, x := range v {
		if !IsAbsent(x) {
			// One value has no spread, except that an infinity or NaN makes it NaN.
			momentsInto((*[momentsWidth]float64)(rows[i*momentsWidth:]), x, math.Abs(x*0), 1)
		}
	}
}

func mergeMoments(rows, src []float64) {
	for i := 0; i+momentsWidth <= len(src); i += momentsWidth {
		if !IsAbsent(src[i]) {
			momentsInto((*[momentsWidth]float64)(rows[i:]), src[i], src[i+1], src[i+2])
		}
	}
}

// momentsInto is the pairwise update of Chan, Golub and LeVeque.
func momentsInto(row *[momentsWidth]float64, mean, squares, n float64) {
	if !IsAbsent(row[0]) {
		total := row[2] + n
		gap, share := mean-row[0], n/total
		mean, squares, n = row[0]+gap*share, row[1]+squares+gap*(gap*share)*row[2], total
	}
	row[0], row[1], row[2] = mean, squares, n
}

func variance(row []float64) float64  { return row[1] / row[2] }
func deviation(row []float64) float64 { return math.Sqrt(variance(row)) }
