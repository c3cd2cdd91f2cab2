//go:build !amd64 && !arm64

package kernel

const noVector = "kernel: no vector code for this processor"

func extrapolateVector(_, _ *float64, _ *rowWindow, _, _ int, _ float64, _ bool) { panic(noVector) }
func instantRatesVector(_, _ *float64, _ *rowWindow, _, _ int)                   { panic(noVector) }
func foldExtremesVector(_, _ *float64, _, _ int, _ bool)                         { panic(noVector) }
func addRowsVector(_, _ *float64, _, _ int)                                      { panic(noVector) }
func applyVector(_ *float64, _, _ int, _ vectorOp, _, _ float64)                 { panic(noVector) }
