package partial

import "math"

// Any number displaces NaN, and so also Absent, which is a NaN.

func addMin(rows, v []float64) {
	for i, x := range v {
		if x < rows[i] || (math.IsNaN(rows[i]) && !IsAbsent(x)) {
			rows[i] = x
		}
	}
}

func addMax(rows, v []float64) {
	for i, x := range v {
		if x > rows[i] || (math.IsNaN(rows[i]) && !IsAbsent(x)) {
			rows[i] = x
		}
	}
}
