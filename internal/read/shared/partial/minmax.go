package partial

import "math"

// Any number displaces NaN, and so also Absent, which is a NaN.

func addMin(rows, v []float64) {
	if n := vectorLen(len(v)); n > 0 {
		addMinVector(&rows[:n][0], &v[0], n)
		rows, v = rows[n:], v[n:]
	}
	for i, x := range v {
		if x < rows[i] || (math.IsNaN(rows[i]) && !IsAbsent(x)) {
			rows[i] = x
		}
	}
}

func addMax(rows, v []float64) {
	if n := vectorLen(len(v)); n > 0 {
		addMaxVector(&rows[:n][0], &v[0], n)
		rows, v = rows[n:], v[n:]
	}
	for i, x := range v {
		if x > rows[i] || (math.IsNaN(rows[i]) && !IsAbsent(x)) {
			rows[i] = x
		}
	}
}
