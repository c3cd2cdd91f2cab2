//go:build !amd64

package kernel

func (extrapolation) measureQuads([]rowWindow, *frame) int { return 0 }
