//go:build amd64 || arm64

package kernel

// These work on n rows, and in each on so many lanes from the one that is pointed at. lanes is a multiple of 4, and n is positive.

// extrapolateVector is extrapolation.ofRows.
//
//go:noescape
func extrapolateVector(lasts, firsts *float64, windows *rowWindow, n, lanes int, per float64, counter bool)

// instantRatesVector is instantRates.
//
//go:noescape
func instantRatesVector(lasts, befores *float64, windows *rowWindow, n, lanes int)
