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
		if !IsAbsent(x) {
			avgInto((*[avgWidth]float64)(rows[i*avgWidth:]), x, 0, 1)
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

func avgInto(row *[avgWidth]float64, x, tail, n float64) {
	if IsAbsent(row[0]) {
		row[0], row[1], row[2] = x, tail, n
		return
	}
	if n > 0 && row[2] > 0 {
		sum := [sumWidth]float64{row[0], row[1]}
		sumInto(&sum, x, tail)
		if lossOf(sum[1]) != overflowed {
			row[0], row[1], row[2] = sum[0], sum[1], row[2]+n
			return
		}
	}
	if row[2] > 0 {
		row[0], row[1] = scaleDown(row[0], row[1])
		row[2] = -row[2]
	}
	if n > 0 {
		x, tail = scaleDown(x, tail)
		n = -n
	}
	sumInto((*[sumWidth]float64)(row[:]), x, tail)
	row[2] += n
}

// scaleDown divides a row of sum by overflowScale.
func scaleDown(sum, tail float64) (scaledSum, scaledTail float64) {
	const scaleAsLoss = 64 / 8
	lost := lossOf(tail)
	scaledSum = sum / overflowScale
	err := errorOf(errorOf(tail) / overflowScale)
	underflows := scaledSum*overflowScale != sum || err*overflowScale != errorOf(tail)
	if lost != noLoss || underflows {
		lost = max(lost, scaleAsLoss+1) - scaleAsLoss
	}
	return scaledSum, withLoss(err, lost)
}

func avgValue(row []float64) float64 {
	return Mean(row[0], errorOf(row[1]), math.Abs(row[2])) * scaleOf(row[2])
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
			tail := row[1]
			if scale != 1 {
				tail = withLoss(errorOf(tail)*scale, overflowed)
			}
			sumInto((*[sumWidth]float64)(rows[i*sumWidth:]), row[0]*scale, tail)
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
