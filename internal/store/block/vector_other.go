//go:build !amd64 && !arm64

package block

import "unsafe"

func unpackEightsVector(*float64, int, unsafe.Pointer, *eightLayout, int32, float64) {
	panic("block: no vector code for this processor")
}
