//go:build amd64 || arm64

package partial

// Each of these is the function of that name without "Vector", for n values. n is a positive multiple of 4.

// addSumVector stops before a sum that has a loss or is not finite, and returns how many values are left.
//
//go:noescape
func addSumVector(rows, v *float64, n int) (left int)

//go:noescape
func addCountVector(rows, v *float64, n int)

//go:noescape
func addMinVector(rows, v *float64, n int)

//go:noescape
func addMaxVector(rows, v *float64, n int)
