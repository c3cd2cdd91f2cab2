package partial

import "math"

// A row of avg is a row of sum, then the count. A mean of finite values is finite even where
// their sum is not, so a sum that would overflow is divided by overflowScale, which is exact.
// A negative count marks such a row.
const (
	avgWidth      = 3
	overflowScale = 0x1p64
)

func addAvg(rows, v []float64) {
	for i, x := range v {
		row := (*[avgWidth]float64)(rows[i*avgWidth:])
		// Absent is a NaN, so a finite sum clears both the row and the value.
		if sum, shed := TwoSum(row[0], x); sum*0 == 0 && row[2] > 0 {
			row[0], row[1], row[2] = sum, row[1]+shed, row[2]+1
		} else if !IsAbsent(x) {
			avgInto(row, x, 0, 1)
		}
	}
}

func mergeAvg(rows, src []float64) {
	for i := 0; i+avgWidth <= len(src); i += avgWidth {
		if !IsAbsent(src[i]) {
			avgInto((*[avgWidth]float64)(rows[i:]), src[i], src[i+1], src[i+2])
		}
	}
}

func avgInto(row *[avgWidth]float64, x, err, n float64) {
	if IsAbsent(row[0]) {
		row[0], row[1], row[2] = x, err, n
		return
	}
	sum, shed := TwoSum(row[0], x)
	if n < 0 || row[2] < 0 || math.IsInf(sum, 0) {
		if row[2] > 0 {
			row[0], row[1], row[2] = row[0]/overflowScale, row[1]/overflowScale, -row[2]
		}
		if n > 0 {
			x, err, n = x/overflowScale, err/overflowScale, -n
		}
		sum, shed = TwoSum(row[0], x)
	}
	row[0], row[1], row[2] = sum, row[1]+err+shed, row[2]+n
}

func avgValue(row []float64) float64 {
	return Mean(row[0], row[1], math.Abs(row[2])) * scaleOf(row[2])
}

// Mean returns the mean of n values whose sum shed err. It rounds once, so the order of the values does not show, and
// the mean of equal values is that value.
func Mean(sum, err, n float64) float64 {
	return widen(sum, err).over(n).hi + 0
}

func scaleOf(count float64) float64 {
	if count < 0 {
		return overflowScale
	}
	return 1
}

func mergeAvgIntoSum(rows, src []float64) {
	for i := range len(src) / avgWidth {
		if row := src[i*avgWidth:]; !IsAbsent(row[0]) {
			scale := scaleOf(row[2])
			sumInto((*[sumWidth]float64)(rows[i*sumWidth:]), row[0]*scale, row[1]*scale)
		}
	}
}

func mergeAvgIntoCount(rows, src []float64) {
	for i := range rows {
		if row := src[i*avgWidth:]; !IsAbsent(row[0]) {
			countInto(&rows[i], math.Abs(row[2]))
		}
	}
}
