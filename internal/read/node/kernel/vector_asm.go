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

// foldExtremesVector is extremeOfRows.fold.
//
//go:noescape
func foldExtremesVector(s, rows *float64, n, lanes int, greatest bool)

// addRowsVector is rowSums.add.
//
//go:noescape
func addRowsVector(s, rows *float64, n, lanes int)

// applyVector is stage.applyToRows.
//
//go:noescape
func applyVector(rows *float64, n, lanes int, op vectorOp, a, b float64)
