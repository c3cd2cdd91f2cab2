package kernel

const hasMomentsVector = true

// These add the first n samples of each window to w.sums. n is positive.

// spreadsVector is spread.add.
//
//go:noescape
func spreadsVector(w *abreast, v *float64, n int)

// linesVector is line.add.
//
//go:noescape
func linesVector(w *abreast, t *int64, v *float64, n int)
