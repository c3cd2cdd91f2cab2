//go:build amd64 || arm64

package block

import "unsafe"

// unpackEightsVector unpacks the first n numbers of a group. n is a positive multiple of 8.
//
//go:noescape
func unpackEightsVector(out *float64, n int, data unsafe.Pointer, layout *eightLayout, rise int32, base float64)
