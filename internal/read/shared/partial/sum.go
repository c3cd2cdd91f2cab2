package partial

import (
	"math"
	"unsafe"
)

// A row of sum is the running sum, and the rounding error that it has shed.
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
		addSumVector(&rows[:n*sumWidth][0], &v[0], n)
		rows, v = rows[n*sumWidth:], v[n:]
	}
	pairs := pairsOf(rows)[:len(v)]
	for i, x := range v {
		if row := &pairs[i]; !addToSum(row, x) && !IsAbsent(x) {
			sumInto(row, x, 0)
		}
	}
}

// addToSum adds a number to a row that has one, and otherwise returns false. Absent is a NaN, so one test clears both.
func addToSum(row *[sumWidth]float64, x float64) bool {
	sum, shed := TwoSum(row[0], x)
	if math.IsNaN(sum) {
		return false
	}
	row[0] = sum
	row[1] += shed
	return true
}

func mergeSum(rows, src []float64) {
	from := pairsOf(src)
	pairs := pairsOf(rows)[:len(from)]
	for i := range from {
		row, x, err := &pairs[i], from[i][0], from[i][1]
		if sum, shed := TwoSum(row[0], x); !math.IsNaN(sum) {
			row[0], row[1] = sum, err+(row[1]+shed)
		} else if !IsAbsent(x) {
			sumInto(row, x, err)
		}
	}
}

func sumInto(row *[sumWidth]float64, x, err float64) {
	if !IsAbsent(row[0]) {
		var shed float64
		x, shed = TwoSum(row[0], x)
		err += row[1] + shed
	}
	row[0], row[1] = x, err
}

func sumValue(row []float64) float64 { return Settle(row[0], row[1]) }
