package partial

import (
	"math"
	"unsafe"
)

// A row of sum is the running sum, and a tail with the rounding error that it has shed.
const sumWidth = 2

// TwoSum returns a+b and the exact error of that addition (Knuth). It has no branch, unlike
// Neumaier's form. The error is NaN if the sum is not finite.
func TwoSum(a, b float64) (sum, err float64) {
	sum = a + b
	part := sum - a
	return sum, (a - (sum - part)) + (b - part)
}

// Settle returns the value of a sum whose additions shed err. As in Prometheus, it is never -0.
func Settle(sum, err float64) float64 {
	if err == 0 || math.IsNaN(err) {
		return sum + 0
	}
	return sum + err
}

func pairsOf(rows []float64) [][sumWidth]float64 {
	return unsafe.Slice((*[sumWidth]float64)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)/sumWidth)
}

func addSum(rows, v []float64) {
	if n := vectorLen(len(v)); n > 0 {
		n -= addSumVector(&rows[:n*sumWidth][0], &v[0], n)
		rows, v = rows[n*sumWidth:], v[n:]
	}
	pairs := pairsOf(rows)[:len(v)]
	for i, x := range v {
		addToSum(&pairs[i], x)
	}
}

func addToSum(row *[sumWidth]float64, x float64) {
	if !IsAbsent(x) {
		sumInto(row, x, 0)
	}
}

func mergeSum(rows, src []float64) {
	from := pairsOf(src)
	pairs := pairsOf(rows)[:len(from)]
	for i := range from {
		if !IsAbsent(from[i][0]) {
			sumInto(&pairs[i], from[i][0], from[i][1])
		}
	}
}

// sumInto adds another row's two numbers to a row, which may be empty.
func sumInto(row *[sumWidth]float64, x, tail float64) {
	if IsAbsent(row[0]) {
		row[0], row[1] = x, tail
		return
	}
	sum, shed := TwoSum(row[0], x)
	tails := row[1] + tail
	err := tails + shed
	exact := isExact(tails, row[1], tail) && isExact(err, tails, shed)
	if exact && lossOf(row[1])|lossOf(tail)|lossOf(err) == noLoss {
		row[0], row[1] = sum, err
		return
	}
	sumWithLoss(row, x, tail)
}

// isExact reports whether a+b gave sum with no rounding. Taking away the larger of the two is always exact.
func isExact(sum, a, b float64) bool { return sum-a == b && sum-b == a }

// sumWithLoss is sumInto where two floats may not be enough.
func sumWithLoss(row *[sumWidth]float64, x, tail float64) {
	lost := max(lossOf(row[1]), lossOf(tail))
	if !isFinite(row[0]) || !isFinite(x) {
		row[0], row[1] = row[0]+x, withLoss(0, lost)
		return
	}
	sum, shed := TwoSum(row[0], x)
	err, first := TwoSum(errorOf(row[1]), errorOf(tail))
	err, second := TwoSum(err, shed)
	sum, err = TwoSum(sum, err)
	if !isFinite(err) {
		row[0], row[1] = row[0]+x, withLoss(0, overflowed)
		return
	}
	// The error is now below the sum's last digit, which may have made room for what it shed.
	small, third := TwoSum(first, second)
	err, fourth := TwoSum(err, small)
	if third != 0 || fourth != 0 || errorOf(err) != err {
		lost = max(lost, lossBelow(err), lossBelow(small))
	}
	row[0], row[1] = sum, withLoss(err, lost)
}

func isFinite(x float64) bool { return x*0 == 0 }

func sumValue(row []float64) float64 { return Settle(row[0], errorOf(row[1])) }
