//go:build !amd64 && !arm64

package lane

func transposeQuad(_, _ *float64, _ int) { panic("lane: no vector code for this processor") }
