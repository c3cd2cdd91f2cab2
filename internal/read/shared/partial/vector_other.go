//go:build !amd64 && !arm64

package partial

const noVector = "partial: no vector code for this processor"

func addSumVector(_, _ *float64, _ int) int { panic(noVector) }
func addCountVector(_, _ *float64, _ int)   { panic(noVector) }
func addMinVector(_, _ *float64, _ int)     { panic(noVector) }
func addMaxVector(_, _ *float64, _ int)     { panic(noVector) }
