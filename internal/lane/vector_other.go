//go:build !amd64 && !arm64

package lane

const noVector = "lane: no vector code for this processor"

func transposeQuad(_, _ *float64, _ int) { panic(noVector) }
func notAtLeastVector(_, _ *Row) Mask    { panic(noVector) }
