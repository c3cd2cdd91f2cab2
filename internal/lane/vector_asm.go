//go:build amd64 || arm64

package lane

// transposeQuad writes four columns of n values each, from the quad at src in n rows. n is at least 4.
//
//go:noescape
func transposeQuad(dst, src *float64, n int)

//go:noescape
func notAtLeastVector(a, b *Row) Mask
