//go:build !amd64

package kernel

const (
	hasMomentsVector = false
	noMomentsVector  = "kernel: no vector code for moments on this processor"
)

func spreadsVector(*abreast, *float64, int)       { panic(noMomentsVector) }
func linesVector(*abreast, *int64, *float64, int) { panic(noMomentsVector) }
