//go:build !amd64 && !arm64

package head

import "unsafe"

func pickQuad(*float64, []int32, int32, uint32, unsafe.Pointer, int, *quad) bool {
	panic("lane.Vector is set on a processor with no assembly")
}
